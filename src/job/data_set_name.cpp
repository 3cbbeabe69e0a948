#include "job/data_set_name.h"

#include <algorithm>
#include <cctype>

#include "common/data_set_limits.h"

namespace parareal {

bool is_data_set_id(std::string_view text) {
  return text.size() == 16 && text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

Result<void> check_data_set_name(std::string_view name, std::string_view kind) {
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '.' || character == '_' || character == '-';
  };
  if (!name.empty() && name.size() <= kMaxDataSetNameSizeBytes && name.find_first_of("._-") != 0 &&
      std::ranges::all_of(name, is_allowed) && !is_data_set_id(name)) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the {} name {:?} is invalid; expected 1 to {} letters, digits, '.', '_' "
                    "and '-' that begin with a letter or digit, and are not 16 hexadecimal digits",
                    kind, name.substr(0, kMaxDataSetNameSizeBytes + 1), kMaxDataSetNameSizeBytes);
}

}  // namespace parareal
