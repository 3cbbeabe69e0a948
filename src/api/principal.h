// Who has sent a request.
#pragma once

#include <array>
#include <string>
#include <string_view>

#include "common/result.h"
#include "protocol/data_set.pb.h"

namespace parareal::api {

// Indexed by pb::TokenRole. Each role includes the earlier ones.
inline constexpr std::array<std::string_view, 3> kTokenRoleNames{"viewer", "analyst", "operator"};

struct Principal {
  pb::TokenRole role = pb::TOKEN_ROLE_VIEWER;
  // Both are empty for the cluster's own token.
  std::string token_name{};
  std::string owner{};

  // The owner of what this principal creates. Only the cluster's token may choose it.
  std::string assign_owner(const std::string& requested_owner) const {
    return token_name.empty() ? requested_owner : owner;
  }
  // Both fail with kPermissionDenied. `description` names the operation or object.
  Result<void> check_role(pb::TokenRole required_role, std::string_view description) const;
  Result<void> check_owner(const std::string& object_owner, std::string_view description) const;
};

}  // namespace parareal::api
