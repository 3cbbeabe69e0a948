// Addressed messages and calls with timeouts. Messages to this node itself take the same path.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "protocol/membership/membership.h"
#include "protocol/membership/route_table.h"
#include "protocol/wire.pb.h"

namespace parareal {

inline constexpr uint32_t kProtocolVersion = 6;

// Where the reply to a call goes.
struct Caller {
  explicit Caller(const pb::Envelope& call)
      : address(call.sender_address()), call_id(call.call_id()) {}
  Caller(std::string caller_address, uint64_t id)
      : address(std::move(caller_address)), call_id(id) {}

  std::string address;
  uint64_t call_id;
};

inline pb::Envelope make_envelope(const std::string& run_id, int slice_index = 0) {
  pb::Envelope envelope;
  envelope.set_run_id(run_id);
  envelope.set_slice_index(slice_index);
  return envelope;
}

bool is_valid_run_id(std::string_view run_id);

class Messenger {
 public:
  using Handler = std::function<void(const pb::Envelope& message)>;
  // `reply` is nullptr after a timeout, or once the callee has restarted.
  using ReplyHandler = std::function<void(const pb::Envelope* reply)>;

  Messenger(Runtime& runtime, const Membership& membership);

  void set_handler(pb::Envelope::BodyCase body_case, Handler handler);
  // As set_handler, for messages that are dropped unless they have a well-formed run_id.
  void set_run_handler(pb::Envelope::BodyCase body_case, Handler handler);

  // A message with another ID is dropped, unless it is a heartbeat or has a cluster_identity.
  void set_cluster_id(uint64_t cluster_id) { cluster_id_ = cluster_id; }
  bool has_own_cluster_id(const pb::Envelope& message) const {
    return message.cluster_id() == cluster_id_;
  }

  // Does nothing for an unknown name.
  void send(const std::string& name, pb::Envelope message);
  void send_to_address(const std::string& address, pb::Envelope message);

  // `handler` runs exactly once, and never before `call` returns.
  void call(const std::string& name, pb::Envelope message, ReplyHandler handler,
            Intervals timeout = kCallTimeout);
  // Registers a call that the caller sends, and any node may answer. Returns its ID.
  uint64_t register_call(ReplyHandler handler, Intervals timeout);
  // Runs `callback` at the first tick after `delay`.
  void start_timer(Intervals delay, Callback callback) {
    register_call([callback = std::move(callback)](const pb::Envelope*) { callback(); }, delay);
  }
  void reply(const Caller& caller, pb::Envelope message);

  // `handler` runs exactly once, and learns whether an answer came. That of a bulk probe must be
  // within get_probe_timeout, times the lower timeout factor of the two nodes.
  void send_probe(Traffic traffic, const Route& route, ProbeHandler handler);
  // Returns the relay through which a blob is requested from `source_name`; empty for none. Call it
  // for each request, repeated ones included. If the blob `is_overdue`, the route is probed.
  std::string choose_blob_relay(const std::string& source_name, bool is_overdue);
  // The nodes whose messages or blobs need a relay.
  std::set<std::string> list_relayed_peers() const;
  // Whether a message has arrived since `time` from `name`, to which this node sends regularly.
  bool has_receipt_since(const std::string& name, Instant time) const;

  void handle_message(std::string_view bytes);
  void handle_tick();

 private:
  struct PendingCall {
    Instant deadline;
    ReplyHandler handler;
    std::string callee_name{};  // Empty if any node may answer.
    uint64_t callee_boot_id = 0;
  };

  void set_sender(pb::Envelope& message) const;
  // Does nothing if the next hop is unknown or is this node.
  void transmit(const Route& route, std::string bytes, bool is_bulk_probe);
  void handle_probe(const pb::Envelope& message);
  void handle_relay_request(const pb::Envelope& message);
  void dispatch(const pb::Envelope& message);

  Runtime& runtime_;
  const Membership& membership_;
  uint64_t cluster_id_ = 0;
  RoundTripMonitor round_trips_;
  RouteTable message_routes_;
  RouteTable blob_routes_;
  std::map<pb::Envelope::BodyCase, Handler> handlers_;
  // IDs are random, so that a reply to an earlier process matches nothing.
  std::map<uint64_t, PendingCall> calls_;
  // Even, unlike other IDs. Probes draw no random numbers, so that they change no other decision.
  uint64_t last_probe_call_id_ = membership_.get_self_reference().boot_id() << 1;
};

}  // namespace parareal
