// The objects of one result that never change: Zarr chunks, or the files of a command model.
#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "delivery/object_store.h"

namespace parareal {

// Remembers the version at which each object had its content, also across failed attempts.
// Every function but pack_objects and confirm_objects is thread-safe.
class ImmutableObjects {
 public:
  explicit ImmutableObjects(std::shared_ptr<ObjectStore> store) : store_(std::move(store)) {}

  bool contains(const std::string& key) const;
  int64_t get_size_bytes() const;
  void clear();

  // With `may_exist`, it writes only if the store lacks that content.
  Result<void> write_object(const std::string& key, std::string_view content, bool may_exist);
  Result<void> write_stream(const std::string& key, int64_t size_bytes,
                            const StreamReader& read_bytes);
  // Adds the object and returns true if the store has the stream's content.
  Result<bool> adopt_stream(const std::string& key, int64_t size_bytes,
                            const StreamReader& read_bytes);

  // Compresses the entries of the objects so far, which then count only in the size and in
  // confirm_objects.
  Result<void> pack_objects();

  // Reads the version of each object that has not been confirmed since it was added. Fails with
  // kNotFound if one has changed.
  Result<void> confirm_objects();

 private:
  struct Entry {
    std::string version;
    int64_t size_bytes = 0;
    bool is_confirmed = false;
  };

  struct Pack {
    std::vector<unsigned char> bytes;
    size_t unpacked_size_bytes;
  };

  Result<void> confirm_entries();
  // Empty for an unknown key.
  std::string find_version(const std::string& key) const;
  Result<void> add_object(const std::string& key, const Result<std::string>& version,
                          int64_t size_bytes);

  const std::shared_ptr<ObjectStore> store_;
  mutable std::mutex mutex_;
  std::map<std::string, Entry> entries_;
  std::vector<Pack> packs_;
  int64_t size_bytes_ = 0;
};

// Has the code kNotFound.
Error describe_lost_object(const ObjectStore& store, const std::string& key);

}  // namespace parareal
