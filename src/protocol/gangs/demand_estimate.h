// Estimates a run's remaining work from its scheme's prediction and its progress.
#pragma once

#include "protocol/gang.pb.h"
#include "scheme/problem/segments.h"

namespace parareal {

struct ChainProgress {
  int saved_count = 0;
  int head_index = 0;      // The furthest slice that has requested a sweep task.
  int fine_end_index = 0;  // The end of the latest sweep of fine solves.
  // The mean work of the recent coarse solves on the chain, in fine solves; 0 before the first.
  double coarse_solve_ratio = 0;
};

// Sets the fields of the chain's demand that describe the whole run's work.
void estimate_remaining_work(const pb::Job& job, const ChainProgress& progress,
                             pb::SlotDemand& demand);

}  // namespace parareal
