#include "protocol/placement/model_versions.h"

#include <algorithm>

#include "protocol/core/failure.h"
#include "protocol/placement/failed_nodes.h"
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
  upgraded_problem.mutable_scheme()->set_version(kSchemeVersion);
  return has_model(member, get_model_id(upgraded_problem));
}

std::optional<pb::Failure> find_version_failure(const Membership& membership,
                                                const pb::Problem& problem) {
  const std::string required_id = get_model_id(problem);
  std::string other_id;
  for (const pb::Member* member : membership.get_nodes()) {
    // A draining node may be resumed.
    if (!membership.is_alive(*member) && membership.needs_replacement(make_reference(*member)))
      continue;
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

Result<void> adapt_retried_bundle(const Membership& membership, const std::string& run_id,
                                  pb::Problem& problem) {
  if (awaits_model(membership, problem)) {
    return make_error(ErrorCode::kConflict,
                      "run_id={0} was stored without its model; give it that with `parareal model "
                      "attach {0} PATH` before a retry",
                      run_id);
  }
  if (!problem.model().has_bundle()) return {};
  const auto has_runtime = [](const auto& members, const pb::Problem& candidate) {
    return std::ranges::any_of(members, [&](const pb::Member* member) {
      return has_model(*member, get_model_id(candidate));
    });
  };
  if (has_runtime(membership.get_nodes(), problem)) return {};
  pb::Problem candidate = problem;
  candidate.mutable_model()->mutable_bundle()->set_isolation(
      problem.model().bundle().isolation() == pb::ISOLATION_NONE ? pb::ISOLATION_NAMESPACE
                                                                 : pb::ISOLATION_NONE);
  // A single compute node does not decide, since the others may only be absent.
  if (has_runtime(membership.get_roster(), candidate)) {
    problem = std::move(candidate);
  } else if (!expects_compute_nodes(membership)) {
    return make_error(ErrorCode::kConflict,
                      "no node accepts the model of run_id={}, which needs {}; "
                      "check the nodes' allow_job_code and isolation",
                      run_id, get_bundle_runtime(problem));
  }
  return {};
}

}  // namespace parareal
