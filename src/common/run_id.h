// The ID of the run that a request ID names.
#pragma once

#include <string>
#include <string_view>

namespace parareal {

// 16 lowercase hexadecimal digits.
std::string compute_run_id(std::string_view request_id);

}  // namespace parareal
