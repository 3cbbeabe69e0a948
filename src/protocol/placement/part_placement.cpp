#include "protocol/placement/part_placement.h"

#include <map>

#include "protocol/core/hashing.h"

namespace parareal {

std::vector<std::string> rank_part_nodes(const Membership& membership, const Digest& digest) {
  std::vector<const pb::Member*> members = membership.get_roster();
  sort_by_rendezvous_hash(members, digest,
                          [](const pb::Member* member) -> const auto& { return member->name(); });
  std::map<std::string_view, int> counts_by_domain;
  std::multimap<int, std::string> names_by_domain_rank;
  for (const pb::Member* member : members) {
    if (!membership.is_alive(*member)) continue;
    names_by_domain_rank.emplace(counts_by_domain[member->process().failure_domain()]++,
                                 member->name());
  }
  std::vector<std::string> names;
  names.reserve(names_by_domain_rank.size());
  for (auto& [rank, name] : names_by_domain_rank) names.push_back(std::move(name));
  return names;
}

}  // namespace parareal
