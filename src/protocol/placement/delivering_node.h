// Which node delivers a run. Nodes with different views may choose several, which is safe.
#pragma once

#include <set>
#include <string>

#include "common/result.h"
#include "protocol/membership/membership.h"

namespace parareal {

// Empty for a job without deliver_to.
std::string get_store_name(const pb::Job& job);

// Refuses a job whose store no storage node has, dead or alive.
Result<void> check_store(const Membership& membership, const pb::Job& job);
Result<void> check_store(const std::set<std::string>& store_names, const pb::Job& job);

// A live storage node with the run's store, if possible an active one with space for its blobs.
// Empty if there is none.
std::string find_delivering_node(const Membership& membership, const pb::RunSummary& run);

}  // namespace parareal
