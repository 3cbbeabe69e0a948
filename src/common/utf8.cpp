#include "common/utf8.h"

#include <fmt/format.h>

#include <boost/locale/encoding_utf.hpp>

namespace parareal {

bool is_valid_utf8(std::string_view text) {
  // The conversion skips invalid sequences.
  return boost::locale::conv::utf_to_utf<char>(std::string(text)) == text;
}

std::string escape_invalid_utf8(std::string_view text) {
  if (is_valid_utf8(text)) return std::string(text);
  std::string escaped_text;
  for (const char character : text) {
    const auto byte = static_cast<unsigned char>(character);
    escaped_text += byte < 0x80 ? std::string(1, character) : fmt::format("\\x{:02x}", byte);
  }
  return escaped_text;
}

}  // namespace parareal
