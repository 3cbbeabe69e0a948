// Copies compressed NetCDF-4 variables without decoding them, which NetCDF's interface cannot do.
#pragma once

#include <array>
#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "restart/hdf5_file.h"

namespace parareal::restart {

using Hdf5Shape = std::array<hsize_t, H5S_MAX_RANK>;

// The library returns no more.
inline constexpr size_t kMaxFilterParameterCount = 256;

// What a reader needs to decode a stored chunk, besides the type.
struct ChunkFormat {
  explicit ChunkFormat(const Hdf5Handle& dataset);
  bool operator==(const ChunkFormat& other) const {
    return rank == other.rank && shape == other.shape && filters == other.filters;
  }

  int rank;  // Negative if the dataset is not chunked.
  Hdf5Shape shape{};
  std::vector<std::vector<unsigned>> filters;  // The parameters and the ID of each.
  std::vector<unsigned> filter_flags;          // They affect only a writer.
};

using ChunkVisitor =
    std::function<bool(const hsize_t* start, std::string_view bytes, uint32_t filter_mask)>;

// Visits the written chunks in the order of their starts. Returns false if a read fails, or once
// `visit` does. Requires the library's lock.
[[nodiscard]] bool visit_stored_chunks(const Hdf5Handle& dataset, const ChunkVisitor& visit);

enum class ChunkCopyStatus {
  kCopied,
  kIncompatible,  // A variable's type, chunk shape or filters differ. That depends on no I/O error.
  kFailed,
};

// Copies the stored chunks of `variable_names`, which the closed file at `target_path` defines
// without values. That file is usable only after kCopied. Requires the library's lock.
[[nodiscard]] ChunkCopyStatus copy_stored_chunks(const std::filesystem::path& source_path,
                                                 const std::filesystem::path& target_path,
                                                 std::span<const std::string> variable_names);

// Whether `variable_names` have equal types, extents, filters and stored chunks in both files.
// Returns nothing if a read fails. Requires the library's lock.
std::optional<bool> has_equal_chunks(const std::filesystem::path& source_path,
                                     const std::filesystem::path& target_path,
                                     std::span<const std::string> variable_names);

}  // namespace parareal::restart
