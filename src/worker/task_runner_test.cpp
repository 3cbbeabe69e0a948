#include "worker/task_runner.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <boost/asio/io_context.hpp>
#include <csignal>
#include <fstream>

#include "common/cpu_time.h"
#include "ocean_heat/ocean_heat.h"
#include "protocol/core/timing.h"
#include "scheme/problem/parameter_reader.h"
#include "scheme/problem/state_algebra.h"
#include "scheme/problem/task.h"
#include "scheme/selection/model_id.h"
#include "scheme/selection/scheme_parameters.h"
#include "transport/test_peer.h"
#include "worker/process/suspendable_timer.h"
#include "worker/testing/gang_test_node.h"
#include "worker/testing/test_models.h"

namespace parareal {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using Clock = std::chrono::steady_clock;

constexpr int kStepCount = 10;
constexpr auto kHeartbeatInterval = 10ms;

// Returns the state letter of proc(5), or 'Z' if the process is gone.
char get_process_state(pid_t process_id) {
  const auto line = read_file(fmt::format("/proc/{}/stat", process_id), 4096);
  return line ? line->at(line->rfind(')') + 2) : 'Z';
}

class TaskRunnerTest : public testing::Test, protected TestStore {
 protected:
  struct Failure {
    TaskFailure kind;
    std::string message;
  };

  TaskRunnerTest() {
    configure_runner({});
    file_thread_.start_thread();
  }
  ~TaskRunnerTest() override { file_thread_.stop_thread(); }

  void configure_runner(WorkerPoolOptions options, double cost_scale = 1,
                        std::chrono::milliseconds heartbeat_interval = kHeartbeatInterval) {
    options.command = make_test_worker_command();
    options.command.directories = &worker_directories_;
    options.command.heartbeat_interval = heartbeat_interval;
    pool_.emplace(loop_.get_executor(), *store, options);
    runner_.emplace(
        loop_.get_executor(), FileExecutors{file_thread_.loop.get_executor()}, *store, *pool_,
        cost_scale,
        TaskRunner::Handlers{
            [this](TaskId task_id, const pb::TaskResult& result) { results_[task_id] = result; },
            [this](TaskId task_id, TaskFailure kind, const std::string& message) {
              failures_[task_id] = {kind, message};
            }});
  }

  std::shared_ptr<pb::Job> make_job(const std::string& fault = "none") const {
    auto job = std::make_shared<pb::Job>();
    pb::Problem& problem = *job->mutable_problem();
    problem.set_step_count(kStepCount);
    problem.set_slice_count(1);
    problem.mutable_scheme()->set_version(kSchemeVersion);
    *problem.mutable_model() = model_;
    problem.mutable_model()->set_version("3");
    *problem.mutable_model()->add_parameters() = make_text_parameter("fault", fault);
    *problem.mutable_model()->add_parameters() = make_text_parameter("pid_file", pid_file_);
    return job;
  }

  std::shared_ptr<pb::Job> make_costly_job(pb::CostMode mode, Seconds cost) const {
    auto job = make_job();
    job->set_cost_mode(mode);
    job->set_step_cost_us(1e6 * cost.count() / kStepCount);
    return job;
  }

  TaskId start_task(const std::shared_ptr<pb::Job>& job) {
    runner_->start_task(++last_task_id_, job, make_fine_task(0, describe_blob(start_state_)));
    return last_task_id_;
  }

  bool run_until(const std::function<bool()>& predicate) {
    return wait_until([&] {
      loop_.restart();
      loop_.poll();
      return predicate();
    });
  }

  void run_for(Clock::duration duration) {
    run_until([end_time = Clock::now() + duration] { return Clock::now() >= end_time; });
  }

  void wait_for_end(TaskId task_id) {
    ASSERT_TRUE(
        run_until([&] { return results_.contains(task_id) || failures_.contains(task_id); }));
  }

