// The nodes of a SetNodeMode request, and the conditions under which it may change them.
#pragma once

#include "protocol/requests/mode_round.h"

namespace parareal {

NodeNames list_node_names(const pb::ClientRequest::SetNodeMode& request);

// Checks the request against this node's roster. Unless `has_read_majority`, that may be behind the
// expected versions.
Result<void> check_mode_request(const Membership& membership,
                                const pb::ClientRequest::SetNodeMode& request,
                                bool has_read_majority);

// `prefix` is one of mode_outcome.h, or empty.
pb::ClientResponse make_mode_error_response(std::string_view prefix, const Error& error);

}  // namespace parareal
