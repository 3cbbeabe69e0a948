// A protobuf message with a string that is not UTF-8 cannot be parsed.
#pragma once

#include <string>
#include <string_view>

namespace parareal {

bool is_valid_utf8(std::string_view text);
// Returns valid UTF-8 unchanged. In other text, each byte above 127 becomes an escape like \xe4.
std::string escape_invalid_utf8(std::string_view text);

}  // namespace parareal
