// Reads a file in blocks, as bytes or as the floating-point values of its declared type.
#pragma once

#include <cstdint>
#include <functional>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "restart/launch_file.h"

namespace parareal::restart {

// Every block but the last has a size that is a multiple of 8, and equal offsets in each file.
Result<void> visit_file_blocks(
    const LaunchFile& file,
    const std::function<Result<void>(std::string_view bytes, int64_t offset)>& visit);
// Returns fewer than `size_bytes` at the end of the file.
Result<std::string> read_file_range(const LaunchFile& file, int64_t offset, size_t size_bytes);

// Both require the type "<f4", "<f8", ">f4" or ">f8".
size_t get_value_size_bytes(std::string_view type);
// Ignores a partial value at the end.
std::vector<double> decode_values(std::string_view bytes, std::string_view type);

}  // namespace parareal::restart
