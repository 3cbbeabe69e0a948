#include "scheme/oracles/in_process_executor.h"

#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <thread>
#include <unordered_set>
#include <utility>

#include "scheme/machines/slice_machine.h"
#include "scheme/model/task_execution.h"
#include "scheme/problem/problem.h"
#include "scheme/problem/sample.h"
#include "scheme/problem/segments.h"
#include "scheme/problem/task.h"
#include "scheme/selection/model_id.h"

namespace parareal {
namespace {

using Array = std::shared_ptr<const std::vector<double>>;

// Keeps the threads supplied with solves, and bounds the slices that hold states in a wide window.
constexpr int kChainLeadSegmentCount = 16;

struct QueuedTask {
  pb::Task task;
  std::vector<Array> inputs;
};

struct Slice {
  std::unique_ptr<SliceMachine> machine;
  std::vector<pb::SliceMessage> inputs;
  std::unordered_map<std::string, Array> arrays;  // By digest.
  std::unordered_set<std::string> started_tasks;
  // Results that are new to the machine. Their arrays are dropped once it no longer needs them.
  TaskResultMap fresh_results;
  size_t forwarded_message_count = 0;
  size_t forwarded_state_count = 0;

  const Array& get_array(const pb::Blob& blob) const {
    const auto entry = arrays.find(blob.digest());
    CHECK(entry != arrays.end(), "the machine names a blob that it did not report as live");
    return entry->second;
  }

  void drop_unused_arrays() {
    std::unordered_set<std::string> live_digests;
    for (const pb::Blob& blob : machine->get_live_blobs()) live_digests.insert(blob.digest());
    const size_t consumed_count = machine->get_output().consumed_input_count;
    for (const pb::SliceMessage& input : std::span(inputs).subspan(consumed_count)) {
      for (const pb::Blob& blob : input.blobs()) live_digests.insert(blob.digest());
    }
    std::erase_if(arrays, [&](const auto& entry) { return !live_digests.contains(entry.first); });
  }
};

// Executes tasks as a node's workers do: it repeats a task in a new instance after a fault.
class TaskSolver {
 public:
  TaskSolver(const PararealModel& model, const pb::Problem& problem,
             const InputValues& model_inputs)
      : model_(model), problem_(problem), model_inputs_(model_inputs) {}

  Result<TaskOutput> solve_task(const pb::Task& task,
                                std::span<const std::span<const double>> inputs) {
    constexpr int kMaxAttemptCount = 3;
    if (task.needs_new_process()) instance_.reset();
    for (int attempt_count = 1;; ++attempt_count) {
      if (instance_ == nullptr) {
        auto instance = ModelInstance::create(model_, problem_, model_inputs_);
        RETURN_IF_ERROR(instance);
        instance_ = *std::move(instance);
      }
      TaskOutput output = execute_task(*instance_, problem_, task, inputs);
      if (!output.validity || (instance_->has_failed_call() && keeps_solve_errors(problem_)))
        instance_.reset();
      if (output.validity) return output;
      if (attempt_count == kMaxAttemptCount) return output.validity.error();
    }
  }

 private:
  const PararealModel& model_;
  const pb::Problem& problem_;
  const InputValues& model_inputs_;
  std::unique_ptr<ModelInstance> instance_;
};

// Repeats the sample of the first slice, as a cluster does.
Result<std::optional<pb::Failure>> find_sample_failure(const pb::Problem& problem,
                                                       TaskSolver solver) {
  const std::vector<pb::Task> tasks = make_sample_tasks(problem, pb::Certificate());
  if (tasks.empty()) return std::optional<pb::Failure>();
  const auto initial = solver.solve_task(make_chain_task(pb::TASK_KIND_INITIAL_STATE, 0, {}), {});
  RETURN_IF_ERROR(initial);
  const std::vector<std::span<const double>> inputs(initial->arrays.begin(), initial->arrays.end());
  std::vector<pb::TaskResult> results;
  for (const pb::Task& task : tasks) {
    const Result<TaskOutput> output = solver.solve_task(task, inputs);
    RETURN_IF_ERROR(output);
    results.push_back(output->result);
  }
  return compare_sample_results(problem, tasks.front(), results.front(), results.back());
}

class Executor final : private TaskSource {
 public:
  Executor(const pb::Problem& problem, const InProcessOptions& options)
      : problem_(problem), options_(options), slices_(problem.slice_count()) {
    for (int index = 0; index < problem.slice_count(); ++index) {
      slices_[index].machine = create_slice_machine(problem, index);
    }
    advance_slices(0);
  }

  // Executes tasks until the run ends. Any number of threads may call it.
  void execute_tasks(const PararealModel& model, const InputValues& inputs) {
    TaskSolver solver(model, problem_, inputs);
    std::unique_lock lock(mutex_);
    while (true) {
      condition_.wait(lock, [this] { return has_ended() || !queue_.empty() || busy_count_ == 0; });
      if (has_ended()) break;
      CHECK(!queue_.empty(), "the run stalled at slice_index={}", run_.certificates.size());
      const QueuedTask queued = std::move(queue_.extract(queue_.begin()).mapped());
      ++busy_count_;
      lock.unlock();
      std::vector<std::span<const double>> values;
      values.reserve(queued.inputs.size());
      for (const Array& input : queued.inputs) values.emplace_back(*input);
      Result<TaskOutput> output = solver.solve_task(queued.task, values);
      lock.lock();
      if (!output) error_ = output.error();
      --busy_count_;
      if (!has_ended()) finish_task(queued.task, *std::move(output));
      condition_.notify_all();
    }
    condition_.notify_all();
  }

