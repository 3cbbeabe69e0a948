#include "cli/client/blob_download.h"

#include <algorithm>

namespace parareal::cli {
namespace {

// Earlier releases accepted an input that ends with part of a value, and recorded no size for it.
constexpr int64_t kMaxSurplusSizeBytes = sizeof(double) - 1;

}  // namespace

ChunkHandler make_array_writer(std::span<double> values) {
  return [buffer = std::as_writable_bytes(values)](int64_t offset_bytes,
                                                   std::span<const std::byte> bytes) {
    const std::span rest = buffer.subspan(std::min<size_t>(offset_bytes, buffer.size()));
    std::copy_n(bytes.data(), std::min(bytes.size(), rest.size()), rest.data());
    return Result<void>();
  };
}

BlobDownload::BlobDownload(const ClusterClient& client, const std::string& owner_target,
                           const pb::Blob& blob, ChunkHandler handle_chunk)
    : client_(client),
      target_(owner_target + "/blobs/" + format_hex(blob.digest())),
      blob_(blob),
      handle_chunk_(std::move(handle_chunk)) {}

Result<void> BlobDownload::resume_from_node(const std::string& node_url) {
  if (received_size_bytes_ >= blob_.size_bytes()) restart();  // A range must not be empty.
  const Result<std::string> response = client_.send_to_node(
      node_url, {.target = target_,
                 .handle_response_chunk = std::bind_front(&BlobDownload::append_chunk, this),
                 .response_offset_bytes = received_size_bytes_});
  if (!handler_outcome_) return {};
  RETURN_IF_ERROR(response);
  const int64_t size_bytes = received_size_bytes_;
  const Digest digest = digest_builder_.finish();
  restart();
  if (size_bytes < blob_.size_bytes()) {
    return make_error(ErrorCode::kDataLoss, "{}{} has {} bytes; expected {}", node_url, target_,
                      size_bytes, blob_.size_bytes());
  }
  if (digest == blob_.digest()) return {};
  return make_error(ErrorCode::kDataLoss, "the bytes of {}{} have another digest", node_url,
                    target_);
}

Result<void> BlobDownload::append_chunk(int64_t offset_bytes, std::span<const std::byte> bytes) {
  if (offset_bytes == 0) restart();
  received_size_bytes_ += std::ssize(bytes);
  if (received_size_bytes_ > blob_.size_bytes() + kMaxSurplusSizeBytes) {
    return make_error(ErrorCode::kDataLoss, "{} has more than the expected {} bytes", target_,
                      blob_.size_bytes());
  }
  digest_builder_.append(bytes);
  handler_outcome_ = handle_chunk_(offset_bytes, bytes);
  return handler_outcome_;
}

void BlobDownload::restart() {
  digest_builder_ = {};
  received_size_bytes_ = 0;
}

}  // namespace parareal::cli
