#include "restart/binary_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "common/file.h"

namespace parareal::restart {
namespace {

constexpr size_t kBlockSizeBytes = size_t{1} << 20;

template <typename Value, boost::endian::order kOrder>
std::vector<double> decode_as(std::string_view bytes) {
  std::vector<double> values(bytes.size() / sizeof(Value));
  const auto* data = reinterpret_cast<const unsigned char*>(bytes.data());
  for (size_t index = 0; index < values.size(); ++index) {
    values[index] =
        boost::endian::endian_load<Value, sizeof(Value), kOrder>(data + index * sizeof(Value));
  }
  return values;
}

}  // namespace

Result<std::string> read_file_range(const LaunchFile& file, int64_t offset, size_t size_bytes) {
  const Result<FileDescriptor> descriptor = open_file(file.path, O_RDONLY | O_NOFOLLOW);
  RETURN_IF_ERROR(descriptor);
  const off_t file_size_bytes = lseek(descriptor->get(), 0, SEEK_END);
  std::string bytes(std::min<size_t>(size_bytes, std::max<off_t>(file_size_bytes - offset, 0)), 0);
  if (file_size_bytes < 0 || lseek(descriptor->get(), offset, SEEK_SET) < 0 ||
      !read_exactly(descriptor->get(), std::as_writable_bytes(std::span(bytes)))) {
    return make_errno_error("read", file.path);
  }
  return bytes;
}

Result<void> visit_file_blocks(
    const LaunchFile& file,
    const std::function<Result<void>(std::string_view bytes, int64_t offset)>& visit) {
  for (int64_t offset = 0;; offset += kBlockSizeBytes) {
    const Result<std::string> bytes = read_file_range(file, offset, kBlockSizeBytes);
    RETURN_IF_ERROR(bytes);
    if (bytes->empty()) return {};
    RETURN_IF_ERROR(visit(*bytes, offset));
  }
}

size_t get_value_size_bytes(std::string_view type) { return type.ends_with('4') ? 4 : 8; }

std::vector<double> decode_values(std::string_view bytes, std::string_view type) {
  using boost::endian::order;
  if (type == "<f4") return decode_as<float, order::little>(bytes);
  if (type == ">f4") return decode_as<float, order::big>(bytes);
  if (type == "<f8") return decode_as<double, order::little>(bytes);
  return decode_as<double, order::big>(bytes);
}

}  // namespace parareal::restart
