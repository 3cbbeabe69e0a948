#include "scheme/machines/windowed_slice.h"

#include <algorithm>
#include <utility>

#include "scheme/certificate/certificate.h"
#include "scheme/machines/window.h"
#include "scheme/problem/task.h"

namespace parareal {
namespace {

// A reuse within the budget must leave this fraction of the tolerance for the slices that follow.
// The first reuse after corrections pays for their accumulated change, so it must be worth many
// slices. Later ones only need a margin for the jumps of the corrected slices.
constexpr double kFirstReuseReserve = 0.1;
constexpr double kLaterReuseReserve = 0.01;

pb::SliceMessage make_outgoing_message(int window_end, bool uses_fallback_solver,
                                       double projected_error_bound) {
  pb::SliceMessage message;
  message.set_uses_fallback_solver(uses_fallback_solver);
  message.set_window_end(window_end);
  message.set_error_bound(projected_error_bound);
  return message;
}

}  // namespace

bool WindowedSlice::handle_iterate(const pb::SliceMessage& message, TaskContext& context) {
  if (message.blobs().empty()) return true;
  if (!previous_visit_) {
    const std::optional<double> jump = measure_jump(message.blobs(0), context);
    if (!jump) return false;
    if (visit_.fine && can_reuse(message, *jump)) {
      if (!wait_for_iterate(*visit_.fine, context)) return false;
      if (const pb::Blob* output = visit_.fine->get_output()) {
        pb::SliceMessage outgoing =
            make_outgoing_message(message.window_end(), message.uses_fallback_solver(),
                                  project_error_bound(message, *jump));
        outgoing.set_is_reused(true);
        send_state(output, std::move(outgoing));
        return true;
      }
    }
    if (visit_.fine || visit_.middle || !get_problem().scheme().has_first_visit_solver_index()) {
      start_iterate(message.blobs(0), *jump, context);
    }
    // At the window's end, G(V) is not sent now, but the next correction needs it.
    start_visit(message.blobs(0), /*needs_coarse_solve=*/has_successor(), message);
  }
  return finish_visit(make_outgoing_message(message.window_end(), message.uses_fallback_solver(),
                                            message.error_bound()),
                      context);
}

bool WindowedSlice::handle_frontier(const pb::SliceMessage& message, pb::WindowHistory& history,
                                    TaskContext& context) {
  const Window window = choose_window(get_problem(), get_slice_index(), message.window_history());
  history = window.history;
  const bool uses_fallback_solver =
      get_problem().scheme().has_fallback_solver_index() && history.serial_interval_count() > 0;
  const pb::SliceMessage outgoing =
      make_outgoing_message(window.end, uses_fallback_solver, message.error_bound());
  if (!previous_visit_) {
    start_visit(message.blobs(0), /*needs_coarse_solve=*/get_slice_index() + 1 < window.end,
                outgoing);
  }
  return finish_visit(outgoing, context);
}

std::optional<int> WindowedSlice::find_sequential_end(const pb::WindowHistory& history) const {
  return find_serial_stretch_end(get_problem(), get_slice_index(), history);
}

bool WindowedSlice::poll_background_tasks(TaskContext& context) {
  return !visit_.middle || visit_.middle->poll(context);
}

bool WindowedSlice::can_reuse(const pb::SliceMessage& message, double jump) const {
  const pb::Problem& problem = get_problem();
  if (jump <= problem.scheme().reuse_distance()) return true;
  if (!problem.scheme().reuses_within_budget()) return false;
  const double remaining_fraction =
      static_cast<double>(problem.slice_count() - 1 - get_slice_index()) / problem.slice_count();
  const double reserve =
      std::min(remaining_fraction, message.is_reused() ? kLaterReuseReserve : kFirstReuseReserve);
  return project_error_bound(message, jump) + reserve * problem.tolerance() <=
         get_budget(problem, get_slice_index());
}

double WindowedSlice::project_error_bound(const pb::SliceMessage& message, double jump) const {
  return compute_error_bound(get_growth_bound(get_problem(), get_slice_index()),
                             message.error_bound(), jump);
}

void WindowedSlice::start_visit(const pb::Blob& start_state, bool needs_coarse_solve,
                                const pb::SliceMessage& outgoing) {
  const pb::SchemeParameters& scheme = get_problem().scheme();
  const auto make_coarse_task = [&](int solver_index) {
    return make_chain_task(pb::TASK_KIND_COARSE, get_slice_index(), {start_state}, solver_index);
  };
  previous_visit_ = std::exchange(
      visit_, {get_iterate(), std::nullopt, std::nullopt, outgoing.uses_fallback_solver()});
  // A correction needs two solves of the same solver.
  if (visit_.uses_fallback_solver != previous_visit_->uses_fallback_solver)
    previous_visit_->coarse.reset();
  if (!visit_.fine) {
    pb::Task task = make_coarse_task(scheme.first_visit_solver_index());
    task.set_is_chain(false);
    visit_.middle.emplace(std::move(task));
  }
  if (!needs_coarse_solve) return;
  // A first visit sends G(V) unchanged. The last slice has no coarse solve.
  const bool is_first_visit = !previous_visit_->coarse;
  const int sweep_end_index = is_first_visit
                                  ? std::min(outgoing.window_end(), get_problem().slice_count() - 1)
                                  : get_slice_index() + 1;
  const int solver_index =
      visit_.uses_fallback_solver ? scheme.fallback_solver_index() : scheme.coarse_solver_index();
  visit_.coarse.emplace(make_coarse_task(solver_index), sweep_end_index);
}

bool WindowedSlice::finish_visit(const pb::SliceMessage& outgoing, TaskContext& context) {
  Visit& previous = *previous_visit_;
  const bool is_middle_finished = !previous.middle || previous.middle->poll(context);
  if ((visit_.coarse && !visit_.coarse->poll(context)) || !is_middle_finished) return false;
  if (previous.fine && !wait_for_iterate(*previous.fine, context)) return false;
  const bool is_sending = visit_.coarse && get_slice_index() + 1 < outgoing.window_end();
  if (is_sending && !send_correction(outgoing, context)) return false;
  previous_visit_.reset();
  correction_.reset();
  return true;
}

bool WindowedSlice::send_correction(const pb::SliceMessage& outgoing, TaskContext& context) {
  const Visit& previous = *previous_visit_;
  const pb::Blob* coarse = visit_.coarse->get_output();
  const pb::Blob* previous_parallel = previous.get_parallel_output();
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

// A failed value, which is a null `state`, ends the sweep.
void WindowedSlice::send_state(const pb::Blob* state, pb::SliceMessage outgoing) {
  if (state == nullptr || !has_successor() || get_slice_index() + 1 >= outgoing.window_end())
    return;
  *outgoing.add_blobs() = *state;
  send_iterate(std::move(outgoing));
}

void WindowedSlice::append_schedule_blobs(std::vector<pb::Blob>& blobs) const {
  visit_.append_live_blobs(blobs);
  if (previous_visit_) previous_visit_->append_live_blobs(blobs);
}

const pb::Blob* WindowedSlice::Visit::get_parallel_output() const {
  if (fine) return fine->get_output();
  return middle ? middle->get_output() : nullptr;
}

void WindowedSlice::Visit::append_live_blobs(std::vector<pb::Blob>& blobs) const {
  if (fine) fine->append_live_blobs(blobs);
  if (middle) middle->append_live_blobs(blobs);
  if (coarse) coarse->append_live_blobs(blobs);
}

}  // namespace parareal
