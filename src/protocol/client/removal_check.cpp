#include "protocol/client/removal_check.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <vector>

#include "protocol/client/mode_outcome.h"

namespace parareal {
namespace {

// The disks of a group that are not retired, as a removal divides them.
struct GroupSplit {
  std::vector<std::string> leaving_names;
  bool has_live_leaving_node = false;
  int remaining_count = 0;
  std::vector<std::string> absent_names;  // Of the remaining ones.

  void add_node(const Membership& membership, const pb::NodeReference& node, bool is_leaving) {
    if (membership.is_retired(node)) return;
    if (is_leaving) {
      leaving_names.push_back(node.name());
      has_live_leaving_node |= membership.is_alive(node);
    } else {
      ++remaining_count;
      if (!membership.is_alive(node)) absent_names.push_back(node.name());
    }
  }
};

Error make_absence_error(const GroupSplit& group, const std::string& subject) {
  return make_error(ErrorCode::kUnavailable, "without {}, {} would lack a quorum. {}{}",
                    fmt::join(group.leaving_names, ", "), subject, kAbsentNodesAdvice,
                    fmt::join(group.absent_names, " "));
}

// Whether a record that only `holder_names` have may get another holder without an operator.
bool may_gain_holder(const Membership& membership, const std::vector<std::string>& holder_names) {
  std::set<std::string> holder_domains;
  for (const std::string& name : holder_names) {
    if (membership.find(name)->mode() == pb::NODE_MODE_DRAINING) return true;
    holder_domains.insert(membership.get_failure_domain(name));
  }
  return std::ranges::any_of(membership.get_roster(), [&](const pb::Member* member) {
    return member->mode() == pb::NODE_MODE_ACTIVE &&
           !holder_domains.contains(member->process().failure_domain());
  });
}

Result<void> check_record(const Membership& membership, const pb::RunSummary& summary,
                          const std::set<std::string>& leaving_names, bool are_nodes_lost) {
  GroupSplit holders;
  for (const pb::NodeReference& holder : summary.holders()) {
    holders.add_node(membership, holder, leaving_names.contains(holder.name()));
  }
  if (holders.remaining_count == 0 && !holders.leaving_names.empty() &&
      (holders.has_live_leaving_node || !are_nodes_lost)) {
    if (holders.has_live_leaving_node && may_gain_holder(membership, holders.leaving_names)) {
      return make_error(ErrorCode::kUnavailable,
                        "the only record of run {} is on {}. Repeat the removal once it is "
                        "copied. That needs disk space, and may need absent nodes to be restarted "
                        "or, if they are permanently lost, removed",
                        summary.run_id(), fmt::join(holders.leaving_names, ", "));
    }
    // A node that was just lost soon counts as dead.
    return make_error(
        are_nodes_lost ? ErrorCode::kUnavailable : ErrorCode::kConflict,
        "the only record of run {} is on {}. {}", summary.run_id(),
        fmt::join(holders.leaving_names, ", "),
        holders.has_live_leaving_node
            ? "Drain it first, which needs active nodes in two failure domains"
            : "Restart and drain a holder, or lose the run with permanently_lost=true");
  }
  if (!holders.has_live_leaving_node) return {};
  const int64_t live_count = holders.remaining_count - std::ssize(holders.absent_names);
  if (!holders.absent_names.empty() && 2 * live_count <= summary.holders_size()) {
    return make_absence_error(holders, "run " + summary.run_id());
  }
  // The run would meet the condition of may_have_lost_outcome.
  if (summary.state() == pb::RUN_STATE_RUNNING &&
      2 * holders.remaining_count < summary.holders_size()) {
    return make_error(
        ErrorCode::kUnavailable,
        "without {}, the active run {} would keep only {} of its {} holders, and fail. "
        "Remove one node at a time, once the earlier ones are replaced",
        fmt::join(holders.leaving_names, ", "), summary.run_id(), holders.remaining_count,
        summary.holders_size());
  }
  return {};
}

// Without a quorum of the settled roster, no run is created and no later roster settles. If the
// absent nodes have already broken that quorum, the removal is not the cause.
Result<void> check_roster(const NodeContext& context, const std::set<std::string>& leaving_names) {
  const std::vector<Quorum::Voter> voters = context.settled_roster.get_voters();
  Quorum present_quorum = context.settled_roster.make_quorum(voters);
  Quorum remaining_quorum = present_quorum;
  GroupSplit members;
  for (const Quorum::Voter& voter : voters) {
    const bool is_leaving = leaving_names.contains(voter.node.name());
    members.add_node(context.membership, voter.node, is_leaving);
    if (!context.membership.is_alive(voter.node)) continue;
    present_quorum.add_answer(voter.node, /*is_caught_up=*/true);
    if (!is_leaving) remaining_quorum.add_answer(voter.node, /*is_caught_up=*/true);
  }
  if (members.absent_names.empty() || !present_quorum.is_met() || remaining_quorum.is_met()) {
    return {};
  }
  return make_absence_error(members, "submissions");
}

}  // namespace

Result<void> check_removal(NodeContext& context, const std::set<std::string>& leaving_names,
                           bool are_nodes_lost) {
  for (const auto& [run_id, summary] : context.catalog.get_table().get_entries()) {
    if (summary.is_deleted()) continue;
    RETURN_IF_ERROR(check_record(context.membership, summary, leaving_names, are_nodes_lost));
  }
  return check_roster(context, leaving_names);
}

}  // namespace parareal
