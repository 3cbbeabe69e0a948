#include "protocol/placement/model_versions.h"

#include <algorithm>
#include <map>

#include "common/model_errors.h"
#include "protocol/core/failure.h"
#include "protocol/placement/placement.h"
#include "scheme/selection/scheme_parameters.h"

namespace parareal {

bool awaits_model(const Membership& membership, const pb::Problem& problem) {
  return lacks_bundle(problem) &&
         std::ranges::none_of(membership.get_self().process().models(), [&](const auto& model_id) {
           return has_model_name(model_id, problem.model().name());
         });
}

bool runs_fine_solver(const pb::Member& member, const pb::Problem& problem) {
  if (!problem.model().has_bundle()) return false;
  pb::Problem upgraded_problem;
  *upgraded_problem.mutable_model()->mutable_bundle() = problem.model().bundle();
  upgraded_problem.set_cpu_class(problem.cpu_class());
  upgraded_problem.mutable_scheme()->set_version(kSchemeVersion);
  return has_model(member, get_model_id(upgraded_problem));
}

std::optional<pb::Failure> find_version_failure(const Membership& membership,
                                                const pb::Problem& problem) {
  const std::string required_id = get_model_id(problem);
  std::string other_id;
  for (const pb::Member* member : membership.get_roster()) {
    // A draining node may be resumed.
    if (!membership.is_alive(*member) && membership.needs_replacement(make_reference(*member)))
      continue;
    if (std::ranges::count(member->process().incomplete_model_names(), problem.model().name()) > 0)
      return std::nullopt;
    for (const std::string& model_id : member->process().models()) {
      if (model_id == required_id) return std::nullopt;
      if (has_model_name(model_id, problem.model().name()) && membership.is_alive(member->name())) {
        other_id = model_id;
      }
    }
  }
  if (other_id.empty() && problem.scheme().version() != kSchemeVersion &&
      (problem.model().has_bundle() || awaits_model(membership, problem))) {
    other_id = fmt::format("scheme={}", kSchemeVersion);
  }
  if (other_id.empty()) return std::nullopt;
  return make_failure(
      "version_changed",
      fmt::format("the run needs model_id={}, but the nodes have {}; submit the job "
                  "again with a new request ID",
                  required_id, other_id));
}

Result<void> check_model_files(const Membership& membership, const pb::Problem& problem) {
  const std::string required_id = get_model_id(problem);
  const std::string& name = problem.model().name();
  if (find_version_failure(membership, problem)) {
    // The files of the other nodes may be intact.
    return make_error(ErrorCode::kUnavailable,
                      "the files of model.name={:?} {}; restart the nodes to run model_id={}", name,
                      kReplacedModelDescription, required_id);
  }
  // A live node outweighs all dead ones, which only break a tie.
  const Members roster = membership.get_roster();
  std::map<std::string, size_t> weights;
  size_t total_weight = 0;
  size_t node_count = 0;
  std::vector<std::string> other_names;
  for (const pb::Member* member : roster) {
    const auto& model_ids = member->process().models();
    for (const std::string& listed_id : model_ids) {
      if (!has_model_name(listed_id, name)) continue;
      const std::string& model_id =
          std::ranges::count(model_ids, required_id) > 0 ? required_id : listed_id;
      const bool is_alive = membership.is_alive(*member);
      const size_t weight = is_alive ? roster.size() : 1;
      weights[model_id] += weight;
      total_weight += weight;
      ++node_count;
      if (is_alive && model_id != required_id) other_names.push_back(member->name());
      break;  // A node counts once, although it may have several IDs of this name.
    }
  }
  const auto majority = std::ranges::find_if(
      weights, [&](const auto& entry) { return 2 * entry.second > total_weight; });
  if (other_names.empty() || (majority != weights.end() && majority->first == required_id))
    return {};
  return make_error(
      majority == weights.end() ? ErrorCode::kConflict : ErrorCode::kUnavailable,
      "{0} of {1} nodes, such as {2}, have other files for model.name=\"{3}\"; install "
      "identical files or, for separate builds of one source, an identical file "
      "{3}.build-id beside them, and restart the nodes",
      other_names.size(), node_count, other_names.front(), name);
}

}  // namespace parareal
