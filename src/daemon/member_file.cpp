#include "daemon/member_file.h"

#include <fmt/ranges.h>

#include <iterator>
#include <sstream>
#include <string_view>

#include "common/atomic_file.h"
#include "common/file.h"

namespace parareal {
namespace {

constexpr size_t kMaxMemberFileSizeBytes = size_t{4} << 20;
constexpr std::string_view kHeader = "parareal-members/1";

}  // namespace

Result<std::vector<std::string>> read_member_file(const std::filesystem::path& path) {
  const Result<std::string> text = read_file(path, kMaxMemberFileSizeBytes);
  if (!text && text.error().code == ErrorCode::kNotFound) return std::vector<std::string>();
  RETURN_IF_ERROR(text);
  std::istringstream stream(*text);
  std::string header;
  stream >> header;
  if (header != kHeader) {
    return make_error(ErrorCode::kInvalidArgument, "{} starts with \"{:.40}\"; expected \"{}\"",
                      path.string(), header, kHeader);
  }
  return std::vector<std::string>(std::istream_iterator<std::string>(stream), {});
}

Result<void> write_member_file(const std::filesystem::path& path,
                               const std::vector<std::string>& addresses) {
  return replace_file(path, fmt::format("{}\n{}\n", kHeader, fmt::join(addresses, "\n")));
}

}  // namespace parareal
