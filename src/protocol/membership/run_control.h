// A run's current settings: those of its job, unless `update`, `hold` or `release` has changed
// them. The job itself never changes, since it identifies the run.
#pragma once

#include <cstdint>

#include "protocol/core/precedence.h"
#include "protocol/state.pb.h"

namespace parareal {

// `job` is a Job or a RunIndexEntry.
template <typename Message>
Precedence get_precedence(const pb::RunSummary& summary, const Message& job) {
  const pb::RunControl& control = summary.control();
  Precedence precedence = get_precedence(job);
  if (control.has_priority()) precedence.priority = control.priority();
  if (!control.has_deadline_at_ms()) return precedence;
  return {precedence.priority, control.deadline_at_ms(), control.is_deadline_infeasible()};
}

inline double get_sampled_step_s(const pb::RunSummary& summary, const pb::Job& job) {
  const double step_s = summary.control().sampled_step_s();
  return step_s > 0 ? step_s : job.sampled_step_s();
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

// Whether the run needs the queue to start it, for the first time or after a hold.
inline bool awaits_queue(const pb::RunSummary& summary) {
  return (summary.awaits_start() || summary.awaits_resume()) &&
         summary.state() == pb::RUN_STATE_RUNNING;
}

// Whether the queue has taken the run back because its workers keep dying. For clients it is still
// running, and stalled.
inline bool awaits_other_node(const pb::RunSummary& summary) {
  return awaits_queue(summary) && !summary.awaits_start() && !is_held(summary) &&
         !summary.failed_disk_ids().empty();
}

// With every field present.
inline pb::RunControl get_run_control(const pb::RunSummary& summary, const pb::Job& job) {
  pb::RunControl control = summary.control();
  set_precedence(get_precedence(summary, job), control);
  control.set_retention_days(get_retention_days(summary, job));
  control.set_is_held(is_held(summary));
  return control;
}

}  // namespace parareal
