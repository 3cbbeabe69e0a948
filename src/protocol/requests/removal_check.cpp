#include "protocol/requests/removal_check.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <vector>

#include "protocol/requests/departure.h"
#include "protocol/requests/request_router.h"

namespace parareal {
namespace {

Quorum make_quorum(const NodeContext& context, const std::vector<pb::NodeReference>& nodes) {
  Quorum quorum = context.settled_roster.make_quorum(context.settled_roster.get_voters());
  for (const pb::NodeReference& node : nodes) quorum.add_answer(node, /*is_caught_up=*/true);
  return quorum;
}

}  // namespace

Result<void> check_silent_removal_quorum(const NodeContext& context, const NodeNames& leaving_names,
                                         const ModeAnswers& answers) {
  // Nodes that were removed one after another can be a majority of an outdated roster.
  const int64_t unfenced_count = std::ranges::count_if(answers.nodes, [&](const auto& node) {
    return !context.membership.find(node.name())->is_fenced();
  });
  if (2 * unfenced_count > std::ssize(context.membership.get_roster()) &&
      make_quorum(context, answers.nodes).covers_creations()) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable,
                    "{} cannot be removed, since the nodes that do not answer could create runs by "
                    "themselves; expected a majority of every run's record holders. {}",
                    fmt::join(leaving_names, ", "), kRecoveryAdvice);
}

Result<void> check_holder_majorities(NodeContext& context, const NodeNames& leaving_names,
                                     const ModeAnswers& answers) {
  const Membership& membership = context.membership;
  std::set<std::string> run_ids;
  const auto check_run = [&](const pb::RunSummary& summary) {
    if (!has_leaving_holder(membership, summary, leaving_names)) return;
    const int64_t live_count = std::ranges::count_if(summary.holders(), [&](const auto& holder) {
      return membership.is_alive(holder) && !leaving_names.contains(holder.name());
    });
    if (2 * live_count <= summary.holders_size()) run_ids.insert(summary.run_id());
  };
  for (const auto& [run_id, summary] : context.catalog.get_table().get_entries())
    check_run(summary);
  for (const pb::RunSummary& summary : answers.unpublished_runs) {
    if (!context.catalog.find(summary.run_id())) check_run(summary);
  }
  if (run_ids.empty()) return {};
  return make_error(
      ErrorCode::kUnavailable,
      "{} cannot be removed, since too few record holders of {} are alive; expected a "
      "majority. {}",
      fmt::join(leaving_names, ", "), format_run_ids(run_ids), kRecoveryAdvice);
}

Result<void> check_running_removal_quorum(const NodeContext& context,
                                          const NodeNames& leaving_names,
                                          const ModeAnswers& answers) {
  NodeNames absent_names;
  for (const pb::Member* member : context.membership.get_roster()) {
    absent_names.insert(member->name());
  }
  std::vector<pb::NodeReference> remaining_nodes;
  for (const pb::NodeReference& node : answers.nodes) {
    absent_names.erase(node.name());
    if (!leaving_names.contains(node.name()) &&
        context.membership.find(node.name())->mode() == pb::NODE_MODE_ACTIVE) {
      remaining_nodes.push_back(node);
    }
  }
  for (const std::string& name : leaving_names) {
    if (!absent_names.contains(name)) continue;
    return make_error(ErrorCode::kUnavailable,
                      "node {} did not answer, and does not count as dead yet; repeat the request",
                      name);
  }
  if (remaining_nodes.size() > absent_names.size() &&
      (absent_names.empty() || make_quorum(context, remaining_nodes).is_met())) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable, "without {}, the active nodes would lack a quorum. {}",
                    fmt::join(leaving_names, ", "),
                    absent_names.empty()
                        ? "First resume a node"
                        : fmt::format("First restart or reconnect these nodes or, if they are "
                                      "permanently lost, remove them: {}",
                                      fmt::join(absent_names, " ")));
}

Result<void> check_remaining_domains(NodeContext& context, const NodeNames& leaving_names) {
  std::set<std::string_view> domains;
  for (const pb::Member* member : context.membership.get_roster()) {
    if (member->mode() == pb::NODE_MODE_ACTIVE && !leaving_names.contains(member->name())) {
      domains.insert(member->process().failure_domain());
    }
  }
  if (domains.size() >= kRequiredCopyCount) return {};
  std::set<std::string> run_ids;
  for (const auto& [run_id, summary] : context.catalog.get_table().get_entries()) {
    if (has_leaving_holder(context.membership, summary, leaving_names)) run_ids.insert(run_id);
  }
  if (run_ids.empty()) return {};
  return make_error(
      ErrorCode::kConflict,
      "without {}, the active nodes would be in {} failure domains; expected {} for "
      "the copies of {}. Add or resume a node in another domain, or delete these runs",
      fmt::join(leaving_names, ", "), domains.size(), kRequiredCopyCount, format_run_ids(run_ids));
}

}  // namespace parareal
