#include "scheme/machines/certified_slice.h"

#include <algorithm>
#include <limits>
#include <span>
#include <utility>

#include "common/check.h"
#include "scheme/certificate/certificate.h"
#include "scheme/certificate/disproof.h"
#include "scheme/machines/bound_probes.h"
#include "scheme/problem/task.h"

namespace parareal {

CertifiedSlice::CertifiedSlice(const pb::Problem& problem, int slice_index)
    : problem_(problem), slice_index_(slice_index), segment_(get_segment(problem, slice_index)) {
  if (slice_index == 0) initial_state_.emplace(make_chain_task(pb::TASK_KIND_INITIAL_STATE, 0, {}));
}

void CertifiedSlice::add_input(const pb::SliceMessage& message) {
  if (slice_index_ > 0 && !has_ended()) inputs_.push_back(message);
}

void CertifiedSlice::add_segment_state(const pb::SliceMessage& state) {
  if (!begins_segment()) segment_inputs_.push_back(state);
}

void CertifiedSlice::advance(TaskSource& tasks) {
  TaskContext context{tasks, work_log_};
  if (initial_state_) receive_initial_state(context);
  if (!has_ended()) solve_segment_states(context);
  while (!has_ended() && !inputs_.empty() && handle_input(inputs_.front(), context)) {
    inputs_.pop_front();
    if (slice_index_ > 0) ++output_.consumed_input_count;
  }
  if (has_ended()) return;
  poll_background_tasks(context);
  collect_iterate_outputs(context);
  const bool is_solved = iterate_ && iterate_->poll(context);
  // A probe must not delay the start of a sweep.
  if (phase_ == AcceptancePhase::kStartingSweep) return;
  for (PendingTask& probe : probes_) probe.poll(context);
  if (screening_ && is_solved) screening_->poll(context);
}

std::vector<pb::Blob> CertifiedSlice::get_live_blobs() const {
  std::vector<pb::Blob> blobs;
  if (has_ended()) return blobs;
  if (iterate_) iterate_->append_live_blobs(blobs);
  if (screening_) screening_->append_live_blobs(blobs);
  for (const std::shared_ptr<FineIterate>& iterate : unfinished_iterates_) {
    if (iterate) iterate->append_live_blobs(blobs);
  }
  // The latest solved state includes the second copy of the predecessor's diagnostics.
  for (const pb::SliceMessage& state :
       std::span(segment_inputs_).subspan(std::max(solved_segment_input_count_ - 1, 0))) {
    blobs.insert(blobs.end(), state.blobs().begin(), state.blobs().end());
  }
  append_schedule_blobs(blobs);
  return blobs;
}

void CertifiedSlice::receive_initial_state(TaskContext& context) {
  if (!initial_state_->poll(context)) return;
  if (const pb::Blob* state = initial_state_->get_output()) {
    pb::SliceMessage& message = inputs_.emplace_back();
    *message.add_blobs() = *state;
    message.set_is_accepted(true);
  } else {
    fail_slice("model_failure", initial_state_->get_failure());
  }
  initial_state_.reset();
}

void CertifiedSlice::solve_segment_states(TaskContext& context) {
  // Once the accepted state's jump is measured, the iterate must not change.
  while (phase_ == AcceptancePhase::kMeasuring &&
         solved_segment_input_count_ < std::ssize(segment_inputs_)) {
    const pb::SliceMessage& state = segment_inputs_[solved_segment_input_count_];
    if (state.blobs().empty()) {
      unfinished_iterates_.emplace_back();
    } else {
      const std::optional<double> jump = measure_jump(state.blobs(0), context);
      if (!jump) return;
      start_iterate(state.blobs(0), *jump, context);
    }
    ++solved_segment_input_count_;
  }
}

void CertifiedSlice::collect_iterate_outputs(TaskContext& context) {
  for (; !unfinished_iterates_.empty(); unfinished_iterates_.pop_front()) {
    FineIterate* iterate = unfinished_iterates_.front().get();
    if (iterate != nullptr && !iterate->poll(context)) return;
    pb::SliceMessage& state = iterate_outputs_.emplace_back();
    if (iterate != nullptr) {
      for (const pb::Blob* blob : {iterate->get_output(), iterate->get_diagnostics()}) {
        if (blob != nullptr) *state.add_blobs() = *blob;
      }
    }
    if (!ends_segment()) output_.segment_states.push_back(state);
  }
}

bool CertifiedSlice::wait_for_iterate_outputs(size_t count, TaskContext& context) {
  collect_iterate_outputs(context);
  return iterate_outputs_.size() >= count;
}

bool CertifiedSlice::handle_input(const pb::SliceMessage& message, TaskContext& context) {
  if (!message.is_accepted()) return handle_iterate(message, context);
  const double max_bound = slice_index_ == 0 ? 0 : get_budget(problem_, slice_index_ - 1);
  if (message.blobs().empty() ||
      !(message.error_bound() >= 0 && message.error_bound() <= max_bound)) {
    fail_slice("invalid_message",
               fmt::format("slice_index={} received an accepted message with {} states and "
                           "error_bound={}; expected one state and a bound in [0, {}]",
                           slice_index_, message.blobs_size(), message.error_bound(), max_bound));
    return false;
  }
  return solved_segment_input_count_ >= message.segment_state_count() &&
         handle_accepted(message, context);
}

bool CertifiedSlice::handle_accepted(const pb::SliceMessage& message, TaskContext& context) {
  if (probes_.empty()) {
    for (pb::Task& task : make_probe_tasks(problem_, slice_index_, message.blobs(0)))
      probes_.emplace_back(std::move(task));
  }
  if (phase_ == AcceptancePhase::kMeasuring) {
    const std::optional<double> jump = measure_jump(message.blobs(0), context);
    if (!jump) return false;
    accepted_jump_ = *jump;
    history_ = message.window_history();
    checked_output_kinds_ = message.checked_output_kinds();
    restart_evidence_ = message.restart_evidence();
    may_keep_iterate_ = handle_jump(message, *jump, history_) && iterate_ &&
                        compute_bound(message, *jump) <= get_budget(problem_, slice_index_);
    phase_ = AcceptancePhase::kTesting;
  }
  if (phase_ == AcceptancePhase::kTesting) {
    if (may_keep_iterate_) {
      if (!wait_for_iterate(*iterate_, context)) return false;
      if (iterate_->get_output() != nullptr)
        return accept_iterate(message, accepted_jump_, context);
    }
    replace_iterate(message.blobs(0), accepted_jump_, find_sequential_end(history_), context);
    phase_ = AcceptancePhase::kStartingSweep;
  }
  if (phase_ == AcceptancePhase::kStartingSweep) {
    if (!handle_frontier(message, history_, context)) return false;
    phase_ = AcceptancePhase::kSolving;
  }
  if (!wait_for_iterate(*iterate_, context)) return false;
  CHECK(iterate_->get_start_state().digest() == message.blobs(0).digest(),
        "slice_index={}: the schedule replaced the frontier's iterate", slice_index_);
  if (iterate_->get_output() != nullptr) return accept_iterate(message, 0, context);
  fail_slice(iterate_->get_failure().starts_with(kWrongStatesPrefix) ? "split_changes_result"
                                                                     : "model_failure",
             fmt::format("slice_index={}: the fine solve of an accepted state failed: {}",
                         slice_index_, iterate_->get_failure()));
  return false;
}

bool CertifiedSlice::wait_for_probes(TaskContext& context) {
  for (PendingTask& probe : probes_) {
    if (!probe.poll(context)) return false;
    // A model error in a probe proves nothing about the states that the run solves.
    if (probe.get_contradiction().empty()) continue;
    fail_slice("error_bound_contradicted",
               fmt::format("a probe contradicts the growth bound of model {}: {}",
                           problem_.model().name(), probe.get_contradiction()));
    return false;
  }
  return true;
}

bool CertifiedSlice::wait_for_screening(const pb::SliceMessage& message, double jump,
                                        TaskContext& context) {
  if (!screening_) return true;
  if (!screening_->poll(context)) return false;
  // A second fine solve has tested the bound already.
  if (!screening_->get_contradiction().empty() && work_log_.get_fine_solve_count() == 1 &&
      compute_bound(message, jump) > 0) {
    for (pb::Task& task : make_confirmation_tasks(slice_index_, message.blobs(0)))
      probes_.emplace_back(std::move(task));
  }
  screening_.reset();
  return true;
}

double CertifiedSlice::compute_bound(const pb::SliceMessage& message, double jump) const {
  return compute_error_bound(get_growth_bound(problem_, slice_index_), message.error_bound(), jump);
}

bool CertifiedSlice::accept_iterate(const pb::SliceMessage& message, double jump,
                                    TaskContext& context) {
  if (!poll_background_tasks(context) || !wait_for_screening(message, jump, context) ||
      !wait_for_probes(context)) {
    return false;
  }
  const double error_bound = compute_bound(message, jump);
  if (!(error_bound <= get_budget(problem_, slice_index_))) {
    // compute_budgets rules this out, so the problem's budgets came from elsewhere.
    fail_slice("invalid_problem",
               fmt::format("slice_index={}: error_bound={} exceeds budget={}", slice_index_,
                           error_bound, get_budget(problem_, slice_index_)));
    return false;
  }
  pb::Certificate& certificate = output_.certificate.emplace();
  certificate.set_slice_index(slice_index_);
  *certificate.mutable_start_state() = iterate_->get_start_state();
  *certificate.mutable_output() = *iterate_->get_output();
  if (const pb::Blob* diagnostics = iterate_->get_diagnostics()) {
    *certificate.mutable_diagnostics() = *diagnostics;
  }
  certificate.set_predecessor_output_digest(message.blobs(0).digest());
  certificate.set_jump(jump);
  certificate.set_error_bound(error_bound);
  certificate.set_work(work_log_.compute_total_work());
  certificate.set_fine_solve_count(work_log_.get_fine_solve_count());
  if (!has_successor()) return true;

  collect_iterate_outputs(context);
  pb::SliceMessage& accepted = output_.messages.emplace_back();
  accepted.set_segment_state_count(static_cast<int>(output_.segment_states.size()));
  *accepted.add_blobs() = certificate.output();
  accepted.set_is_accepted(true);
  accepted.set_error_bound(error_bound);
  *accepted.mutable_window_history() = history_;
  *accepted.mutable_checked_output_kinds() = iterate_->get_checked_output_kinds();
  accepted.set_restart_evidence(iterate_->get_restart_evidence());
  return true;
}

std::optional<double> CertifiedSlice::measure_jump(const pb::Blob& state, TaskContext& context) {
  if (!iterate_) return std::numeric_limits<double>::infinity();
  return iterate_->measure_jump(state, context);
}

void CertifiedSlice::start_iterate(const pb::Blob& state, double jump, TaskContext& context) {
  replace_iterate(state, jump, /*sweep_end_index=*/std::nullopt, context);
  unfinished_iterates_.push_back(iterate_);
}

void CertifiedSlice::replace_iterate(const pb::Blob& state, double jump,
                                     std::optional<int> sweep_end_index, TaskContext& context) {
  if (!iterate_) {
    if (auto task = make_screening_task(problem_, slice_index_, state))
      screening_.emplace(*std::move(task));
  }
  const TaskSequence sequence = sweep_end_index ? TaskSequence(*sweep_end_index) : segment_;
  pb::Task task = make_fine_task(slice_index_, state);
  *task.mutable_checked_output_kinds() = checked_output_kinds_;
  task.set_restart_evidence(restart_evidence_);
  iterate_ = std::make_shared<FineIterate>(problem_, std::move(task), iterate_, jump, sequence);
  iterate_->poll(context);
}

bool CertifiedSlice::wait_for_iterate(FineIterate& iterate, TaskContext& context) {
  if (!iterate.poll(context)) return false;
  if (!iterate.get_contradiction()) return true;
  fail_slice("error_bound_contradicted", *iterate.get_contradiction());
  return false;
}

void CertifiedSlice::send_iterate(pb::SliceMessage message) {
  CHECK(has_successor() && !message.is_accepted(), "slice_index={} sent an invalid iterate",
        slice_index_);
  output_.messages.push_back(std::move(message));
}

void CertifiedSlice::fail_slice(std::string code, std::string message) {
  pb::Failure& failure = output_.failure.emplace();
  failure.set_code(std::move(code));
  failure.set_message(std::move(message));
}

}  // namespace parareal
