#include "scheme/machines/windowed_slice.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "scheme/machines/reuse.h"
#include "scheme/machines/window.h"
#include "scheme/problem/task.h"

namespace parareal {
namespace {

// The chain may exceed max_chain_cost by this share of a serial solve, plus this many fine solves
// for the short steps after the initial state.
constexpr double kMaxExcessCostShare = 0.01;
constexpr double kMaxExcessSolveCount = 2;
// A sweep's change of a start state over that of the sweep before: until it has been measured, and
// where further middle solves are useless.
constexpr double kExpectedContraction = 1.0 / 128;
constexpr double kMaxContraction = 0.5;
constexpr int kFineLevelIndex = 0;
constexpr int kMiddleLevelIndex = 1;

pb::SliceMessage make_outgoing_message(int window_end, bool uses_fallback_solver,
                                       double projected_error_bound) {
  pb::SliceMessage message;
  message.set_uses_fallback_solver(uses_fallback_solver);
  message.set_window_end(window_end);
  message.set_error_bound(projected_error_bound);
  return message;
}

const pb::Blob* find_state(const pb::SliceMessage& message, int blob_index = 0) {
  return blob_index < message.blobs_size() ? &message.blobs(blob_index) : nullptr;
}

// The jump that a fine solve of the state in `message` is expected to have, after the last two
// sweeps have moved it by `previous_change` and `change`. Absent if another middle solve should
// reduce it.
std::optional<double> estimate_final_jump(const pb::Problem& problem, int slice_index,
                                          const pb::SliceMessage& message,
                                          std::optional<double> previous_change, double change) {
  const double contraction = previous_change ? change / *previous_change : kExpectedContraction;
  if (!(contraction < kMaxContraction)) return 0;
  const double share = problem.tolerance() / get_segment_count(problem);
  // The shares that earlier segments have left pay for a larger jump, unless a sweep follows
  // anyway.
  const double unused_budget =
      message.level_index() == kFineLevelIndex
          ? share * find_segment_index(problem, slice_index) - message.error_bound()
          : 0;
  const double jump = contraction * change;
  return jump <= std::max(share, unused_budget) ? std::optional(jump) : std::nullopt;
}

}  // namespace

bool WindowedSlice::handle_iterate(const pb::SliceMessage& message, TaskContext& context) {
  const pb::Blob* state = find_state(message);
  pb::SliceMessage outgoing = make_outgoing_message(
      message.window_end(), should_use_fallback_solver(message), message.error_bound());
  outgoing.set_relative_cost(message.relative_cost());
  if (!begins_segment()) {
    if (message.is_reused()) return send_reused_output(message, context);
    if (!previous_visit_)
      start_visit(state, /*has_fine_solve=*/message.level_index() == kFineLevelIndex,
                  /*needs_coarse_solve=*/state != nullptr, outgoing);
  } else if (state == nullptr) {
    return true;
  } else if (!previous_visit_) {
    const std::optional<double> jump = measure_jump(*state, context);
    if (!jump) return false;
    if (visit_.fine_index && can_reuse(get_problem(), get_slice_index(), message, *jump)) {
      if (!wait_for_iterate(*get_iterate(), context)) return false;
      if (get_iterate()->get_output() != nullptr) {
        outgoing.set_error_bound(
            project_error_bound(get_problem(), get_slice_index(), message, *jump));
        return send_reused_output(outgoing, context);
      }
    }
    if (!start_segment_visit(message, *jump, outgoing, context)) return false;
  }
  return finish_visit(message, outgoing, context);
}

bool WindowedSlice::start_segment_visit(const pb::SliceMessage& message, double jump,
                                        const pb::SliceMessage& outgoing, TaskContext& context) {
  const pb::Blob& state = message.blobs(0);
  bool has_fine_solve = visit_.fine_index || !get_problem().scheme().has_first_visit_solver_index();
  std::optional<double> change;
  std::optional<double> final_jump;
  if (visit_.middle) {
    if (!start_distance_) {
      start_distance_.emplace(
          make_chain_task(pb::TASK_KIND_DISTANCE, get_slice_index(), {visit_.start_state, state}));
    }
    if (!start_distance_->poll(context)) return false;
    change = start_distance_->get_scalar();
    start_distance_.reset();
    final_jump =
        estimate_final_jump(get_problem(), get_slice_index(), message, visit_.change, *change);
    has_fine_solve = final_jump.has_value();
  }
  if (has_fine_solve) start_iterate(state, jump, context);
  // At the window's end, G(V) is not sent now, but the next correction needs it.
  start_visit(&state, has_fine_solve, /*needs_coarse_solve=*/has_next_segment(), outgoing);
  visit_.change = change;
  visit_.expected_jump = final_jump.value_or(0);
  return true;
}

// Only a segment's first visit reacts to the cost, because a change of solver loses a correction.
bool WindowedSlice::should_use_fallback_solver(const pb::SliceMessage& message) const {
  const pb::Problem& problem = get_problem();
  const bool is_first_visit = begins_segment() && !visit_.fine_index && !visit_.middle;
  return message.uses_fallback_solver() || visit_.uses_fallback_solver ||
         (is_first_visit && problem.scheme().has_fallback_solver_index() &&
          message.relative_cost() >
              kMaxExcessSolveCount + kMaxExcessCostShare * problem.slice_count());
}

bool WindowedSlice::send_reused_output(pb::SliceMessage outgoing, TaskContext& context) {
  outgoing.set_is_reused(true);
  const bool has_output = ends_segment() && visit_.fine_index;
  if (has_output && !wait_for_iterate_outputs(*visit_.fine_index + 1, context)) return false;
  send_state(has_output ? get_fine_output(visit_) : nullptr, std::move(outgoing));
  return true;
}

// A jump inside the segment would use budget without reducing the jump after it.
bool WindowedSlice::handle_jump(const pb::SliceMessage& message, double jump,
                                pb::WindowHistory& /*history*/) {
  is_segment_serial_ = std::cmp_less_equal(fine_visit_count_, message.segment_state_count());
  return begins_segment() || jump == 0;
}

bool WindowedSlice::handle_frontier(const pb::SliceMessage& message, pb::WindowHistory& history,
                                    TaskContext& context) {
  if (!begins_segment()) return true;
  const Window window = choose_window(get_problem(), get_slice_index(), message.window_history());
  history = window.history;
  const bool uses_fallback_solver =
      visit_.uses_fallback_solver ||
      (get_problem().scheme().has_fallback_solver_index() && history.serial_interval_count() > 0);
  const pb::SliceMessage outgoing =
      make_outgoing_message(window.end, uses_fallback_solver, message.error_bound());
  if (!previous_visit_) {
    start_visit(&message.blobs(0), /*has_fine_solve=*/true,
                /*needs_coarse_solve=*/get_segment_end() < window.end, outgoing);
  }
  return finish_visit(message, outgoing, context);
}

std::optional<int> WindowedSlice::find_sequential_end(const pb::WindowHistory& history) const {
  if (!begins_segment())
    return is_segment_serial_ ? std::optional(get_segment_end()) : std::nullopt;
  return find_serial_stretch_end(get_problem(), get_slice_index(), history);
}

bool WindowedSlice::poll_background_tasks(TaskContext& context) {
  return !visit_.middle || visit_.middle->poll(context);
}

void WindowedSlice::start_visit(const pb::Blob* start_state, bool has_fine_solve,
                                bool needs_coarse_solve, const pb::SliceMessage& outgoing) {
  const pb::SchemeParameters& scheme = get_problem().scheme();
  previous_visit_ = std::exchange(
      visit_, {std::nullopt, std::nullopt, std::nullopt, outgoing.uses_fallback_solver()});
  // A correction needs two solves of the same solver.
  if (visit_.uses_fallback_solver != previous_visit_->uses_fallback_solver)
    previous_visit_->coarse.reset();
  if (has_fine_solve) {
    visit_.fine_index = fine_visit_count_++;
  } else if (begins_segment()) {
    pb::Task task = make_segment_coarse_task(get_problem(), get_slice_index(), *start_state,
                                             scheme.first_visit_solver_index());
    task.set_is_chain(false);
    visit_.middle.emplace(std::move(task));
    visit_.start_state = *start_state;
  }
  if (!needs_coarse_solve) return;
  // A first visit sends G(V) unchanged. The last slice has no coarse solve.
  const bool is_first_visit = !previous_visit_->coarse;
  const int sweep_end_index = is_first_visit
                                  ? std::min(outgoing.window_end(), get_problem().slice_count() - 1)
                                  : get_slice_index() + 1;
  const int solver_index =
      visit_.uses_fallback_solver ? scheme.fallback_solver_index() : scheme.coarse_solver_index();
  visit_.coarse.emplace(
      make_chain_task(pb::TASK_KIND_COARSE, get_slice_index(), {*start_state}, solver_index),
      sweep_end_index);
}

bool WindowedSlice::finish_visit(const pb::SliceMessage& message, pb::SliceMessage outgoing,
                                 TaskContext& context) {
  Visit& previous = *previous_visit_;
  const bool is_middle_finished = !previous.middle || previous.middle->poll(context);
  if ((visit_.coarse && !visit_.coarse->poll(context)) || !is_middle_finished) return false;
  if (const double max_cost = get_problem().scheme().max_chain_cost();
      visit_.coarse && max_cost > 0) {
    const double cost =
        visit_.coarse->get_work() /
        static_cast<double>(get_step_range(get_problem(), get_slice_index()).step_count);
    outgoing.set_relative_cost(std::max(0.0, outgoing.relative_cost() + cost - max_cost));
  }
  outgoing.set_error_bound(outgoing.error_bound() + visit_.expected_jump);
  outgoing.set_level_index(visit_.fine_index ? kFineLevelIndex : kMiddleLevelIndex);
  const pb::Blob* middle_output =
      previous.middle ? previous.middle->get_output() : find_state(message, /*blob_index=*/1);
  if (!ends_segment()) {
    send_state(visit_.coarse ? visit_.coarse->get_output() : nullptr, outgoing, middle_output);
  } else if (visit_.coarse && get_segment_end() < outgoing.window_end()) {
    if (previous.fine_index && !wait_for_iterate_outputs(*previous.fine_index + 1, context))
      return false;
    if (!send_correction(previous.fine_index ? get_fine_output(previous) : middle_output, outgoing,
                         context))
      return false;
  }
  previous_visit_.reset();
  correction_.reset();
  return true;
}

bool WindowedSlice::send_correction(const pb::Blob* previous_parallel,
                                    const pb::SliceMessage& outgoing, TaskContext& context) {
  const Visit& previous = *previous_visit_;
  const pb::Blob* coarse = visit_.coarse->get_output();
  const pb::Blob* previous_coarse = previous.coarse ? previous.coarse->get_output() : nullptr;
  if (coarse == nullptr || previous_parallel == nullptr || previous_coarse == nullptr) {
    send_state(coarse, outgoing);
    return true;
  }
  if (!correction_) {
    correction_.emplace(make_chain_task(pb::TASK_KIND_CORRECTION, get_slice_index(),
                                        {*previous_parallel, *coarse, *previous_coarse}));
  }
  if (!correction_->poll(context)) return false;
  send_state(correction_->get_output(), outgoing);
  return true;
}

// A failed value, which is a null `state`, ends the sweep at the segment's end.
void WindowedSlice::send_state(const pb::Blob* state, pb::SliceMessage outgoing,
                               const pb::Blob* middle_output) {
  if (!has_next_segment()) return;
  if (ends_segment() && (state == nullptr || get_segment_end() >= outgoing.window_end())) return;
  if (state != nullptr) *outgoing.add_blobs() = *state;
  if (state != nullptr && middle_output != nullptr) *outgoing.add_blobs() = *middle_output;
  send_iterate(std::move(outgoing));
}

void WindowedSlice::append_schedule_blobs(std::vector<pb::Blob>& blobs) const {
  visit_.append_live_blobs(blobs);
  if (previous_visit_) previous_visit_->append_live_blobs(blobs);
  if (!ends_segment()) return;
  const size_t first_index = previous_visit_.value_or(visit_).fine_index.value_or(0);
  for (const pb::SliceMessage& output : get_iterate_outputs() | std::views::drop(first_index)) {
    if (const pb::Blob* state = find_state(output)) blobs.push_back(*state);
  }
}

const pb::Blob* WindowedSlice::get_fine_output(const Visit& visit) const {
  return find_state(get_iterate_outputs()[*visit.fine_index]);
}

void WindowedSlice::Visit::append_live_blobs(std::vector<pb::Blob>& blobs) const {
  if (middle) {
    blobs.push_back(start_state);
    middle->append_live_blobs(blobs);
  }
  if (coarse) coarse->append_live_blobs(blobs);
}

}  // namespace parareal
