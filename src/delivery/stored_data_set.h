// One growing Zarr data set in a store, which several nodes may write at once.
#pragma once

#include <map>

#include "delivery/immutable_objects.h"
#include "delivery/result_prefix.h"
#include "result/zarr_file.h"

namespace parareal {

// The prefix in the consolidated metadata of the data set `key`. Empty if that is absent.
Result<ResultPrefix> read_data_set_prefix(ObjectStore& store, const std::string& key);

// It replaces metadata only at versions that it has seen in earlier calls. The metadata therefore
// never goes back if each caller raises the claim's prefix to its own after its previous
// write_metadata.
class StoredDataSet final : public ZarrDestination {
 public:
  // With `may_have_chunks`, each chunk is written only if the store lacks it.
  StoredDataSet(std::shared_ptr<ObjectStore> store, std::string key, bool may_have_chunks)
      : store_(std::move(store)), key_(std::move(key)), may_have_chunks_(may_have_chunks) {}

  // From now on, write_metadata succeeds only after the store has confirmed every object again.
  void require_confirmation() { requires_confirmation_ = true; }
  // While set, write_metadata replaces only objects whose content is shorter, and only if the store
  // has less than `prefix`, which is that of the written objects.
  void set_covered_prefix(std::optional<ResultPrefix> prefix) { covered_prefix_ = prefix; }
  int64_t get_size_bytes() const { return chunks_.get_size_bytes() + metadata_size_bytes_; }
  size_t get_stored_record_count() const { return stored_record_count_; }

  Result<void> write_chunk(const ZarrObject& chunk) override;
  void set_stored_record_count(size_t count) override { stored_record_count_ = count; }
  // Fails with kConflict if another writer has changed the metadata, and with kNotFound if an
  // object has disappeared or a chunk has changed.
  Result<void> write_metadata(const std::vector<ZarrObject>& objects) override;
  Result<void> commit() override { return {}; }

 private:
  std::string get_full_key(const std::string& key) const { return key_ + "/" + key; }
  Result<void> extend_objects(const std::vector<ZarrObject>& objects,
                              const ResultPrefix& prefix) const;
  Result<void> replace_objects(const std::vector<ZarrObject>& objects);
  // Fails with kConflict if a version has changed.
  Result<void> refresh_versions(const std::vector<ZarrObject>& objects);

  const std::shared_ptr<ObjectStore> store_;
  const std::string key_;
  const bool may_have_chunks_;
  bool requires_confirmation_ = false;
  std::optional<ResultPrefix> covered_prefix_;
  ImmutableObjects chunks_{store_};
  size_t stored_record_count_ = 0;
  std::map<std::string, std::string> metadata_versions_;
  int64_t metadata_size_bytes_ = 0;
};

}  // namespace parareal
