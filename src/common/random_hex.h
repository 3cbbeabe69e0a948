#pragma once

#include <string>

namespace parareal {

// Returns `byte_count` cryptographically secure random bytes, as lower-case hexadecimal digits.
std::string generate_random_hex(int byte_count);

}  // namespace parareal
