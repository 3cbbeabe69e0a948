#include "simulator/loss_night.h"

#include <cmath>

#include "simulator/client_requests.h"
#include "simulator/test_jobs.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSolveDuration = 1s;
constexpr Duration kLatestLossTime = 2 * kSolveDuration;
constexpr Duration kTimeout = 300s;
constexpr int kLateRunCount = 4;

std::vector<std::string> submit_runs(SimulatedCluster& cluster, const pb::Job& job, int run_count) {
  const auto run_ids = std::make_shared<std::vector<std::string>>();
  EventLoop& loop = cluster.get_loop();
  for (int index = 0; index < run_count; ++index) {
    cluster.retry_request(make_submit_request(std::to_string(loop.get_random().draw_bits()), job),
                          [&loop, run_ids](const pb::ClientResponse& response) {
                            loop.require(response.has_run(), "{}", response.error_message());
                            run_ids->push_back(response.run().run_id());
                          });
  }
  loop.run_until([&] { return std::ssize(*run_ids) == run_count; }, kTimeout);
  loop.require(std::ssize(*run_ids) == run_count, "liveness: a request ID is unavailable");
  return *run_ids;
}

std::set<int64_t> draw_indexes(Random& random, int64_t count, int64_t size) {
  std::set<int64_t> indexes;
  while (std::ssize(indexes) < std::min(count, size))
    indexes.insert(random.draw_integer(0, size - 1));
  return indexes;
}

void destroy_machines(SimulatedCluster& cluster, const LossNightOptions& options) {
  Random& random = cluster.get_loop().get_random();
  const auto node_indexes = draw_indexes(
      random, std::lround(options.lost_share * options.node_count), options.node_count);
  const auto domain_indexes = draw_indexes(random, options.lost_domain_count, options.domain_count);
  for (SimulatedNode& node : cluster.get_nodes()) {
    if (node_indexes.contains(node.get_index()) ||
        domain_indexes.contains(node.get_index() % options.domain_count)) {
      node.crash(CrashKind::kPowerLoss);
      node.get_disk().restore_image({});
    }
  }
}

}  // namespace

LossNight::LossNight(const LossNightOptions& options)
    : options_(options),
      job_(make_job(add_test_problem(references_, {}, /*has_input=*/true), kSolveDuration)),
      cluster_(references_, {}) {
  for (int index = 0; index < options.node_count; ++index) {
    cluster_.add_node({.failure_domain = fmt::format("domain-{}", index % options.domain_count)});
  }
  cluster_.wait_until_formed();
  run_ids_ = submit_runs(cluster_, job_, options.run_count);
}

SeedResult LossNight::finish(uint64_t seed) {
  EventLoop& loop = cluster_.get_loop();
  loop.get_random() = Random(seed);
  loop.run_for(loop.get_random().draw_duration(0s, kLatestLossTime));
  destroy_machines(cluster_, options_);
  std::ranges::copy(submit_runs(cluster_, job_, kLateRunCount), std::back_inserter(run_ids_));
  for (const std::string& run_id : run_ids_) {
    const pb::RunState state = cluster_.wait_for_outcome(run_id, kTimeout).run().state();
    loop.require(state == pb::RUN_STATE_COMPLETE, "run {} ended as {}", run_id,
                 pb::RunState_Name(state));
  }
  return {loop.get_violation(), loop.get_fingerprint(), loop.get_event_count(),
          to_seconds(loop.get_time())};
}

}  // namespace parareal::simulator
