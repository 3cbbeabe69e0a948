#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>
#include <iterator>

#include "scheme/model/task_execution.h"
#include "scheme/selection/problem_completion.h"
#include "worker/loader/model_loader.h"
#include "worker/testing/gang_test_node.h"
#include "worker/testing/test_models.h"

namespace parareal {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using Clock = std::chrono::steady_clock;
using Cause = GangFailure::Cause;

constexpr GangId kGangId = 1;
constexpr int kSliceCount = 12;
constexpr int kStepsPerSlice = 5;
constexpr auto kShortHeartbeatInterval = 150ms;

// Forwards a connection until `is_cut` is set, and then stays silent like a partitioned link.
class SocketRelay {
 public:
  FileDescriptor insert_relay(FileDescriptor remote_socket) {
    auto sockets = *create_socket_pair(SOCK_STREAM);
    fcntl(remote_socket.get(), F_SETFL, 0);
    threads_.emplace_back([this, local = std::move(sockets[0]),
                           remote = std::move(remote_socket)](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) {
        forward_bytes(local, remote);
        forward_bytes(remote, local);
        std::this_thread::sleep_for(1ms);
      }
    });
    return std::move(sockets[1]);
  }

  std::atomic<bool> is_cut = false;

 private:
  void forward_bytes(const FileDescriptor& source, const FileDescriptor& destination) const {
    std::array<char, 65536> buffer;
    const ssize_t size_bytes = recv(source.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
    if (size_bytes > 0 && !is_cut) send(destination.get(), buffer.data(), size_bytes, MSG_NOSIGNAL);
  }

  std::vector<std::jthread> threads_;
};

class GangAttemptTest : public testing::Test {
 protected:
  GangAttemptTest() { file_thread_.start_thread(); }
  ~GangAttemptTest() override { file_thread_.stop_thread(); }

  void create_job(const std::string& fault = "none", int level_count = 1) {
    pb::Problem& problem = *job_.mutable_problem();
    problem.set_step_count(kSliceCount * kStepsPerSlice);
    problem.set_slice_count(kSliceCount);
    pb::ModelSpecification& model = *problem.mutable_model();
    model = bundle_test_model(TILED_MODEL_DIRECTORY "/tiled.so");
    *model.add_parameters() = make_text_parameter("fault", fault);
    *model.add_parameters() = make_number_parameter("level_count", level_count);
    *model.add_parameters() = make_text_parameter("pid_directory", pid_directory_.get_path());
    model_ = *ModelInstance::create(
        **load_bundled_model(model, options_.command.bundle_cache_directory, pb::ISOLATION_NONE),
        problem, {});
    ASSERT_TRUE(complete_problem(*model_, problem));
    expected_state_.resize(model_->get_info().value_count);
    ASSERT_TRUE(model_->write_initial_state(expected_state_));
  }

  void set_slice_cost(std::chrono::microseconds cost, pb::CostMode mode = pb::COST_MODE_SLEEP) {
    job_.set_step_cost_us(static_cast<double>(cost.count()) / kStepsPerSlice);
    job_.set_cost_mode(mode);
  }

  // The first node leads.
  GangTestNode& add_node(int member_count, const TestCredentials* credentials = nullptr) {
    if (!model_) create_job();
    GangTestNode& node = nodes_.emplace_back(loop_, file_thread_.loop,
                                             credentials ? *credentials : credentials_, options_);
    for (int index = 0; index < member_count; ++index) {
      members_.push_back({node.get_address(), members_.size()});
      node.members->start_member(members_.back().member_id, job_);
    }
    return node;
  }

  GangTestNode& get_leader() { return nodes_.front(); }

  void relay_connections(GangTestNode& node) {
    node.intercept_socket = std::bind_front(&SocketRelay::insert_relay, &relay_);
  }

  void start_attempt() {
    get_leader().attempts->end_attempt(attempt_id_);
    get_leader().attempts->start_attempt(kGangId, ++attempt_id_, job_, members_);
    get_leader().results.clear();
    expected_results_.clear();
  }

  BlobHandle store_expected_state() {
    return get_leader().add_blob({reinterpret_cast<const char*>(expected_state_.data()),
                                  expected_state_.size() * sizeof(double)});
  }

