// Identifies a file by its inode, by its content, or by what a model has derived it from.
#pragma once

#include <filesystem>
#include <span>
#include <string>

#include "common/digest.h"
#include "common/result.h"

namespace parareal {

// A constructor may read one record of an archive that would take minutes to hash.
inline constexpr int64_t kMaxHashedDataSizeBytes = int64_t{1} << 30;
// A directory may have a link to a whole file system.
inline constexpr int kMaxSearchedEntryCount = 100'000;

// Differs after any write or replacement. Empty for a missing file.
std::string read_write_stamp(const std::filesystem::path& path);

// Covers the size and all blocks or, above the size limit, evenly spaced ones.
Result<Digest> compute_data_digest(const std::filesystem::path& path, bool is_sparsely_hashed);
// Covers the sources and extension modules at or under `paths`, wherever they are installed.
Digest compute_package_digest(std::span<const std::filesystem::path> paths);
uint64_t truncate_digest(const Digest& digest);

// Limits the bytes that are hashed of a sequence of files.
class HashBudget {
 public:
  // Returns whether the file must be hashed sparsely.
  bool add_file(const std::filesystem::path& path);

 private:
  int64_t total_size_bytes_ = 0;
};

// How a model has created a file. An extended attribute stores it until the file's next write.
struct FileOrigin {
  bool is_solver_output = false;
  uint64_t source_hash = 0;  // Of the files that the creating constructor read, or 0.
};

// Does nothing if the file system lacks extended attributes.
void write_file_origin(const std::filesystem::path& path, const std::string& model_name,
                       FileOrigin origin);
void remove_file_origin(const std::filesystem::path& path);
// The default value unless that model has created the file's present content.
FileOrigin read_file_origin(const std::filesystem::path& path, const std::string& model_name);

}  // namespace parareal
