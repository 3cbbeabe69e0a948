// Compares the data files that two constructors of one model and job have used.
#pragma once

#include <optional>

#include "scheme/scheme.pb.h"

namespace parareal {

// Returns the path_hash of a file that only one of the constructors has found, unless a cache,
// a copy or a child process explains that. Files of `actual` come first.
std::optional<uint64_t> find_unmatched_data_file(const pb::ModelFingerprint& actual,
                                                 const pb::ModelFingerprint& expected);

}  // namespace parareal