  // Continues the trajectory. Only an attempt's first task names its input.
  void submit_tasks(int task_count, pb::TaskKind kind = pb::TASK_KIND_FINE,
                    bool must_check_split = false) {
    for (int index = 0; index < task_count; ++index) {
      pb::Task task = make_chain_task(kind, static_cast<int>(expected_results_.size()), {});
      if (expected_results_.empty()) {
        store_expected_state();
        *task.add_inputs() = describe_blob(expected_state_);
      }
      get_leader().attempts->submit_task(attempt_id_, task, must_check_split);
      const std::span<const double> input = expected_state_;
      TaskOutput output = execute_task(*model_, job_.problem(), task, std::span(&input, 1));
      expected_state_ = std::move(output.arrays.at(0));
      expected_results_.push_back(output.result);
    }
  }

  bool run_until(const std::function<bool()>& predicate) {
    return wait_until([&] {
      loop_.poll();
      return predicate();
    });
  }

  void run_for(Clock::duration duration) {
    run_until([end_time = Clock::now() + duration] { return Clock::now() >= end_time; });
  }

  void expect_unsplit_results() {
    GangTestNode& leader = get_leader();
    ASSERT_TRUE(run_until([&] {
      return leader.results.size() == expected_results_.size() || !leader.failures.empty();
    }));
    ASSERT_TRUE(leader.failures.empty()) << leader.failures[0].message;
    for (size_t index = 0; index < expected_results_.size(); ++index) {
      const pb::TaskResult& result = leader.results[index];
      EXPECT_EQ(result.SerializeAsString(), expected_results_[index].SerializeAsString()) << index;
      for (const pb::Blob& output : result.outputs()) {
        const Digest& digest = output.digest();
        EXPECT_EQ(compute_digest(std::string_view(leader.read_blob(digest))), digest);
        EXPECT_TRUE(leader.store->verify(*leader.store->find_expected(digest)));
      }
    }
  }

  void expect_failure(Cause cause, const testing::Matcher<int>& member_index,
                      const std::string& message = "") {
    ASSERT_TRUE(run_until([&] { return !get_leader().failures.empty(); }));
    const GangFailure failure = std::exchange(get_leader().failures, {})[0];
    EXPECT_EQ(failure.cause, cause) << failure.message;
    EXPECT_THAT(failure.member_index, member_index) << failure.message;
    EXPECT_THAT(failure.message, HasSubstr(message));
  }

  // Waits until the member has exchanged its first halo.
  pid_t wait_for_process_id(int member_index) {
    const auto path = pid_directory_.get_path() / std::to_string(member_index);
    CHECK(run_until([&] { return exists(path); }), "member_index={} did not start", member_index);
    return std::stoi(*read_file(path, 32));
  }

  void solve_first_slice() {
    start_attempt();
    submit_tasks(1);
    expect_unsplit_results();
  }

