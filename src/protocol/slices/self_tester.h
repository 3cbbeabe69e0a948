// Tests a node that has a model fault with a solve that no run waits for, so that trying the node
// again delays nothing.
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
