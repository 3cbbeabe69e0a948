// The traffic of a cluster in which every message is late, as on an overloaded host.
#include <gtest/gtest.h>

#include "protocol/core/runtime.h"
#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

struct TrafficCounts {
  int message_count = 0;
  // Those of idle links and of bulk probes.
  int handshake_count = 0;
};

TrafficCounts count_traffic(const NetworkConditions& conditions) {
  TrafficCounts counts;
  std::map<std::pair<int, int>, Instant> use_times;
  Scenario scenario({.node_count = 48});
  SimulatedNetwork& network = scenario.get_cluster().get_network();
  network.set_observer([&](const NetworkMessage& message) {
    const Instant now = scenario.get_loop().get_time();
    Instant& used_at =
        use_times.try_emplace({message.source_index, message.destination_index}, kDistantPast)
            .first->second;
    const bool is_idle = now - kLinkIdleTimeout > std::exchange(used_at, now);
    const pb::Envelope envelope = parse_envelope(message);
    ++counts.message_count;
    counts.handshake_count +=
        is_idle || envelope.route_probe().is_bulk() || envelope.relay_request().is_bulk_probe();
  });
  scenario.get_loop().run_for(30s);
  counts = {};
  network.set_conditions(conditions);
  scenario.get_loop().run_for(60s);
  return counts;
}

TEST(OverloadTest, UniformDelayAddsFewProbesAndConnections) {
  const TrafficCounts healthy = count_traffic({});
  for (const Duration delay : {200ms, 400ms, 1000ms}) {
    const TrafficCounts overloaded = count_traffic({.latency = delay, .jitter = delay});
    EXPECT_LT(overloaded.message_count, 1.5 * healthy.message_count) << delay.count();
    EXPECT_LT(overloaded.handshake_count, 1.5 * healthy.handshake_count) << delay.count();
  }
}

}  // namespace
}  // namespace parareal::simulator
