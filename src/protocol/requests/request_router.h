// Takes a client's request about one run to a holder of that run's record.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "protocol/context/node_context.h"

namespace parareal {

using ResponseHandler = std::function<void(pb::ClientResponse response)>;

// For errors that absent nodes cause, if there are too many to remove them.
inline constexpr std::string_view kRecoveryAdvice =
    "Restart or reconnect the absent nodes or, if they are permanently lost, stop the others and "
    "run `parareal cluster recover`";

// The error for a run of whose holders too few answer. It names them.
pb::ClientResponse make_unavailable_response(const Membership& membership,
                                             const pb::RunSummary& summary);

// `handler` runs once, perhaps before the function returns.
void route_request(NodeContext& context, const std::string& run_id,
                   const pb::ClientRequest& request, ResponseHandler handler);

// Whether `response` of route_request only says that too few nodes have denied an ID that the
// catalog lacks. A bare majority can still decide its creation, which finds any existing record.
bool is_undeniable_id(const NodeContext& context, const std::string& run_id,
                      const pb::ClientResponse& response);

// As route_request, for a run whose register `decided` the holders may not have learned yet.
void route_request(NodeContext& context, const pb::Register& decided,
                   const pb::ClientRequest& request, ResponseHandler handler);

}  // namespace parareal
