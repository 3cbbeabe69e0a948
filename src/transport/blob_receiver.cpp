#include "transport/blob_receiver.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <vector>

#include "common/large_blob.h"
#include "transport/chunk_codec.h"

namespace parareal {
namespace {

// Linux limits this to half the maximum of net.ipv4.tcp_rmem.
constexpr int kInitialReceiveWindowBytes = 4 << 20;

// A new connection's window grows too slowly for its first state (journal/blob-transfer.md).
// SO_RCVBUF would disable autotuning, with a limit of 208 KiB on many hosts. Linux also enlarges
// the buffer to hold the low watermark, and keeps that size afterwards (tcp_set_rcvlowat).
void enlarge_receive_buffer(asio::ip::tcp::socket& socket) {
  socket.set_option(asio::socket_base::receive_low_watermark(kInitialReceiveWindowBytes));
  socket.set_option(asio::socket_base::receive_low_watermark(1));
}

asio::awaitable<void> send_reply(TlsStream& stream, BlobReply reply) {
  std::string frame;
  append_frame(std::string(1, static_cast<char>(reply)), frame);
  stream.append_output(frame);
  co_await stream.flush_output();
}

asio::awaitable<void> read_encoded_chunk(TlsStream& stream, std::span<char> encoding_buffer,
                                         std::span<char> chunk) {
  const size_t encoded_size_bytes = co_await stream.read_frame_header(chunk.size());
  co_await stream.read_exactly(encoding_buffer.first(encoded_size_bytes));
  const Result<void> outcome = decode_chunk(encoding_buffer, encoded_size_bytes, chunk);
  if (!outcome) throw PeerError(outcome.error().message);
}

// Reads the content to its end even if `blob` is null or fails, so the connection stays usable.
asio::awaitable<Result<void>> read_content(LinkContext& context, TlsStream& stream,
                                           const BlobOffer& offer, IncomingBlob* blob,
                                           int64_t first_offset_bytes = 0) {
  size_t size_bytes = offer.size_bytes - first_offset_bytes;
  const bool is_encoded = !offer.is_inline();
  std::vector<char> encoding_buffer(is_encoded ? get_encoding_buffer_size(kBlobChunkSizeBytes) : 0);
  const auto buffer =
      std::make_unique_for_overwrite<char[]>(std::min(size_bytes, kBlobChunkSizeBytes));
  Result<void> outcome;
  while (size_bytes > 0) {
    const std::span chunk(buffer.get(), std::min(size_bytes, kBlobChunkSizeBytes));
    if (is_encoded) {
      co_await read_encoded_chunk(stream, encoding_buffer, chunk);
    } else {
      co_await stream.read_exactly(chunk);
    }
    const int64_t offset_bytes = offer.size_bytes - static_cast<int64_t>(size_bytes);
    if (blob != nullptr && outcome) outcome = blob->write_chunk(offset_bytes, std::as_bytes(chunk));
    context.statistics.written_chunk_total += blob != nullptr && outcome;
    size_bytes -= chunk.size();
    // A read of buffered input does not yield, and one transfer must not starve the others.
    if (size_bytes > 0) co_await asio::post(asio::use_awaitable);
  }
  co_return outcome;
}

// Returns the offset of the first byte that the sender will send.
asio::awaitable<int64_t> request_content(TlsStream& stream, const BlobOffer& offer,
                                         const IncomingBlob& blob) {
  const int64_t offset_bytes = std::min(blob.get_received_size_bytes(), offer.size_bytes - 1);
  if (offset_bytes == 0) {
    co_await send_reply(stream, BlobReply::kSendContent);
    co_return 0;
  }
  std::string frames;
  append_frame(std::string(1, static_cast<char>(BlobReply::kResumeContent)), frames);
  append_frame(format_resume_offset(offset_bytes), frames);
  stream.append_output(frames);
  co_await stream.flush_output();
  co_return offset_bytes;
}

asio::awaitable<Result<BlobHandle>> receive_blob(LinkContext& context, TlsStream& stream,
                                                 const BlobOffer& offer) {
  const auto start_time = TlsStream::Clock::now();
  // Reading a large copy would delay every other transfer. Each use of it verifies it.
  if (BlobHandle blob = context.store.find(offer.digest);
      blob && (is_large_blob(blob->size_bytes) || context.store.verify(blob))) {
    if (offer.is_inline()) std::ignore = co_await read_content(context, stream, offer, nullptr);
    co_return blob;
  }
  const auto blob = context.store.get_incoming_blobs().open_blob(offer.digest, offer.size_bytes);
  if (!blob) {
    if (offer.is_inline()) std::ignore = co_await read_content(context, stream, offer, nullptr);
    co_return blob.error();
  }
  int64_t offset_bytes = 0;
  if (!offer.is_inline()) offset_bytes = co_await request_content(stream, offer, **blob);
  context.statistics.resumed_bytes_total += offset_bytes;
  const Result<void> outcome =
      co_await read_content(context, stream, offer, blob->get(), offset_bytes);
  if (!outcome) co_return outcome.error();
  context.statistics.received.record_transfer(offer.size_bytes - offset_bytes,
                                              TlsStream::Clock::now() - start_time);
  co_return (*blob)->commit();
}

// Reports the outcome of a transfer locally, and returns the reply to its sender.
BlobReply report_transfer(LinkContext& context, const std::string& address,
                          Result<BlobHandle> blob) {
  if (blob) {
    context.handlers.handle_blob_received(*std::move(blob));
    return BlobReply::kStored;
  }
  context.handlers.write_log(
      LogLevel::kWarning, fmt::format("refused a blob from {}: {}", address, blob.error().message));
  return blob.error().code == ErrorCode::kDataLoss ? BlobReply::kCorrupt : BlobReply::kRefused;
}

}  // namespace

asio::awaitable<void> receive_blobs(LinkContext& context, std::string address,
                                    std::shared_ptr<TlsStream> stream) {
  try {
    start_idle_timeout(context, *stream);
    enlarge_receive_buffer(stream->get_socket());
    while (true) {
      const std::string payload = co_await stream->read_frame(kBlobOfferSizeBytes);
      const BlobOffer offer = get_or_throw(parse_blob_offer(payload));
      if (!offer.is_inline() && context.store.get_incoming_blobs().is_progressing(offer.digest)) {
        co_await send_reply(*stream, BlobReply::kInProgress);
        continue;
      }
      Result<BlobHandle> blob = co_await receive_blob(context, *stream, offer);
      const BlobReply reply = report_transfer(context, address, std::move(blob));
      co_await send_reply(*stream, reply);
    }
  } catch (const std::runtime_error& exception) {
    report_connection_failure(context, address, exception);
  }
}

}  // namespace parareal
