#include "common/cluster_id.h"

#include <charconv>
#include <memory>
#include <random>

namespace parareal {

ClusterId generate_cluster_id() {
  std::random_device device;
  return std::uniform_int_distribution<ClusterId>(1)(device);
}

std::string format_cluster_id(ClusterId cluster_id) { return fmt::format("{:016x}", cluster_id); }

Result<ClusterId> parse_cluster_id(std::string_view text) {
  ClusterId cluster_id = 0;
  const char* end = std::to_address(text.end());
  if (text.size() == 2 * sizeof(ClusterId) &&
      std::from_chars(std::to_address(text.begin()), end, cluster_id, 16).ptr == end &&
      cluster_id != 0) {
    return cluster_id;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "cluster_id={:?} is invalid; expected 16 hexadecimal digits, not all 0",
                    text.substr(0, 100));
}

}  // namespace parareal
