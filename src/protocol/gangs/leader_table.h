// The gangs that this node leads. Routes messages and gang events to them.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "protocol/gangs/gang_leader.h"

namespace parareal {

class LeaderTable {
 public:
  explicit LeaderTable(const LeaderServices& services);

  // Returns the name of the gang's leader. This node takes over if that is none, has resigned, is
  // `silent_name`, or cannot solve the run for another reason than that it is leaving.
  // The run has its definition, and the gang is not obsolete.
  std::string find_leader(const std::shared_ptr<Run>& run, const GangKey& key, int slice_index,
                          const std::string& silent_name = {});
  // Makes sure that some node publishes the run's demand, so that gangs leave slots for its tasks.
  void announce_run(const std::shared_ptr<Run>& run, int slice_index);

  // Whether one of this node's leaders has not resigned.
  bool has_acting_leader() const;

  void handle_tick();
  void handle_activity(GangAttemptId attempt_id, const GangActivity& activity);
  void handle_task_finished(GangAttemptId attempt_id, const pb::TaskResult& result,
                            const GangTiming& timing);
  void handle_failed(GangAttemptId attempt_id, const GangFailure& failure);

 private:
  GangLeader* find_attempt(GangAttemptId attempt_id);
  void remove_former_leaders();
  void handle_sweep_request(const pb::Envelope& message);
  void handle_member_report(const pb::Envelope& message);

  LeaderServices services_;
  NodeContext& context_;
  std::map<GangKey, GangLeader> leaders_;
};

}  // namespace parareal
