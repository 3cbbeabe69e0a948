// Counts the delivered messages by kind, and the peers of each node.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "simulator/simulated_network.h"

namespace parareal::simulator {

struct TrafficVolume {
  double message_count = 0;
  double size_bytes = 0;
  double idle_link_message_count = 0;  // The first in their direction after kLinkIdleTimeout.
};

struct TrafficSummary {
  std::map<std::string, TrafficVolume> rates_by_body_name;  // Per node and second.
  double max_message_rate = 0;                              // Of any sender, per second.
  // The distinct recipients of one node within one period of kLinkIdleTimeout.
  double mean_peer_count = 0;
  int max_peer_count = 0;
};

class TrafficMeter {
 public:
  explicit TrafficMeter(int node_count) : node_count_(node_count), senders_(node_count) {}

  void record_message(const NetworkMessage& message, Instant time);
  TrafficSummary summarize_traffic(double duration_s) const;

 private:
  struct Sender {
    std::vector<Instant> last_message_times;  // By destination index.
    int64_t message_count = 0;
    int64_t period_index = 0;
    int peer_count = 0;  // In that period.
  };

  int node_count_;
  std::vector<Sender> senders_;
  std::map<int, TrafficVolume> volumes_by_body_case_;
  int64_t peer_period_count_ = 0;
  int max_peer_count_ = 0;
};

}  // namespace parareal::simulator
