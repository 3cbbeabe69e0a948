#include "protocol/placement/quorum.h"

#include <algorithm>
#include <functional>
#include <map>
#include <set>
#include <utility>

#include "protocol/core/hashing.h"

namespace parareal {
namespace {

struct Domain {
  int stable_count = 0;
  // No roster has two disks of one name.
  std::set<std::string_view> unstable_names;
};

std::vector<Quorum::Voter> make_holder_voters(const pb::RunSummary& summary) {
  std::vector<Quorum::Voter> voters;
  for (const pb::NodeReference& holder : summary.holders()) {
    voters.push_back({holder, /*failure_domain=*/holder.name()});
  }
  return voters;
}

bool has_usable_answer(const Quorum::Voter& voter) {
  return voter.has_answered && voter.knows_same_starts;
}

bool has_caught_up_answer(const Quorum::Voter& voter) {
  return has_usable_answer(voter) && voter.is_caught_up;
}

}  // namespace

Quorum::Quorum(const Membership& membership, std::vector<Voter> voters, QuorumOptions options)
    : membership_(&membership), voters_(std::move(voters)) {
  std::map<std::string_view, Domain> domains;
  for (const Voter& voter : voters_) {
    Domain& domain = domains[voter.failure_domain];
    domain.stable_count += voter.is_stable;
    if (!voter.is_stable) domain.unstable_names.insert(voter.node.name());
  }
  for (Voter& voter : voters_) {
    voter.has_stable_domain = domains[voter.failure_domain].stable_count > 0;
  }
  DomainSizes min_sizes;
  DomainSizes max_sizes;
  DomainSizes unstable_sizes;
  for (const auto& [name, domain] : domains) {
    if (domain.stable_count > 0) min_sizes.push_back(domain.stable_count);
    (domain.stable_count > 0 ? max_sizes : unstable_sizes)
        .push_back(domain.stable_count + static_cast<int>(domain.unstable_names.size()));
  }
  std::ranges::sort(unstable_sizes, std::greater());
  for (int count = 0;; ++count) {
    const DomainSizes single_nodes(min_sizes.size(), 1);
    bounds_.push_back(
        {min_sizes,
         choose_group_size(options.includes_version_1_groups ? single_nodes : min_sizes,
                           options.limits),
         choose_group_size(max_sizes, options.limits)});
    if (count == std::ssize(unstable_sizes) || count == options.limits.max_size) break;
    min_sizes.push_back(1);
    max_sizes.push_back(unstable_sizes[count]);
  }
}

Quorum::Quorum(const Membership& membership, const pb::RunSummary& summary)
    : Quorum(membership, make_holder_voters(summary)) {}

void Quorum::select_voters(const std::string& run_id) {
  const int max_size = std::ranges::max(bounds_, {}, &RosterBounds::max_group_size).max_group_size;
  // For each rank within a domain: how many stable voters precede the next voter of that rank.
  std::vector<int> next_indexes(max_size);
  for (int rank = 0; rank < max_size; ++rank) {
    for (const int size : bounds_[0].min_domain_sizes) next_indexes[rank] += std::min(size, rank);
  }
  std::vector<Voter> candidates = std::exchange(voters_, {});
  sort_by_rendezvous_hash(candidates, run_id,
                          [](const Voter& voter) -> const auto& { return voter.node.name(); });
  std::map<std::string, int> ranks_by_domain;
  for (Voter& voter : candidates) {
    int& rank = ranks_by_domain[voter.failure_domain];
    if (rank == max_size) continue;
    voter.min_index = next_indexes[rank];
    if (voter.is_stable) ++next_indexes[rank++];
    if (voter.min_index < max_size) voters_.push_back(std::move(voter));
  }
}

void Quorum::add_answer(const pb::NodeReference& node, bool is_caught_up, bool knows_same_starts) {
  const pb::Member* member = membership_->find(node.name());
  if (member && member->is_fenced()) return;
  for (Voter& voter : voters_) {
    if (!is_same_disk(voter.node, node)) continue;
    voter.has_answered = true;
    voter.is_caught_up = is_caught_up;
    voter.knows_same_starts = knows_same_starts;
  }
}

bool Quorum::covers_all_groups(Purpose purpose) const {
  if (std::ranges::all_of(voters_, [&](const Voter& voter) {
        return voter.has_answered || membership_->is_retired(voter.node);
      })) {
    return true;
  }
  const std::vector<std::set<const Voter*>> old_disk_sets = list_old_disk_sets();
  for (int count = 0; count < std::ssize(bounds_); ++count) {
    const RosterBounds& bounds = bounds_[count];
    for (int size = std::max(bounds.min_group_size, 1); size <= bounds.max_group_size; ++size) {
      // Other groups create a run only with a margin of 2, or 3 if their size is odd.
      const bool has_spare_vote =
          purpose == Purpose::kListing && (size > kMaxSmallGroupSize || size % 2 == 0);
      // A catch-up can miss a vote that is still in transit, so a creation relies on it only in a
      // group that could not tolerate a loss otherwise.
      const bool may_share_one_voter =
          has_spare_vote || (purpose != Purpose::kDenial && size <= kMaxSmallGroupSize);
      if (compute_margin(count, size, has_usable_answer) < (has_spare_vote ? 1 : 2) &&
          !(may_share_one_voter &&
            compute_margin(count, size, has_caught_up_answer) >= (has_spare_vote ? -1 : 1))) {
        return false;
      }
      for (const std::set<const Voter*>& old_disks : old_disk_sets) {
        const auto is_reliable = [&](const Voter& voter) {
          return has_usable_answer(voter) && !old_disks.contains(&voter);
        };
        if (compute_margin(count, size, is_reliable) < (has_spare_vote ? -1 : 0)) return false;
      }
    }
  }
  return true;
}

std::vector<std::set<const Quorum::Voter*>> Quorum::list_old_disk_sets() const {
  std::set<const Voter*> known_old_disks;
  std::map<std::string_view, std::set<const Voter*>> sets_by_domain;
  for (const Voter& voter : voters_) {
    if (!has_usable_answer(voter) || voter.is_caught_up) continue;
    // The voters of a summary have their names as Voter::failure_domain.
    sets_by_domain[membership_->get_failure_domain(voter.node.name())].insert(&voter);
    if (membership_->has_old_disk(voter.node.name())) known_old_disks.insert(&voter);
  }
  std::vector<std::set<const Voter*>> sets;
  for (auto& [domain, old_disks] : sets_by_domain) {
    old_disks.insert(known_old_disks.begin(), known_old_disks.end());
    if (old_disks.size() > 1) sets.push_back(std::move(old_disks));
  }
  return sets;
}

int Quorum::compute_margin(int unstable_domain_count, int group_size,
                           const std::function<bool(const Voter&)>& is_counted) const {
  std::map<std::string_view, int> missing_counts_by_domain;
  std::set<std::string_view> missing_names;
  std::set<std::string_view> stable_domains;
  std::set<std::string_view> unstable_domains;
  for (const Voter& voter : voters_) {
    if (is_counted(voter) || voter.min_index >= group_size) continue;
    missing_names.insert(voter.node.name());
    ++missing_counts_by_domain[voter.failure_domain];
    (voter.has_stable_domain ? stable_domains : unstable_domains).insert(voter.failure_domain);
  }
  const int lost_domain_count =
      static_cast<int>(stable_domains.size()) +
      std::min(static_cast<int>(unstable_domains.size()), unstable_domain_count);
  const DomainSizes& sizes = bounds_[unstable_domain_count].min_domain_sizes;
  const int domain_count = static_cast<int>(sizes.size());
  // However many voters a domain has, a group has only its share of them.
  const int max_share = group_size - count_surviving_members(sizes, group_size, 1);
  int missing_count = 0;
  for (const auto& [domain, count] : missing_counts_by_domain) {
    missing_count += std::min(count, max_share);
  }
  missing_count = std::min(missing_count, static_cast<int>(missing_names.size()));
  const int answer_count = std::max(group_size - missing_count,
                                    count_surviving_members(sizes, group_size, lost_domain_count));
  const int margin = 2 * answer_count - group_size;
  // This is the condition on which choose_group_size exceeds one member per domain.
  const bool is_tolerated =
      group_size > domain_count && lost_domain_count <= count_tolerated_domains(domain_count);
  return is_tolerated ? std::max(margin, 2) : margin;
}

}  // namespace parareal
