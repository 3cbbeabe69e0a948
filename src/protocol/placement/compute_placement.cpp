#include "protocol/placement/compute_placement.h"

#include <cmath>

#include "protocol/core/hashing.h"
#include "protocol/core/task_properties.h"
#include "protocol/placement/placement.h"
#include "scheme/selection/method.h"

namespace parareal {
namespace {

// Uniform in [0, 1).
double convert_to_fraction(uint64_t hash) { return static_cast<double>(hash >> 11) * 0x1p-53; }

}  // namespace

double calculate_compute_share(const Membership& membership, const pb::Problem& problem) {
  int64_t storage_slot_count = 0;
  for (const pb::Member* member : membership.get_roster()) {
    if (can_solve(membership, member->name(), problem))
      storage_slot_count += member->process().solve_slot_count();
  }
  int64_t compute_slot_count = 0;
  for (const auto& [name, slot_count, member] : membership.get_compute_nodes()) {
    if (can_solve(membership, name, problem)) compute_slot_count += slot_count;
    if (compute_slot_count > storage_slot_count) break;
  }
  if (compute_slot_count == 0) return 0;
  return std::min(2.0 * compute_slot_count / (compute_slot_count + storage_slot_count), 1.0);
}

const pb::Member* find_compute_owner(const Membership& membership, const std::string& run_id,
                                     const pb::Job& job, int slice_index,
                                     const std::function<bool(const pb::Member&)>& is_excluded) {
  const pb::Problem& problem = job.problem();
  const bool has_one_gang = get_method(problem) == Method::kSequential && has_split_chain(job);
  const uint64_t seed = compute_hash(run_id, has_one_gang ? 0 : slice_index);
  const pb::Member* owner = nullptr;
  double min_score = HUGE_VAL;
  for (const auto& [name, slot_count, member] : membership.get_compute_nodes()) {
    if (slot_count <= 0) continue;
    // The score -ln(1 - fraction) / slot_count is exponential with the rate slot_count, so a node
    // has the least one in proportion to its slots. fraction / slot_count is a cheaper lower bound.
    const double fraction = convert_to_fraction(compute_hash(name, seed));
    if (fraction >= min_score * slot_count) continue;
    const double score = -std::log1p(-fraction) / slot_count;
    if (score >= min_score || (is_excluded && is_excluded(*member)) ||
        !can_solve(membership, member->name(), problem)) {
      continue;
    }
    min_score = score;
    owner = member;
  }
  return owner && convert_to_fraction(seed) < calculate_compute_share(membership, problem)
             ? owner
             : nullptr;
}

}  // namespace parareal
