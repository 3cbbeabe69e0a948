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

// Passes on the generation of `name`, if that has no data set, or one that `principal` may change.
void authorize_import(Backend& backend, const Principal& principal, const std::string& name,
                      const Callback<int>& callback);

}  // namespace parareal::api
