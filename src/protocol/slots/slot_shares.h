// The rate at which each run should get slots, so that the night ends as early as possible.
#pragma once

#include <span>
#include <vector>

#include "protocol/slots/slot_request.h"

namespace parareal {

// A chain ends this many plain solves before its run: the last solves are queued, and then run.
inline constexpr double kTailSolveCount = 2.5;

struct SlotShare {
  double chain_slot_count = 0;
  double segment_slot_count = 0;
  double task_slot_count = 0;

  double get_total() const { return chain_slot_count + segment_slot_count + task_slot_count; }
  void scale_counts(double factor) {
    *this = {factor * chain_slot_count, factor * segment_slot_count, factor * task_slot_count};
  }
};

// The work that gangs will do for the run's segments, later ones included.
double get_segment_work(const RunRequests& run);

// Serves the ranks in turn. Within one, each run gets the fewest slots with which all end together,
// except that an owner with little work ends up to twice as soon if that hardly delays the others.
// With deadlines, the least slack is maximized instead.
std::vector<SlotShare> compute_slot_shares(std::span<const RunRequests> runs, int slot_count);

// The remaining time of each run on one slot.
std::vector<double> compute_work_times_us(std::span<const RunRequests> runs);

}  // namespace parareal
