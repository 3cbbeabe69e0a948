// The decisions of a gang's driver: which solve runs next, on which layout and from which
// input. It does no I/O, so a worker and the simulator run the same code.
#pragma once

#include <deque>
#include <optional>

#include "common/digest.h"
#include "common/result.h"
#include "gang_runtime/core/split_checker.h"

namespace parareal {

struct GangSolve {
  enum class Input {
    kResident,    // The members continue from their tiles, which they move to a new layout.
    kLastOutput,  // Of the last solve for SolvePurpose::kOutput, which may be an earlier attempt's.
    kStored,      // The blob that the task names.
    kProbeState,  // The input of the last solve with `must_keep_input`.
  };

  pb::Task task;
  SolvePurpose purpose = SolvePurpose::kOutput;
  LayoutPointer layout{};  // Null if member 0 solves it unsplit.
  Input input = Input::kResident;
  bool must_keep_input = false;

  size_t get_member_count() const { return layout ? layout->tiles.size() : 1; }
};

struct TileTimes {
  double busy_time_s = 0;
  double communication_time_s = 0;
};

// Negative durations become 0.
std::chrono::microseconds convert_to_microseconds(double duration_s);

// Lives as long as its gang. After each event, call `start_next_solve` until it returns nothing.
// Each started solve gets, in order, one `finish_solve` and then one `accept_result`.
class Driver {
 public:
  // `problem` outlives it.
  explicit Driver(const pb::Problem& problem) : problem_(problem), checker_(problem) {}

  // Abandons the previous attempt.
  void start_attempt(std::vector<GangMemberAddress> members);
  void end_attempt() { start_attempt({}); }
  // If so, `set_tiling` precedes the last `handle_member_ready`.
  bool needs_tiling() const { return !balancer_ && get_tile_count() > 1; }
  // `tiling.column_costs` outlives this object.
  void set_tiling(const PararealTiling& tiling) { balancer_.emplace(tiling); }
  // Once for each member of an attempt.
  void handle_member_ready();
  // See GangEnvironment.
  void submit_task(const pb::Task& task, bool must_check_split);

  // Fails if a task has no input and follows no other. `time_s` is that of any steady clock.
  Result<std::optional<GangSolve>> start_next_solve(double time_s);
  // The oldest solve's output is gathered. The next may start while its result is computed.
  GangTiming finish_solve(std::span<const TileTimes> tile_times, double time_s);
  // Returns false if `result` shows a dependence on the layout, and must not be used.
  [[nodiscard]] bool accept_result(const pb::TaskResult& result);

  bool is_solving_unsplit() const {
    return !attempt_.running_solves.empty() && !attempt_.running_solves.front().solve.layout;
  }

 private:
  struct QueuedTask {
    pb::Task task;
    bool must_check_split;  // Until its full-length reference has started.
    int probe_count = 0;
  };
  struct RunningSolve {
    GangSolve solve;
    double start_time_s;
  };
  struct Attempt {
    std::vector<GangMemberAddress> members{};
    size_t ready_member_count = 0;
    std::deque<QueuedTask> queued_tasks{};
    std::deque<RunningSolve> running_solves{};
    std::optional<GangSolve> gathered_solve{};  // Until `accept_result`.
    // Of the last solve that was started, or 0 if its output is not the next task's input.
    size_t resident_tile_count = 0;
    std::optional<std::string> reference_result{};  // Which the next result must equal.
    bool has_started_task = false;
  };

  int get_tile_count() const;
  bool can_start_solve() const;
  GangSolve plan_solve(const QueuedTask& queued_task) const;
  // Whether `solve` may follow one that is still running.
  bool can_overlap(const GangSolve& solve) const;
  void balance_tiles(const GangSolve& solve, std::span<const TileTimes> tile_times);

  const pb::Problem& problem_;
  SplitChecker checker_;
  std::optional<TileBalancer> balancer_;
  Attempt attempt_;
  Digest last_output_digest_;  // Empty until that output is hashed.
  double last_gather_time_s_ = 0;
  // For which the members were idle around the last solve with a scattered input.
  double scatter_time_s_ = 0;
  double probe_time_s_ = 0;  // Of the last split probe, with its scatter.
};

}  // namespace parareal
