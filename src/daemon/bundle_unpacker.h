// Unpacks bundles from a node's blobs, on threads of its own, and keeps those that are in use.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "bundle/bundle_cache.h"
#include "storage/blob_store.h"

namespace parareal {

// Exactly one member is set, except before the first attempt has ended.
struct UnpackOutcome {
  std::shared_ptr<const UnpackedBundle> bundle{};  // Workers can open it in the cache.
  std::vector<Digest> missing_digests{};           // The next attempt needs these in the store.
  std::optional<Error> error{};
};

// Use it on `event_loop` only. A layer that is in the cache needs no packs.
class BundleUnpacker {
 public:
  using Handler = std::function<void(const UnpackOutcome&)>;

  // `handle_release` is called when an unused bundle must make room on the disk.
  BundleUnpacker(boost::asio::io_context& event_loop, BlobStore& store,
                 const std::filesystem::path& cache_directory,
                 std::function<void()> handle_release);

  // `handler` gets the outcome of an attempt that ends later.
  void unpack_bundle(const Digest& manifest_digest, Handler handler);
  // Returns the latest outcome, and starts another attempt if that is outdated. Calls
  // `handle_change` later if an attempt is running and the bundle is not unpacked.
  UnpackOutcome poll_bundle(const Digest& manifest_digest,
                            const std::function<void()>& handle_change);

 private:
  using Clock = std::chrono::steady_clock;
  struct Entry {
    UnpackOutcome outcome;
    std::vector<Handler> handlers;  // Not empty exactly while an attempt runs.
    Clock::time_point expiry_time;  // Of `outcome`.
    Clock::time_point used_at;
  };

  void schedule_eviction();
  void finish_attempt(const Digest& manifest_digest, const UnpackOutcome& outcome);

  boost::asio::io_context& event_loop_;
  BlobStore& store_;
  BundleCache cache_;
  const std::function<void()> handle_release_;
  std::map<Digest, Entry> entries_;
  boost::asio::steady_timer eviction_timer_{event_loop_};
  boost::asio::thread_pool threads_;  // Last, since its jobs use the other members.
};

}  // namespace parareal
