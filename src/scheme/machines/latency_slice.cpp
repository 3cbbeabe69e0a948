#include "scheme/machines/latency_slice.h"

#include <algorithm>
#include <utility>

#include "scheme/certificate/certificate.h"
#include "scheme/problem/task.h"

namespace parareal {
namespace {

constexpr int kMaxFineCycleCount = 6;
constexpr int kMaxSweepCount = 24;
// The sweeps have stalled if a slice's change is no smaller than this many sweeps earlier.
constexpr size_t kStallSweepCount = 3;
// Of what remains. A slice that took it all would make its successors sweep until they hardly
// change.
constexpr double kMaxAllowanceShare = 1.0 / 8;

const pb::Blob* get_pointer(const std::optional<pb::Blob>& blob) { return blob ? &*blob : nullptr; }

}  // namespace

bool LatencySlice::handle_iterate(const pb::SliceMessage& message, TaskContext& context) {
  if (!message.has_sweep()) return WindowedSlice::handle_iterate(message, context);
  const pb::SweepKind kind = message.sweep().kind();
  if (kind == pb::SWEEP_KIND_WARM_UP) return warm_up(context);
  if (message.blobs().empty()) return true;
  // The iterate keeps this jump for the accepted message, which then needs no task on the chain.
  if (kind == pb::SWEEP_KIND_FINE_OUTPUT)
    return measure_jump(message.blobs(0), context).has_value();
  if (!progress_) {
    pb::Sweep sweep = message.sweep();
    const Role role = choose_role(sweep);
    start_progress(message, sweep, role);
  }
  return run_steps(context);
}

bool LatencySlice::handle_frontier(const pb::SliceMessage& message, pb::WindowHistory& history,
                                   TaskContext& context) {
  const int cycle_index = message.window_history().latency_cycle_count();
  const int middle_cycle_count = get_parameters().has_middle_solver_index() ? 1 : 0;
  if (cycle_index >= middle_cycle_count + kMaxFineCycleCount || !has_successor() ||
      get_budget(get_problem(), get_slice_index()) == 0) {
    return WindowedSlice::handle_frontier(message, history, context);
  }
  if (!progress_) {
    history.set_latency_cycle_count(std::max(cycle_index, middle_cycle_count) + 1);
    if (cycle_index == 0) send_sweep({}, pb::SWEEP_KIND_WARM_UP, nullptr, nullptr);
    pb::Sweep sweep;
    sweep.set_cycle_index(cycle_index);
    start_progress(message, sweep, Role::kFrontier);
  }
  return run_steps(context);
}

// Links, workers and the reduced solver's tables are set up on all slices at once, not one after
// another on the first sweep.
bool LatencySlice::warm_up(TaskContext& context) {
  if (!has_successor()) return true;
  if (!warm_up_) {
    send_sweep({}, pb::SWEEP_KIND_WARM_UP, nullptr, nullptr);
    warm_up_.emplace(make_chain_task(pb::TASK_KIND_REDUCED_STEP, get_slice_index(), {},
                                     get_parameters().reduced_solver_index()));
  }
  return warm_up_->poll(context);
}

LatencySlice::Role LatencySlice::choose_role(pb::Sweep& sweep) const {
  if (sweep.kind() != pb::SWEEP_KIND_SETTLED) return Role::kRelaxing;
  const std::vector<double>& changes = relaxation_.get_changes();
  if (sweep.sweep_index() >= kMaxSweepCount || !has_successor()) return Role::kSettling;
  if (changes.empty()) return Role::kLeading;

  // The changes add up as the jumps do, so their allowance is rationed as the budget is.

  const double factor = sweep.cycle_index() == 0 ? get_parameters().first_settling_factor()
                                                 : get_parameters().settling_factor();
  const double allowance = factor * get_budget(get_problem(), get_slice_index());
  if (changes.back() <= kMaxAllowanceShare * (allowance - sweep.change_sum())) {
    sweep.set_change_sum(sweep.change_sum() + changes.back());
    return Role::kSettling;
  }
  if (changes.size() <= kStallSweepCount || changes.back() < changes.rbegin()[kStallSweepCount]) {
    return Role::kLeading;
  }
  sweep.set_sweep_index(kMaxSweepCount);
  return Role::kSettling;
}

void LatencySlice::start_progress(const pb::SliceMessage& message, const pb::Sweep& sweep,
                                  Role role) {
  Progress& progress =
      progress_.emplace(Progress{sweep, role, Step::kAdvanceChain, {}, {}, {}, {}});
  if (!sweep.has_reduced_state()) {
    progress.start_state = message.blobs(0);
    progress.step = Step::kRestrict;
    return;
  }
  progress.reduced_state = message.blobs(0);
  if (message.blobs_size() > 1) progress.predecessor_estimate = message.blobs(1);
}

bool LatencySlice::run_steps(TaskContext& context) {
  while (progress_) {
    if (!run_step(context)) return false;
  }
  return true;
}

bool LatencySlice::run_step(TaskContext& context) {
  switch (progress_->step) {
    case Step::kRestrict:
      return restrict_start_state(context);
    case Step::kAdvanceChain:
      return advance_chain(context);
    case Step::kLift:
      return lift_start_state(context);
    case Step::kRelax:
      return relax(context);
    case Step::kSolveMiddle:
      return solve_middle(context);
    case Step::kPrepareReference:
      return relaxation_.prepare_reference(context) && end_progress();
    case Step::kStartFine:
      return start_fine_solve(context);
    case Step::kFinishFine:
      return finish_fine_solve(context);
    case Step::kSetReference:
      break;
  }
  return relaxation_.set_reference(*progress_->start_state, get_iterate()->get_output(), context) &&
         end_progress();
}

bool LatencySlice::restrict_start_state(TaskContext& context) {
  if (!poll_step_task(pb::TASK_KIND_RESTRICT, *progress_->start_state, nullptr, context)) {
    return false;
  }
  if (progress_->task->get_output() == nullptr) return end_progress();
  progress_->reduced_state = *progress_->task->get_output();
  return set_step(Step::kAdvanceChain);
}

// Sends x' = G(x) + (R Y - G(R V)) and Y, with V and Y from the previous sweep.
bool LatencySlice::advance_chain(TaskContext& context) {
  const bool is_settling = progress_->role == Role::kSettling;
  if (!has_successor()) return is_settling ? set_step(Step::kLift) : end_progress();
  if (!poll_step_task(pb::TASK_KIND_REDUCED_STEP, *progress_->reduced_state,
                      relaxation_.get_reduced_defect(), context)) {
    return false;
  }
  const pb::Blob* reduced_output = progress_->task->get_output();
  if (reduced_output == nullptr) return end_progress();
  send_sweep(progress_->sweep, is_settling ? pb::SWEEP_KIND_SETTLED : pb::SWEEP_KIND_RELAXING,
             reduced_output, relaxation_.get_estimate());
  return set_step(Step::kLift);
}

bool LatencySlice::lift_start_state(TaskContext& context) {
  if (!progress_->start_state) {
    if (!poll_step_task(pb::TASK_KIND_LIFT, *progress_->reduced_state,
                        get_pointer(progress_->predecessor_estimate), context)) {
      return false;
    }
    if (progress_->task->get_output() == nullptr) return end_progress();
    progress_->start_state = *progress_->task->get_output();
  }
  return progress_->role == Role::kSettling ? settle() : set_step(Step::kRelax);
}

bool LatencySlice::relax(TaskContext& context) {
  if (!relaxation_.relax(*progress_->start_state, context)) return false;
  if (progress_->role == Role::kRelaxing || relaxation_.get_estimate() == nullptr) {
    return end_progress();
  }
  pb::Sweep sweep = progress_->sweep;
  sweep.set_sweep_index(sweep.sweep_index() + 1);
  send_sweep(sweep, pb::SWEEP_KIND_SETTLED, nullptr, relaxation_.get_estimate());
  return settle();
}

bool LatencySlice::settle() {
  if (progress_->sweep.cycle_index() == 0 && get_parameters().has_middle_solver_index()) {
    return has_successor() ? set_step(Step::kSolveMiddle) : end_progress();
  }
  return progress_->role == Role::kFrontier ? end_progress() : set_step(Step::kStartFine);
}

bool LatencySlice::solve_middle(TaskContext& context) {
  const pb::Blob& start_state = *progress_->start_state;
  if (!progress_->task) {
    progress_->task.emplace(make_chain_task(pb::TASK_KIND_COARSE, get_slice_index(), {start_state},
                                            get_parameters().middle_solver_index()));
  }
  if (!progress_->task->poll(context)) return false;
  if (!relaxation_.set_reference(start_state, progress_->task->get_output(), context)) return false;
  if (progress_->role != Role::kFrontier) return set_step(Step::kPrepareReference);
  if (relaxation_.get_estimate() == nullptr) return end_progress();
  // No acceptance ends the middle cycle, so the frontier starts the next one.
  pb::Sweep sweep;
  sweep.set_cycle_index(1);
  send_sweep(sweep, pb::SWEEP_KIND_SETTLED, nullptr, relaxation_.get_estimate());
  return end_progress();
}

bool LatencySlice::start_fine_solve(TaskContext& context) {
  const std::optional<double> jump = measure_jump(*progress_->start_state, context);
  if (!jump) return false;
  start_iterate(*progress_->start_state, *jump, context);
  return set_step(Step::kFinishFine);
}

bool LatencySlice::finish_fine_solve(TaskContext& context) {
  if (!wait_for_iterate(*get_iterate(), context)) return false;
  if (!has_successor() || get_iterate()->get_output() == nullptr) return end_progress();
  send_sweep({}, pb::SWEEP_KIND_FINE_OUTPUT, nullptr, get_iterate()->get_output());
  return set_step(Step::kSetReference);
}

bool LatencySlice::poll_step_task(pb::TaskKind kind, const pb::Blob& input,
                                  const pb::Blob* second_input, TaskContext& context) {
  if (!progress_->task) {
    pb::Task task =
        make_chain_task(kind, get_slice_index(), {input}, get_parameters().reduced_solver_index());
    if (second_input != nullptr) *task.add_inputs() = *second_input;
    progress_->task.emplace(std::move(task));
  }
  return progress_->task->poll(context);
}

bool LatencySlice::set_step(Step step) {
  progress_->step = step;
  progress_->task.reset();
  return true;
}

bool LatencySlice::end_progress() {
  progress_.reset();
  return true;
}

void LatencySlice::send_sweep(pb::Sweep sweep, pb::SweepKind kind, const pb::Blob* reduced_state,
                              const pb::Blob* estimate) {
  pb::SliceMessage message;
  // The chain waits only for the reduced state, so it is transferred first.
  if (reduced_state != nullptr) *message.add_blobs() = *reduced_state;
  if (estimate != nullptr) *message.add_blobs() = *estimate;
  sweep.set_kind(kind);
  sweep.set_has_reduced_state(reduced_state != nullptr);
  *message.mutable_sweep() = std::move(sweep);
  send_iterate(std::move(message));
}

void LatencySlice::append_schedule_blobs(std::vector<pb::Blob>& blobs) const {
  WindowedSlice::append_schedule_blobs(blobs);
  relaxation_.append_live_blobs(blobs);
  if (!progress_) return;
  if (progress_->reduced_state) blobs.push_back(*progress_->reduced_state);
  if (progress_->task) progress_->task->append_live_blobs(blobs);
  if (progress_->start_state) blobs.push_back(*progress_->start_state);
}

}  // namespace parareal
