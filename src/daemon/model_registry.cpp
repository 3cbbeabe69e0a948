#include "daemon/model_registry.h"

#include <boost/asio/post.hpp>

#include "bundle/model_directory.h"
#include "bundle/packing/bundle_builder.h"

namespace parareal {
namespace {

namespace asio = boost::asio;

constexpr std::chrono::seconds kListingInterval{2};

Result<BlobHandle> store_blob(BlobStore& store, const PackedBundle& packed,
                              const SizedDigest& blob) {
  if (BlobHandle stored = store.find(blob.digest); stored && store.verify(stored)) return stored;
  const Result<std::string> bytes = packed.read_blob(blob.digest);
  RETURN_IF_ERROR(bytes);
  const auto writer = store.create_writer(blob.digest, blob.size_bytes);
  RETURN_IF_ERROR(writer);
  RETURN_IF_ERROR((*writer)->append(std::as_bytes(std::span(*bytes))));
  return store.commit(**writer);
}

Result<PackedBundle> pack_registered_model(const DaemonConfig& config, const std::string& name) {
  const Result<std::filesystem::path> source = find_model_source(config.model_directory, name);
  RETURN_IF_ERROR(source);
  return create_bundle(
      {.source = *source, .model_name = name, .cache_directory = config.bundle_cache_directory});
}

Result<RegisteredBundle> pack_into_store(BlobStore& store, const DaemonConfig& config,
                                         const std::string& name) {
  const Result<PackedBundle> packed = pack_registered_model(config, name);
  RETURN_IF_ERROR(packed);
  RegisteredBundle bundle{packed->get_bundle().digest, packed->get_bundle().manifest_digest, {}};
  for (const SizedDigest& blob : packed->get_bundle().blobs) {
    const Result<BlobHandle> stored = store_blob(store, *packed, blob);
    RETURN_IF_ERROR(stored);
    bundle.blobs.push_back(*stored);
  }
  return bundle;
}

}  // namespace

ModelRegistry::ModelRegistry(asio::io_context& event_loop, BlobStore& store,
                             const DaemonConfig& config, std::function<void()> handle_change)
    : event_loop_(event_loop),
      store_(store),
      config_(config),
      handle_change_(std::move(handle_change)),
      names_(list_model_names(config.model_directory)),
      listing_timer_(event_loop) {
  schedule_listing();
}

void ModelRegistry::pack_model(const std::string& name,
                               std::function<void(Result<RegisteredBundle>)> callback) {
  asio::post(threads_, [this, name, callback = std::move(callback)]() mutable {
    asio::post(event_loop_,
               std::bind_front(std::move(callback), pack_into_store(store_, config_, name)));
  });
}

void ModelRegistry::hash_model(const std::string& name,
                               std::function<void(Result<Digest>)> callback) {
  const bool is_hashing = hash_callbacks_.contains(name);
  hash_callbacks_[name].push_back(std::move(callback));
  if (!is_hashing) start_hashing(name);
}

void ModelRegistry::start_hashing(const std::string& name) {
  asio::post(
      threads_, [this, name, callbacks = std::exchange(hash_callbacks_[name], {})]() mutable {
        const Result<PackedBundle> packed = pack_registered_model(config_, name);
        const auto digest = packed ? Result<Digest>(packed->get_bundle().digest) : packed.error();
        asio::post(event_loop_, [this, name, digest, callbacks = std::move(callbacks)] {
          for (const auto& callback : callbacks) callback(digest);
          if (!hash_callbacks_[name].empty()) return start_hashing(name);
          hash_callbacks_.erase(name);
        });
      });
}

void ModelRegistry::schedule_listing() {
  listing_timer_.expires_after(kListingInterval);
  listing_timer_.async_wait([this](boost::system::error_code error) {
    if (error) return;
    asio::post(threads_, [this] {
      asio::post(event_loop_, [this, names = list_model_names(config_.model_directory)] {
        if (std::exchange(names_, names) != names) handle_change_();
        schedule_listing();
      });
    });
  });
}

}  // namespace parareal
