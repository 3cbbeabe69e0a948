#include <gtest/gtest.h>

#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

// The order of the heartbeats decides from which node n0 pulls, so every peer is tried.
TEST(TablePullTest, PeerThatNeverAnswersDoesNotBlockPullsFromOthers) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    for (const int silent_index : {1, 2}) {
      Scenario scenario({.node_count = 3, .seed = seed});
      std::map<int, uint64_t> table_hashes;
      scenario.get_cluster().get_network().set_filter([&](const NetworkMessage& message) {
        const pb::Envelope envelope = parse_envelope(message);
        if (envelope.has_heartbeat())
          table_hashes[message.source_index] = envelope.heartbeat().table_hash();
        return message.destination_index != 0 ||
               (message.source_index != 3 &&
                (!envelope.has_rumors() ||
                 (envelope.is_reply() && message.source_index != silent_index)));
      });
      scenario.get_loop().run_for(5s);
      const uint64_t old_hash = table_hashes.at(0);
      scenario.get_cluster().add_node({});  // n0 can learn of n3 only by a pull.
      scenario.get_loop().run_for(10s);
      EXPECT_NE(table_hashes.at(0), old_hash)
          << "seed=" << seed << " silent_index=" << silent_index;
    }
  }
}

}  // namespace
}  // namespace parareal::simulator
