// What a route requires of the principal of a request.
#pragma once

#include "api/message.h"

namespace parareal::api {

enum class Access {
  kPublic,
  kViewer,
  kAnalyst,
  // An operator, or the analyst who owns the object in the path parameter run_id or data_set.
  kOwner,
  kOperator,
};

// Passes `request` on if its principal has `access`. With kOwner, it replaces a data set's name by
// the ID that it has checked. `operation` names the route in errors.
void authorize_request(Backend& backend, Access access, std::string_view operation, Request request,
                       const Callback<Request>& callback);

// Passes on the ID of the data set with that name or ID, if `principal` may change it.
void authorize_data_set(Backend& backend, const Principal& principal, const std::string& key,
                        const Callback<std::string>& callback);

}  // namespace parareal::api
