// Measures the I/O layer on the loopback interface and in the temporary directory: the cost of one
// blob transfer, and the overhead of one task, for a small and for a full-size state.
#include <algorithm>
#include <future>

#include "common/cpu_time.h"
#include "daemon/process_settings.h"
#include "scheme/problem/parameter_reader.h"
#include "scheme/problem/task.h"
#include "transport/test_peer.h"
#include "worker/model_queries.h"
#include "worker/task_runner.h"

namespace parareal {
namespace {

using Clock = std::chrono::steady_clock;
using Milliseconds = std::chrono::duration<double, std::milli>;

struct StateSize {
  std::vector<int64_t> grid;
  int repetition_count;

  size_t get_size_bytes() const {
    return sizeof(double) * static_cast<size_t>(grid[0] * grid[1] * grid[2]);
  }
};

// Collects samples of several quantities, and prints their medians.
class Samples {
 public:
  void add_sample(const std::string& name, double value_ms) { values_[name].push_back(value_ms); }

  void print_medians(std::string_view title, const StateSize& size) {
    fmt::print("{:8} size_bytes={:<9}", title, size.get_size_bytes());
    for (auto& [name, values] : values_) {
      std::ranges::sort(values);
      fmt::print(" {}_ms={:.3f}", name, values[values.size() / 2]);
    }
    fmt::print("\n");
  }

 private:
  std::map<std::string, std::vector<double>> values_;
};

double get_cpu_time_ms(LoopThread& thread) {
  std::promise<double> time_ms;
  boost::asio::post(thread.loop, [&] { time_ms.set_value(1e3 * get_cpu_time_s(RUSAGE_THREAD)); });
  return time_ms.get_future().get();
}

void measure_transfers(const StateSize& size) {
  const TestCredentials credentials;
  TestPeer sender(credentials);
  TestPeer receiver(credentials);
  const BlobHandle blob = sender.add_blob(generate_content(size.get_size_bytes()));
  const TransferStatistics& sent = sender.get_statistics().sent;
  Samples samples;
  for (int index = 0; index < size.repetition_count; ++index) {
    const double sender_time_ms = get_cpu_time_ms(sender.transfer_thread);
    const double receiver_time_ms = get_cpu_time_ms(receiver.transfer_thread);
    const double elapsed_time_s = sent.seconds_total;
    sender.send_blob(receiver.get_address(), blob);
    CHECK(wait_until([&] { return sent.blob_total > index; }), "transfer {} timed out", index);
    samples.add_sample("sender_cpu", get_cpu_time_ms(sender.transfer_thread) - sender_time_ms);
    samples.add_sample("receiver_cpu",
                       get_cpu_time_ms(receiver.transfer_thread) - receiver_time_ms);
    samples.add_sample("elapsed", 1e3 * (sent.seconds_total - elapsed_time_s));

    const auto start_time = Clock::now();
    CHECK(receiver.store->verify(receiver.store->find(blob->digest)), "the copy is corrupt");
    samples.add_sample("verification", Milliseconds(Clock::now() - start_time).count());
    receiver.store->remove(blob->digest);
    receiver.store->collect_garbage();
  }
  samples.print_medians("transfer", size);
}

// Runs tasks of an ocean-heat job whose slices have one step, so that overhead dominates.
class TaskBench : TestStore {
 public:
  explicit TaskBench(const StateSize& size) {
    file_thread_.start_thread();
    pb::Problem problem;
    problem.set_step_count(1000);
    problem.set_slice_count(1000);
    problem.set_tolerance(1e-3);
    problem.mutable_model()->set_name("ocean-heat");
    *problem.mutable_model()->add_parameters() = make_integers_parameter("grid", size.grid);
    ProblemCompleter completer(loop_.get_executor(), *store, command_);
    completer.complete_problem(problem,
                               [&](auto result) { *job_->mutable_problem() = result->problem; });
    loop_.run();
  }
  ~TaskBench() { file_thread_.stop_thread(); }

  // Returns the task's first output, if it has one.
  pb::Blob run_task(const std::string& name, const pb::Task& task) {
    const auto start_time = Clock::now();
    runner_.start_task(0, job_, task);
    loop_.restart();
    loop_.run();
    samples.add_sample(name, Milliseconds(Clock::now() - start_time).count());
    CHECK(result_.failure().empty(), "{}", result_.failure());
    return result_.outputs().empty() ? pb::Blob() : result_.outputs(0);
  }

  void remove_blob(const pb::Blob& blob) {
    store->remove(blob.digest());
    store->collect_garbage();
  }

  Samples samples;

 private:
  const WorkerCommand command_{.executable = WORKER_EXECUTABLE};
  const std::shared_ptr<pb::Job> job_ = std::make_shared<pb::Job>();
  pb::TaskResult result_;
  boost::asio::io_context loop_;
  LoopThread file_thread_;
  WorkerPool pool_{loop_.get_executor(), *store, {command_}};
  TaskRunner runner_{
      loop_.get_executor(),
      {file_thread_.loop.get_executor()},
      *store,
      pool_,
      /*cost_scale=*/1,
      {[this](TaskId, const pb::TaskResult& result) {
         result_ = result;
         loop_.stop();
       },
       [](TaskId, TaskFailure, const std::string& message) { CHECK(false, "{}", message); }}};
};

void measure_tasks(const StateSize& size) {
  TaskBench bench(size);
  const pb::Blob start =
      bench.run_task("first_task", make_chain_task(pb::TASK_KIND_INITIAL_STATE, 0, {}));
  const pb::Blob coarse =
      bench.run_task("first_coarse", make_chain_task(pb::TASK_KIND_COARSE, 0, {start}));
  for (int index = 0; index < size.repetition_count; ++index) {
    const pb::Blob fine = bench.run_task("one_step_solve", make_fine_task(0, start));
    bench.run_task("distance", make_chain_task(pb::TASK_KIND_DISTANCE, 0, {start, fine}));
    bench.remove_blob(bench.run_task(
        "correction", make_chain_task(pb::TASK_KIND_CORRECTION, 0, {fine, coarse, start})));
    bench.remove_blob(fine);
  }
  bench.samples.print_medians("task", size);
}

}  // namespace
}  // namespace parareal

int main() {
  parareal::configure_daemon_process();
  for (const parareal::StateSize& size :
       {parareal::StateSize{{16, 16, 8}, 500}, parareal::StateSize{{200, 200, 50}, 30}}) {
    parareal::measure_transfers(size);
    parareal::measure_tasks(size);
  }
}