  Result<InProcessRun> take_result() {
    if (error_) return *error_;
    return std::move(run_);
  }

 private:
  bool has_ended() const {
    return error_ || run_.failure || run_.certificates.size() == slices_.size();
  }

  const pb::TaskResult* request_task(const pb::Task& task) override {
    Slice& slice = slices_[task.slice_index()];
    std::string key = task.SerializeAsString();
    if (const auto entry = slice.fresh_results.find(key); entry != slice.fresh_results.end()) {
      return &entry->second;
    }
    if (!slice.started_tasks.insert(std::move(key)).second) return nullptr;
    QueuedTask queued{task, {}};
    for (const pb::Blob& input : task.inputs()) queued.inputs.push_back(slice.get_array(input));
    queue_.emplace(find_segment_index(problem_, task.slice_index()) -
                       (task.is_chain() ? kChainLeadSegmentCount : 0),
                   std::move(queued));
    return nullptr;
  }

  void finish_task(const pb::Task& task, TaskOutput output) {
    Slice& slice = slices_[task.slice_index()];
    for (int index = 0; index < output.result.outputs_size(); ++index) {
      slice.arrays.try_emplace(
          output.result.outputs(index).digest(),
          std::make_shared<const std::vector<double>>(std::move(output.arrays[index])));
    }
    const std::string key = task.SerializeAsString();
    slice.started_tasks.erase(key);
    slice.fresh_results.emplace(key, output.result);
    run_.task_results.emplace(key, std::move(output.result));
    advance_slices(task.slice_index());
  }

  // Advances `first_index`, and then each slice that received a message.
  void advance_slices(size_t first_index) {
    bool has_forwarded_message = true;
    for (size_t index = first_index; has_forwarded_message && !has_ended(); ++index) {
      Slice& slice = slices_[index];
      slice.machine->advance(*this);
      slice.fresh_results.clear();
      has_forwarded_message = forward_messages(index);
      record_outcome(index);
      slice.drop_unused_arrays();
    }
    if (!has_ended())
      run_.failure = slices_[run_.certificates.size()].machine->get_output().failure;
  }

  bool forward_messages(size_t index) {
    Slice& slice = slices_[index];
    const std::span messages =
        std::span(slice.machine->get_output().messages).subspan(slice.forwarded_message_count);
    const std::span states =
        std::span(slice.machine->get_output().segment_states).subspan(slice.forwarded_state_count);
    const auto copy_arrays = [&](const pb::SliceMessage& message) -> Slice& {
      Slice& successor = slices_[index + 1];
      for (const pb::Blob& blob : message.blobs()) {
        successor.arrays.try_emplace(blob.digest(), slice.get_array(blob));
      }
      return successor;
    };
    for (const pb::SliceMessage& message : messages) {
      Slice& successor = copy_arrays(message);
      successor.inputs.push_back(message);
      successor.machine->add_input(message);
    }
    for (const pb::SliceMessage& state : states)
      copy_arrays(state).machine->add_segment_state(state);
    slice.forwarded_message_count += messages.size();
    slice.forwarded_state_count += states.size();
    return !messages.empty() || !states.empty();
  }

  void record_outcome(size_t index) {
    const Slice& slice = slices_[index];
    const std::optional<pb::Certificate>& certificate = slice.machine->get_output().certificate;
    if (!certificate || index != run_.certificates.size()) return;
    run_.certificates.push_back(*certificate);
    if (const Result<void> status = report_slice(slice, *certificate); !status)
      error_ = status.error();
  }

  Result<void> report_slice(const Slice& slice, const pb::Certificate& certificate) const {
    if (options_.on_diagnostics) {
      std::span<const double> diagnostics;
      if (certificate.has_diagnostics()) diagnostics = *slice.get_array(certificate.diagnostics());
      RETURN_IF_ERROR(options_.on_diagnostics(diagnostics));
    }
    if (!options_.on_accepted) return {};
    return options_.on_accepted(certificate, *slice.get_array(certificate.start_state()),
                                *slice.get_array(certificate.output()));
  }

  const pb::Problem& problem_;
  const InProcessOptions& options_;
  std::mutex mutex_;  // Guards the members below.
  std::condition_variable condition_;
  std::vector<Slice> slices_;
  std::multimap<int, QueuedTask> queue_;  // By segment, with a lead for chain tasks.
  int busy_count_ = 0;
  InProcessRun run_;
  std::optional<Error> error_;
};

}  // namespace

Result<InProcessRun> run_in_process(const PararealModel& model, const pb::Problem& problem,
                                    const InputValues& inputs, const InProcessOptions& options) {
  RETURN_IF_ERROR(validate_problem(problem));
  const auto failure = find_sample_failure(problem, TaskSolver(model, problem, inputs));
  RETURN_IF_ERROR(failure);
  if (*failure) {
    InProcessRun run;
    run.failure = *failure;
    return run;
  }
  Executor executor(problem, options);
  {
    std::vector<std::jthread> threads;
    for (int index = 1; index < options.thread_count; ++index) {
      threads.emplace_back([&] { executor.execute_tasks(model, inputs); });
    }
    executor.execute_tasks(model, inputs);
  }
  return executor.take_result();
}

double compute_work_ratio(const pb::Problem& problem,
                          std::span<const pb::Certificate> certificates) {
  double work = 0;
  for (const pb::Certificate& certificate : certificates) work += certificate.work();
  return work / static_cast<double>(problem.step_count());
}

}  // namespace parareal
