#include "gang_runtime/mesh/link_table.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>

#include "common/limits.h"
#include "protocol/core/timing.h"

namespace parareal {
namespace {

FileDescriptor create_wakeup() {
  FileDescriptor wakeup(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  CHECK(wakeup.get() >= 0, "eventfd failed with errno={}", errno);
  return wakeup;
}

void set_wakeup(const FileDescriptor& wakeup) { eventfd_write(wakeup.get(), 1); }

void clear_wakeup(const FileDescriptor& wakeup) {
  eventfd_t count = 0;
  eventfd_read(wakeup.get(), &count);
}

}  // namespace

LinkTable::LinkTable(LinkIdentity identity, int session_socket, const TlsContext& tls_context,
                     SocketPoller& poller, Handlers handlers)
    : identity_(identity),
      session_socket_(session_socket),
      tls_context_(tls_context),
      poller_(poller),
      handlers_(std::move(handlers)),
      acceptor_(identity.id, poller, std::bind_front(&LinkTable::admit_link, this)),
      receiver_wakeup_(create_wakeup()),
      poller_wakeup_(create_wakeup()) {
  poller_.watch_descriptor(poller_wakeup_.get(), EPOLLIN, [this] {
    clear_wakeup(poller_wakeup_);
    deliver_events(std::unique_lock(mutex_));
  });
}

LinkTable::~LinkTable() {
  while (!peers_.empty()) remove_peer(peers_.begin()->first);
  poller_.unwatch_descriptor(poller_wakeup_.get());
}

void LinkTable::start_attempt(uint64_t attempt_id, const pb::GangControl::MemberList& member_list) {
  const std::lock_guard lock(mutex_);
  clear_attempt();
  attempt_id_ = attempt_id;
  for (const pb::GangPeer& member : member_list.members()) {
    node_addresses_.emplace(member.member_id(), member.node_address());
  }
  for (auto entry = peers_.begin(); entry != peers_.end();) {
    auto& [peer_id, peer] = *entry++;
    if (node_addresses_.contains(peer_id)) peer.last_attempt_id = attempt_id;
    // This attempt must not use a link that is closed already.
    std::ignore = update_link(peer_id, transfer_frames(peer_id, peer));
  }
  close_excess_links();
  set_wakeup(poller_wakeup_);
}

void LinkTable::end_attempt() {
  const std::lock_guard lock(mutex_);
  clear_attempt();
}

void LinkTable::clear_attempt() {
  for (auto& [peer_id, peer] : peers_) {
    peer.link.discard_queued_data();
    peer.expects_input = false;
    peer.silent_interval_count = 0;
    while (!peer.frames.empty() && peer.frames[0].tag.attempt_id <= attempt_id_) peer.take_frame();
  }
  attempt_id_.reset();
  node_addresses_.clear();
  used_links_.clear();
  std::erase_if(events_, [](const Event& event) { return !event.frame; });
  set_wakeup(receiver_wakeup_);
}

void LinkTable::close_excess_links() {
  std::vector<std::pair<uint64_t, PeerId>> former_peers;
  for (const auto& [peer_id, peer] : peers_) {
    if (!peer.is_driver && peer.last_attempt_id < attempt_id_) {
      former_peers.emplace_back(peer.last_attempt_id, peer_id);
    }
  }
  std::ranges::sort(former_peers, std::greater());
  for (; former_peers.size() > kMaxFormerPeerCount; former_peers.pop_back()) {
    remove_peer(former_peers.back().second);
  }
}

void LinkTable::add_connection(SessionPacket packet) {
  const pb::GangSessionMessage::Connection connection = packet.message.connection();
  auto channel = create_channel(std::move(packet), tls_context_);
  if (!connection.has_request()) {
    if (channel) acceptor_.add_channel(*std::move(channel));
    return;
  }
  std::unique_lock lock(mutex_);
  const PeerId peer_id = connection.request().peer().member_id();
  const auto entry = peers_.find(peer_id);
  if (entry == peers_.end() || !std::exchange(entry->second.is_connecting, false)) return;
  if (channel) {
    entry->second.link.set_channel(*std::move(channel));
    std::ignore = update_link(peer_id, transfer_frames(peer_id, entry->second));
  } else {
    std::ignore = update_link(peer_id, channel.error());
  }
  set_wakeup(receiver_wakeup_);
  deliver_events(std::move(lock));
}

void LinkTable::admit_link(LinkIdentity peer_identity, uint64_t attempt_id,
                           std::shared_ptr<ByteChannel> channel) {
  {
    const std::lock_guard lock(mutex_);
    if (peers_[peer_identity.id].link.get_channel()) {
      std::ignore = update_link(peer_identity.id,
                                make_error(ErrorCode::kUnavailable, "it replaced its connection"));
    }
    Peer& peer = peers_[peer_identity.id];
    peer.link.set_channel(std::move(channel));
    peer.is_driver = peer_identity.is_driver;
    peer.must_answer = true;
    peer.last_attempt_id = std::max(peer.last_attempt_id, attempt_id);
  }
  handle_link_event(peer_identity.id);
}

void LinkTable::handle_link_event(PeerId peer_id) {
  std::unique_lock lock(mutex_);
  const auto entry = peers_.find(peer_id);
  if (entry == peers_.end()) return;
  if (!is_control_link(entry->second)) set_wakeup(receiver_wakeup_);
  std::ignore = update_link(peer_id, transfer_frames(peer_id, entry->second));
  deliver_events(std::move(lock));
}

void LinkTable::handle_tick() {
  acceptor_.handle_tick();
  std::unique_lock lock(mutex_);
  for (auto entry = peers_.begin(); entry != peers_.end();) {
    auto& [peer_id, peer] = *entry++;
    // The daemon limits the time to connect, and only the side that opens a link knows of that.
    if (!peer.link.get_channel()) continue;
    std::ignore = update_link(peer_id, exchange_heartbeats(peer_id, peer));
  }
  set_wakeup(receiver_wakeup_);
  deliver_events(std::move(lock));
}

// Links that carry halos in both directions, and idle ones, need no frame here.
Result<void> LinkTable::exchange_heartbeats(PeerId peer_id, Peer& peer) {
  RETURN_IF_ERROR(transfer_frames(peer_id, peer));
  const uint64_t received_size_bytes = peer.link.get_channel()->get_received_size();
  if (std::exchange(peer.received_size_bytes, received_size_bytes) != received_size_bytes) {
    peer.silent_interval_count = 0;
    // A member reports to its driver in every interval of an attempt.
    if (!identity_.is_driver) peer.expects_input = false;
  } else if (peer.expects_input && ++peer.silent_interval_count >= kFailureTimeout.count) {
    return make_error(ErrorCode::kUnavailable, "it was silent for {} heartbeat intervals",
                      kFailureTimeout.count);
  }
  const bool has_sent = std::exchange(peer.has_sent, false);
  const bool must_answer = std::exchange(peer.must_answer, false) || peer.link.has_partial_frame();
  if (identity_.is_driver || peer.link.get_queued_size() > 0) return {};
  if (peer.silent_interval_count > 0) return peer.link.send_frame({FrameKind::kPing});
  return must_answer && !has_sent ? peer.link.send_frame({FrameKind::kHeartbeat}) : Result<void>();
}

void LinkTable::deliver_events(std::unique_lock<std::mutex> lock) {
  while (!events_.empty()) {
    const Event event = std::move(events_.front());
    events_.pop_front();
    lock.unlock();
    Result<void> status;
    if (event.frame) {
      status = handlers_.handle_frame(event.peer_id, *event.frame);
    } else {
      handlers_.handle_failure(event.peer_id, event.frame.error());
    }
    lock.lock();
    if (!status && peers_.contains(event.peer_id)) std::ignore = update_link(event.peer_id, status);
  }
}

Result<LinkTable::Peer*> LinkTable::get_or_connect_peer(PeerId peer_id, const FrameTag& tag) {
  if (tag.attempt_id != attempt_id_) return make_attempt_end_error();
  RETURN_IF_ERROR(used_links_[peer_id]);
  const auto [entry, is_new] = peers_.try_emplace(peer_id);
  Peer& peer = entry->second;
  if (is_new && !node_addresses_.contains(peer_id)) {
    return update_link(peer_id, make_closed_error()).error();  // It is the driver.
  }
  if (is_new && (identity_.is_driver || identity_.id < peer_id)) {
    request_connection(peer_id, peer);
  }
  peer.last_attempt_id = std::max(peer.last_attempt_id, tag.attempt_id);
  // A member's lease limits how long it waits for its driver.
  peer.expects_input = !peer.is_driver;
  return &peer;
}

void LinkTable::request_connection(PeerId peer_id, Peer& peer) {
  SessionPacket packet;
  pb::GangPeer& member = *packet.message.mutable_connection_request()->mutable_peer();
  member.set_node_address(node_addresses_.at(peer_id));
  member.set_member_id(peer_id);
  send_packet(session_socket_, packet);
  peer.is_connecting = true;
  std::ignore = peer.link.send_frame(
      make_control_frame({attempt_id_.value_or(0)}, serialize_hello(identity_, peer_id)));
}

Result<void> LinkTable::send_frame(PeerId peer_id, const GangFrame& frame) {
  const std::lock_guard lock(mutex_);
  const Result<Peer*> peer = get_or_connect_peer(peer_id, frame.tag);
  RETURN_IF_ERROR(peer);
  (*peer)->has_sent = true;
  return update_link(peer_id, (*peer)->link.send_frame(frame));
}

Result<ReceivedFrame> LinkTable::receive_frame(PeerId peer_id, const FrameTag& tag,
                                               bool should_spin) {
  while (true) {
    std::unique_lock lock(mutex_);
    const Result<Peer*> entry = get_or_connect_peer(peer_id, tag);
    RETURN_IF_ERROR(entry);
    Peer& peer = **entry;
    const std::shared_ptr<ByteChannel> channel = peer.link.get_channel();
    if (channel && peer.frames.empty() && std::exchange(should_spin, false)) {
      lock.unlock();
      spinner_.spin_for_input([&] { return channel->has_input(); });
      continue;
    }
    const Result<bool> has_frame = read_until_frame(peer_id, peer, tag);
    RETURN_IF_ERROR(has_frame);
    if (*has_frame) return peer.take_frame();
    lock.unlock();
    std::array<pollfd, 2> descriptors{{{receiver_wakeup_.get(), POLLIN, 0},
                                       {channel ? channel->get_descriptor() : -1, POLLIN, 0}}};
    poll(descriptors.data(), descriptors.size(), /*timeout=*/-1);
    if (descriptors[0].revents != 0) clear_wakeup(receiver_wakeup_);
  }
}

Result<bool> LinkTable::has_frame(PeerId peer_id, const FrameTag& tag) {
  const std::lock_guard lock(mutex_);
  const Result<Peer*> peer = get_or_connect_peer(peer_id, tag);
  RETURN_IF_ERROR(peer);
  return read_until_frame(peer_id, **peer, tag);
}

Result<bool> LinkTable::read_until_frame(PeerId peer_id, Peer& peer, const FrameTag& tag) {
  while (true) {
    // A frame of a later attempt stays queued: this attempt is about to end.
    if (peer.frames.empty() || peer.frames[0].tag.attempt_id > tag.attempt_id) {
      const size_t frame_count = peer.frames.size();
      RETURN_IF_ERROR(update_link(peer_id, transfer_frames(peer_id, peer, /*max_frame_count=*/1)));
      if (peer.frames.size() == frame_count) return false;
    } else if (peer.frames[0].tag < tag) {
      peer.take_frame();
    } else {
      return true;
    }
  }
}

Result<void> LinkTable::transfer_frames(PeerId peer_id, Peer& peer, size_t max_frame_count) {
  if (!peer.link.get_channel()) return {};
  size_t frame_count = 0;
  while (frame_count < max_frame_count && peer.frames_size_bytes <= kMaxBlobSizeBytes) {
    auto frame = peer.link.read_frame();
    RETURN_IF_ERROR(frame);
    if (!*frame) break;
    if ((*frame)->kind == FrameKind::kHeartbeat) continue;
    peer.must_answer = true;
    if ((*frame)->kind == FrameKind::kPing) continue;
    ++frame_count;
    if (is_control_link(peer)) {
      events_.push_back({peer_id, **std::move(frame)});
    } else {
      peer.frames_size_bytes += (*frame)->payload.size();
      peer.frames.push_back(**std::move(frame));
    }
  }
  return peer.link.flush_output();
}

Result<void> LinkTable::update_link(PeerId peer_id, const Result<void>& status) {
  if (!status) {
    remove_peer(peer_id);
    if (const auto entry = used_links_.find(peer_id); entry != used_links_.end() && entry->second) {
      entry->second = status;
      events_.push_back({peer_id, status.error()});
      set_wakeup(poller_wakeup_);
    }
    return status;
  }
  Peer& peer = peers_.at(peer_id);
  const ByteChannel* channel = peer.link.get_channel().get();
  if (channel == nullptr) return {};
  const uint32_t events =
      channel->get_write_events() | (is_control_link(peer) ? uint32_t{EPOLLIN} : 0);
  if (std::exchange(peer.watched_events, events) == events) return {};
  if (events == 0) {
    poller_.unwatch_descriptor(channel->get_descriptor());
  } else {
    poller_.watch_descriptor(channel->get_descriptor(), events,
                             [this, peer_id] { handle_link_event(peer_id); });
  }
  return {};
}

void LinkTable::remove_peer(PeerId peer_id) {
  if (const auto& channel = peers_.at(peer_id).link.get_channel()) {
    poller_.unwatch_descriptor(channel->get_descriptor());
  }
  peers_.erase(peer_id);
}

size_t LinkTable::get_queued_size(PeerId peer_id) {
  const std::lock_guard lock(mutex_);
  const auto entry = peers_.find(peer_id);
  return entry != peers_.end() ? entry->second.link.get_queued_size() : 0;
}

bool LinkTable::has_failed() {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(used_links_, [](const auto& entry) { return !entry.second; });
}

ReceivedFrame LinkTable::Peer::take_frame() {
  ReceivedFrame frame = std::move(frames.front());
  frames.pop_front();
  frames_size_bytes -= frame.payload.size();
  return frame;
}

}  // namespace parareal
