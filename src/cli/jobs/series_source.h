// A series input of a job, and where its parts are.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "common/digest.h"

namespace parareal::cli {

// Thread-safe. The result has the digest.
using BlobReader = std::function<Result<std::string>(const Digest& digest)>;

struct SeriesSource {
  std::string index;
  std::map<Digest, int64_t> part_sizes_bytes;
  BlobReader read_part;
  std::string data_set_id;  // Empty unless a data set stores the parts.
};

// By the digest of the index.
using SeriesSources = std::map<Digest, std::shared_ptr<const SeriesSource>>;

// Fails if `index` is invalid.
Result<void> add_series_source(std::string index, BlobReader read_part, std::string data_set_id,
                               SeriesSources& sources);

}  // namespace parareal::cli
