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

}  // namespace parareal
