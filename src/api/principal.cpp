#include "api/principal.h"

#include "job/json_reader.h"

namespace parareal::api {

Result<void> Principal::check_role(pb::TokenRole required_role,
                                   std::string_view description) const {
  if (role >= required_role) return {};
  return make_error(ErrorCode::kPermissionDenied, "token {:?} has role={}, but {} needs role={}",
                    token_name, get_choice_name(kTokenRoleNames, role), description,
                    get_choice_name(kTokenRoleNames, required_role));
}

Result<void> Principal::check_owner(const std::string& object_owner,
                                    std::string_view description) const {
  if (role == pb::TOKEN_ROLE_OPERATOR || (role == pb::TOKEN_ROLE_ANALYST && owner == object_owner))
    return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "{} has owner={:?}, but token {:?} has owner={:?}; only its owner or an "
                    "operator may change it",
                    description, object_owner, token_name, owner);
}

}  // namespace parareal::api
