#include "protocol/slots/slot_pools.h"

#include <algorithm>
#include <functional>
#include <numeric>

namespace parareal {
namespace {

// Exceeds the rounding error of a sum of shares.
constexpr double kShareTolerance = 1e-3;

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
      return std::ranges::binary_search(run.excluded_node_hashes, node.first);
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

    NodeSlotCounts remaining_nodes = nodes;
    for (const auto& [hash, count] : pool.nodes) remaining_nodes[hash] -= count;
    confine_runs(runs, inner_indexes, pool.nodes, grants);
    confine_runs(runs, outer_indexes, remaining_nodes, grants);
    break;
  }
  return grants;
}

}  // namespace parareal
