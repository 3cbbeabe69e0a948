#include "simulator/simulated_network.h"

#include "protocol/core/hashing.h"
#include "protocol/wire.pb.h"
#include "simulator/message_format.h"

namespace parareal::simulator {
namespace {

constexpr Duration kSlowTransferRepeatDelay = std::chrono::seconds(60);

bool is_relay_request(const std::string& bytes) {
  pb::Envelope message;
  return message.ParseFromString(bytes) &&
         (message.has_relay_request() || !message.blob_request().source_name().empty());
}

}  // namespace

void SimulatedNetwork::attach_endpoint(const std::string& address, NetworkEndpoint& endpoint) {
  endpoint_indexes_[address] = static_cast<int>(links_.size());
  links_.push_back({address, &endpoint});
}

void SimulatedNetwork::send_message(int source_index, const std::string& address, std::string bytes,
                                    bool is_bulk_probe) {
  const int destination_index = find_endpoint_index(source_index, address);
  loop_.require(bytes.size() <= kMaxMessageSizeBytes, "environment: message of {} bytes exceeds {}",
                bytes.size(), kMaxMessageSizeBytes);
  loop_.extend_fingerprint(compute_hash(bytes));
  ++statistics_.message_count;
  statistics_.message_bytes += std::ssize(bytes);
  Random& random = is_bulk_probe ? bulk_probe_random_ : loop_.get_random();
  const LinkFault fault = get_link_fault(source_index, destination_index);
  const bool is_dropped = is_bulk_probe ? fault.drops_blobs : fault.drops_messages;
  const Duration fault_delay = (is_bulk_probe ? fault.blob_delay : fault.message_delay) +
                               use_tunnel(source_index, destination_index);
  if (random.draw_boolean(conditions_.loss_probability) || is_dropped) {
    if (loop_.is_logging()) {
      loop_.log("{} -> {} LOST {}", links_[source_index].address, address,
                format_peer_message(bytes));
    }
    return;
  }
  Action deliver = [this, message = NetworkMessage{source_index, destination_index,
                                                   std::move(bytes)}]() mutable {
    deliver_message(std::move(message));
  };
  if (random.draw_boolean(conditions_.duplication_probability)) {
    loop_.schedule(draw_delay(random) + fault_delay, deliver);
  }
  loop_.schedule(draw_delay(random) + fault_delay, std::move(deliver));
}

void SimulatedNetwork::replay_message(NetworkMessage message) {
  pb::Envelope envelope;
  if (envelope.ParseFromString(message.bytes)) replay_times_[envelope.run_id()] = loop_.get_time();
  deliver_message(std::move(message));
}

Instant SimulatedNetwork::get_replay_time(const std::string& run_id) const {
  const auto entry = replay_times_.find(run_id);
  return entry == replay_times_.end() ? kDistantPast : entry->second;
}

void SimulatedNetwork::deliver_message(NetworkMessage message) {
  if (filter_ && is_relay_request(message.bytes)) return;
  if (filter_ && !filter_(message)) return;
  const bool is_blocked =
      blocked_directions_.contains({message.source_index, message.destination_index});
  if (loop_.is_logging()) {
    loop_.log("{} -> {} {}{}", links_[message.source_index].address,
              links_[message.destination_index].address, is_blocked ? "BLOCKED " : "",
              format_peer_message(message.bytes));
  }
  if (is_blocked) return;
  if (observer_) observer_(message);
  links_[message.destination_index].endpoint->receive_message(std::move(message.bytes));
}

Duration SimulatedNetwork::send_blob(int source_index, const std::string& address,
                                     const pb::Blob& blob, std::function<bool()> is_sender_alive) {
  const int destination_index = find_endpoint_index(source_index, address);
  ++statistics_.blob_count;
  statistics_.blob_bytes += blob.size_bytes();
  // Each link carries one blob at a time, and the transfer ends when both have carried it.
  const Duration occupancy = from_seconds(blob.size_bytes() * conditions_.blob_byte_duration_s);
  Instant end_time = loop_.get_time();
  for (Instant* free_time :
       {&links_[source_index].egress_free_time, &links_[destination_index].ingress_free_time}) {
    *free_time = std::max(*free_time, loop_.get_time()) + occupancy;
    end_time = std::max(end_time, *free_time);
  }
  const LinkFault fault = get_link_fault(source_index, destination_index);
  const Duration duration = end_time - loop_.get_time() + draw_delay(loop_.get_random()) +
                            fault.blob_delay + use_tunnel(source_index, destination_index);
  loop_.schedule(duration, [=, this, is_sender_alive = std::move(is_sender_alive)] {
    const bool is_lost = !is_sender_alive() || fault.drops_blobs ||
                         blocked_directions_.contains({source_index, destination_index}) ||
                         loop_.get_random().draw_boolean(conditions_.loss_probability);
    loop_.log("{} -> {} {}blob {}", links_[source_index].address, links_[destination_index].address,
              is_lost ? "LOST " : "", ShortDigest{blob.digest()});
    if (!is_lost) links_[destination_index].endpoint->receive_blob(blob);
  });
  // A real transfer speeds up once its link is repaired. Here a repetition overtakes it.
  return duration - fault.blob_delay + std::min(fault.blob_delay, kSlowTransferRepeatDelay);
}

bool SimulatedNetwork::has_faults(int endpoint_index) const {
  const auto has_endpoint = [&](const std::pair<int, int>& link) {
    return link.first == endpoint_index || link.second == endpoint_index;
  };
  const auto is_faulty = [&](const auto& entry) {
    const LinkFault& fault = entry.second;
    return has_endpoint(entry.first) && (fault.drops_messages || fault.drops_blobs ||
                                         fault.message_delay + fault.blob_delay > Duration(0));
  };
  return conditions_.loss_probability > 0 || conditions_.stall_probability > 0 || filter_ ||
         std::ranges::any_of(blocked_directions_, has_endpoint) ||
         std::ranges::any_of(link_faults_, is_faulty);
}

bool SimulatedNetwork::are_linked(int first_index, int second_index) const {
  const auto is_open = [this](int source_index, int destination_index) {
    const LinkFault fault = get_link_fault(source_index, destination_index);
    return !blocked_directions_.contains({source_index, destination_index}) && !fault.drops_blobs &&
           !fault.drops_messages && fault.blob_delay + fault.message_delay == Duration(0);
  };
  return first_index == second_index ||
         (is_open(first_index, second_index) && is_open(second_index, first_index));
}

void SimulatedNetwork::block_direction(int source_index, int destination_index) {
  blocked_directions_.insert({source_index, destination_index});
}

void SimulatedNetwork::unblock_direction(int source_index, int destination_index) {
  const auto entry = blocked_directions_.find({source_index, destination_index});
  if (entry != blocked_directions_.end()) blocked_directions_.erase(entry);
}

void SimulatedNetwork::set_observer(std::function<void(const NetworkMessage&)> observer) {
  observer_ = std::move(observer);
}

int SimulatedNetwork::find_endpoint_index(int source_index, const std::string& address) {
  const auto entry = endpoint_indexes_.find(address);
  const bool is_valid = entry != endpoint_indexes_.end() && entry->second != source_index;
  loop_.require(is_valid, "environment: {} sends to '{}', which is itself or no node's address",
                links_[source_index].address, address);
  return is_valid ? entry->second : source_index;
}

LinkFault SimulatedNetwork::get_link_fault(int source_index, int destination_index) const {
  const auto fault = link_faults_.find({source_index, destination_index});
  return fault == link_faults_.end() ? LinkFault() : fault->second;
}

Duration SimulatedNetwork::draw_delay(Random& random) const {
  Duration delay = conditions_.latency + random.draw_duration(Duration(0), conditions_.jitter);
  if (random.draw_boolean(conditions_.stall_probability)) {
    delay += random.draw_skewed_duration(conditions_.max_stall, 6);
  }
  return delay;
}

Duration SimulatedNetwork::use_tunnel(int source_index, int destination_index) {
  if (conditions_.max_link_setup_delay == Duration(0)) return Duration(0);
  const Instant now = loop_.get_time();
  Tunnel& tunnel = links_[source_index].tunnels[destination_index];
  if (now >= tunnel.expiry_time) {
    tunnel.ready_time =
        now + loop_.get_random().draw_duration(Duration(0), conditions_.max_link_setup_delay);
  }
  tunnel.expiry_time = now + kLinkIdleTimeout;
  return std::max(tunnel.ready_time - now, Duration(0));
}

}  // namespace parareal::simulator
