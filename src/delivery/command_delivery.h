// Writes the slices of a command model to a store as the model's own files.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>

#include "delivery/immutable_objects.h"
#include "protocol/client.pb.h"

namespace parareal {

// Returns a reader of the blob's bytes, whose last read fails unless all of them were intact.
using BlobOpener = std::function<Result<StreamReader>(const pb::Blob&)>;

// The saved slices of `run`, except for the latest one of a running command model if thinning does
// not keep its state: that state belongs to the result only if the run ends there.
int count_deliverable_slices(const pb::RunStatus& run);

// Every writer of an object has the same content, so a paused one does no harm. A slice's
// description follows its files, and the run's follows all slices.
class CommandDelivery {
 public:
  CommandDelivery(std::shared_ptr<ObjectStore> store, std::string key)
      : store_(std::move(store)), key_(std::move(key)) {}

  // As RunDelivery::publish_slices. Returns the size of all files.
  Result<int64_t> publish_slices(const pb::RunStatus& run, const BlobOpener& open_blob);
  // Makes the next call compare every file with the store's.
  void forget_objects();

 private:
  Result<void> publish_slice(const pb::Job& job, const pb::Certificate& certificate, bool has_state,
                             const BlobOpener& open_blob);
  // Returns whether the store has a description. Fails if that is of other files.
  Result<bool> check_slice_description(const std::string& key, const nlohmann::json& description);
  // With `may_exist`, it reads the archive once more to find the files that the store has.
  Result<void> publish_archive(const pb::Blob& archive, const std::string& directory_key,
                               bool may_exist, const BlobOpener& open_blob);
  Result<void> publish_run_description(const pb::RunStatus& run);

  const std::shared_ptr<ObjectStore> store_;
  const std::string key_;
  ImmutableObjects objects_{store_};
  // Whether each published slice has its state, by slice index.
  std::map<int, bool> has_state_by_slice_index_;
  int max_attempted_slice_index_ = -1;
};

}  // namespace parareal
