// The settings, callbacks and counters that all connections of one node share.
#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <string>
#include <string_view>

#include "protocol/core/environment.h"
#include "storage/blob_store.h"

namespace parareal {

class TlsContext;

struct TransportOptions {
  std::string advertised_address{};
  // A connection is dropped if TCP gets no acknowledgement for this long, and an attempt to connect
  // after half of it. Linux retransmits after 0.2, 0.6, 1.4 and 3 s, so with the default a link
  // works again within 1.6 s of the end of a partition.
  std::chrono::milliseconds link_timeout{4000};
  std::chrono::milliseconds handshake_timeout{10'000};
  // A connection that was unused for this long is not used again, and is closed soon after.
  std::chrono::milliseconds idle_timeout{60'000};
  // Past this, the least recently used message connections are closed, once they have been unused
  // for half of `link_timeout`. Heartbeats keep those to the neighbours open.
  size_t max_message_link_count = 256;
  // Past this, the oldest unauthenticated connection is closed.
  size_t max_handshake_count = 1024;
  // Per peer. Past them, new messages and transfers are dropped.
  size_t max_queued_message_bytes = 2 * kMaxMessageSizeBytes;
  size_t max_queued_blob_count = 8192;
  std::string join_settings{};           // The answer on the settings channel.
  bool has_shared_memory_links = false;  // See local_gang_connection.h.
};

struct TransportHandlers {
  // Called on the event loop.
  std::function<void(std::string_view message)> handle_message;
  // Called on the transfer thread. `blob` is committed, and not necessarily published.
  std::function<void(BlobHandle blob)> handle_blob_received;
  // Called on either thread.
  std::function<void(LogLevel level, std::string_view message)> write_log;
  // Called on the event loop. A TCP `socket` is not authenticated. If empty, gangs are refused.
  std::function<void(uint64_t member_id, FileDescriptor socket)> handle_gang_connection{};
};

struct TransferStatistics {
  std::atomic<int64_t> blob_total = 0;
  std::atomic<int64_t> bytes_total = 0;
  std::atomic<double> seconds_total = 0;

  void record_transfer(int64_t size_bytes, std::chrono::steady_clock::duration duration) {
    ++blob_total;
    bytes_total += size_bytes;
    seconds_total += std::chrono::duration<double>(duration).count();
  }
};

struct TransportStatistics {
  TransferStatistics sent;
  TransferStatistics received;
  std::atomic<int64_t> sent_blob_encoded_bytes_total = 0;
  std::atomic<int64_t> resumed_bytes_total = 0;  // Kept from interrupted transfers to this node.
  std::atomic<int64_t> written_chunk_total = 0;  // Of incoming blobs, complete or not.
  std::atomic<int64_t> sent_message_total = 0;
  std::atomic<int64_t> sent_message_bytes_total = 0;
  std::atomic<int64_t> received_message_total = 0;
  std::atomic<int64_t> queue_overflow_total = 0;
  std::atomic<int64_t> opened_connection_total = 0;
  std::atomic<int64_t> rejected_peer_total = 0;
};

struct LinkContext {
  const TlsContext& tls_context;
  BlobStore& store;
  TransportOptions options;  // Constant once the loops run.
  const TransportHandlers handlers;
  TransportStatistics statistics{};
};

}  // namespace parareal
