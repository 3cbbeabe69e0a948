#include "protocol/membership/messenger.h"

#include <algorithm>

#include "common/limits.h"

namespace parareal {
namespace {

// The shortest time between two probes of a route that overdue blobs cause.
constexpr Intervals kBlobRouteCheckPeriod{10};

// Whether the call can add its callee to a quorum.
bool is_quorum_call(const pb::Envelope& message) {
  return message.has_vote_request() || message.has_record_sync() || message.has_handover_query() ||
         message.has_mode_exchange() || message.has_departure_query() ||
         message.has_run_list_query();
}

}  // namespace

bool is_valid_run_id(std::string_view run_id) {
  return run_id.size() == 16 &&
         run_id.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

Messenger::Messenger(Runtime& runtime, const Membership& membership)
    : runtime_(runtime),
      membership_(membership),
      message_routes_(runtime, membership, round_trips_, Traffic::kMessages,
                      std::bind_front(&Messenger::send_probe, this)),
      blob_routes_(runtime, membership, round_trips_, Traffic::kBlobs,
                   std::bind_front(&Messenger::send_probe, this)) {
  set_handler(pb::Envelope::kRouteProbe, std::bind_front(&Messenger::handle_probe, this));
  set_handler(pb::Envelope::kRelayRequest, std::bind_front(&Messenger::handle_relay_request, this));
}

void Messenger::set_handler(pb::Envelope::BodyCase body_case, Handler handler) {
  handlers_[body_case] = std::move(handler);
}

void Messenger::set_run_handler(pb::Envelope::BodyCase body_case, Handler handler) {
  set_handler(body_case, [handler = std::move(handler)](const pb::Envelope& message) {
    if (is_valid_run_id(message.run_id())) handler(message);
  });
}

void Messenger::send(const std::string& name, pb::Envelope message) {
  const pb::Member* member = membership_.find(name);
  if (!member) return;
  // A stale entry may still list the address that this node has now.
  const std::string& address = member->process().address();
  if (address == runtime_.get_config().address && name != runtime_.get_name()) return;
  send_to_address(address, std::move(message));
}

void Messenger::send_to_address(const std::string& address, pb::Envelope message) {
  set_sender(message);
  if (address == runtime_.get_config().address) {
    runtime_.defer([this, message = std::move(message)] { dispatch(message); });
  } else if (const auto& route = message_routes_.use_route(address, /*expects_receipt=*/true);
             !route.relay_name.empty()) {
    transmit(route, message.SerializeAsString(), /*is_bulk_probe=*/false);
  } else {
    runtime_.get_environment().send_message(address, message.SerializeAsString());
  }
}

void Messenger::call(const std::string& name, pb::Envelope message, ReplyHandler handler,
                     Intervals timeout) {
  message.set_call_id(register_call(std::move(handler), timeout));
  PendingCall& call = calls_.at(message.call_id());
  call.callee_name = name;
  call.callee_boot_id = membership_.get_boot_id(name);
  send(name, std::move(message));
}

uint64_t Messenger::register_call(ReplyHandler handler, Intervals timeout) {
  const uint64_t call_id = runtime_.generate_id();
  calls_[call_id] = {runtime_.get_time() + runtime_.get_duration(timeout), std::move(handler)};
  return call_id;
}

void Messenger::reply(const Caller& caller, pb::Envelope message) {
  message.set_call_id(caller.call_id);
  message.set_is_reply(true);
  send_to_address(caller.address, std::move(message));
}

void Messenger::send_probe(Traffic traffic, const Route& route, ProbeHandler handler) {
  const Instant sent_at = runtime_.get_time();
  const Duration timeout = get_probe_timeout(runtime_, traffic);
  const bool is_bulk = traffic == Traffic::kBlobs;
  const double max_factor = is_bulk ? round_trips_.get_timeout_factor() : kMaxProbeTimeoutFactor;
  last_probe_call_id_ += 2;
  calls_[last_probe_call_id_] = {
      sent_at + std::chrono::duration_cast<Duration>(max_factor * timeout),
      [=, this, handler = std::move(handler)](const pb::Envelope* reply) {
        if (!reply) return handler(false);
        // If only this node measures long round trips, its own links are the cause.
        const double factor =
            is_bulk ? std::clamp<double>(reply->route_probe().timeout_factor(), 1, max_factor)
                    : max_factor;
        handler(runtime_.get_time() - sent_at <= factor * timeout);
      }};
  pb::Envelope message;
  set_sender(message);
  message.set_call_id(last_probe_call_id_);
  message.mutable_route_probe()->set_relay_name(route.relay_name);
  message.mutable_route_probe()->set_is_bulk(is_bulk);
  transmit(route, message.SerializeAsString(), message.route_probe().is_bulk());
}

std::string Messenger::choose_blob_relay(const std::string& source_name, bool is_overdue) {
  const pb::Member* source = membership_.find(source_name);
  if (!source || source_name == runtime_.get_name()) return {};
  const std::string& address = source->process().address();
  std::string relay_name = blob_routes_.use_route(address, /*expects_receipt=*/false).relay_name;
  if (is_overdue) blob_routes_.check_route(address, kBlobRouteCheckPeriod);
  if (is_overdue || !relay_name.empty()) return relay_name;
  return message_routes_.find_relay_name(address);
}

std::set<std::string> Messenger::list_relayed_peers() const {
  std::set<std::string> names = message_routes_.list_relayed_peers();
  names.merge(blob_routes_.list_relayed_peers());
  return names;
}

bool Messenger::has_receipt_since(const std::string& name, Instant time) const {
  const pb::Member* member = membership_.find(name);
  return member && message_routes_.has_receipt_since(member->process().address(), time);
}

void Messenger::handle_message(std::string_view bytes) {
  pb::Envelope message;
  if (bytes.size() > kMaxMessageSizeBytes || !message.ParseFromArray(bytes.data(), bytes.size()) ||
      message.protocol_version() != kProtocolVersion || message.slice_index() < 0 ||
      message.slice_index() >= kMaxSliceCount) {
    runtime_.write_log(LogLevel::kWarning,
                       "dropped a malformed message: size_bytes={} protocol_version={}",
                       bytes.size(), message.protocol_version());
    return;
  }
  if (has_own_cluster_id(message)) {
    message_routes_.record_receipt(message.sender_address());
  } else if (!message.has_heartbeat() && !message.has_cluster_identity()) {
    return;
  }
  // A compute node may have the former address of a storage node.
  if (!runtime_.is_compute_node() || !is_quorum_call(message)) dispatch(message);
}

void Messenger::handle_tick() {
  message_routes_.handle_tick();
  blob_routes_.handle_tick();
  std::erase_if(calls_, [&](const auto& entry) {
    const PendingCall& call = entry.second;
    if (runtime_.get_time() < call.deadline &&
        membership_.get_boot_id(call.callee_name) == call.callee_boot_id) {
      return false;
    }
    runtime_.defer([handler = call.handler] { handler(nullptr); });
    return true;
  });
}

void Messenger::set_sender(pb::Envelope& message) const {
  message.set_protocol_version(kProtocolVersion);
  message.set_cluster_id(cluster_id_);
  *message.mutable_sender() = membership_.get_self_reference();
  message.set_sender_role(runtime_.get_config().role);
  message.set_sender_address(runtime_.get_config().address);
}

void Messenger::transmit(const Route& route, std::string bytes, bool is_bulk_probe) {
  const bool is_relayed = !route.relay_name.empty();
  const pb::Member* next_hop = membership_.find(is_relayed ? route.relay_name : route.peer_name);
  if (!next_hop || next_hop->process().address() == runtime_.get_config().address) return;
  if (is_relayed) {
    pb::Envelope request;
    set_sender(request);
    request.mutable_relay_request()->set_destination_name(route.peer_name);
    request.mutable_relay_request()->set_message(std::move(bytes));
    request.mutable_relay_request()->set_is_bulk_probe(is_bulk_probe);
    bytes = request.SerializeAsString();
  }
  if (is_bulk_probe) {
    runtime_.get_environment().send_bulk_probe(next_hop->process().address(), std::move(bytes));
  } else {
    runtime_.get_environment().send_message(next_hop->process().address(), std::move(bytes));
  }
}

void Messenger::handle_probe(const pb::Envelope& message) {
  const pb::RouteProbe& probe = message.route_probe();
  const pb::Member* sender = membership_.find(message.sender().name());
  if (!sender || sender->process().address() != message.sender_address()) return;
  pb::Envelope answer;
  set_sender(answer);
  answer.set_call_id(message.call_id());
  answer.set_is_reply(true);
  if (probe.is_bulk() && round_trips_.get_timeout_factor() > 1)
    answer.mutable_route_probe()->set_timeout_factor(round_trips_.get_timeout_factor());
  transmit({sender->name(), probe.relay_name()}, answer.SerializeAsString(), probe.is_bulk());
  if (probe.is_bulk() || probe.relay_name().empty()) return;
  // If only the direction towards the sender is broken, this node notices no silence.
  message_routes_.suggest_relay(probe.relay_name());
  message_routes_.check_route(message.sender_address(), kRetryPeriod);
}

void Messenger::handle_relay_request(const pb::Envelope& message) {
  const pb::RelayRequest& request = message.relay_request();
  // A relay stores each blob that it passes on.
  if (request.is_bulk_probe() &&
      runtime_.get_environment().get_free_disk_bytes() < kMaxBlobSizeBytes) {
    return;
  }
  transmit({request.destination_name()}, request.message(), request.is_bulk_probe());
}

void Messenger::dispatch(const pb::Envelope& message) {
  if (message.is_reply()) {
    if (const auto call = calls_.extract(message.call_id())) call.mapped().handler(&message);
  } else if (const auto handler = handlers_.find(message.body_case()); handler != handlers_.end()) {
    handler->second(message);
  }
}

}  // namespace parareal
