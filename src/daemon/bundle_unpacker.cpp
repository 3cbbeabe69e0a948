#include "daemon/bundle_unpacker.h"

#include <algorithm>
#include <atomic>
#include <boost/asio/post.hpp>
#include <mutex>

namespace parareal {
namespace {

// The second thread keeps a large environment from delaying a small model.
constexpr size_t kThreadCount = 2;
// After this time, a failed attempt is repeated, and unpacked files are verified again.
constexpr std::chrono::seconds kOutcomeLifetime{5};
// The cache may evict a bundle that has not been used for this time.
constexpr std::chrono::minutes kIdleTimeout{10};
// The same while the disk is short of space.
constexpr std::chrono::seconds kShortIdleTimeout{5};
constexpr std::chrono::seconds kEvictionPeriod{2};
// What a node keeps free for its metadata.
constexpr int64_t kReservedBytes = int64_t{128} << 20;

Result<std::string> read_stored_blob(BlobStore& store, const BlobHandle& blob) {
  const BlobFile blob_file = store.get_file(blob);
  Result<FileDescriptor> file = open_blob_file(blob_file);
  RETURN_IF_ERROR(file);
  std::string bytes(blob_file.size_bytes, '\0');
  BlobReader reader(blob_file, *std::move(file), bytes.size());
  RETURN_IF_ERROR(reader.read_chunk(std::as_writable_bytes(std::span(bytes))));
  return bytes;
}

UnpackOutcome attempt_unpacking(BlobStore& store, BundleCache& cache,
                                const Digest& manifest_digest) {
  std::mutex mutex;
  Digest missing_digest;
  const BundleBlobReader read_blob = [&](const Digest& digest) -> Result<std::string> {
    if (const BlobHandle blob = store.find(digest)) {
      Result<std::string> bytes = read_stored_blob(store, blob);
      if (bytes) return bytes;
      store.handle_read_error(blob, bytes.error());
      if (store.find(digest)) return bytes;
    }
    const std::lock_guard lock(mutex);
    missing_digest = digest;
    return make_error(ErrorCode::kNotFound, "blob sha256={} is missing", format_hex(digest));
  };
  Result<UnpackedBundle> unpacked = cache.unpack(manifest_digest, read_blob);
  if (unpacked) return {.bundle = std::make_shared<const UnpackedBundle>(*std::move(unpacked))};
  if (missing_digest.empty()) return {.error = unpacked.error()};

  const Result<Bundle> bundle = read_bundle(manifest_digest, read_blob);
  UnpackOutcome outcome{.missing_digests = {missing_digest}};
  if (!bundle) return outcome;
  // A layer that needs one of its packs needs all of them.
  for (const Manifest* layer : {&bundle->model_layer, &bundle->environment_layer}) {
    const std::vector<SizedDigest> packs = list_blobs(*layer);
    if (std::ranges::count(packs, missing_digest, &SizedDigest::digest) == 0) continue;
    for (const SizedDigest& pack : packs) {
      if (pack.digest != missing_digest && !store.find(pack.digest))
        outcome.missing_digests.push_back(pack.digest);
    }
  }
  return outcome;
}

}  // namespace

BundleUnpacker::BundleUnpacker(boost::asio::io_context& event_loop, BlobStore& store,
                               const std::filesystem::path& cache_directory,
                               std::function<void()> handle_release)
    : event_loop_(event_loop),
      store_(store),
      cache_(cache_directory),
      handle_release_(std::move(handle_release)),
      threads_(kThreadCount) {
  schedule_eviction();
}

// Blobs need the space too, and a full node unpacks nothing that would cause an eviction.
void BundleUnpacker::schedule_eviction() {
  const auto handle_eviction = [this](bool has_enough_space) {
    const size_t erased_count = std::erase_if(entries_, [&](const auto& entry) {
      return !has_enough_space && entry.second.handlers.empty() &&
             Clock::now() > entry.second.used_at + kShortIdleTimeout;
    });
    if (erased_count > 0) handle_release_();
    schedule_eviction();
  };
  eviction_timer_.expires_after(kEvictionPeriod);
  eviction_timer_.async_wait([this, handle_eviction](boost::system::error_code error) {
    if (error) return;
    boost::asio::post(threads_, [this, handle_eviction] {
      boost::asio::post(
          event_loop_, std::bind_front(handle_eviction, cache_.release_disk_space(kReservedBytes)));
    });
  });
}

void BundleUnpacker::unpack_bundle(const Digest& manifest_digest, Handler handler) {
  std::vector<Handler>& handlers = entries_[manifest_digest].handlers;
  handlers.push_back(std::move(handler));
  if (handlers.size() > 1) return;
  boost::asio::post(threads_, [this, manifest_digest] {
    boost::asio::post(event_loop_,
                      std::bind_front(&BundleUnpacker::finish_attempt, this, manifest_digest,
                                      attempt_unpacking(store_, cache_, manifest_digest)));
  });
}

UnpackOutcome BundleUnpacker::poll_bundle(const Digest& manifest_digest,
                                          const std::function<void()>& handle_change) {
  Entry& entry = entries_[manifest_digest];
  entry.used_at = Clock::now();
  std::vector<Digest>& missing_digests = entry.outcome.missing_digests;
  std::erase_if(missing_digests, [&](const Digest& digest) { return !!store_.find(digest); });
  const bool has_result = entry.outcome.bundle || entry.outcome.error;
  if (has_result && entry.handlers.empty() && Clock::now() >= entry.expiry_time) {
    unpack_bundle(manifest_digest, [](const UnpackOutcome&) {});
  } else if (!has_result && missing_digests.empty()) {
    unpack_bundle(manifest_digest, [handle_change](const UnpackOutcome&) { handle_change(); });
  }
  return entry.outcome;
}

void BundleUnpacker::finish_attempt(const Digest& manifest_digest, const UnpackOutcome& outcome) {
  std::erase_if(entries_, [](const auto& entry) {
    return entry.second.handlers.empty() && Clock::now() > entry.second.expiry_time + kIdleTimeout;
  });
  Entry& entry = entries_.at(manifest_digest);
  entry.outcome = outcome;
  entry.used_at = Clock::now();
  entry.expiry_time = entry.used_at + kOutcomeLifetime;
  for (const Handler& handler : std::exchange(entry.handlers, {})) handler(outcome);
}

}  // namespace parareal
