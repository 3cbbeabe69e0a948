// Writes the slices of a command model to a store as the model's own files.
#pragma once

#include <map>

#include "delivery/object_store.h"
#include "protocol/client.pb.h"

namespace parareal {

// Returns a reader of the blob's bytes, whose last read fails unless all of them were intact.
using BlobOpener = std::function<Result<StreamReader>(const pb::Blob&)>;

// Every writer of an object has the same content, so a paused one does no harm. A slice's
// description follows its files, and the run's follows all slices.
class CommandDelivery {
 public:
  CommandDelivery(std::shared_ptr<ObjectStore> store, std::string key)
      : store_(std::move(store)), key_(std::move(key)) {}

  // As RunDelivery::publish_slices. Returns the size of all files.
  Result<int64_t> publish_slices(const pb::RunStatus& run, const BlobOpener& open_blob);

 private:
  using ObjectSizes = std::map<std::string, int64_t>;  // In bytes, by key.

  struct StoredSlice {
    bool has_state;
    ObjectSizes objects{};
  };

  Result<bool> has_object(const std::string& key, int64_t size_bytes) const;
  Result<bool> has_all_objects(const ObjectSizes& objects) const;
  Result<StoredSlice> publish_slice(const pb::Job& job, const pb::Certificate& certificate,
                                    bool has_state, const BlobOpener& open_blob) const;
  Result<void> publish_archive(const pb::Blob& archive, const std::string& directory_key,
                               bool keeps_objects, const BlobOpener& open_blob,
                               ObjectSizes& objects) const;

  const std::shared_ptr<ObjectStore> store_;
  const std::string key_;
  std::map<int, StoredSlice> slices_;
};

}  // namespace parareal
