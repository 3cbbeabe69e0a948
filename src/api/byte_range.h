// The Range header of a request for a blob (RFC 9110, section 14).
#pragma once

#include <cstddef>
#include <optional>
#include <string_view>

namespace parareal::api {

struct ByteRange {
  size_t offset_bytes = 0;
  size_t size_bytes = 0;  // 0 if the range is not satisfiable.

  bool operator==(const ByteRange&) const = default;
};

// Returns nothing unless `header` is one valid range of bytes. The whole content is then sent.
std::optional<ByteRange> parse_byte_range(std::string_view header, size_t content_size_bytes);

}  // namespace parareal::api
