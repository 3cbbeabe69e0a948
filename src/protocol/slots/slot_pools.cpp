#include "protocol/slots/slot_pools.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <set>
#include <tuple>

#include "protocol/core/task_properties.h"

namespace parareal {
namespace {

struct Pool {
  NodeSlotCounts nodes;  // Has the same keys in all pools.
  int slot_count = 0;
  std::vector<size_t> run_indexes;  // Of the runs that can use exactly these slots.
};

int count_slots(const NodeSlotCounts& nodes) {
  int slot_count = 0;
  for (const auto& [hash, count] : nodes) slot_count += count;
  return slot_count;
}

NodeSlotCounts subtract_slots(NodeSlotCounts nodes, const NodeSlotCounts& removed_counts) {
  for (const auto& [hash, count] : removed_counts) nodes[hash] -= count;
  return nodes;
}

// The largest pool is the first.
std::vector<Pool> list_pools(std::span<const RunRequests> runs, const NodeSlotCounts& nodes) {
  std::map<std::pair<int, std::vector<uint32_t>>, std::vector<size_t>> indexes_by_restriction;
  for (size_t index = 0; const RunRequests& run : runs)
    indexes_by_restriction[{run.slots_per_solve, run.excluded_node_hashes}].push_back(index++);
  std::vector<Pool> pools;
  for (const auto& [restriction, run_indexes] : indexes_by_restriction) {
    const auto& [slots_per_solve, excluded_hashes] = restriction;
    Pool& pool = pools.emplace_back(nodes, 0, run_indexes);
    for (auto& [hash, count] : pool.nodes)
      count -= std::ranges::binary_search(excluded_hashes, hash) ? count : count % slots_per_solve;
    pool.slot_count = count_slots(pool.nodes);
  }
  std::ranges::stable_sort(pools, std::greater(), &Pool::slot_count);
  return pools;
}

bool is_subset(const Pool& inner, const Pool& outer) {
  return std::ranges::equal(inner.nodes, outer.nodes, std::less_equal());
}

int64_t count_requested_slots(const RunRequests& run) {
  int64_t slot_count = (int64_t{run.chain.max_count} + run.tasks.max_count) * run.slots_per_solve;
  for (const SlotRequest& segment : run.segments) slot_count += segment.max_count;
  return slot_count;
}

// The hashes of `nodes`, in ascending order of the number of pools that contain the node.
std::vector<uint32_t> sort_nodes_by_contention(const NodeSlotCounts& nodes,
                                               std::span<const Pool> pools) {
  std::vector<uint32_t> hashes;
  for (const auto& [hash, count] : nodes) hashes.push_back(hash);
  std::ranges::stable_sort(hashes, {}, [&](uint32_t hash) {
    return std::ranges::count_if(pools, [&](const Pool& pool) { return pool.nodes.at(hash) > 0; });
  });
  return hashes;
}

// The slots of the oversubscribed `pool` that remain for its own runs. All runs claim slots in
// order of priority, and within one priority in proportion to their shares in `grants`. A run of
// another pool claims a slot of `pool` only if no other slot that it can use is left.
NodeSlotCounts compute_retained_slots(std::span<const RunRequests> runs,
                                      std::span<const RunGrants> grants,
                                      const NodeSlotCounts& nodes, std::span<const Pool> pools,
                                      const Pool& pool) {
  const std::vector<uint32_t> hashes = sort_nodes_by_contention(nodes, pools);
  struct Claimant {
    bool is_inner = false;
    int claimed_count = 0;
    size_t scan_index = 0;  // Counts two passes over `hashes`. The first omits the slots of `pool`.
  };
  std::vector<Claimant> claimants(runs.size());
  std::set<std::tuple<int, double, size_t>> claims;
  for (const Pool& other : pools) {
    const bool is_inner = is_subset(other, pool);
    for (const size_t index : other.run_indexes) {
      claimants[index] = {is_inner, 0, is_inner ? hashes.size() : 0};
      claims.emplace(runs[index].precedence.get_rank(), 0, index);
    }
  }
  NodeSlotCounts retained_counts = pool.nodes;
  NodeSlotCounts free_inner_counts = pool.nodes;
  NodeSlotCounts free_outer_counts = subtract_slots(nodes, pool.nodes);
  while (!claims.empty()) {
    const auto [rank, claimed_ratio, index] = *claims.begin();
    const RunRequests& run = runs[index];
    auto& [is_inner, claimed_count, scan_index] = claimants[index];
    if (scan_index == 2 * hashes.size() || claimed_count >= count_requested_slots(run)) {
      claims.erase(claims.begin());
      continue;
    }
    const uint32_t hash = hashes[scan_index % hashes.size()];
    const int outer_count = is_inner ? 0 : std::min(free_outer_counts[hash], run.slots_per_solve);
    const int inner_count = run.slots_per_solve - outer_count;
    if (is_node_excluded(run, hash) ||
        inner_count > (scan_index < hashes.size() ? 0 : free_inner_counts[hash])) {
      ++scan_index;
      continue;
    }
    free_outer_counts[hash] -= outer_count;
    free_inner_counts[hash] -= inner_count;
    if (!is_inner) retained_counts[hash] -= inner_count;
    claimed_count += run.slots_per_solve;
    claims.erase(claims.begin());
    claims.emplace(rank, claimed_count / std::max(grants[index].share.get_total(), 1.0), index);
  }
  return retained_counts;
}

// Replaces the grants of the runs at `run_indexes` with a division of `nodes`.
void confine_runs(std::span<const RunRequests> runs, const std::vector<size_t>& run_indexes,
                  const NodeSlotCounts& nodes, std::vector<RunGrants>& grants) {
  std::vector<RunRequests> confined_runs;
  confined_runs.reserve(run_indexes.size());
  for (const size_t index : run_indexes) confined_runs.push_back(runs[index]);
  const auto slot_limits = std::make_shared<const NodeSlotCounts>(nodes);
  for (size_t position = 0; RunGrants & run_grants : allocate_pool_slots(confined_runs, nodes)) {
    if (!run_grants.slot_limits) run_grants.slot_limits = slot_limits;
    grants[run_indexes[position++]] = std::move(run_grants);
  }
}

}  // namespace

int count_excluded_slots(std::span<const RunRequests> runs, const NodeSlotCounts& nodes) {
  int slot_count = 0;
  for (const auto& node : nodes) {
    const auto excludes_node = [&](const RunRequests& run) {
      return is_node_excluded(run, node.first);
    };
    if (std::ranges::all_of(runs, excludes_node)) slot_count += node.second;
  }
  return slot_count;
}

std::vector<RunGrants> allocate_pool_slots(std::span<const RunRequests> runs,
                                           const NodeSlotCounts& nodes) {
  const int slot_count = count_slots(nodes);
  // `nodes` omits those with bad links, which solve the runs of an empty pool.
  std::vector<RunGrants> grants = allocate_slots(runs, std::max(slot_count, 1));
  const std::vector<Pool> pools = list_pools(runs, nodes);
  for (const Pool& pool : pools) {
    if (pool.slot_count == slot_count) continue;
    std::vector<size_t> inner_indexes;
    std::vector<size_t> outer_indexes;
    for (const Pool& other : pools) {
      std::vector<size_t>& indexes = is_subset(other, pool) ? inner_indexes : outer_indexes;
      indexes.insert(indexes.end(), other.run_indexes.begin(), other.run_indexes.end());
    }
    double idle_count = pool.slot_count;
    int gang_slot_count = 0;
    for (const size_t index : inner_indexes) {
      const RunGrants& run = grants[index];
      idle_count -= run.share.get_total();
      gang_slot_count += std::reduce(run.segment_slot_counts.begin(), run.segment_slot_counts.end(),
                                     run.chain_slot_count);
    }
    for (const size_t index : inner_indexes)
      grants[index].idle_slot_count = std::min(grants[index].idle_slot_count, idle_count);
    if (idle_count > -kShareTolerance && gang_slot_count <= pool.slot_count) continue;

    const NodeSlotCounts inner_nodes = compute_retained_slots(runs, grants, nodes, pools, pool);
    confine_runs(runs, inner_indexes, inner_nodes, grants);
    confine_runs(runs, outer_indexes, subtract_slots(nodes, inner_nodes), grants);
    break;
  }
  return grants;
}

}  // namespace parareal
