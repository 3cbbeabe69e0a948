// Bounds the large blobs, and those of compute nodes, that a storage node fetches at once. A
// waiting caller is told so, since it would take a timeout for a fault, and add to the load by
// asking other nodes too.
#pragma once

#include <functional>
#include <list>
#include <vector>

#include "protocol/blobs/blob_table.h"

namespace parareal {

// A slower transfer no longer counts as active. It gets other sources, and its callers time out.
// For a large blob, this is the time since its last progress.
inline constexpr Intervals kCopyTransferTimeout{60};

class CopyQueue {
 public:
  // `handler` serves a request whose turn has come.
  CopyQueue(NodeContext& context, BlobTable& blobs, Messenger::Handler handler)
      : context_(context), blobs_(blobs), handler_(std::move(handler)) {}

  // `message` is a CopyRequest. One without accepts_progress is served at once.
  void add_request(const pb::Envelope& message);
  // Call at each tick.
  void serve_requests();

 private:
  struct Request {
    pb::Envelope message;
    Instant received_at;
    bool is_served = false;
  };
  struct Transfer {
    Digest digest;
    int64_t size_bytes;
    bool is_recomputation = false;        // It awaits a solve, and does not count as active.
    Instant requested_at{};               // Last.
    std::optional<Instant> started_at{};  // Or the time of its last progress.
    std::vector<Request> requests{};      // Those without a reply.
  };

  NodeContext& context_;
  BlobTable& blobs_;
  Messenger::Handler handler_;
  std::list<Transfer> transfers_;  // In the order of their first requests.
  DeferredCall serve_call_{context_.runtime, [this] { serve_requests(); }};
};

}  // namespace parareal
