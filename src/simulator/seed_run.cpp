#include "simulator/seed_run.h"

#include <algorithm>

#include "simulator/convergence.h"
#include "simulator/fault_injector.h"
#include "simulator/workload.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRequestTimeout = 300s;
// Large enough that not all nodes are neighbours.
constexpr int kSparseNodeCount = 20;

// Every second block of 1,000 seeds.
bool has_compute_nodes(uint64_t seed) { return seed / 1000 % 2 == 1; }

ClusterOptions draw_cluster_options(uint64_t seed, std::FILE* log_file) {
  Random random(~seed);
  ClusterOptions options{.seed = seed, .log_file = log_file};
  options.network.latency = random.draw_skewed_duration(20ms, 8);
  options.network.jitter = random.draw_skewed_duration(20ms, 8);
  // A state of the test model has 32 bytes.
  options.network.blob_byte_duration_s = to_seconds(random.draw_skewed_duration(200ms, 8)) / 32;
  // The workload has a few runs at a time, so only such limits make it use the queue.
  if (random.draw_boolean(0.3))
    options.max_started_run_count = static_cast<int>(random.draw_integer(1, 2));
  if (random.draw_boolean(0.5)) options.record_cache_slice_count = 0;
  return options;
}

void form_cluster(SimulatedCluster& cluster) {
  static constexpr std::array kNodeCounts{2, 3, 3, 3, 4, 4, 5, 5, 6, 8};
  Random& random = cluster.get_loop().get_random();
  const int node_count =
      random.draw_boolean(0.01) ? kSparseNodeCount : random.draw_element(kNodeCounts);
  const int64_t domain_count =
      random.draw_boolean(0.2) ? random.draw_integer(2, node_count) : node_count;
  for (int index = 0; index < node_count; ++index) {
    NodeOptions options = draw_node_options(random);
    options.failure_domain = fmt::format("domain-{}", index % domain_count);
    cluster.add_node(options);
  }
  cluster.wait_until_formed();
}

void run_fault_period(SimulatedCluster& cluster, Workload& workload, FaultInjector& injector,
                      bool has_lasting_faults) {
  EventLoop& loop = cluster.get_loop();
  // Long periods show that no guarantee depends on a fault ending before some timeout.
  const int time_scale = loop.get_random().draw_boolean(0.05) ? 6 : 1;
  const Duration duration = loop.get_random().draw_skewed_duration(time_scale * 48s, 3);
  // Long solves outlast every timeout of the protocol.
  const int solve_scale = has_lasting_faults && loop.get_random().draw_boolean(0.2) ? 16 : 1;
  // Each hung task costs a stall timeout.
  const int timeout_scale = has_lasting_faults ? 4 * solve_scale : 1;
  workload.start(duration, solve_scale * 24s);
  injector.start(time_scale * 32s);
  if (has_lasting_faults) injector.inject_lasting_faults();
  loop.run_for(duration);
  injector.stop();
  if (injector.needs_operator()) {
    injector.reconnect_node();
    injector.remove_destroyed_nodes();
  }
  cluster.wait_until_clear(
      [&] {
        return workload.get_pending_count() == 0 ? "" : "a submission or change is never answered";
      },
      kRequestTimeout);
  // In the other periods, clients poll during the recovery.
  if (!has_lasting_faults && loop.get_random().draw_boolean(0.5)) {
    wait_for_unattended_recovery(cluster, injector.get_excluded_names());
  }
  wait_for_outcomes(cluster, timeout_scale);
  injector.reconnect_node();
  wait_for_recovery(cluster, injector.get_excluded_names(), timeout_scale);
  if (injector.remove_destroyed_nodes())
    wait_for_recovery(cluster, injector.get_excluded_names(), timeout_scale);
  if (std::ranges::any_of(cluster.get_nodes(), &SimulatedNode::is_compute_node))
    wait_for_compute_node_expiry(cluster);
  for (const SimulatedNode& node : cluster.get_nodes()) {
    loop.require(node.get_stop_reason().empty() || injector.may_stop(node.get_name()),
                 "liveness: {} has stopped: {}", node.get_name(), node.get_stop_reason());
  }
}

}  // namespace

SeedResult run_seed(uint64_t seed, std::FILE* log_file) {
  const ProblemCatalog& catalog = get_problem_catalog();
  SimulatedCluster cluster(catalog.references, draw_cluster_options(seed, log_file));
  EventLoop& loop = cluster.get_loop();
  Workload workload(cluster, catalog);
  FaultInjector injector(cluster);
  form_cluster(cluster);
  if (has_compute_nodes(seed)) injector.join_compute_nodes();
  // More ended runs than a node maintains at once.
  if (loop.get_random().draw_boolean(0.05) && cluster.get_nodes().size() < kSparseNodeCount) {
    workload.build_history(loop.get_random().draw_integer(10, 40));
  }
  run_fault_period(cluster, workload, injector, /*has_lasting_faults=*/false);
  bool has_lasting_faults = false;
  while (!loop.get_violation() && !has_lasting_faults) {
    has_lasting_faults = !loop.get_random().draw_boolean(0.2);
    if (has_lasting_faults && !loop.get_random().draw_boolean(0.25)) break;
    cluster.get_checker().end_record_loss();
    run_fault_period(cluster, workload, injector, has_lasting_faults);
  }
  wait_for_cleanup(cluster);
  return {loop.get_violation(), loop.get_fingerprint(), loop.get_event_count(),
          to_seconds(loop.get_time())};
}

}  // namespace parareal::simulator
