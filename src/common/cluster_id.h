// The ID that tells a cluster from all others, which may have the same names and credentials.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/result.h"

namespace parareal {

using ClusterId = uint64_t;  // 0 stands for none.

ClusterId generate_cluster_id();
// 16 hexadecimal digits.
std::string format_cluster_id(ClusterId cluster_id);
Result<ClusterId> parse_cluster_id(std::string_view text);

}  // namespace parareal
