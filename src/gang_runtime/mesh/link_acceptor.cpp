#include "gang_runtime/mesh/link_acceptor.h"

#include "gang_runtime/mesh/shared_memory_channel.h"
#include "gang_runtime/mesh/tls_channel.h"
#include "protocol/core/timing.h"

namespace parareal {
namespace {

// Past this, the oldest link is closed.
constexpr size_t kMaxPendingLinkCount = 1024;
// A driver on a busy host needs many seconds for its handshakes with hundreds of members.
constexpr Intervals kHelloTimeout{60};

}  // namespace

Result<std::unique_ptr<ByteChannel>> create_channel(SessionPacket packet,
                                                    const TlsContext& tls_context) {
  const pb::GangSessionMessage::Connection& connection = packet.message.connection();
  if (!connection.error().empty()) return Error{ErrorCode::kUnavailable, connection.error()};
  if (packet.descriptor.get() < 0) {
    return make_error(ErrorCode::kResourceExhausted, "the worker has too many open descriptors");
  }
  if (connection.is_local()) {
    return create_shared_memory_channel(std::move(packet.descriptor), connection.has_request());
  }
  return create_tls_channel(std::move(packet.descriptor), tls_context, connection.has_request());
}

std::string serialize_hello(LinkIdentity sender, PeerId receiver_id) {
  pb::GangControl control;
  control.mutable_hello()->set_sender_id(sender.id);
  control.mutable_hello()->set_is_driver(sender.is_driver);
  control.mutable_hello()->set_receiver_id(receiver_id);
  return control.SerializeAsString();
}

LinkAcceptor::~LinkAcceptor() {
  while (!pending_links_.empty()) remove_link(pending_links_.begin());
}

void LinkAcceptor::add_channel(std::shared_ptr<ByteChannel> channel) {
  if (pending_links_.size() >= kMaxPendingLinkCount) remove_link(pending_links_.begin());
  pending_links_.emplace_back().link.set_channel(std::move(channel));
  read_hello(std::prev(pending_links_.end()));
}

void LinkAcceptor::handle_tick() {
  for (auto next = pending_links_.begin(); next != pending_links_.end();) {
    const auto pending = next++;
    if (++pending->interval_count > kHelloTimeout.count) remove_link(pending);
  }
}

void LinkAcceptor::read_hello(Iterator pending) {
  std::shared_ptr<ByteChannel> channel = pending->link.get_channel();
  const auto frame = pending->link.read_frame();
  if (frame && !*frame && pending->link.flush_output()) {
    return poller_.watch_descriptor(channel->get_descriptor(),
                                    EPOLLIN | channel->get_write_events(),
                                    [this, pending] { read_hello(pending); });
  }
  remove_link(pending);
  if (!frame || !*frame) return;
  const auto control = parse_control_frame(**frame);
  if (!control || !control->has_hello() || control->hello().receiver_id() != own_id_) return;
  handle_hello_({control->hello().sender_id(), control->hello().is_driver()},
                (*frame)->tag.attempt_id, std::move(channel));
}

void LinkAcceptor::remove_link(Iterator pending) {
  poller_.unwatch_descriptor(pending->link.get_channel()->get_descriptor());
  pending_links_.erase(pending);
}

}  // namespace parareal
