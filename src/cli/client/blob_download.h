// One verified download of a blob, which can be resumed on any node.
#pragma once

#include <string>

#include "cli/client/cluster_client.h"
#include "scheme/scheme.pb.h"

namespace parareal::cli {

// Returns a handler that copies the chunks into `values`, and ignores any bytes beyond them.
ChunkHandler make_array_writer(std::span<double> values);

class BlobDownload {
 public:
  // `owner_target` is the path before "/blobs". `client` and `blob` outlive this object.
  BlobDownload(const ClusterClient& client, const std::string& owner_target, const pb::Blob& blob,
               ChunkHandler handle_chunk);

  // Requests the missing bytes. Succeeds once the download has ended: with the right digest, or
  // with an error of `handle_chunk`, which no other node could remedy.
  Result<void> resume_from_node(const std::string& node_url);
  int64_t get_received_size_bytes() const { return received_size_bytes_; }
  const Result<void>& get_handler_outcome() const { return handler_outcome_; }

 private:
  Result<void> append_chunk(int64_t offset_bytes, std::span<const std::byte> bytes);
  void restart();

  const ClusterClient& client_;
  const std::string target_;
  const pb::Blob& blob_;
  const ChunkHandler handle_chunk_;
  DigestBuilder digest_builder_;
  int64_t received_size_bytes_ = 0;
  Result<void> handler_outcome_;
};

}  // namespace parareal::cli
