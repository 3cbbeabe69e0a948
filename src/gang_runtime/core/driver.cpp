#include "gang_runtime/core/driver.h"

#include <algorithm>
#include <numeric>

#include "common/check.h"
#include "scheme/problem/task.h"
#include "scheme/selection/model_id.h"

namespace parareal {
namespace {

// One solve is gathered while the next one runs. This bounds every buffer on both sides.
constexpr size_t kMaxRunningSolveCount = 2;
// At most this many probes before one task may change the layout.
constexpr int kMaxBalancingProbeCount = 8;

}  // namespace

std::chrono::microseconds convert_to_microseconds(double duration_s) {
  return std::chrono::round<std::chrono::microseconds>(
      std::chrono::duration<double>(std::max(0.0, duration_s)));
}

int Driver::get_tile_count() const {
  return std::min(static_cast<int>(attempt_.members.size()), problem_.max_tile_count());
}

void Driver::start_attempt(std::vector<GangMemberAddress> members) {
  attempt_ = {std::move(members)};
  checker_.abandon_probes();
}

void Driver::handle_member_ready() {
  if (++attempt_.ready_member_count < attempt_.members.size() || get_tile_count() < 2) return;
  CHECK(balancer_.has_value(), "member_count={} are ready without a tiling",
        attempt_.members.size());
  balancer_->set_members(std::span(attempt_.members).first(get_tile_count()));
}

void Driver::submit_task(const pb::Task& task, bool must_check_split) {
  attempt_.queued_tasks.push_back({task, must_check_split});
}

bool Driver::can_start_solve() const {
  // The result of a check decides what follows it.
  return attempt_.ready_member_count == attempt_.members.size() && !attempt_.queued_tasks.empty() &&
         attempt_.running_solves.size() < kMaxRunningSolveCount &&
         (!attempt_.gathered_solve || attempt_.gathered_solve->purpose == SolvePurpose::kOutput);
}

GangSolve Driver::plan_solve(const QueuedTask& queued_task) const {
  const pb::Task& task = queued_task.task;
  GangSolve solve{task};
  if (get_tile_count() > 1 && can_split_task(problem_, task)) {
    solve.layout = balancer_->get_layout();
    solve.purpose = checker_.choose_purpose(task, solve.layout, queued_task.must_check_split);
  }
  if (solve.purpose == SolvePurpose::kUnsplitProbe) {
    solve.layout = nullptr;
    solve.must_keep_input = checker_.needs_new_probe_state(task);
  }
  if (is_probe(solve.purpose)) solve.task.clear_extra_slice_count();
  if (is_probe(solve.purpose) && !solve.must_keep_input) {
    solve.task = checker_.get_probe_task(solve.task);
    solve.input = GangSolve::Input::kProbeState;
  } else if (!task.inputs().empty()) {
    const bool is_last_output =
        attempt_.running_solves.empty() && task.inputs(0).digest() == last_output_digest_;
    solve.input = is_last_output ? GangSolve::Input::kLastOutput : GangSolve::Input::kStored;
  } else if (solve.purpose != SolvePurpose::kOutput ||
             attempt_.resident_tile_count != solve.get_member_count()) {
    solve.input = GangSolve::Input::kLastOutput;
  }
  return solve;
}

bool Driver::can_overlap(const GangSolve& solve) const {
  return solve.purpose == SolvePurpose::kOutput && solve.input != GangSolve::Input::kLastOutput &&
         attempt_.running_solves.back().solve.purpose == SolvePurpose::kOutput &&
         !(solve.layout && balancer_->is_converging());
}

Result<std::optional<GangSolve>> Driver::start_next_solve(double time_s) {
  if (!can_start_solve()) return {std::nullopt};
  QueuedTask& queued_task = attempt_.queued_tasks.front();
  if (queued_task.task.inputs().empty() && !attempt_.has_started_task) {
    return make_error(ErrorCode::kInvalidArgument, "the attempt's first task has no input");
  }
  GangSolve solve = plan_solve(queued_task);
  if (!attempt_.running_solves.empty() && !can_overlap(solve)) return {std::nullopt};

  if (solve.must_keep_input) checker_.replace_probe_state(solve.task);
  attempt_.resident_tile_count = 0;
  if (solve.purpose == SolvePurpose::kReference) {
    // One tile less moves the boundaries, and also exposes a dependence on the tile count.
    solve.layout = get_tile_count() > 2 ? balancer_->compute_smaller_layout() : nullptr;
    queued_task.must_check_split = false;
  } else if (solve.purpose == SolvePurpose::kOutput) {
    attempt_.resident_tile_count = solve.get_member_count();
    attempt_.has_started_task = true;
    attempt_.queued_tasks.pop_front();
  }
  attempt_.running_solves.push_back({solve, time_s});
  return {std::move(solve)};
}

GangTiming Driver::finish_solve(std::span<const TileTimes> tile_times, double time_s) {
  CHECK(!attempt_.running_solves.empty() && !attempt_.gathered_solve &&
            tile_times.size() == attempt_.running_solves.front().solve.get_member_count(),
        "a solve with tile_count={} finished out of order", tile_times.size());
  const double start_time_s = std::max(attempt_.running_solves.front().start_time_s,
                                       std::exchange(last_gather_time_s_, time_s));
  const GangSolve& solve =
      attempt_.gathered_solve.emplace(std::move(attempt_.running_solves.front().solve));
  attempt_.running_solves.pop_front();
  if (solve.purpose == SolvePurpose::kOutput) last_output_digest_.clear();

  GangTiming timing;
  std::vector<double> solve_times_s;
  for (const TileTimes& times : tile_times) {
    timing.members.push_back({solve.layout ? solve.layout->cost_shares[solve_times_s.size()] : 1,
                              convert_to_microseconds(times.busy_time_s)});
    solve_times_s.push_back(times.busy_time_s + times.communication_time_s);
  }
  timing.members.resize(attempt_.members.size());
  double solve_time_s =
      std::reduce(solve_times_s.begin(), solve_times_s.end()) / std::ssize(solve_times_s);
  if (solve.input != GangSolve::Input::kResident) {
    // The other members also waited for the scatter to reach the last one.
    solve_time_s = std::max(std::ranges::min(solve_times_s),
                            std::ranges::max(tile_times, {}, &TileTimes::busy_time_s).busy_time_s);
    if (solve.layout) scatter_time_s_ = std::max(0.0, time_s - start_time_s - solve_time_s);
  }
  timing.solve_time = convert_to_microseconds(solve_time_s);
  if (solve.purpose == SolvePurpose::kSplitProbe) probe_time_s_ = time_s - start_time_s;
  checker_.record_duration(solve.purpose, time_s - start_time_s);
  balance_tiles(solve, tile_times);
  return timing;
}

void Driver::balance_tiles(const GangSolve& solve, std::span<const TileTimes> tile_times) {
  if (!solve.layout || solve.layout != balancer_->get_layout()) return;
  std::vector<double> busy_times_s;
  for (const TileTimes& times : tile_times) busy_times_s.push_back(times.busy_time_s);
  if (solve.purpose == SolvePurpose::kOutput) {
    // Without a probe, the members exchange their tiles in parallel.
    const double change_time_s = has_proved_model(problem_)
                                     ? scatter_time_s_ / std::ssize(tile_times)
                                     : scatter_time_s_ + probe_time_s_;
    return balancer_->record_solve(busy_times_s, change_time_s);
  }
  // The costs of an earlier slice's probe may be outdated.
  QueuedTask& queued_task = attempt_.queued_tasks.front();
  if (solve.task.slice_index() == queued_task.task.slice_index() &&
      queued_task.probe_count++ < kMaxBalancingProbeCount) {
    balancer_->record_probe(busy_times_s, scatter_time_s_);
  }
}

bool Driver::accept_result(const pb::TaskResult& result) {
  CHECK(attempt_.gathered_solve.has_value(), "a result has no finished solve");
  const GangSolve solve = *std::exchange(attempt_.gathered_solve, std::nullopt);
  if (is_probe(solve.purpose)) return checker_.accept_probe(solve.task, solve.layout, result);
  const std::optional<std::string> expected_result = std::exchange(attempt_.reference_result, {});
  if (solve.purpose == SolvePurpose::kReference) {
    attempt_.reference_result = result.SerializeAsString();
    return true;
  }
  last_output_digest_ = result.outputs(0).digest();
  return !expected_result || *expected_result == result.SerializeAsString();
}

}  // namespace parareal
