// Compares the data files that two constructors of one model and job have used.
#pragma once

#include <optional>
#include <set>

#include "scheme/scheme.pb.h"

namespace parareal {

// Returns the path_hash of a file that only one of the constructors has found, unless a cache,
// a copy or a child process explains that. Files of `actual` come first.
// `link_path_hashes` has the files that `actual` read through symbolic links that it created.
std::optional<uint64_t> find_unmatched_data_file(const pb::ModelFingerprint& actual,
                                                 const pb::ModelFingerprint& expected,
                                                 const std::set<uint64_t>& link_path_hashes);

// Records the target of the data file with `path_hash`, a link that the constructor has created.
// The entry is among the programs, where no file matches it.
void add_link_target(uint64_t path_hash, uint64_t target_path_hash,
                     pb::ModelFingerprint& fingerprint);

}  // namespace parareal
