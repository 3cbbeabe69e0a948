#include "gang_runtime/core/split_checker.h"

#include "scheme/selection/model_id.h"

namespace parareal {
namespace {

// The probe state is renewed once the unsplit probes took less than this share of the gang's time.
constexpr double kMaxUnsplitTimeShare = 0.01;

}  // namespace

SplitChecker::SplitChecker(const pb::Problem& problem)
    : is_split_proved_(has_proved_model(problem)) {}

SolvePurpose SplitChecker::choose_purpose(const pb::Task& task, const LayoutPointer& layout,
                                          bool must_check_split) const {
  const auto entry = checked_layouts_.find(get_solver_key(task));
  const bool is_checked = entry != checked_layouts_.end() && entry->second == layout &&
                          !is_past_initial_probe_state(task);
  if (!must_check_split && (is_split_proved_ || is_checked)) return SolvePurpose::kOutput;
  if (needs_new_probe_state(task) || !probe_state_->unsplit_probes.contains(get_solver_key(task)))
    return SolvePurpose::kUnsplitProbe;
  return is_checked ? SolvePurpose::kReference : SolvePurpose::kSplitProbe;
}

// An initial state is often uniform, which hides a wrong halo.
bool SplitChecker::is_past_initial_probe_state(const pb::Task& task) const {
  return probe_state_ && probe_state_->slice_index == 0 && task.slice_index() > 0;
}

bool SplitChecker::needs_new_probe_state(const pb::Task& task) const {
  if (!probe_state_) return true;
  if (probe_state_->slice_index == task.slice_index()) return false;
  return is_past_initial_probe_state(task) ||
         probe_state_->unsplit_time_s <= kMaxUnsplitTimeShare * probe_state_->output_time_s;
}

void SplitChecker::replace_probe_state(const pb::Task& task) {
  if (is_past_initial_probe_state(task)) checked_layouts_.clear();
  probe_state_ = ProbeState{task.slice_index()};
  checked_layouts_.erase(get_solver_key(task));
}

void SplitChecker::abandon_probes() {
  if (probe_state_ && probe_state_->unsplit_probes.empty()) probe_state_.reset();
}

pb::Task SplitChecker::get_probe_task(const pb::Task& task) const {
  const auto entry = probe_state_->unsplit_probes.find(get_solver_key(task));
  if (entry != probe_state_->unsplit_probes.end()) return entry->second.task;
  pb::Task probe_task = task;
  probe_task.set_slice_index(probe_state_->slice_index);
  return probe_task;
}

void SplitChecker::record_duration(SolvePurpose purpose, double duration_s) {
  if (!probe_state_) return;
  if (purpose == SolvePurpose::kUnsplitProbe) probe_state_->unsplit_time_s += duration_s;
  if (purpose == SolvePurpose::kOutput) probe_state_->output_time_s += duration_s;
}

bool SplitChecker::accept_probe(const pb::Task& task, const LayoutPointer& layout,
                                const pb::TaskResult& result) {
  UnsplitProbe& unsplit_probe = probe_state_->unsplit_probes[get_solver_key(task)];
  if (!layout) {
    unsplit_probe = {task, result.SerializeAsString()};
    return true;
  }
  if (result.SerializeAsString() != unsplit_probe.serialized_result) return false;
  checked_layouts_[get_solver_key(task)] = layout;
  return true;
}

}  // namespace parareal
