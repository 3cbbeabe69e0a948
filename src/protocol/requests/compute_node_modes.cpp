#include "protocol/requests/compute_node_modes.h"

#include "protocol/requests/mode_request.h"

namespace parareal {

void announce_compute_node_modes(NodeContext& context,
                                 const pb::ClientRequest::SetNodeMode& request) {
  const Membership& membership = context.membership;
  for (const std::string& name : list_node_names(request)) {
    if (membership.is_storage_node(name) || !membership.find(name)) continue;
    // The client may ask any of these next.
    pb::Envelope message;
    *message.mutable_rumors()->add_members() = *membership.find(name);
    context.messenger.send(name, message);
    for (const pb::Member* member : membership.get_roster()) {
      if (membership.is_alive(*member)) context.messenger.send(member->name(), message);
    }
  }
}

pb::ClientRequest::SetNodeMode remove_compute_nodes(NodeContext& context,
                                                    const pb::ClientRequest::SetNodeMode& request) {
  Membership& membership = context.membership;
  pb::ClientRequest::SetNodeMode remainder;
  remainder.set_mode(request.mode());
  for (const std::string& name : list_node_names(request)) {
    if (membership.is_storage_node(name)) {
      *(remainder.node_name().empty() ? remainder.mutable_node_name()
                                      : remainder.add_additional_node_names()) = name;
      continue;
    }
    membership.set_mode(name, pb::NODE_MODE_REMOVED);
  }
  announce_compute_node_modes(context, request);
  for (const auto& expected : request.expected_versions()) {
    if (membership.is_storage_node(expected.node_name()))
      *remainder.add_expected_versions() = expected;
  }
  return remainder;
}

}  // namespace parareal
