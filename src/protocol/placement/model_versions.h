// Detects the runs whose model or scheme version an upgrade has removed from the cluster.
#pragma once

#include <optional>

#include "protocol/membership/membership.h"

namespace parareal {

// Whether the problem has no bundle, and its model is built into no version of this node.
bool awaits_model(const Membership& membership, const pb::Problem& problem);

// Whether the node runs the problem's bundle, possibly under another version of the scheme.
bool runs_fine_solver(const pb::Member& member, const pb::Problem& problem);

// The failure "version_changed", if a live node has the problem's model under another model ID, and
// every node with the problem's ID is removed, dead and draining, or dead for kRepairDelay. A
// plug-in's run has it if its scheme has another version than this node's.
std::optional<pb::Failure> find_version_failure(const Membership& membership,
                                                const pb::Problem& problem);

// Gives the bundle of a retry the isolation of the storage nodes if no node has its own. Fails
// with kConflict if the run lacks its model, or if no node accepts its bundle or is expected to.
Result<void> adapt_retried_bundle(const Membership& membership, const std::string& run_id,
                                  pb::Problem& problem);

}  // namespace parareal
