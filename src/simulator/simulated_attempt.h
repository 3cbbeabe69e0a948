// Runs the production Driver over simulated members. Results come from the job's ReferenceRun.
#pragma once

#include <deque>
#include <set>

#include "gang_runtime/core/driver.h"
#include "simulator/simulated_node.h"

namespace parareal::simulator {

// What outlives a gang's attempts.
struct SimulatedDriver {
  SimulatedDriver(std::string run_id, std::shared_ptr<const pb::Job> job, const ModelCosts& costs);

  const std::string run_id;
  const std::shared_ptr<const pb::Job> job;
  const CostTable true_costs;
  Driver machine;
  std::set<GangMemberId> linked_member_ids;
};

// Its leader's SimulatedGangs owns it. Once it is destroyed, it causes no event.
class SimulatedAttempt : public std::enable_shared_from_this<SimulatedAttempt> {
 public:
  SimulatedAttempt(SimulatedNode& leader, GangAttemptId attempt_id,
                   std::shared_ptr<SimulatedDriver> driver)
      : leader_(leader), attempt_id_(attempt_id), driver_(std::move(driver)) {}

  void connect_members(const std::vector<GangMemberAddress>& members);
  void submit_task(const pb::Task& task, bool must_check_split);
  void stop_members();

 private:
  struct Member {
    SimulatedNode* node;
    GangMemberId member_id;
    double busy_time_s = 0;  // In the solve in progress.
  };
  struct Submission {
    pb::Task task;  // With its input.
    pb::TaskResult result;
    bool must_check_split;
    bool has_started = false;
  };
  struct Command {
    GangSolve solve;
    Submission submission;
  };

  void post(Duration delay, Action action);
  double get_time_s() const { return to_seconds(leader_.loop_.get_time()); }
  // False if the member has died or serves a later attempt.
  bool is_serving(const Member& member) const;
  // A member that is dead, paused, or cut off from the leader or its neighbour; -1 if there is
  // none.
  int find_silent_member() const;
  void watch_members(int silent_count);
  void advance_activity(Duration interval);

  pb::TaskResult make_result(const pb::Task& part) const;
  void send_commands();
  std::optional<GangFailure> find_failure(const Command& command) const;
  void start_next_command();
  // Sets the members' busy times, and the duration and exchange count of the solve.
  void plan_solve(const Command& command);
  void gather_output();
  void deliver_output(const Command& command, const std::vector<TileTimes>& tile_times);
  // The failure follows the results of the earlier tasks.
  void fail_attempt(const GangFailure& failure);

  SimulatedNode& leader_;
  const GangAttemptId attempt_id_;
  const std::shared_ptr<SimulatedDriver> driver_;
  std::vector<Member> members_;
  pb::TaskResult last_result_;
  std::deque<Submission> submissions_;  // Until their last command is sent.
  std::deque<Command> commands_;        // Until the members have solved them.

  bool is_solving_ = false;        // The next four describe commands_.front().
  double solve_start_time_s_ = 0;  // After the scatter.
  double solve_duration_s_ = 0;    // Planned, with the scatter.
  double solve_exchange_count_ = 0;
  size_t computing_count_ = 0;

  GangActivity activity_;
  double exchange_count_ = 0;
  Instant gathered_at_{};
  bool has_lost_result_ = false;
  bool is_stopped_ = false;
};

}  // namespace parareal::simulator