  void expect_result(TaskId task_id) {
    wait_for_end(task_id);
    ASSERT_TRUE(results_.contains(task_id)) << failures_[task_id].message;
    const Digest expected_digest = compute_digest(std::vector{1.0 + kStepCount, 2.0 + kStepCount});
    EXPECT_EQ(results_[task_id].outputs().at(0).digest(), expected_digest);
    EXPECT_TRUE(store->verify(*store->find_expected(expected_digest)));
  }

  void expect_failure(TaskId task_id, TaskFailure kind, const std::string& message) {
    wait_for_end(task_id);
    ASSERT_TRUE(failures_.contains(task_id));
    EXPECT_EQ(failures_[task_id].kind, kind);
    EXPECT_THAT(failures_[task_id].message, HasSubstr(message));
  }

  pid_t wait_for_grandchild() {
    EXPECT_TRUE(run_until([&] { return std::filesystem::exists(pid_file_); }));
    return std::stoi(*read_file(pid_file_, 32));
  }

  const pb::ModelSpecification model_ = bundle_test_model(TEST_MODEL_DIRECTORY "/faulty.so");
  const TemporaryDirectory scratch_directory_;
  const std::string pid_file_ = scratch_directory_.get_path() / "pid";
  const std::vector<double> start_state_ = {1, 2};
  const Digest start_digest_ =
      add_blob({reinterpret_cast<const char*>(start_state_.data()), 2 * sizeof(double)})->digest;
  boost::asio::io_context loop_;
  LoopThread file_thread_;
  const TemporaryDirectory temporary_root_;
  const WorkerDirectories worker_directories_{temporary_root_.get_path(), "node",
                                              file_thread_.loop.get_executor()};
  std::optional<WorkerPool> pool_;
  std::optional<TaskRunner> runner_;
  TaskId last_task_id_ = 0;
  std::map<TaskId, pb::TaskResult> results_;
  std::map<TaskId, Failure> failures_;
};

TEST_F(TaskRunnerTest, ModelDoesNotInheritTheThreadCount) {
  const auto job = make_job("exit-with-thread-count");
  setenv("OMP_NUM_THREADS", "5", /*replace=*/1);
  expect_failure(start_task(job), TaskFailure::kWorkerDied, "exited with code 1");
  unsetenv("OMP_NUM_THREADS");
}

TEST_F(TaskRunnerTest, PreparedWorkerServesConsecutiveTasks) {
  pool_->prepare_worker(*make_job());
  expect_result(start_task(make_job()));
  expect_result(start_task(make_job()));
  EXPECT_EQ(pool_->get_statistics().started_process_total, 1);
  EXPECT_EQ(count_files(), 2);
}

TEST_F(TaskRunnerTest, WorkerIsPreparedBesideABusyOne) {
  const auto job = make_job("hang");
  start_task(job);
  pool_->prepare_worker(*job);
  pool_->prepare_worker(*job);
  EXPECT_EQ(pool_->get_statistics().started_process_total, 2);
}

TEST_F(TaskRunnerTest, PreparationProtectsAnIdleWorkerFromEviction) {
  configure_runner({.max_idle_count = 2, .max_resident_size_bytes = kTestPoolSizeBytes});
  for (const char* name : {"a", "b"}) expect_result(start_task(make_job(name)));
  pool_->prepare_worker(*make_job("a"));
  for (const char* name : {"c", "a"}) expect_result(start_task(make_job(name)));
  EXPECT_EQ(pool_->get_statistics().started_process_total, 3);
}

TEST_F(TaskRunnerTest, PoolEvictsTheLeastRecentlyUsedWorker) {
  configure_runner({.max_idle_count = 2, .max_resident_size_bytes = kTestPoolSizeBytes});
  for (const char* name : {"a", "b", "a", "c", "a"}) expect_result(start_task(make_job(name)));
  EXPECT_EQ(pool_->get_statistics().started_process_total, 3);
  EXPECT_EQ(pool_->get_statistics().process_count, 2);
}

TEST_F(TaskRunnerTest, PoolOverItsMemoryLimitKeepsOneIdleWorker) {
  configure_runner({.max_resident_size_bytes = 1});
  for (const char* name : {"a", "b", "b"}) expect_result(start_task(make_job(name)));
  EXPECT_EQ(pool_->get_statistics().started_process_total, 2);
  EXPECT_EQ(pool_->get_statistics().process_count, 1);
}

TEST_F(TaskRunnerTest, IdleWorkerExits) {
  configure_runner({.idle_timeout = 10ms});
  expect_result(start_task(make_job()));
  EXPECT_TRUE(run_until([&] { return pool_->get_statistics().process_count == 0; }));
}

TEST_F(TaskRunnerTest, ChainTaskConsumesASpareFileWithOrWithoutAnOutput) {
  const auto job = make_job();
  job->mutable_problem()->set_state_size_bytes(SpareFiles::kMinSizeBytes);
  store->get_spare_files().expect_size(SpareFiles::kMinSizeBytes);
  store->get_spare_files().maintain();
  const int64_t file_count = count_files();
  const pb::Blob start = describe_blob(start_state_);
  const std::vector<double> other_state = {4, 8};
  add_blob({reinterpret_cast<const char*>(other_state.data()), 2 * sizeof(double)});

  runner_->start_task(
      1, job,
      make_chain_task(pb::TASK_KIND_CORRECTION, 0, {start, start, describe_blob(other_state)}));
  wait_for_end(1);
  EXPECT_TRUE(store->verify(*store->find_expected(compute_digest(std::vector{-2.0, -4.0}))));
  EXPECT_EQ(count_files(), file_count + 1);

  runner_->start_task(2, job, make_chain_task(pb::TASK_KIND_COARSE, 0, {start}));
  wait_for_end(2);
  EXPECT_THAT(results_[2].failure(), HasSubstr("0 coarse solvers"));
  EXPECT_EQ(count_files(), file_count);
}

class InputPartTest : public TaskRunnerTest {
 protected:
  // Returns once the task waits for its part.
  TaskId start_waiting_task(std::chrono::milliseconds heartbeat_interval) {
    configure_runner({}, /*cost_scale=*/1, heartbeat_interval);
    pool_->set_input_fetcher([this](const Digest&, const pb::InputDemand& demand) {
      const Digest& digest = demand.awaited_part().blob().digest();
      if (!store->find(digest)) fetched_digests_.push_back(digest);
    });
    pb::ModelInput& input = *job_->mutable_problem()->mutable_model()->add_inputs();
    input.set_name("forcing.part1");
    input.add_shape(1);
    *input.mutable_blob() = describe_blob(part_);
    const TaskId task_id = start_task(job_);
    EXPECT_TRUE(run_until([&] { return !fetched_digests_.empty(); }));
    return task_id;
  }

