// The ID of the run that a request ID names.
#pragma once

#include <string>
#include <string_view>

namespace parareal {

// 16 lowercase hexadecimal digits.
std::string compute_run_id(std::string_view request_id);

// The default request ID of a run's retry, which makes `retry` safe to repeat.
inline std::string format_retry_request_id(const std::string& run_id) { return "retry/" + run_id; }

}  // namespace parareal
