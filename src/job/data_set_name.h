// The names and IDs of data sets.
#pragma once

#include <string_view>

#include "common/result.h"

namespace parareal {

// Whether `text` has 16 lowercase hexadecimal digits.
bool is_data_set_id(std::string_view text);

// A valid name is no ID, and needs no escaping in a URL.
// Tokens have the same names. `kind` appears in the error.
Result<void> check_data_set_name(std::string_view name, std::string_view kind = "data set");

}  // namespace parareal