  BlobHandle add_part() {
    return add_blob({reinterpret_cast<const char*>(part_.data()), sizeof(double)});
  }

  const std::vector<double> part_ = {1};
  const std::shared_ptr<pb::Job> job_ = make_job("read");
  std::vector<Digest> fetched_digests_;
};

TEST_F(InputPartTest, PartIsFetchedOnceWhenASolveReadsIt) {
  const TaskId task_id = start_waiting_task(/*heartbeat_interval=*/1h);
  pool_->provide_input(add_part());
  expect_result(task_id);
  expect_result(start_task(job_));
  EXPECT_THAT(fetched_digests_, ElementsAre(compute_digest(part_)));
}

TEST_F(InputPartTest, WaitDoesNotCountTowardTheSolveTimeout) {
  job_->set_solve_timeout_s(2);
  const TaskId task_id = start_waiting_task(/*heartbeat_interval=*/1h);
  run_for(2200ms);
  pool_->provide_input(add_part());
  expect_result(task_id);
}

TEST_F(InputPartTest, UnavailablePartIsRequestedRepeatedlyAndThenFreesTheSlot) {
  expect_failure(start_waiting_task(kHeartbeatInterval), TaskFailure::kLocal, "for its input");
  EXPECT_GE(fetched_digests_.size(), kInputWaitTimeout.count);
}

TEST_F(InputPartTest, CorruptPartIsDiscardedWithoutBlamingTheModel) {
  const TaskId task_id = start_waiting_task(/*heartbeat_interval=*/1h);
  const BlobHandle blob = add_part();
  std::ofstream(store->get_file(blob).path) << "8 bytes.";
  pool_->provide_input(blob);
  expect_failure(task_id, TaskFailure::kLocal, format_hex(blob->digest));
  EXPECT_FALSE(store->find(blob->digest));
}

TEST_F(TaskRunnerTest, StandardOutputDoesNotCorruptTheChannel) {
  expect_result(start_task(make_job("print")));
}

TEST_F(TaskRunnerTest, CrashAffectsNoOtherTask) {
  const TaskId other_task_id = start_task(make_job());
  expect_failure(start_task(make_job("crash")), TaskFailure::kWorkerDied, "signal 9");
  expect_failure(start_task(make_job("crash-on-create")), TaskFailure::kWorkerDied, "signal 9");
  expect_failure(start_task(make_job("exit")), TaskFailure::kWorkerDied, "exited with code 7");
  expect_result(other_task_id);
}

TEST_F(TaskRunnerTest, PendingEventOfAClosedDescriptorDoesNotKillANewWorker) {
  // One poll reports all of them. The first handler closes the others before they are dispatched.
  std::deque<boost::asio::posix::stream_descriptor> descriptors;
  for (int index = 0; index < 4; ++index) {
    descriptors.emplace_back(loop_, eventfd(1, EFD_CLOEXEC))
        .async_wait(boost::asio::posix::descriptor_base::wait_read, [&](boost::system::error_code) {
          while (!descriptors.empty()) descriptors.pop_front();
          if (last_task_id_ == 0) start_task(make_job());
        });
  }
  expect_result(1);
}

TEST_F(TaskRunnerTest, OtherModelVersionIsNotComputed) {
  auto job = make_job();
  job->mutable_problem()->mutable_model()->set_version("2");
  expect_failure(start_task(job), TaskFailure::kWorkerDied, "version");
}

TEST_F(TaskRunnerTest, OtherSchemeOrCoarseVersionAllowsOnlyFineSolves) {
  const std::array jobs{make_job(), make_job()};
  for (const auto& job : jobs) {
    pb::ModelSpecification& model = *job->mutable_problem()->mutable_model();
    model.Clear();
    model.set_name(ocean_heat::get_model().name);
    model.set_version(ocean_heat::get_model().version);
    model.set_coarse_version(get_coarse_version(ocean_heat::get_model()));
    pb::ModelParameter& grid = *model.add_parameters();
    grid.set_key("grid");
    for (const int extent : {1, 1, 2}) grid.mutable_numbers()->add_values(extent);
  }
  jobs[0]->mutable_problem()->mutable_scheme()->set_version(kSchemeVersion + 1);
  jobs[1]->mutable_problem()->mutable_model()->set_coarse_version("other");
  for (const auto& job : jobs) {
    wait_for_end(start_task(job));
    EXPECT_TRUE(results_.contains(last_task_id_));
    pb::Task task = make_fine_task(0, describe_blob(start_state_));
    task.set_kind(pb::TASK_KIND_COARSE);
    runner_->start_task(++last_task_id_, job, task);
    expect_failure(last_task_id_, TaskFailure::kWorkerDied, "model_id");
  }
}

TEST_F(TaskRunnerTest, HangEndsAtTheTimeoutUnlessSuspended) {
  const auto job = make_job("hang");
  job->set_solve_timeout_s(0.02);
  const TaskId task_id = start_task(job);
  runner_->suspend_task(task_id);
  run_for(100ms);
  EXPECT_TRUE(failures_.empty());
  runner_->resume_task(task_id);
  expect_failure(task_id, TaskFailure::kWorkerDied, "solve_timeout_s=0.02");
}

TEST_F(TaskRunnerTest, CreationHasItsOwnTimeoutUnlessSuspended) {
  const auto job = make_job("hang-on-create");
  job->set_solve_timeout_s(0.001);
  job->set_create_timeout_s(0.05);
  const TaskId task_id = start_task(job);
  runner_->suspend_task(task_id);
  run_for(100ms);
  EXPECT_TRUE(failures_.empty());
  runner_->resume_task(task_id);
  expect_failure(task_id, TaskFailure::kWorkerDied, "create_timeout_s=0.05");
}

TEST_F(TaskRunnerTest, OnlyADeclaredFailureIsAValue) {
  expect_failure(start_task(make_job("status")), TaskFailure::kWorkerDied, "returned status=1");
  expect_failure(start_task(make_job("nan")), TaskFailure::kWorkerDied, "non-finite");
  const TaskId task_id = start_task(make_job("reject"));
  wait_for_end(task_id);
  EXPECT_THAT(results_[task_id].failure(), HasSubstr("returned PARAREAL_REJECTED"));
}

TEST_F(TaskRunnerTest, SuspensionAndCancellationReachGrandchildren) {
  const TaskId task_id = start_task(make_job("fork"));
  const pid_t grandchild_id = wait_for_grandchild();
  runner_->suspend_task(task_id);
  EXPECT_TRUE(run_until([&] { return get_process_state(grandchild_id) == 'T'; }));
  runner_->resume_task(task_id);
  EXPECT_TRUE(run_until([&] { return get_process_state(grandchild_id) == 'S'; }));
  runner_->cancel_task(task_id);
  EXPECT_TRUE(run_until([&] { return get_process_state(grandchild_id) == 'Z'; }));
  expect_result(start_task(make_job()));
  EXPECT_TRUE(failures_.empty());
}

TEST_F(TaskRunnerTest, OnlyAWorkerThatAnotherProgramStopsIsReplaced) {
  const TaskId task_id = start_task(make_job("fork"));
  const pid_t worker_id = find_worker_id(wait_for_grandchild());
  const TaskId suspended_task_id = start_task(make_job());
  runner_->suspend_task(suspended_task_id);
  run_for(20 * kHeartbeatInterval);
  EXPECT_TRUE(failures_.empty());
  ASSERT_GT(worker_id, 0);
  ASSERT_EQ(kill(worker_id, SIGSTOP), 0);
  expect_failure(task_id, TaskFailure::kLocal, "paused by a signal");
  runner_->resume_task(suspended_task_id);
  expect_result(suspended_task_id);
}

TEST_F(TaskRunnerTest, GrandchildThatMissesTheResumptionContinues) {
  const TaskId task_id = start_task(make_job("fork"));
  const pid_t grandchild_id = wait_for_grandchild();
  runner_->suspend_task(task_id);
  runner_->resume_task(task_id);
  ASSERT_EQ(kill(grandchild_id, SIGSTOP), 0);
  // The event loop does not run, so the runner sends no signal meanwhile.
  ASSERT_TRUE(wait_until([&] { return get_process_state(grandchild_id) == 'T'; }));
  EXPECT_TRUE(run_until([&] { return get_process_state(grandchild_id) == 'S'; }));
}

TEST_F(TaskRunnerTest, OneSigcontResumesAChildThatIsBeingForked) {
  start_task(make_job("fork-loop"));
  const pid_t host_id = getpgid(wait_for_grandchild());
  ASSERT_GT(host_id, 1);
  for (int count = 0; count < 100; ++count) {
    ASSERT_EQ(kill(-host_id, SIGSTOP), 0);
    ASSERT_EQ(kill(-host_id, SIGCONT), 0);
    std::filesystem::remove(pid_file_);
    ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(pid_file_); })) << count;
  }
}

