// A node's metadata file: its creation, migration, verification and repair.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "storage/metadata_table.h"

namespace parareal {

// A damaged file is replaced by one that has its intact rows, except for kJoinKey. The latest
// damaged file is kept, with the suffix ".damaged".
//
// Every function blocks. Use it from one thread at a time.
class MetadataDatabase {
 public:
  // Creates, migrates or repairs the file as necessary. Fails with kConflict for a later format.
  // The initial values may lack the rows that `omits_row` selects.
  static Result<std::unique_ptr<MetadataDatabase>> open(const std::filesystem::path& path,
                                                        const RowFilter& omits_row = {});

  // The rows that `open` found, verified and durable. A second call returns none.
  MetadataValues take_initial_values() { return std::exchange(initial_values_, {}); }
  // Describes the damage that `open` repaired, if any.
  const std::optional<Error>& get_initial_damage() const { return initial_damage_; }

  // Applies `changes` atomically and fsyncs them. A full disk gives kResourceExhausted. After
  // kDataLoss, the file is repaired and a retry can succeed.
  Result<void> commit(const MetadataChanges& changes);

  // Returns the rows with any of these prefixes. After kDataLoss, the file is repaired and a retry
  // can succeed.
  Result<MetadataValues> read_rows(const std::vector<std::string>& key_prefixes);

 private:
  explicit MetadataDatabase(std::filesystem::path path) : path_(std::move(path)) {}

  // Opens the file unless it is open.
  Result<SqliteConnection*> get_connection();
  Result<MetadataValues> load_values(const RowFilter& omits_row);
  // Returns the rows of the new file, and appends what it did to the message of `damage`.
  Result<MetadataValues> rebuild_file(Error& damage);
  Result<void> apply_changes(const MetadataChanges& changes);

  const std::filesystem::path path_;
  std::unique_ptr<SqliteConnection> connection_;
  MetadataValues initial_values_;
  std::optional<Error> initial_damage_;
  bool has_failed_commit_ = false;
};

}  // namespace parareal
