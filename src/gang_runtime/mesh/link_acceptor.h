// The start of a link: its channel, and the hello that identifies the side that opened it.
#pragma once

#include <functional>
#include <list>

#include "gang_runtime/mesh/gang_link.h"
#include "gang_runtime/mesh/session_socket.h"
#include "gang_runtime/mesh/socket_poller.h"
#include "transport/tls_context.h"

namespace parareal {

using PeerId = uint64_t;

struct LinkIdentity {
  PeerId id = 0;  // A member's ID, or a random one.
  bool is_driver = false;
};

struct GangLinkOptions {
  const TlsContext& tls_context;
  std::chrono::microseconds heartbeat_interval;
};

// `packet` is a Connection from the daemon.
Result<std::unique_ptr<ByteChannel>> create_channel(SessionPacket packet,
                                                    const TlsContext& tls_context);
std::string serialize_hello(LinkIdentity sender, PeerId receiver_id);

// Holds the channels that peers have opened, until their hello arrives. Use it on the poller's
// thread only.
class LinkAcceptor {
 public:
  // `attempt_id` is that of the attempt for which the peer opened the channel.
  using Handler = std::function<void(LinkIdentity peer_identity, uint64_t attempt_id,
                                     std::shared_ptr<ByteChannel> channel)>;

  LinkAcceptor(PeerId own_id, SocketPoller& poller, Handler handle_hello)
      : own_id_(own_id), poller_(poller), handle_hello_(std::move(handle_hello)) {}
  ~LinkAcceptor();

  void add_channel(std::shared_ptr<ByteChannel> channel);
  void handle_tick();

 private:
  struct PendingLink {
    GangLink link;
    int interval_count = 0;
  };
  using Iterator = std::list<PendingLink>::iterator;

  void read_hello(Iterator pending);
  void remove_link(Iterator pending);

  const PeerId own_id_;
  SocketPoller& poller_;
  const Handler handle_hello_;
  std::list<PendingLink> pending_links_;  // Oldest first.
};

}  // namespace parareal
