#include "simulator/traffic_meter.h"

#include <algorithm>
#include <utility>

#include "protocol/core/timing.h"
#include "protocol/wire.pb.h"
#include "simulator/message_format.h"

namespace parareal::simulator {

void TrafficMeter::record_message(const NetworkMessage& message, Instant time) {
  // Nodes can join later.
  senders_.resize(std::max<size_t>(senders_.size(),
                                   std::max(message.source_index, message.destination_index) + 1));
  Sender& sender = senders_.at(message.source_index);
  sender.last_message_times.resize(senders_.size(), kDistantPast);
  const Instant previous_time =
      std::exchange(sender.last_message_times.at(message.destination_index), time);
  ++sender.message_count;
  const int64_t period_index = time / kLinkIdleTimeout;
  if (std::exchange(sender.period_index, period_index) != period_index) sender.peer_count = 0;
  if (previous_time / kLinkIdleTimeout != period_index) {
    ++peer_period_count_;
    max_peer_count_ = std::max(max_peer_count_, ++sender.peer_count);
  }

  pb::Envelope envelope;
  CHECK(envelope.ParseFromString(message.bytes), "source_index={} sent a malformed message",
        message.source_index);
  TrafficVolume& volume = volumes_by_body_case_[envelope.body_case()];
  ++volume.message_count;
  volume.size_bytes += message.bytes.size();
  volume.idle_link_message_count += time - previous_time >= kLinkIdleTimeout;
}

TrafficSummary TrafficMeter::summarize_traffic(double duration_s) const {
  const double node_time_s = duration_s * node_count_;
  TrafficSummary summary;
  for (const auto& [body_case, volume] : volumes_by_body_case_) {
    summary.rates_by_body_name[get_body_name(body_case)] = {
        volume.message_count / node_time_s, volume.size_bytes / node_time_s,
        volume.idle_link_message_count / node_time_s};
  }
  summary.max_message_rate =
      std::ranges::max_element(senders_, {}, &Sender::message_count)->message_count / duration_s;
  summary.mean_peer_count = peer_period_count_ * to_seconds(kLinkIdleTimeout) / node_time_s;
  summary.max_peer_count = max_peer_count_;
  return summary;
}

}  // namespace parareal::simulator
