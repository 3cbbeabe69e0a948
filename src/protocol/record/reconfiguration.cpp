#include "protocol/record/reconfiguration.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "protocol/blobs/job_blobs.h"
#include "protocol/placement/record_group.h"

namespace parareal {
namespace {

constexpr int kMinHolderCount = 2;
constexpr size_t kMinDomainCount = 2;
constexpr int kMaxAddedHolderCount = 2;
// The fewest failure domains of which a group can lose one.
constexpr size_t kMinRedundantDomainCount = 3;
// A record grows beyond the group that created it if it can still lose any two failure domains.
constexpr GroupLimits kRecordLimits{.max_lost_domain_count = 2};

void move_full_nodes_last(Members& members, const pb::Job& job) {
  std::ranges::stable_partition(
      members, [&](const pb::Member* member) { return !is_full_for_inputs(*member, job); });
}

// The holders that may stay, and then the nodes that may be added.
Members list_candidates(const pb::Register& value, const Membership& membership) {
  const pb::RunSummary& summary = value.summary();
  Members others;
  std::set<std::string_view> usable_domains;
  for (const std::string& name : rank_storage_nodes(membership, summary.run_id(), {})) {
    // A node that has just started counts one that died long ago as only suspected.
    if (membership.find(name)->process().is_suspected()) continue;
    others.push_back(membership.find(name));
    usable_domains.insert(membership.get_failure_domain(name));
  }
  Members candidates;
  for (const pb::NodeReference& holder : summary.holders()) {
    const pb::Member* member = membership.find(holder.name());
    // Replacing a dead domain by more nodes of two others would tolerate no further domain's loss.
    const bool is_awaited = usable_domains.size() < kMinRedundantDomainCount &&
                            !usable_domains.contains(member->process().failure_domain()) &&
                            member->mode() == pb::NODE_MODE_ACTIVE &&
                            !membership.is_alive(holder) && !membership.is_retired(holder);
    if (is_awaited || !membership.needs_replacement(holder)) {
      candidates.push_back(member);
      std::erase(others, member);
    }
  }
  // A group that shrinks keeps the holders that can store the inputs.
  move_full_nodes_last(candidates, value.definition().job());
  candidates.insert(candidates.end(), others.begin(), others.end());
  return candidates;
}

size_t count_domains(const Members& members) {
  std::set<std::string_view> domains;
  for (const pb::Member* member : members) domains.insert(member->process().failure_domain());
  return domains.size();
}

Members list_surviving_holders(const pb::RunSummary& summary, const Membership& membership) {
  Members members;
  for (const pb::NodeReference& holder : summary.holders()) {
    if (!membership.is_retired(holder)) members.push_back(membership.find(holder.name()));
  }
  return members;
}

// The register can arrive before a holder's roster entry.
bool has_unknown_holder(const pb::RunSummary& summary, const Membership& membership) {
  return std::ranges::any_of(summary.holders(),
                             [&](const auto& holder) { return !membership.find(holder.name()); });
}

// A smaller group survives fewer losses, so holders leave without a replacement only if they must.
Members choose_target_group(const pb::Register& value, const Membership& membership,
                            bool avoids_full_disks) {
  const pb::RunSummary& summary = value.summary();
  Members candidates = list_candidates(value, membership);
  if (avoids_full_disks) move_full_nodes_last(candidates, value.definition().job());
  const auto append_holders = [&](const auto& predicate) {
    for (const pb::Member* member : list_surviving_holders(summary, membership)) {
      if (predicate(*member) && std::ranges::count(candidates, member) == 0) {
        candidates.push_back(member);
      }
    }
  };
  Members usable_group = choose_group(candidates, kRecordLimits);
  // Without a second failure domain, a second disk is still safer than one.
  if (summary.holders_size() == 1 && usable_group.size() == 1 && candidates.size() > 1)
    usable_group.push_back(candidates[1]);
  // A dead holder may return. Without it, its domain could not balance the live holders of others.
  append_holders([](const pb::Member& member) { return member.mode() == pb::NODE_MODE_ACTIVE; });
  if (count_domains(candidates) < kMinDomainCount) {
    append_holders([&](const pb::Member& member) { return membership.is_alive(member); });
  }
  // A bare majority after the loss of domains is all that one holder per domain would leave.
  GroupLimits retention_limits = kRecordLimits;
  retention_limits.max_size = std::min<int>(summary.holders_size(), kMaxRecordHolderCount);
  retention_limits.min_margin = 1;
  const Members retained_group = choose_group(candidates, retention_limits);
  return retained_group.size() > usable_group.size() ? retained_group : usable_group;
}

bool may_remove_holder(const pb::RunSummary& summary, const Membership& membership,
                       const Members& group, const pb::NodeReference& holder) {
  if (summary.holders_size() <= kMinHolderCount) return false;
  if (membership.is_retired(holder)) return true;
  Members remaining_holders = list_surviving_holders(summary, membership);
  std::erase(remaining_holders, membership.find(holder.name()));
  if (count_domains(remaining_holders) < kMinDomainCount) return false;
  if (!membership.is_alive(holder)) {
    if (membership.find(holder.name())->mode() != pb::NODE_MODE_ACTIVE) return true;
    // A small group keeps the only holder of a failure domain, which may return.
    return summary.holders_size() > kMaxSmallGroupSize ||
           std::ranges::any_of(group, [&](const pb::Member* member) {
             return member->process().failure_domain() ==
                    membership.get_failure_domain(holder.name());
           });
  }
  const int64_t live_count = std::ranges::count_if(
      summary.holders(), [&](const auto& other) { return membership.is_alive(other); });
  const bool keeps_live_majority = 2 * (live_count - 1) > summary.holders_size() - 1;
  return live_count == summary.holders_size() ||
         (keeps_live_majority && membership.needs_replacement(holder));
}

}  // namespace

bool is_full_for_inputs(const pb::Member& member, const pb::Job& job) {
  return std::ranges::any_of(list_job_blobs(job), [&](const JobBlob& input) {
    return member.process().is_disk_full() ||
           member.process().initial_free_disk_bytes() < input.blob.size_bytes();
  });
}

int count_missing_holders(const pb::RunSummary& summary, const Membership& membership) {
  if (has_unknown_holder(summary, membership)) return 0;
  pb::Register value;
  *value.mutable_summary()->mutable_holders() = summary.holders();
  value.mutable_summary()->set_run_id(summary.run_id());
  const Members group = choose_target_group(value, membership, /*avoids_full_disks=*/false);
  Members holders;
  for (const pb::NodeReference& holder : summary.holders())
    holders.push_back(membership.find(holder.name()));
  const size_t target_domain_count = std::max(count_domains(group), kMinDomainCount);
  return std::max(
      {0, static_cast<int>(group.size()) - summary.holders_size(),
       static_cast<int>(target_domain_count) - static_cast<int>(count_domains(holders))});
}

bool reconfigure_replicas(pb::Register& value, const Membership& membership,
                          bool avoids_full_disks) {
  pb::RunSummary& summary = *value.mutable_summary();
  auto& holders = *summary.mutable_holders();
  if (has_unknown_holder(summary, membership)) return false;
  const Members group = choose_target_group(value, membership, avoids_full_disks);
  Members added_members = group;
  std::vector<int> leaving_indexes;
  for (int index = 0; index < holders.size(); ++index) {
    if (membership.is_retired(holders[index]) ||
        std::erase(added_members, membership.find(holders[index].name())) == 0) {
      leaving_indexes.push_back(index);
    }
  }
  std::ranges::stable_sort(leaving_indexes, std::greater(), [&](int index) {
    const pb::NodeReference& holder = holders[index];
    return std::tuple(membership.is_retired(holder), !membership.is_alive(holder),
                      membership.needs_replacement(holder));
  });

  if (added_members.empty()) {
    const auto removed_index = std::ranges::find_if(leaving_indexes, [&](int index) {
      return may_remove_holder(summary, membership, group, holders[index]);
    });
    if (removed_index == leaving_indexes.end()) return false;
    holders.erase(holders.begin() + *removed_index);
  } else if (leaving_indexes.empty()) {
    // The spare nodes may be needed to replace a suspected holder, which a larger group would keep.
    const auto is_in_doubt = [&](const pb::NodeReference& holder) {
      return membership.find(holder.name())->process().is_suspected() &&
             !membership.needs_replacement(holder);
    };
    if (std::ranges::any_of(holders, is_in_doubt)) return false;
    // Every majority of the new group contains a present holder; that of two contains both.
    const int max_added_count = std::clamp(holders.size() - 1, 1, kMaxAddedHolderCount);
    added_members.resize(std::min<int64_t>(std::ssize(added_members), max_added_count));
    for (const pb::Member* member : added_members) *holders.Add() = make_reference(*member);
  } else {
    holders[leaving_indexes.front()] = make_reference(*added_members.front());
  }
  return true;
}

}  // namespace parareal
