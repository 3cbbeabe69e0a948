#include "protocol/placement/placement.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <numeric>
#include <tuple>

#include "protocol/membership/node_health.h"
#include "protocol/placement/compute_placement.h"
#include "protocol/placement/placement_cycle.h"
#include "protocol/placement/state_space.h"

namespace parareal {
namespace {

uint32_t get_decline_count(const pb::Member& member, const std::string& run_id, int slice_index) {
  const pb::DeclinedSlice* decline = find_declined_slice(member, run_id, slice_index);
  return decline ? decline->decline_count() : 0;
}

// Empty if the run has no placement.
std::string get_placed_name(const pb::RunDefinition& definition, int slice_index) {
  const int size = definition.placement_size();
  return size == 0 ? "" : definition.placement((slice_index + 2 * size) % size);
}

std::string find_capable_owner(const Membership& membership, const std::string& run_id,
                               const pb::RunDefinition& definition, int slice_index) {
  std::string name = find_placed_name(membership, run_id, definition, slice_index);
  const auto count_declines = [&](const std::string& candidate_name) {
    return get_decline_count(*membership.find(candidate_name), run_id, slice_index);
  };
  const bool is_capable = can_solve(membership, name, definition.job().problem());
  if (is_capable && count_declines(name) == 0) return name;
  std::string substitute_name = find_substitute(membership, run_id, definition, slice_index);
  if (is_capable &&
      (substitute_name.empty() || count_declines(name) <= count_declines(substitute_name))) {
    return name;
  }
  return substitute_name;
}

// The result is indexed like `ring`. A slice is recovered from the logs of the adjacent slices, so
// a single capable node shares the slices with the equipped nodes that are down. It is their
// substitute until they return.
std::vector<bool> select_placed_members(const Membership& membership, const Members& ring,
                                        const pb::Problem& problem) {
  std::vector<bool> is_placed;
  for (const pb::Member* member : ring)
    is_placed.push_back(can_solve(membership, member->name(), problem));
  if (std::ranges::count(is_placed, true) != 1) return is_placed;
  for (size_t index = 0; index < ring.size(); ++index) {
    const pb::Member& member = *ring[index];
    if (!membership.is_alive(member.name()) && member.mode() == pb::NODE_MODE_ACTIVE &&
        is_equipped(member, problem)) {
      is_placed[index] = true;
    }
  }
  return is_placed;
}

std::vector<std::string> rank_members(const Membership& membership, Members members,
                                      std::string_view key,
                                      const std::set<std::string>& excluded_domains) {
  std::vector<std::string> names;
  sort_by_rendezvous_hash(members, key,
                          [](const pb::Member* member) -> const auto& { return member->name(); });
  for (const pb::Member* member : members) {
    if (!excluded_domains.contains(member->process().failure_domain()) &&
        membership.is_eligible(member->name())) {
      names.push_back(member->name());
    }
  }
  return names;
}

}  // namespace

Members order_ring(Members roster) {
  struct Entry {
    double position;
    uint64_t domain_hash;
    std::string_view domain;
    const pb::Member* member;
  };
  std::vector<Entry> entries;
  entries.reserve(roster.size());
  for (const pb::Member* member : roster) {
    const std::string& domain = member->process().failure_domain();
    entries.push_back({0, compute_hash(domain), domain, member});
  }
  const auto get_domain = [](const Entry& entry) {
    return std::tie(entry.domain_hash, entry.domain);
  };
  std::ranges::stable_sort(entries, {}, get_domain);
  for (size_t begin_index = 0, end_index = 0; end_index < entries.size(); begin_index = end_index) {
    while (end_index < entries.size() &&
           get_domain(entries[end_index]) == get_domain(entries[begin_index]))
      ++end_index;
    for (size_t index = begin_index; index < end_index; ++index)
      entries[index].position = (index - begin_index + 0.5) / (end_index - begin_index);
  }
  std::ranges::stable_sort(entries, {}, &Entry::position);
  std::ranges::transform(entries, roster.begin(), &Entry::member);
  return roster;
}

std::vector<size_t> get_neighbour_offsets(size_t ring_size) {
  std::vector<size_t> offsets;
  const bool is_full_mesh = ring_size <= kMaxFullMeshSize;
  // A geometric series up to 0.4 of the ring keeps the diameter logarithmic. The seventh root is
  // found by bisection, because std::pow differs between processors.
  double ratio = 1;
  for (double step = 2; step > 1e-3; step /= 2) {
    const double square = (ratio + step) * (ratio + step);
    if (square * square * square * (ratio + step) <= 0.4 * ring_size) ratio += step;
  }
  double target = 1;
  for (size_t offset = 1; offset <= ring_size / 2 && offsets.size() < kMaxNeighbourOffsetCount;
       ++offset) {
    if (!is_full_mesh && (offset < target || std::gcd(offset, ring_size) != 1)) continue;
    offsets.push_back(offset);
    target *= ratio;
  }
  return offsets;
}

int64_t get_required_memory_bytes(const pb::Problem& problem) {
  // A command's restart stays on disk.
  if (has_command_model(problem)) return problem.model_memory_bytes();
  constexpr int64_t kWorkerStateCount = 2;
  // That of ocean-heat is measured; see journal/large-states.md.
  const int64_t min_model_bytes = (has_proved_model(problem) ? 3 : 1) * problem.state_size_bytes();
  return kWorkerStateCount * problem.state_size_bytes() +
         (problem.model_memory_bytes() > 0 ? problem.model_memory_bytes() : min_model_bytes);
}

int count_solve_slots(const pb::Problem& problem, int node_slot_count, int64_t node_memory_bytes) {
  const int slot_count = std::max(problem.slots_per_solve(), 1);
  const int64_t required_bytes = get_required_memory_bytes(problem);
  if (node_memory_bytes == 0 || required_bytes == 0) return slot_count;
  // As many solves fit in the slots as in the memory, if the slots can be divided so.
  const int64_t solve_count = std::max<int64_t>(node_memory_bytes / required_bytes, 1);
  return std::max(slot_count, static_cast<int>(node_slot_count / solve_count));
}

bool has_cpu_class(const pb::Member& member, const pb::Problem& problem) {
  return problem.cpu_class().empty() || member.process().cpu_class() == problem.cpu_class();
}

bool has_slots_and_memory(const pb::Member& member, const pb::Problem& problem) {
  const int64_t memory_bytes = member.process().memory_bytes();
  return member.process().solve_slot_count() >= std::max(problem.slots_per_solve(), 1) &&
         (memory_bytes == 0 || memory_bytes >= get_required_memory_bytes(problem));
}

bool is_equipped(const pb::Member& member, const pb::Problem& problem) {
  return has_model(member, get_model_id(problem)) && has_cpu_class(member, problem) &&
         has_slots_and_memory(member, problem);
}

bool has_resources(const pb::Member& member, const pb::Problem& problem) {
  return is_equipped(member, problem) && has_state_space(member, problem);
}

Members list_capable_nodes(const Membership& membership, const pb::Problem& problem) {
  Members members = membership.get_nodes();
  std::erase_if(members, [&](const pb::Member* member) {
    return !membership.is_eligible_despite_links(member->name()) ||
           !has_resources(*member, problem);
  });
  const auto has_bad_links = [&](const pb::Member* member) {
    return membership.has_bad_links(member->name());
  };
  if (!std::ranges::all_of(members, has_bad_links)) std::erase_if(members, has_bad_links);
  return members;
}

bool can_solve(const Membership& membership, const std::string& name, const pb::Problem& problem) {
  const auto is_capable = [&](const std::string& node_name) {
    return membership.can_compute_despite_links(node_name, get_model_id(problem)) &&
           has_resources(*membership.find(node_name), problem);
  };
  if (!is_capable(name)) {
    return membership.is_eligible_despite_links(name) &&
           has_resources(*membership.find(name), problem) &&
           std::ranges::none_of(membership.get_nodes(), is_capable, &pb::Member::name) &&
           (!membership.has_bad_links(name) ||
            membership.has_bad_links(list_capable_nodes(membership, problem).front()->name()));
  }
  // A node with bad links solves only the jobs that no node with good links can.
  return !membership.has_bad_links(name) ||
         std::ranges::none_of(membership.get_nodes(), [&](const pb::Member* member) {
           return !membership.has_bad_links(member->name()) && is_capable(member->name());
         });
}

std::vector<std::string> choose_placement(const Membership& membership, const std::string& run_id,
                                          const pb::Problem& problem) {
  const Members ring = order_ring(membership.get_roster());
  std::vector<size_t> strides;
  for (const size_t offset : get_neighbour_offsets(ring.size())) {
    if (std::gcd(offset, ring.size()) != 1) continue;
    strides.insert(strides.end(), {offset, ring.size() - offset});
  }
  if (strides.empty()) strides.push_back(1);
  std::ranges::rotate(strides, strides.begin() + compute_hash(run_id, 1) % strides.size());

  const std::vector<bool> can_compute = select_placed_members(membership, ring, problem);
  const size_t start = compute_hash(run_id) % ring.size();
  PlacementCycle best(ring, can_compute, start, strides.front());
  for (const size_t stride : strides) {
    PlacementCycle cycle(ring, can_compute, start, stride);
    if (cycle.count_same_domain_links() < best.count_same_domain_links()) best = std::move(cycle);
  }
  best.shuffle_nodes(compute_hash(run_id, 2));
  return best.get_names(problem.slice_count());
}

std::string find_placed_name(const Membership& membership, const std::string& run_id,
                             const pb::RunDefinition& definition, int slice_index) {
  const pb::Member* member = find_compute_owner(membership, run_id, definition.job(), slice_index);
  return member ? member->name() : get_placed_name(definition, slice_index);
}

std::string find_substitute(const Membership& membership, const std::string& run_id,
                            const pb::RunDefinition& definition, int slice_index) {
  const std::string placed_name = find_placed_name(membership, run_id, definition, slice_index);
  // This compute node also gets the slice if the placed one dies.
  if (const pb::Member* member = find_compute_owner(
          membership, run_id, definition.job(), slice_index, [&](const pb::Member& candidate) {
            return candidate.name() == placed_name ||
                   get_decline_count(candidate, run_id, slice_index) > 0;
          })) {
    return member->name();
  }
  const std::string key = fmt::format("{}/{}", run_id, slice_index);
  const std::set<std::string> adjacent_domains = {
      membership.get_failure_domain(get_placed_name(definition, slice_index - 1)),
      membership.get_failure_domain(get_placed_name(definition, slice_index + 1))};
  std::string best_name;
  uint32_t best_decline_count = 0;
  for (const auto& excluded_domains : {adjacent_domains, std::set<std::string>()}) {
    for (std::string& name : rank_eligible_nodes(membership, key, excluded_domains)) {
      if (name == placed_name || !can_solve(membership, name, definition.job().problem())) {
        continue;
      }
      const uint32_t decline_count = get_decline_count(*membership.find(name), run_id, slice_index);
      if (decline_count == 0) return std::move(name);
      if (!best_name.empty() && decline_count >= best_decline_count) continue;
      best_name = std::move(name);
      best_decline_count = decline_count;
    }
  }
  return best_name;
}

std::string find_slice_owner(const Membership& membership, const std::string& run_id,
                             const pb::RunDefinition& definition, int slice_index) {
  std::string owner_name = find_capable_owner(membership, run_id, definition, slice_index);
  if (owner_name.empty()) return owner_name;
  const pb::DeclinedSlice* decline =
      find_declined_slice(*membership.find(owner_name), run_id, slice_index);
  if (!decline || !decline->has_worker_died()) return owner_name;
  uint32_t owner_decline_count = decline->decline_count();
  // The run may be the cause of the other nodes' model faults, and fails only once they have tried.
  std::vector<std::string> names = rank_eligible_nodes(membership, run_id, {});
  for (const pb::Member* member : membership.get_nodes()) {
    if (membership.has_bad_links(member->name()) &&
        membership.is_eligible_despite_links(member->name()))
      names.push_back(member->name());
  }
  for (std::string& name : names) {
    const pb::Member& member = *membership.find(name);
    const uint32_t decline_count = get_decline_count(member, run_id, slice_index);
    if (decline_count < owner_decline_count && has_resources(member, definition.job().problem())) {
      owner_name = std::move(name);
      owner_decline_count = decline_count;
    }
  }
  return owner_name;
}

std::vector<std::string> rank_eligible_nodes(const Membership& membership, std::string_view key,
                                             const std::set<std::string>& excluded_domains) {
  return rank_members(membership, membership.get_nodes(), key, excluded_domains);
}

std::vector<std::string> rank_storage_nodes(const Membership& membership, std::string_view key,
                                            const std::set<std::string>& excluded_domains) {
  return rank_members(membership, membership.get_roster(), key, excluded_domains);
}

pb::NodeReference make_reference(const pb::Member& member) {
  pb::NodeReference reference;
  reference.set_name(member.name());
  reference.set_disk_id(member.process().disk_id());
  return reference;
}

}  // namespace parareal
