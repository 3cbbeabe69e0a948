// A run's current settings: those of its job, unless `update`, `hold` or `release` has changed
// them. The job itself never changes, since it identifies the run.
#pragma once

#include <cstdint>

#include "protocol/state.pb.h"

namespace parareal {

inline pb::Priority get_priority(const pb::RunSummary& summary, const pb::Job& job) {
  return summary.control().has_priority() ? summary.control().priority() : job.priority();
}

// 0 if the run has no deadline.
inline int64_t get_deadline_at_ms(const pb::RunSummary& summary, const pb::Job& job) {
  return summary.control().has_deadline_at_ms() ? summary.control().deadline_at_ms()
                                                : job.deadline_at_ms();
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

// With every field present.
inline pb::RunControl get_run_control(const pb::RunSummary& summary, const pb::Job& job) {
  pb::RunControl control = summary.control();
  control.set_priority(get_priority(summary, job));
  control.set_deadline_at_ms(get_deadline_at_ms(summary, job));
  control.set_retention_days(get_retention_days(summary, job));
  control.set_is_held(is_held(summary));
  return control;
}

}  // namespace parareal
