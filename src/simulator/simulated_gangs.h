// The gang members and attempts of a SimulatedNode. Results come from the job's ReferenceRun.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "protocol/core/environment.h"

namespace parareal::simulator {

class SimulatedNode;

class SimulatedGangs final : public GangEnvironment {
 public:
  explicit SimulatedGangs(SimulatedNode& node) : node_(node) {}

  void handle_crash();

  void start_member(GangMemberId member_id, const std::string& run_id,
                    const std::shared_ptr<const pb::Job>& job) override;
  void stop_member(GangMemberId member_id) override;
  void start_attempt(GangId gang_id, GangAttemptId attempt_id, const std::string& run_id,
                     const std::shared_ptr<const pb::Job>& job,
                     const std::vector<GangMemberAddress>& members) override;
  void submit_task(GangAttemptId attempt_id, const pb::Task& task, bool must_check_split) override;
  void end_attempt(GangAttemptId attempt_id) override;
  void end_gang(GangId gang_id) override;

 private:
  struct Attempt;
  using AttemptPointer = std::shared_ptr<Attempt>;
  struct Member {
    std::weak_ptr<Attempt> attempt;
    bool is_suspended = false;
  };

  void kill_member(GangMemberId member_id);
  void set_suspended(GangMemberId member_id, bool is_suspended);
  // A member that is dead, paused, or cut off from the leader or its neighbour; -1 if there is
  // none.
  int find_silent_member(const Attempt& attempt) const;
  void watch_attempt(const AttemptPointer& attempt, int silent_count);
  void start_next_task(const AttemptPointer& attempt);
  void gather_output(const AttemptPointer& attempt, const pb::TaskResult& result,
                     const GangTiming& timing);
  void fail_attempt(const AttemptPointer& attempt, const GangFailure& failure);

  SimulatedNode& node_;
  std::map<GangMemberId, Member> members_;
  std::map<GangAttemptId, AttemptPointer> attempts_;
};

}  // namespace parareal::simulator
