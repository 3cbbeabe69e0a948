#include "api/byte_range.h"

#include <algorithm>
#include <charconv>

namespace parareal::api {
namespace {

std::optional<size_t> parse_position(std::string_view text) {
  size_t position = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), position);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return position;
}

}  // namespace

std::optional<ByteRange> parse_byte_range(std::string_view header, size_t content_size_bytes) {
  constexpr std::string_view kUnit = "bytes=";
  const size_t hyphen_index = header.find('-');
  if (!header.starts_with(kUnit) || hyphen_index == std::string_view::npos) return std::nullopt;
  const std::string_view first_text = header.substr(kUnit.size(), hyphen_index - kUnit.size());
  const std::string_view last_text = header.substr(hyphen_index + 1);
  const std::optional<size_t> first = parse_position(first_text);
  const std::optional<size_t> last = parse_position(last_text);
  if (first_text.empty() && last) {
    const size_t suffix_size_bytes = std::min(*last, content_size_bytes);
    return ByteRange{content_size_bytes - suffix_size_bytes, suffix_size_bytes};
  }
  if (!first || !(last_text.empty() || last >= first)) return std::nullopt;
  if (*first >= content_size_bytes) return ByteRange{};
  return ByteRange{
      *first, std::min(last.value_or(content_size_bytes), content_size_bytes - 1) - *first + 1};
}

}  // namespace parareal::api
