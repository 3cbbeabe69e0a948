#include "protocol/requests/mode_request.h"

#include "protocol/core/failure.h"
#include "protocol/requests/mode_outcome.h"

namespace parareal {

NodeNames list_node_names(const pb::ClientRequest::SetNodeMode& request) {
  NodeNames names(request.additional_node_names().begin(), request.additional_node_names().end());
  names.insert(request.node_name());
  return names;
}

Result<void> check_mode_request(const Membership& membership,
                                const pb::ClientRequest::SetNodeMode& request,
                                bool has_read_majority) {
  const NodeNames names = list_node_names(request);
  for (const std::string& name : names) {
    const pb::Member* member = membership.find(name);
    if (!member) return make_error(ErrorCode::kNotFound, "node {:?} is unknown", name);
    if (request.mode() == pb::NODE_MODE_REMOVED) continue;
    if (member->mode() == pb::NODE_MODE_REMOVED) {
      return make_error(ErrorCode::kConflict, "node {} was removed", name);
    }
    if (has_read_majority && member->is_fenced()) {
      return make_error(ErrorCode::kConflict,
                        "the removal of node {0} can no longer be cancelled; complete it with "
                        "`parareal cluster remove {0}`",
                        name);
    }
  }
  for (const auto& expected : request.expected_versions()) {
    if (!names.contains(expected.node_name())) {
      return make_error(ErrorCode::kInvalidArgument,
                        "expected_mode_versions has the key {:?}; expected only nodes that the "
                        "request changes",
                        expected.node_name());
    }
    const pb::Member& member = *membership.find(expected.node_name());
    // Those are the steps of a removal itself, which must be safe to repeat.
    if (request.mode() == pb::NODE_MODE_REMOVED &&
        (member.is_fenced() || member.mode() == pb::NODE_MODE_REMOVED)) {
      continue;
    }
    if (member.mode_version() > expected.mode_version() ||
        (has_read_majority && member.mode_version() != expected.mode_version())) {
      return make_error(ErrorCode::kConflict,
                        "{}node {} was resumed or drained, and has mode_version={}; expected {}",
                        kVersionMismatchPrefix, member.name(), member.mode_version(),
                        expected.mode_version());
    }
  }
  return {};
}

pb::ClientResponse make_mode_error_response(std::string_view prefix, const Error& error) {
  return make_error_response(make_error(error.code, "{}{}", prefix, error.message));
}

}  // namespace parareal
