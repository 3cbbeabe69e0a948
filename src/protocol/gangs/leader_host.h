// The runs that this node leads. Routes messages and gang events to them.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "protocol/gangs/run_leader.h"

namespace parareal {

class LeaderHost {
 public:
  explicit LeaderHost(const LeaderServices& services);

  // Returns the name of the run's leader. This node takes over if that is none, is not eligible or
  // is `silent_name`. The run has its definition and has not ended.
  std::string find_leader(const std::shared_ptr<Run>& run, int slice_index,
                          const std::string& silent_name = {});

  void handle_tick();
  void handle_task_finished(GangAttemptId attempt_id, const pb::TaskResult& result,
                            const GangTiming& timing);
  void handle_failed(GangAttemptId attempt_id, const GangFailure& failure);

 private:
  RunLeader* find_attempt(GangAttemptId attempt_id);
  void remove_former_leaders();
  void handle_sweep_request(const pb::Envelope& message);
  void handle_member_report(const pb::Envelope& message);

  LeaderServices services_;
  NodeContext& context_;
  std::map<std::string, RunLeader> leaders_;
};

}  // namespace parareal
