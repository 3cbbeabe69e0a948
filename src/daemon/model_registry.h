// The models that an operator has registered, by putting them in the node's model_directory.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <functional>
#include <map>

#include "daemon/daemon_config.h"
#include "storage/blob_store.h"

namespace parareal {

struct RegisteredBundle {
  Digest digest;
  Digest manifest_digest;
  std::vector<BlobHandle> blobs;  // Committed, but not necessarily published.
};

// Use it on `event_loop` only. It reads the directory on threads of its own, since that may be on
// a network file system.
class ModelRegistry {
 public:
  // Blocks for the first listing. `handle_change` follows each later one that differs.
  ModelRegistry(boost::asio::io_context& event_loop, BlobStore& store, const DaemonConfig& config,
                std::function<void()> handle_change);

  const std::vector<std::string>& get_names() const { return names_; }
  // Bundles the model's present files, and calls `callback` later. Fails as find_model_source does.
  void pack_model(const std::string& name, std::function<void(Result<RegisteredBundle>)> callback);
  // As pack_model, for only the bundle's digest.
  void hash_model(const std::string& name, std::function<void(Result<Digest>)> callback);

 private:
  void start_hashing(const std::string& name);
  void schedule_listing();

  boost::asio::io_context& event_loop_;
  BlobStore& store_;
  const DaemonConfig& config_;
  const std::function<void()> handle_change_;
  std::vector<std::string> names_;
  boost::asio::steady_timer listing_timer_;
  // For each model that is being hashed, the callers that arrived since, which share the next hash.
  std::map<std::string, std::vector<std::function<void(Result<Digest>)>>> hash_callbacks_;
  boost::asio::thread_pool threads_{2};  // Last, since its jobs use the other members.
};

}  // namespace parareal
