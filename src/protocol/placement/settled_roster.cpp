#include "protocol/placement/settled_roster.h"

#include <algorithm>
#include <set>

#include "protocol/membership/catalog.h"
#include "protocol/placement/placement.h"

namespace parareal {
namespace {

// Bounds the connections that one request opens.
constexpr size_t kMaxAskedNodeCount = 64;

}  // namespace

SettledRoster::SettledRoster(const Membership& membership, MetadataWriter& metadata,
                             const StoredState& stored_state)
    : membership_(membership), metadata_(metadata) {
  // A settled roster is valid only together with a whole catalog.
  if (!stored_state.metadata.contains(kJoinKey)) return;
  for (auto& value : load_messages<pb::SettledRoster>(stored_state, kSettledRosterKey)) {
    set_value(std::move(value));
  }
}

bool SettledRoster::covers_all_retirements() const {
  return is_current() && std::ranges::none_of(value_.entries(), [&](const auto& entry) {
           return membership_.is_retired(entry.node());
         });
}

void SettledRoster::adopt(const pb::SettledRoster& value) {
  if (value.change_count() <= value_.change_count()) return;
  set_value(value);
  metadata_.put(kSettledRosterKey, value_);
}

void SettledRoster::settle_current_roster(const std::vector<pb::RunSummary>& unpublished_runs) {
  pb::SettledRoster value;
  value.set_has_version_2_groups(true);
  value.set_roster_hash(membership_.get_roster_hash());
  value.set_change_count(membership_.count_roster_changes());
  for (const pb::Member* member : membership_.get_roster()) {
    pb::SettledRoster::Entry& entry = *value.add_entries();
    *entry.mutable_node() = make_reference(*member);
    entry.set_failure_domain(member->process().failure_domain());
  }
  value.mutable_unpublished_runs()->Add(unpublished_runs.begin(), unpublished_runs.end());
  set_value(std::move(value));
  metadata_.put(kSettledRosterKey, value_);
}

std::vector<Quorum::Voter> SettledRoster::get_voters() const {
  std::vector<Quorum::Voter> voters;
  std::set<const pb::Member*> stable_members;
  for (const pb::SettledRoster::Entry& entry : value_.entries()) {
    const pb::Member* member = membership_.find(entry.node().name());
    const bool is_stable = member && member->mode() != pb::NODE_MODE_REMOVED &&
                           member->process().disk_id() == entry.node().disk_id() &&
                           member->process().failure_domain() == entry.failure_domain();
    if (is_stable) stable_members.insert(member);
    voters.push_back({entry.node(), entry.failure_domain(), is_stable});
  }
  for (const pb::Member* member : membership_.get_roster()) {
    if (stable_members.contains(member)) continue;
    voters.push_back({make_reference(*member), member->process().failure_domain(),
                      /*is_stable=*/false});
  }
  return voters;
}

Quorum SettledRoster::make_quorum(std::vector<Quorum::Voter> voters) const {
  return {membership_,
          std::move(voters),
          {.includes_version_1_groups = !value_.has_version_2_groups()}};
}

Result<CreationQuorum> SettledRoster::make_creation_quorum(const std::string& run_id) const {
  Quorum group_quorum = make_quorum(get_voters());
  group_quorum.select_voters(run_id);
  if (const size_t count = group_quorum.get_voters().size(); count > kMaxAskedNodeCount) {
    return make_error(ErrorCode::kUnavailable,
                      "run_id={} has {} possible voters, because many nodes have joined and the "
                      "roster has not settled; expected at most {}. If this lasts, restart or "
                      "remove the nodes that are down",
                      run_id, count, kMaxAskedNodeCount);
  }
  CreationQuorum quorum(run_id);
  quorum.add_quorum(std::move(group_quorum));
  for (const pb::RunSummary& summary : value_.unpublished_runs()) {
    if (summary.run_id() == run_id) quorum.add_quorum({membership_, summary});
  }
  return quorum;
}

void SettledRoster::set_value(pb::SettledRoster value) {
  value_ = std::move(value);
  contains_self_ = std::ranges::any_of(value_.entries(), [&](const auto& entry) {
    return is_same_disk(entry.node(), membership_.get_self_reference());
  });
}

}  // namespace parareal
