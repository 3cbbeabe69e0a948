#include "protocol/slices/copy_queue.h"

#include <algorithm>

#include "common/large_blob.h"

namespace parareal {
namespace {

// Between the two counts, a transfer starts while the active ones have fewer bytes than this.
constexpr int64_t kMaxActiveBytes = int64_t{64} << 20;
constexpr int kMinActiveCount = 2;
constexpr int kMaxActiveCount = 8;
constexpr Intervals kProgressReplyDelay{kCallTimeout.count / 2};

}  // namespace

void CopyQueue::add_request(const pb::Envelope& message) {
  const pb::CopyRequest& request = message.copy_request();
  if (!request.accepts_progress() ||
      (blobs_.contains(request.digest()) && !is_large_blob(request.size_bytes())))
    return handler_(message);
  auto transfer = std::ranges::find(transfers_, request.digest(), &Transfer::digest);
  if (transfer == transfers_.end())
    transfer = transfers_.insert(transfer, {request.digest(), request.size_bytes()});
  transfer->is_recomputation =
      request.may_replay() && std::ranges::none_of(request.source_names(), [&](const auto& name) {
        return context_.membership.is_alive(name);
      });
  transfer->requested_at = context_.runtime.get_time();
  transfer->requests.push_back({message, transfer->requested_at});
  serve_call_.request();
}

void CopyQueue::serve_requests() {
  const Runtime& runtime = context_.runtime;
  int64_t active_bytes = 0;
  int active_count = 0;
  std::erase_if(transfers_, [&](Transfer& transfer) {
    // The callers have died, or have their copies elsewhere.
    if (runtime.has_elapsed(transfer.requested_at, kSuspicionTimeout)) return true;
    const bool is_present = blobs_.contains(transfer.digest);
    const int max_count = active_bytes < kMaxActiveBytes ? kMaxActiveCount : kMinActiveCount;
    if (!transfer.started_at &&
        (is_present || transfer.is_recomputation || active_count < max_count)) {
      transfer.started_at = runtime.get_time();
    }
    if (transfer.started_at && runtime.get_environment().is_receiving_blob(transfer.digest))
      transfer.started_at = runtime.get_time();
    // The fsync and verification of a large blob can outlast a call too.
    const bool is_complete =
        is_present && (!is_large_blob(transfer.size_bytes) ||
                       (blobs_.is_durable(transfer.digest) &&
                        std::ranges::all_of(transfer.requests, &Request::is_served)));
    const bool is_pending =
        !is_complete &&
        !(transfer.started_at && runtime.has_elapsed(*transfer.started_at, kCopyTransferTimeout));
    if (transfer.started_at && is_pending && !is_present) {
      active_bytes += transfer.is_recomputation ? 0 : transfer.size_bytes;
      active_count += !transfer.is_recomputation;
      blobs_.watch(transfer.digest, serve_call_);
    }
    std::erase_if(transfer.requests, [&](Request& request) {
      if (transfer.started_at && !std::exchange(request.is_served, true)) handler_(request.message);
      if (!runtime.has_elapsed(request.received_at, kProgressReplyDelay)) return false;
      pb::Envelope reply;
      reply.mutable_copy_result()->set_is_in_progress(true);
      if (is_pending) context_.messenger.reply(Caller(request.message), std::move(reply));
      return true;
    });
    return is_complete;
  });
}

}  // namespace parareal
