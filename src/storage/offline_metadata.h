// The metadata of a data directory whose node is stopped.
#pragma once

#include <filesystem>

#include "storage/metadata_table.h"

namespace parareal {

struct MetadataSnapshot {
  MetadataValues values;  // In the current format. Empty if there is no file.
  bool is_damaged = false;
};

// Reads a temporary copy, so that neither a migration nor a repair changes `directory`.
Result<MetadataSnapshot> read_metadata_snapshot(const std::filesystem::path& directory);
// Replaces all rows in one durable transaction. The caller holds the directory's lock.
Result<void> replace_metadata(const std::filesystem::path& directory, const MetadataValues& values);
// Durably copies the metadata files, if there are any, to `target_directory`.
Result<void> copy_metadata_files(const std::filesystem::path& directory,
                                 const std::filesystem::path& target_directory);

}  // namespace parareal
