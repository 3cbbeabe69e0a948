// Tests a node that has a model fault, or that a gang suspects, with a solve that no run waits for.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "protocol/scheduling/scheduler.h"

namespace parareal {

class SelfTester {
 public:
  SelfTester(NodeContext& context, RunDirectory& runs, Scheduler& scheduler);

  void handle_tick();

 private:
  // Computes the run's initial state, and then the fine solve of its first slice.
  struct Test {
    std::shared_ptr<Run> run;
    TaskId task_id = 0;
    bool is_suspicion = false;  // The node has no fault unless the test fails.
  };

  void submit_task(const std::string& model_id, const pb::Task& task);
  void end_test(const std::string& model_id, bool has_passed);

  NodeContext& context_;
  RunDirectory& runs_;
  Scheduler& scheduler_;
  std::map<std::string, Test> tests_;  // By model ID.
  DeferredCall advance_call_;
};

}  // namespace parareal
