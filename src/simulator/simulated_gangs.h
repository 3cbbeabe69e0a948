// The gang members and drivers of a SimulatedNode.
#pragma once

#include <map>
#include <memory>

#include "protocol/core/environment.h"

namespace parareal::simulator {

class SimulatedAttempt;
struct SimulatedDriver;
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
  friend class SimulatedAttempt;

  struct Member {
    std::string run_id;
    bool is_ready = false;
    std::weak_ptr<SimulatedAttempt> attempt{};
  };
  struct Gang {
    std::shared_ptr<SimulatedDriver> driver;
    GangAttemptId last_attempt_id = 0;
  };

  void kill_member(GangMemberId member_id);

  SimulatedNode& node_;
  std::map<GangMemberId, Member> members_;
  // By run ID: the pooled workers of former members, which have their model.
  std::map<std::string, int> idle_worker_counts_;
  std::map<GangId, Gang> gangs_;
  std::map<GangAttemptId, std::shared_ptr<SimulatedAttempt>> attempts_;
};

}  // namespace parareal::simulator
