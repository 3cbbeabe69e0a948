// Encodes a data set as Zarr version 2, with consolidated metadata and xarray's dimension names.
#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "result/array_file.h"

namespace parareal {

inline constexpr std::string_view kZarrExtension = ".zarr";

struct ZarrObject {
  std::string key;
  std::string content;
};

class ZarrDestination {
 public:
  virtual ~ZarrDestination() = default;

  // Stores a chunk that further records would not change. Called on several threads.
  virtual Result<void> write_chunk(const ZarrObject& chunk) = 0;
  // Every chunk of the first `count` records has been written.
  virtual void set_stored_record_count(size_t /*count*/) {}
  // Stores the other objects in their order, after all chunks. None refers to a later one.
  virtual Result<void> write_metadata(const std::vector<ZarrObject>& objects) = 0;
  virtual Result<void> commit() = 0;
};

// The encoding of every metadata object.
std::string format_zarr_metadata(const nlohmann::json& document);

std::unique_ptr<ArrayFile> create_zarr_file(std::shared_ptr<ZarrDestination> destination);

}  // namespace parareal
