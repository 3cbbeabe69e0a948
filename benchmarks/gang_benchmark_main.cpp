// Measures one gang's data plane on this host: consecutive fine solves of ocean-heat at full size,
// with real workers and loopback links, and without the protocol or any save.
#include <charconv>

#include "daemon/process_settings.h"
#include "ocean_heat/ocean_heat.h"
#include "scheme/model/task_execution.h"
#include "scheme/selection/problem_completion.h"
#include "standard_cases/standard_cases.h"
#include "worker/testing/gang_test_node.h"
#include "worker/testing/test_models.h"

namespace parareal {
namespace {

using Clock = std::chrono::steady_clock;
using Milliseconds = std::chrono::duration<double, std::milli>;
using Options = std::map<std::string, int, std::less<>>;

pb::Job make_job(const Options& options, std::vector<double>& initial_state) {
  pb::Job job;
  job.set_step_cost_us(options.at("step_cost_us"));
  job.set_cost_mode(pb::COST_MODE_SLEEP);
  pb::Problem& problem = *job.mutable_problem();
  *problem.mutable_model() = make_standard_model("AN", std::array<int64_t, 3>{200, 200, 50}, 0);
  problem.set_slice_count(options.at("slice_count"));
  problem.set_step_count(int64_t{problem.slice_count()} * options.at("steps_per_slice"));
  const auto model = *ModelInstance::create(ocean_heat::get_model(), problem, {});
  initial_state.resize(model->get_info().value_count);
  CHECK(complete_problem(*model, problem) && model->write_initial_state(initial_state),
        "slice_count={} or step_count={} is invalid", problem.slice_count(), problem.step_count());
  if (options.at("is_sandboxed") != 0) {  // The same code then runs as a plug-in.
    *problem.mutable_model()->mutable_bundle() =
        bundle_test_model(OCEAN_HEAT_PATH, pb::ISOLATION_NAMESPACE).bundle();
  }
  return job;
}

void print_slice(size_t slice_index, Milliseconds interval, const GangTiming& timing) {
  Milliseconds total_busy_time{};
  Milliseconds max_busy_time{};
  for (const GangTiming::Member& member : timing.members) {
    total_busy_time += member.busy_time;
    max_busy_time = std::max<Milliseconds>(max_busy_time, member.busy_time);
  }
  fmt::print(
      "slice={:<3} interval_ms={:.1f} solve_ms={:.1f} mean_busy_ms={:.1f} max_busy_ms={:.1f}\n",
      slice_index, interval.count(), Milliseconds(timing.solve_time).count(),
      total_busy_time.count() / static_cast<double>(timing.members.size()), max_busy_time.count());
}

void measure_gang(const Options& options) {
  std::vector<double> state;
  const pb::Job job = make_job(options, state);
  const TestCredentials credentials;
  boost::asio::io_context loop;
  LoopThread file_thread;
  std::deque<GangTestNode> nodes;
  std::vector<GangMemberAddress> members;
  const int node_count = options.at("node_count");
  for (int node_index = 0; node_index < node_count; ++node_index) {
    // Speeds are evenly spaced around 1, and the gang is not told of them.
    const double spread = options.at("speed_spread");
    const double position = node_count > 1 ? node_index / (node_count - 1.0) : 0.5;
    const double speed = std::lerp(1, spread, position) / std::lerp(1, spread, 0.5);
    GangTestNode& node = nodes.emplace_back(
        loop, file_thread.loop, credentials,
        GangTestNodeOptions{.command = make_test_worker_command(), .cost_scale = 1 / speed});
    for (int index = 0; index < options.at("members_per_node"); ++index) {
      members.push_back({node.get_address(), members.size()});
      node.members->start_member(members.back().member_id, job);
    }
  }

  GangTestNode& leader = nodes.at(0);
  leader.add_blob({reinterpret_cast<const char*>(state.data()), state.size() * sizeof(double)});
  file_thread.start_thread();
  const int slices_per_attempt = std::max(1, options.at("slices_per_attempt"));
  GangAttemptId attempt_id = 0;
  // Every second attempt has one member less.
  const auto start_attempt = [&](int first_index, const pb::Blob& input) {
    leader.attempts->end_attempt(attempt_id);
    const bool is_smaller = ++attempt_id % 2 == 0 && members.size() > 1;
    leader.attempts->start_attempt(/*gang_id=*/1, attempt_id, job,
                                   {members.begin(), members.end() - (is_smaller ? 1 : 0)});
    leader.attempts->submit_task(attempt_id, make_fine_task(first_index, input), false);
    const int slice_count = std::min(slices_per_attempt, job.problem().slice_count() - first_index);
    for (int index = first_index + 1; index < first_index + slice_count; ++index) {
      leader.attempts->submit_task(attempt_id, make_chain_task(pb::TASK_KIND_FINE, index, {}),
                                   false);
    }
  };
  auto previous_time = Clock::now();
  for (size_t index = 0; std::cmp_less(index, job.problem().slice_count()); ++index) {
    if (index % slices_per_attempt == 0) {
      start_attempt(static_cast<int>(index),
                    index == 0 ? describe_blob(state) : leader.results.back().outputs(0));
    }
    while (leader.results.size() <= index && leader.failures.empty()) loop.run_one();
    CHECK(leader.failures.empty(), "the attempt failed: {}", leader.failures[0].message);
    const auto time = Clock::now();
    print_slice(index, time - std::exchange(previous_time, time), leader.timings[index]);
    if (index > 0) leader.store->remove(leader.results[index - 1].outputs(0).digest());
    boost::asio::post(file_thread.loop, [&leader] { leader.store->collect_garbage(); });
  }
  fmt::print("output_sha256={}\n", format_hex(leader.results.back().outputs(0).digest()));
  file_thread.stop_thread();
}

bool parse_option(std::string_view argument, Options& options) {
  const size_t separator_index = argument.find('=');
  const auto option = options.find(argument.substr(0, separator_index));
  if (option == options.end() || separator_index == std::string_view::npos) return false;
  const auto [end, status] =
      std::from_chars(argument.begin() + separator_index + 1, argument.end(), option->second);
  return status == std::errc() && end == argument.end();
}

}  // namespace
}  // namespace parareal

int main(int argument_count, char** arguments) {
  parareal::Options options = {{"node_count", 4},
                               {"members_per_node", 1},
                               {"speed_spread", 1},
                               {"slice_count", 12},
                               {"steps_per_slice", 390},
                               {"step_cost_us", 0},
                               {"slices_per_attempt", 4096},
                               {"is_sandboxed", 0}};
  for (const char* argument : std::span(arguments + 1, argument_count - 1)) {
    if (parareal::parse_option(argument, options)) continue;
    fmt::print(stderr, "{} is invalid; expected integer options such as:\n", argument);
    for (const auto& [name, value] : options) fmt::print(stderr, "  {}={}\n", name, value);
    return 2;
  }
  parareal::configure_daemon_process();
  parareal::measure_gang(options);
}
