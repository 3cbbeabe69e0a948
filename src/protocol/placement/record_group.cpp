#include "protocol/placement/record_group.h"

#include <algorithm>
#include <functional>
#include <map>

#include "common/check.h"

namespace parareal {

int count_tolerated_domains(int domain_count) {
  return (domain_count - (domain_count <= kMaxSmallGroupSize ? 1 : 2)) / 2;
}

int count_surviving_members(DomainSizes sizes, int group_size, int lost_domain_count) {
  std::ranges::sort(sizes, std::greater());
  int member_count = 0;
  int surviving_count = 0;
  for (int rank = 0; rank < group_size; ++rank) {
    for (int index = 0; index < std::ssize(sizes) && sizes[index] > rank; ++index) {
      if (member_count++ == group_size) return surviving_count;
      surviving_count += index >= lost_domain_count;
    }
  }
  return surviving_count;
}

int choose_group_size(const DomainSizes& sizes, GroupLimits limits) {
  const int domain_count = std::min(static_cast<int>(sizes.size()), limits.max_size);
  const int lost_count =
      std::min(count_tolerated_domains(domain_count), limits.max_lost_domain_count);
  // With two domains no loss is tolerated, but every majority must have a member in each.
  const int min_margin = lost_count > 0 ? limits.min_margin : 0;
  int size = count_surviving_members(sizes, limits.max_size, /*lost_domain_count=*/0);
  while (size > domain_count &&
         2 * count_surviving_members(sizes, size, std::max(lost_count, 1)) - size < min_margin) {
    --size;
  }
  return size;
}

Members choose_group(const Members& candidates, GroupLimits limits) {
  std::map<std::string_view, int> sizes_by_domain;
  std::multimap<int, const pb::Member*> members_by_rank;
  for (const pb::Member* member : candidates) {
    members_by_rank.emplace(sizes_by_domain[member->process().failure_domain()]++, member);
  }
  DomainSizes sizes;
  for (const auto& [domain, size] : sizes_by_domain) sizes.push_back(size);
  Members group;
  for (const auto& [rank, member] : members_by_rank) group.push_back(member);
  const int group_size = choose_group_size(sizes, limits);
  CHECK(group_size <= std::min<int>(group.size(), limits.max_size) &&
            group_size >= std::min<int>(sizes.size(), limits.max_size),
        "group_size={} for {} candidates in {} failure domains; max_size={}", group_size,
        group.size(), sizes.size(), limits.max_size);
  group.resize(group_size);
  return group;
}

pb::RunSummary choose_first_holders(const Membership& membership, const std::string& run_id) {
  Members members = membership.get_roster();
  sort_by_rendezvous_hash(members, run_id,
                          [](const pb::Member* member) -> const auto& { return member->name(); });
  pb::RunSummary summary;
  summary.set_run_id(run_id);
  for (const pb::Member* member : choose_group(members)) {
    *summary.add_holders() = make_reference(*member);
  }
  return summary;
}

}  // namespace parareal