  // Members write here during a solve, so a busy disk would add to their measured busy time.
  const TemporaryDirectory pid_directory_{"/dev/shm"};
  const TestCredentials credentials_;
  GangTestNodeOptions options_{.command = make_test_worker_command()};
  boost::asio::io_context loop_;
  LoopThread file_thread_;
  SocketRelay relay_;
  std::deque<GangTestNode> nodes_;
  std::vector<GangMemberAddress> members_;  // A member's ID is its first index here.
  GangAttemptId attempt_id_ = 0;
  pb::Job job_;
  std::unique_ptr<ModelInstance> model_;
  std::vector<double> expected_state_;
  std::vector<pb::TaskResult> expected_results_;
};

TEST_F(GangAttemptTest, DiagnosticsOfSplitSolvesEqualTheUnsplitOnes) {
  pb::OutputRequest& request = *job_.mutable_problem()->mutable_output_request();
  request.mutable_means()->set_count(16);
  request.mutable_sampling()->set_count(8);
  request.mutable_snapshots()->set_count(13);
  add_node(2);
  add_node(2);
  start_attempt();
  submit_tasks(1, pb::TASK_KIND_FINE, /*must_check_split=*/true);
  submit_tasks(4);
  submit_tasks(1, pb::TASK_KIND_COARSE);
  expect_unsplit_results();
  std::vector<int> output_counts(expected_results_.size());
  std::ranges::transform(expected_results_, output_counts.begin(), &pb::TaskResult::outputs_size);
  EXPECT_THAT(output_counts, ElementsAre(2, 1, 2, 2, 1, 1));
}

TEST_F(GangAttemptTest, MembersOnSeveralNodesGiveTheUnsplitResults) {
  for (const int member_count : {2, 3, 1}) add_node(member_count);
  members_[1].speed = 3;
  start_attempt();
  submit_tasks(2, pb::TASK_KIND_FINE, /*must_check_split=*/true);
  submit_tasks(3);
  submit_tasks(2, pb::TASK_KIND_COARSE);  // It cannot be split.
  submit_tasks(2);
  expect_unsplit_results();
  EXPECT_NEAR(get_leader().timings[0].members.at(1).cost_share, 3.0 / 8, 0.02);
  EXPECT_EQ(get_leader().timings[5].members.at(5).cost_share, 0);
}

TEST_F(GangAttemptTest, FramesLargerThanTheSocketBuffersArrive) {
  create_job("none", /*level_count=*/200);
  for (const int member_count : {2, 1}) add_node(member_count);
  start_attempt();
  submit_tasks(2);
  expect_unsplit_results();
}

TEST_F(GangAttemptTest, OneMemberSolvesAModelThatCannotBeSplit) {
  create_job("error");
  job_.mutable_problem()->set_max_tile_count(0);
  for (const int member_count : {0, 1}) add_node(member_count);
  start_attempt();
  submit_tasks(2, pb::TASK_KIND_FINE, /*must_check_split=*/true);
  submit_tasks(2, pb::TASK_KIND_COARSE);
  expect_unsplit_results();
}

TEST_F(GangAttemptTest, LaterAttemptReplacesOneInProgress) {
  set_slice_cost(150ms);
  for (const int member_count : {2, 1}) add_node(member_count);
  start_attempt();
  submit_tasks(kSliceCount);
  wait_for_process_id(2);
  std::ranges::reverse(members_);
  start_attempt();
  submit_tasks(2);
  expect_unsplit_results();
}

TEST_F(GangAttemptTest, GangOfOneGrowsDuringALongUnsplitSolve) {
  constexpr int kStepCount = 1'000'000;
  options_.heartbeat_interval = kShortHeartbeatInterval;
  create_job("slow-unsplit");
  job_.mutable_problem()->set_step_count(int64_t{kStepCount} * kSliceCount);
  GangTestNode& node = add_node(1);
  const auto start_long_solve = [&] {
    start_attempt();
    store_expected_state();
    node.attempts->submit_task(attempt_id_, make_fine_task(0, describe_blob(expected_state_)),
                               /*must_check_split=*/false);
  };
  start_long_solve();
  ASSERT_TRUE(run_until(
      [&] { return !node.activities.empty() && node.activities.back().exchange_count > 0; }));
  add_node(1);
  start_long_solve();
  wait_for_process_id(0);
  EXPECT_THAT(node.results, testing::IsEmpty());
}

TEST_F(GangAttemptTest, FirstTaskMayBeACoarseSolveOfSeveralSlices) {
  create_job("split-coarse");
  job_.mutable_problem()->set_step_count(20 * kSliceCount);  // Enough for a calibration.
  GangTestNode& node = add_node(2);
  start_attempt();
  store_expected_state();
  pb::Task task = make_chain_task(pb::TASK_KIND_COARSE, 0, {describe_blob(expected_state_)});
  task.set_extra_slice_count(1);
  node.attempts->submit_task(attempt_id_, task, /*must_check_split=*/false);
  const std::span<const double> input = expected_state_;
  expected_results_ = {execute_task(*model_, job_.problem(), task, std::span(&input, 1)).result};
  expect_unsplit_results();
  EXPECT_GT(node.timings.at(0).members.at(1).cost_share, 0);
}

TEST_F(GangAttemptTest, ResizeOpensNoConnectionTwice) {
  int connection_count = 0;
  for (const int member_count : {0, 1, 1}) {
    add_node(member_count).intercept_socket = [&connection_count](FileDescriptor socket) {
      ++connection_count;
      return socket;
    };
  }
  for (int index = 0; index < 3; ++index) {
    solve_first_slice();
    std::ranges::reverse(members_);
  }
  EXPECT_EQ(connection_count, 3);
}

TEST_F(GangAttemptTest, StoppedWorkersReturnToThePool) {
  GangTestNode& node = add_node(2);
  solve_first_slice();
  node.attempts->end_gang(kGangId);
  node.members->stop_member(1);
  run_for(300ms);
  node.members->start_member(members_[1].member_id = 7, job_);
  solve_first_slice();
  EXPECT_EQ(node.pool.get_statistics().started_process_total, 3);
}

TEST_F(GangAttemptTest, PausedIdleWorkerLeavesThePool) {
  options_.command.heartbeat_interval = 10ms;
  GangTestNode& node = add_node(2);
  solve_first_slice();
  node.members->stop_member(1);
  run_for(300ms);
  kill(wait_for_process_id(1), SIGSTOP);
  EXPECT_TRUE(run_until([&] { return node.pool.get_statistics().process_count == 2; }));
}

TEST_F(GangAttemptTest, EndOfAGangFreesItsPausedDriver) {
  options_.command.heartbeat_interval = 1h;
  GangTestNode& node = add_node(2);
  solve_first_slice();
  std::ifstream children("/proc/thread-self/children");
  const std::vector<pid_t> process_ids(std::istream_iterator<pid_t>(children), {});
  // In the order of their start: the host of `model_`, two members and the driver.
  ASSERT_EQ(process_ids.size(), 4);
  kill(process_ids.back(), SIGSTOP);
  submit_tasks(1);
  node.attempts->end_gang(kGangId);
  solve_first_slice();
  EXPECT_TRUE(run_until([&] { return kill(process_ids.back(), 0) != 0; }));
}

TEST_F(GangAttemptTest, KilledMemberEndsTheAttemptAndTheOthersServeTheNext) {
  for (const int member_count : {1, 1, 1}) add_node(member_count);
  solve_first_slice();
  kill(wait_for_process_id(1), SIGKILL);
  submit_tasks(1);
  expect_failure(Cause::kMember, 1);
  ASSERT_TRUE(run_until([&] { return !nodes_[1].failed_member_ids.empty(); }));
  members_.erase(members_.begin() + 1);
  solve_first_slice();
}

TEST_F(GangAttemptTest, PausedMemberEndsTheAttemptAndCannotDisturbTheNext) {
  options_.heartbeat_interval = kShortHeartbeatInterval;
  for (const int member_count : {1, 1, 1}) add_node(member_count);
  solve_first_slice();
  const pid_t process_id = find_worker_id(wait_for_process_id(0));
  kill(process_id, SIGSTOP);
  submit_tasks(2);
  expect_failure(Cause::kMember, 0, "silent");
  members_.erase(members_.begin());
  solve_first_slice();
  kill(process_id, SIGCONT);
  submit_tasks(5);
  expect_unsplit_results();
}

TEST_F(GangAttemptTest, PausedModelEndsItsMember) {
  options_.command.heartbeat_interval = 10ms;
  for (const int member_count : {1, 1, 1}) add_node(member_count);
  solve_first_slice();
  kill(wait_for_process_id(0), SIGSTOP);
  submit_tasks(2);
  expect_failure(Cause::kMember, 0);
  members_.erase(members_.begin());
  solve_first_slice();
}

TEST_F(GangAttemptTest, MemberCutOffFromTheDriverIsNamed) {
  options_.heartbeat_interval = kShortHeartbeatInterval;
  relay_connections(add_node(2));
  add_node(1);
  solve_first_slice();
  relay_.is_cut = true;
  expect_failure(Cause::kMember, 2, "silent");
}

TEST_F(GangAttemptTest, CutBetweenTwoMembersNamesOneOfThem) {
  options_.heartbeat_interval = kShortHeartbeatInterval;
  for (const int member_count : {2, 1, 1}) add_node(member_count);
  relay_connections(nodes_[1]);  // Member 2 opens only the link to member 3.
  solve_first_slice();
  relay_.is_cut = true;
  submit_tasks(1);
  expect_failure(Cause::kMember, testing::AnyOf(2, 3), "as seen by member_index");
}

TEST_F(GangAttemptTest, PhaseLongerThanTheFailureTimeoutIsNoFailure) {
  options_.heartbeat_interval = kShortHeartbeatInterval;
  create_job();
  job_.mutable_problem()->set_step_count(2 * kSliceCount);
  job_.set_step_cost_us(16.0 * (kShortHeartbeatInterval / 1.0us));
  add_node(1);
  options_.cost_scale = 0;  // This member waits for 8 intervals in each step.
  add_node(1);
  solve_first_slice();
}

TEST_F(GangAttemptTest, BusyTimeOfAnEarlierAttemptIsNoFailure) {
  options_.heartbeat_interval = kShortHeartbeatInterval;
  set_slice_cost(24 * kShortHeartbeatInterval);
  add_node(1);
  solve_first_slice();
  add_node(3);
  solve_first_slice();
}

TEST_F(GangAttemptTest, HangingMemberCountsAsBusyAndNotAsSilent) {
  options_.heartbeat_interval = kShortHeartbeatInterval;
  create_job("hang");
  const GangTestNode& node = add_node(3);
  start_attempt();
  submit_tasks(1);
  ASSERT_TRUE(run_until([&] {
    if (node.activities.empty()) return false;
    const auto& times = node.activities.back().busy_times;
    return times[1] > std::max(times[0], times[2]) + 10 * kShortHeartbeatInterval;
  }));
  EXPECT_TRUE(node.failures.empty());
}

TEST_F(GangAttemptTest, EachMemberIsReadyOnceWithoutAnAttempt) {
  GangTestNode& node = add_node(2);
  ASSERT_TRUE(run_until([&] { return node.ready_member_ids.size() == 2; }));
  solve_first_slice();
  EXPECT_THAT(node.ready_member_ids, testing::UnorderedElementsAre(0, 1));
}

TEST_F(GangAttemptTest, ActivityCoversOnlyTheCurrentAttempt) {
  options_.heartbeat_interval = kShortHeartbeatInterval;
  set_slice_cost(400ms);
  std::vector<GangActivity>& activities = add_node(2).activities;
  solve_first_slice();
  ASSERT_TRUE(run_until([&] {
    return !activities.empty() && activities.back().exchange_count > 2 * int64_t{kStepsPerSlice} &&
           std::ranges::min(activities.back().busy_times) >= 200ms;
  }));
  start_attempt();
  activities.clear();
  ASSERT_TRUE(run_until([&] { return activities.size() >= 3; }));
  EXPECT_EQ(activities.back().exchange_count, 0);
  EXPECT_THAT(activities.back().busy_times, ElementsAre(0us, 0us));
}

TEST_F(GangAttemptTest, UnknownMemberIsNamed) {
  for (const int member_count : {1, 1}) add_node(member_count);
  members_[1].member_id = 99;
  start_attempt();
  expect_failure(Cause::kMember, 1);
}

TEST_F(GangAttemptTest, NodeWithOtherCredentialsCannotReplaceAnAttempt) {
  add_node(2);
  solve_first_slice();
  const TestCredentials other_credentials;
  GangTestNode& other_node = add_node(0, &other_credentials);
  other_node.attempts->start_attempt(kGangId, attempt_id_ + 1, job_, members_);
  ASSERT_TRUE(run_until([&] { return !other_node.failures.empty(); }));
  EXPECT_THAT(other_node.failures[0].message, HasSubstr("TLS failed"));
  submit_tasks(2);
  expect_unsplit_results();
}

TEST_F(GangAttemptTest, ModelErrorIsASolveFailure) {
  create_job("error");
  add_node(3);
  start_attempt();
  submit_tasks(1);
  expect_failure(Cause::kSolve, 1, "advance_tile");
}

TEST_F(GangAttemptTest, HangingModelTimesOutAndItsMemberFails) {
  options_.heartbeat_interval = kShortHeartbeatInterval;
  create_job("hang");
  job_.set_solve_timeout_s(0.1);
  add_node(2);
  start_attempt();
  submit_tasks(1);
  expect_failure(Cause::kSolve, testing::_, "solve_timeout_s");
  ASSERT_TRUE(run_until([&] { return !get_leader().failed_member_ids.empty(); }));
  EXPECT_THAT(get_leader().failed_member_ids, ElementsAre(1));
}

TEST_F(GangAttemptTest, DeadlockedModelTimesOut) {
  options_.heartbeat_interval = kShortHeartbeatInterval;
  create_job("deadlock");
  job_.set_solve_timeout_s(0.1);
  add_node(2);
  start_attempt();
  submit_tasks(1);
  expect_failure(Cause::kSolve, testing::_, "solve_timeout_s");
}

TEST_F(GangAttemptTest, SplitCheckFindsADependenceOnTheLayout) {
  create_job("mismatch");
  add_node(3);
  for (; members_.size() >= 2; members_.pop_back()) {
    start_attempt();
    submit_tasks(1, pb::TASK_KIND_FINE, /*must_check_split=*/true);
    expect_failure(Cause::kSplitMismatch, -1, "slice_index=0");
  }
}

TEST_F(GangAttemptTest, SplitCheckFindsADifferenceFromTheUnsplitSolve) {
  create_job("bias");
  add_node(3);
  start_attempt();
  submit_tasks(1, pb::TASK_KIND_FINE, /*must_check_split=*/true);
  expect_failure(Cause::kSplitMismatch, -1, "slice_index=0");
}

TEST_F(GangAttemptTest, LaterLayoutIsCheckedWithoutARequest) {
  create_job("bias");
  add_node(1);
  solve_first_slice();
  add_node(3);
  start_attempt();
  submit_tasks(1);
  expect_failure(Cause::kSplitMismatch, -1, "slice_index=0");
  EXPECT_TRUE(get_leader().results.empty());
}

TEST_F(GangAttemptTest, CorruptInputIsTheLeadersFaultAndIsDiscarded) {
  add_node(2);
  start_attempt();
  const Digest digest = store_expected_state()->digest;
  submit_tasks(1);
  corrupt_file(get_leader().get_blob_path(digest));
  expect_failure(Cause::kLeader, -1);
  EXPECT_THAT(get_leader().losses.get_values(), ElementsAre(digest));
}

TEST_F(GangAttemptTest, FirstSolveOfEachAttemptHasHints) {
  create_job("needs-hints");
  job_.mutable_problem()->set_step_count(20 * kSliceCount);
  add_node(2);
  for (const int added_member_count : {1, 2}) {
    add_node(added_member_count);
    start_attempt();
    submit_tasks(3);
    expect_unsplit_results();
  }
}

TEST_F(GangAttemptTest, MemberKeepsTheDaemonsNiceValueBesideAnIdleWorker) {
  GangTestNode& node = add_node(1);
  node.pool.prepare_worker(job_);
  members_.push_back({node.get_address(), 1});
  node.members->start_member(1, job_);
  solve_first_slice();
  EXPECT_EQ(getpriority(PRIO_PROCESS, wait_for_process_id(1)), getpriority(PRIO_PROCESS, 0));
}

TEST_F(GangAttemptTest, SpinModeConsumesCpuTime) {
  set_slice_cost(400ms, pb::COST_MODE_SPIN);
  add_node(2);
  solve_first_slice();
  clockid_t clock_id{};
  timespec cpu_time{};
  ASSERT_EQ(clock_getcpuclockid(find_worker_id(wait_for_process_id(1)), &clock_id), 0);
  ASSERT_EQ(clock_gettime(clock_id, &cpu_time), 0);
  EXPECT_GE(cpu_time.tv_sec * 1s + cpu_time.tv_nsec * 1ns, 200ms);
}

TEST_F(GangAttemptTest, SlowMemberGetsASmallerTile) {
  set_slice_cost(60ms);
  add_node(1);
  options_.cost_scale = 4;
  add_node(1);
  start_attempt();
  submit_tasks(8);
  expect_unsplit_results();
  EXPECT_LT(get_leader().timings.back().members[1].cost_share, 0.35);
  solve_first_slice();
  EXPECT_LT(get_leader().timings.back().members[1].cost_share, 0.35) << "in the next attempt";
}

}  // namespace
}  // namespace parareal
