#include "protocol/membership/messenger.h"

#include "common/limits.h"

namespace parareal {
namespace {

constexpr uint32_t kProtocolVersion = 3;

}  // namespace

bool is_valid_run_id(std::string_view run_id) {
  return run_id.size() == 16 &&
         run_id.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

Messenger::Messenger(Runtime& runtime, const Membership& membership)
    : runtime_(runtime),
      membership_(membership),
      routes_(runtime, membership, std::bind_front(&Messenger::send_probe, this)) {
  set_handler(pb::Envelope::kRouteProbe, std::bind_front(&RouteTable::handle_probe, &routes_));
  set_handler(pb::Envelope::kRelayRequest, [this](const pb::Envelope& message) {
    const pb::RelayRequest& request = message.relay_request();
    transmit({.peer_name = request.destination_name(), .relay_name = {}}, request.message());
  });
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
  } else if (const auto& route = routes_.use_route(address); !route.relay_name.empty()) {
    transmit(route, message.SerializeAsString());
  } else {
    runtime_.get_environment().send_message(address, message.SerializeAsString());
  }
}

void Messenger::call(const std::string& name, pb::Envelope message, ReplyHandler handler,
                     Intervals timeout) {
  message.set_call_id(register_call(std::move(handler), timeout));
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
  routes_.record_receipt(message.sender_address());
  dispatch(message);
}

void Messenger::handle_tick() {
  routes_.handle_tick();
  std::erase_if(calls_, [&](const auto& entry) {
    if (runtime_.get_time() < entry.second.deadline) return false;
    runtime_.defer([handler = entry.second.handler] { handler(nullptr); });
    return true;
  });
}

void Messenger::set_sender(pb::Envelope& message) const {
  message.set_protocol_version(kProtocolVersion);
  *message.mutable_sender() = membership_.get_self_reference();
  message.set_sender_address(runtime_.get_config().address);
}

void Messenger::transmit(const RouteTable::Route& route, std::string bytes) {
  const bool is_relayed = !route.relay_name.empty();
  const pb::Member* next_hop = membership_.find(is_relayed ? route.relay_name : route.peer_name);
  if (!next_hop || next_hop->process().address() == runtime_.get_config().address) return;
  if (is_relayed) {
    pb::Envelope request;
    set_sender(request);
    request.mutable_relay_request()->set_destination_name(route.peer_name);
    request.mutable_relay_request()->set_message(std::move(bytes));
    bytes = request.SerializeAsString();
  }
  runtime_.get_environment().send_message(next_hop->process().address(), std::move(bytes));
}

void Messenger::send_probe(const std::string& peer_name, const pb::RouteProbe& probe) {
  pb::Envelope message;
  set_sender(message);
  *message.mutable_route_probe() = probe;
  transmit({peer_name, probe.relay_name()}, message.SerializeAsString());
}

void Messenger::dispatch(const pb::Envelope& message) {
  if (message.is_reply()) {
    if (const auto call = calls_.extract(message.call_id())) call.mapped().handler(&message);
  } else if (const auto handler = handlers_.find(message.body_case()); handler != handlers_.end()) {
    handler->second(message);
  }
}

}  // namespace parareal
