#include "protocol/slices/self_tester.h"

#include "protocol/slices/slice_supervisor.h"
#include "scheme/problem/task.h"
#include "scheme/selection/model_id.h"

namespace parareal {

SelfTester::SelfTester(NodeContext& context, RunDirectory& runs, Scheduler& scheduler)
    : context_(context),
      runs_(runs),
      scheduler_(scheduler),
      advance_call_(context.runtime, [this] { handle_tick(); }) {
  context.messenger.set_run_handler(
      pb::Envelope::kSelfTestRequest, [this](const pb::Envelope& message) {
        const std::shared_ptr<Run> run = runs_.get_run(message.run_id());
        run->merge_progress(message.progress());
        if (!run->has_definition()) return;
        context_.health.request_self_test(run->get_id(), get_model_id(run->get_problem()),
                                          "a gang with a member on this node hung");
      });
}

void SelfTester::handle_tick() {
  const std::map<std::string, std::string> run_ids = context_.health.list_due_self_tests();
  std::erase_if(tests_, [&](const auto& entry) {
    if (run_ids.contains(entry.first)) return false;
    scheduler_.cancel(entry.second.task_id);
    return true;
  });
  for (const auto& [model_id, run_id] : run_ids) {
    Test& test = tests_[model_id];
    if (!test.run) test.run = runs_.get_run(run_id);
    if (const ScheduledTask* task = scheduler_.find_task(test.task_id)) {
      const Duration active_time = task->get_active_time(context_.runtime.get_time());
      if (active_time > get_stall_timeout(context_.runtime, *test.run))
        end_test(model_id, /*has_passed=*/false);
    } else if (test.run->fetch_job({}, advance_call_)) {
      submit_task(model_id, make_chain_task(pb::TASK_KIND_INITIAL_STATE, 0, {}));
    }
  }
}

void SelfTester::submit_task(const std::string& model_id, const pb::Task& task) {
  Test& test = tests_.at(model_id);
  ScheduledTask scheduled;
  scheduled.run = test.run;
  scheduled.task = task;
  scheduled.is_stealable = false;
  scheduled.handler = [this, model_id, kind = task.kind()](const TaskOutcome& outcome) {
    if (kind == pb::TASK_KIND_FINE || !outcome.result || outcome.result->outputs().empty()) {
      return end_test(model_id, outcome.result.has_value());
    }
    submit_task(model_id, make_fine_task(0, outcome.result->outputs(0)));
  };
  test.task_id = scheduler_.submit(std::move(scheduled));
}

void SelfTester::end_test(const std::string& model_id, bool has_passed) {
  scheduler_.cancel(tests_.extract(model_id).mapped().task_id);
  context_.health.record_self_test(model_id, has_passed);
}

}  // namespace parareal
