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
        tests_.try_emplace(get_model_id(run->get_problem()),
                           Test{.run = run, .is_suspicion = true});
        advance_call_.request();
      });
}

void SelfTester::handle_tick() {
  const std::map<std::string, std::string> run_ids = context_.health.list_due_self_tests();
  std::erase_if(tests_, [&](const auto& entry) {
    const Test& test = entry.second;
    if (test.is_suspicion ? !context_.catalog.has_ended(test.run->get_id())
                          : run_ids.contains(entry.first))
      return false;
    scheduler_.cancel(test.task_id);
    return true;
  });
  for (const auto& [model_id, run_id] : run_ids)
    tests_.try_emplace(model_id, Test{runs_.get_run(run_id)});
  // A copy, since a test may end.
  for (const auto& [model_id, test] : std::map(tests_)) {
    if (const ScheduledTask* task = scheduler_.find_task(test.task_id)) {
      const Duration active_time = task->get_active_time(context_.runtime.get_time());
      const Duration first_time = limit_estimate(test.run->get_progress().first_solve_us());
      if (active_time > std::max(get_stall_timeout(context_.runtime, *test.run),
                                 get_probe_timeout(context_.runtime, *test.run, first_time)))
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
  scheduled.goes_first = true;
  scheduled.is_self_test = true;
  scheduled.handler = [this, model_id, kind = task.kind()](const TaskOutcome& outcome) {
    if (kind == pb::TASK_KIND_FINE || !outcome.result || outcome.result->outputs().empty()) {
      // NodeHealth counts the deaths of a suspected node's workers by itself.
      return end_test(model_id, outcome.result || tests_.at(model_id).is_suspicion);
    }
    submit_task(model_id, make_fine_task(0, outcome.result->outputs(0)));
  };
  test.task_id = scheduler_.submit(std::move(scheduled));
}

void SelfTester::end_test(const std::string& model_id, bool has_passed) {
  const Test test = tests_.extract(model_id).mapped();
  scheduler_.cancel(test.task_id);
  if (!test.is_suspicion) return context_.health.record_self_test(model_id, has_passed);
  if (has_passed || test.run->awaits_part()) return;
  context_.health.record_model_fault(
      test.run->get_id(), model_id,
      "it kept a gang waiting, and then failed to solve slice_index=0 of that run");
}

}  // namespace parareal
