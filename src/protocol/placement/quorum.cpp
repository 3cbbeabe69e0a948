#include "protocol/placement/quorum.h"

#include <algorithm>
#include <set>
#include <utility>

#include "common/limits.h"
#include "protocol/core/hashing.h"

namespace parareal {

Quorum::Quorum(const Membership& membership, const pb::RunSummary& summary)
    : Quorum(membership, {}, summary.holders_size()) {
  for (const pb::NodeReference& holder : summary.holders()) {
    voters_.push_back({holder, /*failure_domain=*/holder.name()});
  }
}

void Quorum::select_voters(const std::string& run_id) {
  std::vector<Voter> candidates = std::exchange(voters_, {});
  sort_by_rendezvous_hash(candidates, run_id,
                          [](const Voter& voter) -> const auto& { return voter.node.name(); });
  std::set<std::string> stable_domains;
  for (Voter& voter : candidates) {
    if (std::ssize(stable_domains) == max_group_size_) break;
    if (stable_domains.contains(voter.failure_domain)) continue;
    if (voter.is_stable) stable_domains.insert(voter.failure_domain);
    voters_.push_back(std::move(voter));
  }
}

void Quorum::add_answer(const pb::NodeReference& node, bool is_caught_up) {
  for (Voter& voter : voters_) {
    if (!is_same_disk(voter.node, node)) continue;
    voter.has_answered = true;
    voter.is_caught_up = is_caught_up;
  }
}

bool Quorum::is_met() const {
  // A catch-up can miss a creation that is not yet published. A holder's replica then catches up on
  // its own, but in a larger group two majorities may share only a voter that is no holder.
  const Group group = find_worst_group(&Voter::is_caught_up);
  return (group.size <= kMaxRecordHolderCount && group.margin >= 1) || tolerates_old_disk();
}

bool Quorum::tolerates_old_disk() const {
  return find_worst_group(&Voter::has_answered).margin >= 2 ||
         std::ranges::all_of(voters_, [&](const Voter& voter) {
           return voter.has_answered || membership_->is_retired(voter.node);
         });
}

Quorum::Group Quorum::find_worst_group(bool Voter::* is_counted) const {
  // The worst roster has every missing voter, and of the others only the stable ones.
  std::set<std::string_view> domains;
  std::set<std::string_view> missing_domains;
  for (const Voter& voter : voters_) {
    if (!(voter.*is_counted)) missing_domains.insert(voter.failure_domain);
    if (!(voter.*is_counted) || voter.is_stable) domains.insert(voter.failure_domain);
  }
  const int size = std::min(static_cast<int>(domains.size()), max_group_size_);
  return {.size = size, .margin = size - 2 * static_cast<int>(missing_domains.size())};
}

}  // namespace parareal
