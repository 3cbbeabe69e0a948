#include "common/run_id.h"

#include "common/digest.h"

namespace parareal {

std::string compute_run_id(std::string_view request_id) {
  return format_hex(compute_digest(request_id).substr(0, 8));
}

}  // namespace parareal
