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
  // `reply` is nullptr after a timeout.
  using ReplyHandler = std::function<void(const pb::Envelope* reply)>;

  Messenger(Runtime& runtime, const Membership& membership);

  void set_handler(pb::Envelope::BodyCase body_case, Handler handler);
  // As set_handler, for messages that are dropped unless they have a well-formed run_id.
  void set_run_handler(pb::Envelope::BodyCase body_case, Handler handler);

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

  const RouteTable& get_routes() const { return routes_; }

  void handle_message(std::string_view bytes);
  void handle_tick();

 private:
  struct PendingCall {
    Instant deadline;
    ReplyHandler handler;
  };

  void set_sender(pb::Envelope& message) const;
  // Does nothing if the next hop is unknown or is this node.
  void transmit(const RouteTable::Route& route, std::string bytes);
  void send_probe(const std::string& peer_name, const pb::RouteProbe& probe);
  void dispatch(const pb::Envelope& message);

  Runtime& runtime_;
  const Membership& membership_;
  RouteTable routes_;
  std::map<pb::Envelope::BodyCase, Handler> handlers_;
  // IDs are random, so that a reply to an earlier process matches nothing.
  std::map<uint64_t, PendingCall> calls_;
};

}  // namespace parareal
