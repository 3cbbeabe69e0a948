// Applies the placement's rules to the members of a ClusterStatus.
#pragma once

#include "protocol/client.pb.h"

namespace parareal::api {

// Whether the member may get new work, and has everything that a solve of `problem` needs.
bool can_accept_solve(const pb::MemberStatus& status, const pb::Problem& problem);

}  // namespace parareal::api
