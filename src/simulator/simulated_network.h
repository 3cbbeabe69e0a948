// Carries messages and blobs between simulated nodes, with delay, loss and partitions.
#pragma once

#include <map>
#include <set>
#include <string>
#include <unordered_map>

#include "protocol/core/timing.h"
#include "simulator/event_loop.h"

namespace parareal::simulator {

class NetworkEndpoint {
 public:
  virtual ~NetworkEndpoint() = default;
  virtual void receive_message(std::string message) = 0;
  virtual void receive_blob(const pb::Blob& blob) = 0;
};

inline constexpr Duration kLinkIdleTimeout = std::chrono::seconds(30);

struct NetworkConditions {
  Duration latency = std::chrono::microseconds(200);
  // Each message is delayed further by up to this much, which reorders messages.
  Duration jitter = std::chrono::microseconds(200);
  double loss_probability = 0;
  double duplication_probability = 0;
  // The probability of a further delay of up to `max_stall`.
  double stall_probability = 0;
  Duration max_stall{0};
  // The time for which one byte of a blob occupies the sender's and the receiver's link.
  double blob_byte_duration_s = 1 / 125e6;
  // An overlay network sets up its tunnels on demand: a direction that has carried nothing for
  // kLinkIdleTimeout holds its traffic for up to this long.
  Duration max_link_setup_delay{0};
};

// Of one direction between two nodes. The default is a healthy link.
struct LinkFault {
  bool drops_messages = false;
  bool drops_blobs = false;
  Duration message_delay{0};
  Duration blob_delay{0};
};

struct NetworkMessage {
  int source_index;
  int destination_index;
  std::string bytes;
};

struct NetworkStatistics {
  int64_t message_count = 0;
  int64_t message_bytes = 0;
  int64_t blob_count = 0;
  int64_t blob_bytes = 0;
};

class SimulatedNetwork {
 public:
  SimulatedNetwork(EventLoop& loop, const NetworkConditions& conditions)
      : loop_(loop), conditions_(conditions) {}

  // Endpoints are indexed in the order of these calls.
  void attach_endpoint(const std::string& address, NetworkEndpoint& endpoint);
  // A bulk probe is subject to the link's faults for blobs.
  void send_message(int source_index, const std::string& address, std::string bytes,
                    bool is_bulk_probe = false);
  // Returns the time after which the transfer may be repeated. It is lost if `is_sender_alive` is
  // false at its end.
  Duration send_blob(int source_index, const std::string& address, const pb::Blob& blob,
                     std::function<bool()> is_sender_alive);
  // Delivers `message` now, unless its direction is blocked.
  void deliver_message(NetworkMessage message);
  // Delivers an old message again, which is a fault.
  void replay_message(NetworkMessage message);
  // Of the latest one that was about the run.
  Instant get_replay_time(const std::string& run_id) const;

  // Whether bulk data passes directly in both directions.
  bool are_linked(int first_index, int second_index) const;
  // Whether any traffic may be lost or held back.
  bool has_faults(int endpoint_index) const;
  const NetworkConditions& get_conditions() const { return conditions_; }
  void set_conditions(const NetworkConditions& conditions) { conditions_ = conditions; }
  // Blocks are counted, so that overlapping partitions end independently.
  void block_direction(int source_index, int destination_index);
  void unblock_direction(int source_index, int destination_index);
  void unblock_all() { blocked_directions_.clear(); }
  // Unlike a block, this lasts until it is replaced.
  void set_link_fault(int source_index, int destination_index, const LinkFault& fault) {
    link_faults_[{source_index, destination_index}] = fault;
  }
  void clear_link_faults() { link_faults_.clear(); }
  // Only messages for which `filter` is true are delivered, and no relay requests, which would hide
  // a message from it. All are delivered if it is empty.
  void set_filter(std::function<bool(const NetworkMessage&)> filter) {
    filter_ = std::move(filter);
  }
  // `observer` is called with every message, just before its delivery.
  void set_observer(std::function<void(const NetworkMessage&)> observer);

  const NetworkStatistics& get_statistics() const { return statistics_; }

 private:
  struct Tunnel {
    Instant ready_time;
    Instant expiry_time;
  };
  struct Link {
    std::string address;
    NetworkEndpoint* endpoint;
    Instant egress_free_time{0};
    Instant ingress_free_time{0};
    std::unordered_map<int, Tunnel> tunnels{};  // By destination index.
  };

  int find_endpoint_index(int source_index, const std::string& address);
  LinkFault get_link_fault(int source_index, int destination_index) const;
  Duration draw_delay(Random& random) const;
  // Returns the time until the direction is set up.
  Duration use_tunnel(int source_index, int destination_index);

  EventLoop& loop_;
  NetworkConditions conditions_;
  std::vector<Link> links_;
  std::unordered_map<std::string, int> endpoint_indexes_;
  std::multiset<std::pair<int, int>> blocked_directions_;
  std::map<std::pair<int, int>, LinkFault> link_faults_;
  std::function<void(const NetworkMessage&)> observer_;
  std::function<bool(const NetworkMessage&)> filter_;
  NetworkStatistics statistics_;
  std::map<std::string, Instant> replay_times_;  // By run ID.
  // Routine probes do not change the history of a scenario whose links are good.
  Random bulk_probe_random_ = loop_.get_random();
};

}  // namespace parareal::simulator
