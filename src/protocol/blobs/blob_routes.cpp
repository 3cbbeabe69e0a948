#include "protocol/blobs/blob_routes.h"

#include <algorithm>

namespace parareal {
namespace {

constexpr Intervals kMinTransferTimeout{3.5};
constexpr int kTransferTimeoutFactor = 3;
// Each transfer reduces longest_transfer_time_ by this fraction of it.
constexpr int kTransferTimeDecayDivisor = 32;
// The timeout of a relay grows after this many have failed.
constexpr int kRelayCountPerTimeout = 4;
constexpr int kMaxRelayTimeoutFactor = 8;
constexpr Intervals kSlowSourceRetryDelay{300};

}  // namespace

BlobRoutes::Choice BlobRoutes::choose_route(const Digest& digest, const std::string& source_name) {
  const Instant now = context_.runtime.get_time();
  Transfer& transfer = transfers_[digest].try_emplace(source_name, Transfer{now}).first->second;
  const std::string known_relay_name = find_known_relay(source_name);
  const bool is_direct = known_relay_name.empty();
  if (is_direct && now - transfer.started_at < get_transfer_timeout()) return {};

  const Duration relay_timeout =
      get_transfer_timeout() *
      std::min(1 + transfer.relay_attempt_count / kRelayCountPerTimeout, kMaxRelayTimeoutFactor);
  if (now - transfer.relay_chosen_at >= relay_timeout) {
    transfer.relay_name =
        transfer.relay_search.pick_relay(context_.runtime, context_.membership, source_name,
                                         is_direct ? last_relay_name_ : known_relay_name);
    ++transfer.relay_attempt_count;
    transfer.relay_chosen_at = now;
    transfer.has_relay_received = false;
  }
  // Once the known relay has failed, the direct link may be the only route that works.
  return {is_direct || transfer.relay_attempt_count > 1, transfer.relay_name};
}

void BlobRoutes::handle_relay_result(const std::string& relay_name,
                                     const pb::BlobRelayResult& result) {
  const auto transfers = transfers_.find(result.digest());
  if (transfers == transfers_.end()) return;
  const auto transfer = transfers->second.find(result.source_name());
  if (transfer == transfers->second.end() || transfer->second.relay_name != relay_name) return;
  if (result.is_missing()) {
    // The source is regenerating the blob, which says nothing about the link.
    transfer->second = Transfer{context_.runtime.get_time()};
  } else {
    transfer->second.has_relay_received = true;
  }
}

void BlobRoutes::end_fetch(const Digest& digest, bool has_arrived) {
  const auto transfers = transfers_.extract(digest);
  if (!transfers || !has_arrived) return;
  const Instant now = context_.runtime.get_time();
  for (const auto& [source_name, transfer] : transfers.mapped()) {
    if (transfer.has_relay_received) {
      record_relayed_transfer(source_name, transfer);
    } else if (transfers.mapped().size() == 1 && find_known_relay(source_name).empty()) {
      record_transfer_time(now - transfer.started_at);
    }
  }
}

void BlobRoutes::record_relayed_transfer(const std::string& source_name, const Transfer& transfer) {
  const Instant now = context_.runtime.get_time();
  const Duration relay_time = now - transfer.relay_chosen_at;
  record_transfer_time(relay_time / 2);
  last_relay_name_ = transfer.relay_name;
  const bool is_new = transfer.relay_chosen_at > transfer.started_at;
  if (is_new)
    slow_sources_[source_name] = {transfer.relay_name, now,
                                  transfer.relay_chosen_at - transfer.started_at};
  const auto source = slow_sources_.find(source_name);
  if (source == slow_sources_.end()) return;
  // If the relay is slow too, the cause is one of the two nodes and not their link.
  if (2 * relay_time > source->second.overdue_time) {
    slow_sources_.erase(source);
  } else if (is_new) {
    context_.runtime.write_log(LogLevel::kWarning, "blobs from node={} are overdue; using relay={}",
                               source_name, transfer.relay_name);
  }
}

void BlobRoutes::record_transfer_time(Duration time) {
  // One transfer that spans an outage must not disable the timeout.
  longest_transfer_time_ =
      std::max(longest_transfer_time_ - longest_transfer_time_ / kTransferTimeDecayDivisor,
               std::min(time, get_transfer_timeout()));
}

std::set<std::string> BlobRoutes::list_slow_sources() const {
  std::set<std::string> names;
  for (const auto& [name, source] : slow_sources_) {
    if (!find_known_relay(name).empty()) names.insert(name);
  }
  return names;
}

Duration BlobRoutes::get_transfer_timeout() const {
  return std::max(context_.runtime.get_duration(kMinTransferTimeout),
                  kTransferTimeoutFactor * longest_transfer_time_);
}

std::string BlobRoutes::find_known_relay(const std::string& source_name) const {
  const auto source = slow_sources_.find(source_name);
  if (source != slow_sources_.end() && context_.membership.is_eligible(source->second.relay_name) &&
      !context_.runtime.has_elapsed(source->second.detected_at, kSlowSourceRetryDelay)) {
    return source->second.relay_name;
  }
  return context_.messenger.get_routes().find_relay_name(source_name);
}

}  // namespace parareal
