#include "transport/blob_sender.h"

#include <unistd.h>

#include <algorithm>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "common/large_blob.h"
#include "transport/chunk_codec.h"

namespace parareal {
namespace {

constexpr size_t kEncodingBufferSizeBytes = get_encoding_buffer_size(kBlobChunkSizeBytes);

asio::awaitable<BlobReply> read_reply(TlsStream& stream) {
  const std::string payload = co_await stream.read_frame(sizeof(BlobReply));
  if (payload.empty()) throw PeerError("the reply to a blob is empty");
  co_return static_cast<BlobReply>(payload[0]);
}

}  // namespace

BlobSender::BlobSender(asio::any_io_executor executor, LinkContext& context)
    : executor_(std::move(executor)),
      context_(context),
      chunk_buffer_(std::make_unique_for_overwrite<char[]>(kBlobChunkSizeBytes)),
      encoding_buffer_(std::make_unique_for_overwrite<char[]>(kEncodingBufferSizeBytes)) {}

void BlobSender::send_blob(const std::string& address, BlobHandle blob) {
  const LinkKey key{address, blob->size_bytes <= kMaxInlineBlobSizeBytes,
                    is_large_blob(blob->size_bytes)};
  const auto [entry, is_new] = links_.try_emplace(key, asio::steady_timer(executor_));
  Link& link = entry->second;
  if (std::ranges::find(link.queued_blobs, blob) != link.queued_blobs.end()) return;
  if (link.queued_blobs.size() >= context_.options.max_queued_blob_count) {
    ++context_.statistics.queue_overflow_total;
    return;
  }
  // Smaller blobs go first: a coarsened grid's state is on the critical path, a full one is not.
  const auto first_waiting = link.queued_blobs.begin() + (link.queued_blobs.empty() ? 0 : 1);
  const auto position = std::ranges::upper_bound(first_waiting, link.queued_blobs.end(),
                                                 blob->size_bytes, {}, &StoredBlob::size_bytes);
  link.queued_blobs.insert(position, std::move(blob));
  link.idle_timer.cancel();
  if (is_new) asio::co_spawn(executor_, serve_link(key, link), propagate_exception);
}

asio::awaitable<void> BlobSender::serve_link(LinkKey key, Link& link) {
  while (!link.queued_blobs.empty()) {
    co_await attempt_transfer(key.address, link);
    if (link.queued_blobs.empty() && link.stream) {
      boost::system::error_code ignored_error;
      link.idle_timer.expires_after(context_.options.idle_timeout);
      co_await link.idle_timer.async_wait(asio::redirect_error(asio::use_awaitable, ignored_error));
    }
  }
  links_.erase(key);
}

asio::awaitable<void> BlobSender::attempt_transfer(const std::string& address, Link& link) {
  const bool is_connection_reused = link.stream != nullptr;
  const BlobHandle blob = link.queued_blobs.front();
  try {
    if (!link.stream) link.stream = co_await connect_to_peer(context_, address, Channel::kBlobs);
    // Nothing else would reveal a peer that loses power while this side waits for its reply.
    link.stream->get_socket().set_option(asio::socket_base::keep_alive(true));
    const BlobReply reply = co_await transfer_blob(*link.stream, blob);
    link.stream->get_socket().set_option(asio::socket_base::keep_alive(false));
    // The receiver's digest check covers this disk too, which saves a pass over every intact blob.
    if (reply == BlobReply::kCorrupt) std::ignore = context_.store.verify(blob);
    link.queued_blobs.pop_front();
  } catch (const std::runtime_error& exception) {
    report_connection_failure(context_, address, exception);
    if (!link.stream) {
      link.queued_blobs.clear();
    } else if (!is_connection_reused) {  // A reused one may predate a restart of the peer.
      link.queued_blobs.pop_front();
    }
    link.stream = nullptr;
  }
}

asio::awaitable<BlobReply> BlobSender::transfer_blob(TlsStream& stream, BlobHandle blob) {
  const auto start_time = TlsStream::Clock::now();
  const auto file = open_blob_file(context_.store.get_file(blob));
  if (!file) co_return BlobReply::kCorrupt;

  const BlobOffer offer{blob->digest, blob->size_bytes};
  std::string frame;
  append_frame(format_blob_offer(offer), frame);
  stream.append_output(frame);
  int64_t offset_bytes = 0;
  if (!offer.is_inline()) {
    co_await stream.flush_output();
    const BlobReply reply = co_await read_reply(stream);
    if (reply == BlobReply::kResumeContent) {
      const std::string payload = co_await stream.read_frame(kResumeOffsetSizeBytes);
      offset_bytes = get_or_throw(parse_resume_offset(payload, offer.size_bytes));
    } else if (reply != BlobReply::kSendContent) {
      co_return reply;
    }
  }
  const BlobReply reply = co_await send_content(stream, *file, blob, offset_bytes);
  context_.statistics.sent.record_transfer(offer.size_bytes - offset_bytes,
                                           TlsStream::Clock::now() - start_time);
  co_return reply;
}

asio::awaitable<BlobReply> BlobSender::send_content(TlsStream& stream, const FileDescriptor& file,
                                                    BlobHandle blob, int64_t offset_bytes) {
  const bool is_encoded = blob->size_bytes > kMaxInlineBlobSizeBytes;
  size_t remaining_size_bytes = blob->size_bytes - offset_bytes;
  lseek(file.get(), offset_bytes, SEEK_SET);
  do {
    const std::span chunk(chunk_buffer_.get(), std::min(remaining_size_bytes, kBlobChunkSizeBytes));
    if (!read_exactly(file.get(), std::as_writable_bytes(chunk))) {
      const Error error = make_errno_error("read", context_.store.get_file(blob).path);
      std::ignore = context_.store.verify(blob);
      throw std::runtime_error(error.message);
    }
    append_chunk(stream, {chunk.data(), chunk.size()}, is_encoded);
    remaining_size_bytes -= chunk.size();
    co_await stream.flush_output();
  } while (remaining_size_bytes > 0);
  co_return co_await read_reply(stream);
}

void BlobSender::append_chunk(TlsStream& stream, std::string_view chunk, bool is_encoded) {
  std::string frame;
  if (is_encoded) {
    append_frame(encode_chunk(chunk, {encoding_buffer_.get(), kEncodingBufferSizeBytes}), frame);
  }
  const std::string_view bytes = is_encoded ? frame : chunk;
  context_.statistics.sent_blob_encoded_bytes_total += std::ssize(bytes);
  stream.append_output(bytes);
}

}  // namespace parareal
