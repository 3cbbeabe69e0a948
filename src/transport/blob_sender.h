// Streams blobs from the store to peers.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <utility>

#include "transport/connection.h"

namespace parareal {

// Reads files, so `executor` is not the event loop. Use it on `executor` only.
class BlobSender {
 public:
  BlobSender(asio::any_io_executor executor, LinkContext& context);

  // Ignored while the same transfer is queued or in progress.
  void send_blob(const std::string& address, BlobHandle blob);

 private:
  // Inline and large blobs have connections of their own, so that no blob waits behind a much
  // larger one.
  struct LinkKey {
    std::string address;
    bool is_inline;
    bool is_large;
    auto operator<=>(const LinkKey&) const = default;
  };
  struct Link {
    asio::steady_timer idle_timer;
    std::deque<BlobHandle> queued_blobs{};  // The first is in progress.
    std::shared_ptr<TlsStream> stream{};
  };

  asio::awaitable<void> serve_link(LinkKey key, Link& link);
  // Ends the first transfer of `link`, or keeps it for a retry on a new connection.
  asio::awaitable<void> attempt_transfer(const std::string& address, Link& link);
  asio::awaitable<BlobReply> transfer_blob(TlsStream& stream, BlobHandle blob);
  asio::awaitable<BlobReply> send_content(TlsStream& stream, const FileDescriptor& file,
                                          BlobHandle blob, int64_t offset_bytes);
  void append_chunk(TlsStream& stream, std::string_view chunk, bool is_encoded);

  const asio::any_io_executor executor_;
  LinkContext& context_;
  std::map<LinkKey, Link> links_;
  // Shared by all links: a chunk is read, encoded and encrypted without yielding.
  const std::unique_ptr<char[]> chunk_buffer_;
  const std::unique_ptr<char[]> encoding_buffer_;
};

}  // namespace parareal