TEST_F(TaskRunnerTest, CancelledTaskLeavesNoTemporaryFile) {
  const std::filesystem::path& root = temporary_root_.get_path();
  const TaskId task_id = start_task(make_job("leak"));
  ASSERT_TRUE(run_until([&] {
    return !std::filesystem::is_empty(root) &&
           std::filesystem::exists(std::filesystem::directory_iterator(root)->path() / "leaked");
  }));
  runner_->cancel_task(task_id);
  EXPECT_TRUE(run_until([&] { return std::filesystem::is_empty(root); }));
}

TEST_F(TaskRunnerTest, DamagedInputIsLostAndBlamedOnTheNode) {
  corrupt_file(get_blob_path(start_digest_));
  expect_failure(start_task(make_job()), TaskFailure::kLocal, "does not match its digest");
  EXPECT_THAT(losses.get_values(), ElementsAre(start_digest_));
  expect_failure(start_task(make_job()), TaskFailure::kLocal, "is not in the store");
}

TEST_F(TaskRunnerTest, InputDamagedDuringTheSolveGivesNoResult) {
  const TaskId task_id = start_task(make_job("wait"));
  ASSERT_TRUE(run_until([&] { return std::filesystem::exists(pid_file_); }));
  corrupt_file(get_blob_path(start_digest_));
  std::filesystem::remove(pid_file_);
  expect_failure(task_id, TaskFailure::kLocal, "does not match its digest");
}

