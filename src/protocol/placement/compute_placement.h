// Which slices belong to compute nodes, and to which. Nothing of this is stored: it is a function
// of the live view, in which a join or departure moves only the slices that the node gains or had.
#pragma once

#include <functional>
#include <string>

#include "protocol/membership/membership.h"

namespace parareal {

// The fraction of a run's slices that belong to compute nodes: twice their fraction of the slots
// that can solve `problem`, and at most 1. A few compute nodes thus do not take a large cluster's
// slices.
double calculate_compute_share(const Membership& membership, const pb::Problem& problem);

// The compute node that rendezvous hashing, weighted by slots, chooses among those that can solve
// `job` and are not `is_excluded`. nullptr if there is none, or the slice is outside the share.
// If one gang solves all slices in sequence, they have the same node. That node then leads the
// gang, so each state leaves it only for the storage nodes.
const pb::Member* find_compute_owner(
    const Membership& membership, const std::string& run_id, const pb::Job& job, int slice_index,
    const std::function<bool(const pb::Member&)>& is_excluded = nullptr);

}  // namespace parareal
