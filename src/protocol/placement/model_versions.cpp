#include "protocol/placement/model_versions.h"

#include "protocol/core/failure.h"
#include "protocol/placement/placement.h"

namespace parareal {

std::optional<pb::Failure> find_version_failure(const Membership& membership,
                                                const pb::Problem& problem) {
  const std::string required_id = get_model_id(problem);
  std::string other_id;
  for (const pb::Member* member : membership.get_roster()) {
    if (membership.needs_replacement(make_reference(*member))) continue;
    for (const std::string& model_id : member->process().models()) {
      if (model_id == required_id) return std::nullopt;
      if (has_model_name(model_id, problem.model().name()) && membership.is_alive(member->name())) {
        other_id = model_id;
      }
    }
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
    return make_error(ErrorCode::kConflict,
                      "the files of model.name={:?} changed after the nodes started; restart the "
                      "nodes to run model_id={}",
                      name, required_id);
  }
  const std::string prefix =
      required_id.substr(0, required_id.rfind(kFileDigestPrefix)) + kFileDigestPrefix;
  int equal_count = 0;
  std::vector<std::string> other_names;
  for (const pb::Member* member : membership.get_roster()) {
    for (const std::string& model_id : member->process().models()) {
      if (model_id == required_id) {
        ++equal_count;
      } else if (model_id.starts_with(prefix) && membership.is_alive(member->name())) {
        other_names.push_back(member->name());
      }
    }
  }
  if (other_names.empty() || equal_count > std::ssize(other_names)) return {};
  return make_error(
      ErrorCode::kConflict,
      "{0} of {1} nodes, such as {2}, have other files for model.name=\"{3}\"; install "
      "identical files or, for separate builds of one source, an identical file "
      "{3}.build-id beside them, and restart the nodes",
      other_names.size(), other_names.size() + equal_count, other_names.front(), name);
}

}  // namespace parareal