TEST_F(TaskRunnerTest, FullDiskIsBlamedOnTheNode) {
  const auto job = make_job();
  job->mutable_problem()->set_state_size_bytes(int64_t{1} << 60);
  expect_failure(start_task(job), TaskFailure::kLocal, "is full");
}

TEST_F(TaskRunnerTest, ScaledSleepCostDoesNotElapseWhileSuspended) {
  configure_runner({}, /*cost_scale=*/2);
  const auto start_time = Clock::now();
  const TaskId task_id = start_task(make_costly_job(pb::COST_MODE_SLEEP, 100ms));
  run_until([&] { return count_files() > 1; });
  runner_->suspend_task(task_id);
  const bool has_finished = results_.contains(task_id);
  run_for(200ms);
  runner_->resume_task(task_id);
  expect_result(task_id);
  EXPECT_GE(Clock::now() - start_time, has_finished ? 200ms : 400ms);
}

TEST_F(TaskRunnerTest, SpinCostConsumesCpuTime) {
  configure_runner({.max_idle_count = 0});
  const double start_cpu_time_s = get_cpu_time_s(RUSAGE_CHILDREN);
  expect_result(start_task(make_costly_job(pb::COST_MODE_SPIN, 200ms)));
  EXPECT_TRUE(run_until([&] { return get_cpu_time_s(RUSAGE_CHILDREN) - start_cpu_time_s >= 0.2; }));
}

TEST_F(TaskRunnerTest, TaskCancelledDuringItsCostLeavesNoOutput) {
  for (const pb::CostMode mode : {pb::COST_MODE_SLEEP, pb::COST_MODE_SPIN}) {
    const TaskId task_id = start_task(make_costly_job(mode, 1h));
    ASSERT_TRUE(run_until([&] { return store->get_stored_bytes() == 4 * sizeof(double); }));
    runner_->cancel_task(task_id);
    EXPECT_TRUE(run_until([&] {
      store->collect_garbage();
      return count_files() == 1;
    }));
  }
  EXPECT_TRUE(results_.empty() && failures_.empty());
}

}  // namespace
}  // namespace parareal
