// Whether a failure belongs to the run or only to the nodes that have met it.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/membership/membership.h"

namespace parareal {

// Returns this node and those whose decline of the slice has `has_worker_died`, if they are enough
// to fail the run. Otherwise another node should try.
std::optional<std::vector<std::string>> confirm_slice_failure(const Membership& membership,
                                                              const std::string& run_id,
                                                              const pb::Problem& problem,
                                                              int slice_index);

}  // namespace parareal
