// Which node neighbours, owns or holds what. Pure functions of the roster and the live view.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "common/limits.h"
#include "protocol/membership/membership.h"
#include "scheme/selection/model_id.h"

namespace parareal {

using Members = std::vector<const pb::Member*>;

// Orders `roster` as a ring in which each failure domain is spread evenly.
Members order_ring(Members roster);

// The ring distances at which a node has neighbours, on both sides: at most 8.
std::vector<size_t> get_neighbour_offsets(size_t ring_size);

// A lower bound for any model: a correction holds three states and its output.
int64_t get_required_memory_bytes(const pb::Problem& problem);
// The slots that a solve occupies on a node: slots_per_solve, or more if memory is the node's
// limit. `node_memory_bytes` is 0 if it is unknown.
int count_solve_slots(const pb::Problem& problem, int node_slot_count, int64_t node_memory_bytes);
// True for every node if the problem names no class.
bool has_cpu_class(const pb::Member& member, const pb::Problem& problem);
bool has_slots_and_memory(const pb::Member& member, const pb::Problem& problem);
// Whether the member, dead or alive, has the problem's model, and enough slots and memory.
bool is_equipped(const pb::Member& member, const pb::Problem& problem);
// Whether the member is equipped, and currently has the disk space for the problem's states.
bool has_resources(const pb::Member& member, const pb::Problem& problem);
// The eligible nodes for which has_resources holds. Without any, those that only have bad links.
Members list_capable_nodes(const Membership& membership, const pb::Problem& problem);
// Whether has_resources and Membership::can_compute hold. Its bad links are ignored if no node
// with good links can solve the problem, and its model fault if no other node can.
bool can_solve(const Membership& membership, const std::string& name, const pb::Problem& problem);

// The storage nodes of a new run's slices, in slice order: a pseudo-random cycle of neighbours that
// depends on the run. Chains therefore use existing links, and none follows another from node to
// node.
std::vector<std::string> choose_placement(const Membership& membership, const std::string& run_id,
                                          const pb::Problem& problem);

// The slice's compute node if it has one, or else the storage node that the run's placement names.
// Empty without either. `slice_index` is at least -1.
std::string find_placed_name(const Membership& membership, const std::string& run_id,
                             const pb::RunDefinition& definition, int slice_index);

// Another node than the placed one. It depends on the slice, so that a failed node's slices
// scatter. Nodes that have declined the slice least often go first. Empty if no other node can
// compute.
std::string find_substitute(const Membership& membership, const std::string& run_id,
                            const pb::RunDefinition& definition, int slice_index);

// The placed node, unless it cannot compute or has declined the slice more often than its
// substitute. A node with a model fault is the owner also once the slice has
// killed that one's workers.
std::string find_slice_owner(const Membership& membership, const std::string& run_id,
                             const pb::RunDefinition& definition, int slice_index);

// The eligible nodes outside `excluded_domains`, in an order that depends on `key` alone.
std::vector<std::string> rank_eligible_nodes(const Membership& membership, std::string_view key,
                                             const std::set<std::string>& excluded_domains);

// The storage nodes among them.
std::vector<std::string> rank_storage_nodes(const Membership& membership, std::string_view key,
                                            const std::set<std::string>& excluded_domains);

pb::NodeReference make_reference(const pb::Member& member);

}  // namespace parareal
