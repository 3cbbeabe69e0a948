// A run's current settings: those of its job, unless `update`, `hold` or `release` has changed
// them. The job itself never changes, since it identifies the run.
#pragma once

#include <cstdint>

#include "protocol/state.pb.h"

namespace parareal {

inline pb::Priority get_priority(const pb::RunSummary& summary, const pb::Job& job) {
  return summary.control().has_priority() ? summary.control().priority() : job.priority();
}

// 0 keeps the run until it is deleted.
inline double get_retention_days(const pb::RunSummary& summary, const pb::Job& job) {
  return summary.control().has_retention_days() ? summary.control().retention_days()
                                                : job.retention_days();
}

// A held run has not ended, and computes no unsaved slice.
inline bool is_held(const pb::RunSummary& summary) {
  return summary.control().is_held() && summary.state() == pb::RUN_STATE_RUNNING;
}

}  // namespace parareal
