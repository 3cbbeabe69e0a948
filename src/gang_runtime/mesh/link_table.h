// The links of a member or a driver, which outlive its attempts; see
// docs/internals/formats.md.
#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "common/input_spinner.h"
#include "gang_runtime/mesh/link_acceptor.h"

namespace parareal {

inline Error make_attempt_end_error() {
  return make_error(ErrorCode::kUnavailable, "the attempt has ended");
}

// A link is opened at its first use: by the driver, or by the member with the lower ID. It
// fails an attempt only if that attempt has used it.
//
// The poller's thread receives the frames between a driver and a member. A member's solver
// thread reads and writes the links to other members itself, so that no halo passes between
// threads. Thread-safe.
class LinkTable {
 public:
  // Both are called on the poller's thread, and may call any function of the table.
  struct Handlers {
    // An error closes the link.
    std::function<Result<void>(PeerId peer_id, const GangFrame& frame)> handle_frame;
    // A link of the current attempt is broken, or its peer is silent.
    std::function<void(PeerId peer_id, const Error& error)> handle_failure;
  };

  // Past this, the links to the peers that left the member list first are closed.
  static constexpr size_t kMaxFormerPeerCount = 32;

  // `session_socket` leads to the daemon, which opens connections. `poller` outlives the table.
  LinkTable(LinkIdentity identity, int session_socket, const TlsContext& tls_context,
            SocketPoller& poller, Handlers handlers);
  ~LinkTable();

  // For the poller's thread.
  void start_attempt(uint64_t attempt_id, const pb::GangControl::MemberList& member_list);
  void end_attempt();
  // Takes a Connection from the daemon.
  void add_connection(SessionPacket packet);
  // Call it once per heartbeat interval. Counting calls keeps the caller's own pauses out of it.
  void handle_tick();

  // The next three fail unless the tag is of the current attempt. This one does not block.
  Result<void> send_frame(PeerId peer_id, const GangFrame& frame);
  // For one thread at a time. Waits for a member's next frame, and drops those before `tag`.
  Result<ReceivedFrame> receive_frame(PeerId peer_id, const FrameTag& tag,
                                      bool should_spin = false);
  // Whether `receive_frame` would return a frame without waiting.
  Result<bool> has_frame(PeerId peer_id, const FrameTag& tag);

  size_t get_queued_size(PeerId peer_id);
  // Whether `handle_failure` has been or will be called in this attempt.
  bool has_failed();

 private:
  struct Peer {
    GangLink link;
    bool is_connecting = false;
    bool is_driver = false;
    uint32_t watched_events = 0;
    std::deque<ReceivedFrame> frames;  // For `receive_frame`.
    size_t frames_size_bytes = 0;

    // Since the last tick.
    bool has_sent = false;
    bool must_answer = false;
    uint64_t received_size_bytes = 0;
    // Since the last tick with input.
    bool expects_input = false;
    int silent_interval_count = 0;

    uint64_t last_attempt_id = 0;  // Of those whose member list had the peer.

    ReceivedFrame take_frame();
  };
  // A frame for `handle_frame`, or the error for `handle_failure`.
  struct Event {
    PeerId peer_id;
    Result<ReceivedFrame> frame;
  };

  void admit_link(LinkIdentity peer_identity, uint64_t attempt_id,
                  std::shared_ptr<ByteChannel> channel);
  void handle_link_event(PeerId peer_id);
  void deliver_events(std::unique_lock<std::mutex> lock);

  // The rest require `mutex_`.
  void clear_attempt();
  void close_excess_links();
  Result<Peer*> get_or_connect_peer(PeerId peer_id, const FrameTag& tag);
  void request_connection(PeerId peer_id, Peer& peer);
  // Reads up to `max_frame_count` frames, and then flushes.
  Result<void> transfer_frames(PeerId peer_id, Peer& peer, size_t max_frame_count = SIZE_MAX);
  Result<bool> read_until_frame(PeerId peer_id, Peer& peer, const FrameTag& tag);
  Result<void> exchange_heartbeats(PeerId peer_id, Peer& peer);
  // Call it after each operation on a link. With an error, which it returns, it removes the peer.
  Result<void> update_link(PeerId peer_id, const Result<void>& status);
  void remove_peer(PeerId peer_id);
  bool is_control_link(const Peer& peer) const { return identity_.is_driver || peer.is_driver; }

  const LinkIdentity identity_;
  const int session_socket_;
  const TlsContext& tls_context_;
  SocketPoller& poller_;
  const Handlers handlers_;
  LinkAcceptor acceptor_;
  InputSpinner spinner_;
  // These eventfds wake the thread in `receive_frame`, and the poller's.
  const FileDescriptor receiver_wakeup_;
  const FileDescriptor poller_wakeup_;

  std::mutex mutex_;  // Guards the members below. Never held while blocking on a peer.
  std::map<PeerId, Peer> peers_;
  std::deque<Event> events_;
  std::optional<uint64_t> attempt_id_;
  std::map<PeerId, std::string> node_addresses_;  // Of the member list.
  std::map<PeerId, Result<void>> used_links_;     // Their status in this attempt.
};

}  // namespace parareal
