#include "daemon/member_file.h"

#include <fmt/ranges.h>

#include <iterator>
#include <sstream>
#include <string_view>

#include "common/atomic_file.h"
#include "common/digest.h"
#include "common/file.h"

namespace parareal {
namespace {

constexpr size_t kMaxMemberFileSizeBytes = size_t{4} << 20;
constexpr std::string_view kVersion1Header = "parareal-members/1";

std::string format_header(const std::vector<std::string>& addresses) {
  return "parareal-members/2:" +
         format_hex(compute_digest(fmt::to_string(fmt::join(addresses, "\n"))));
}

}  // namespace

Result<std::vector<std::string>> read_member_file(const std::filesystem::path& path) {
  const Result<std::string> text = read_file(path, kMaxMemberFileSizeBytes);
  if (!text && text.error().code == ErrorCode::kNotFound) return std::vector<std::string>();
  RETURN_IF_ERROR(text);
  std::istringstream stream(*text);
  std::string header;
  stream >> header;
  const std::vector<std::string> addresses(std::istream_iterator<std::string>(stream), {});
  if (header == kVersion1Header || header == format_header(addresses)) return addresses;
  return make_error(ErrorCode::kDataLoss,
                    "{} is damaged or of a later version: it starts with {:?}; expected {:?}",
                    path.string(), header.substr(0, 100), format_header(addresses));
}

Result<void> write_member_file(const std::filesystem::path& path,
                               const std::vector<std::string>& addresses) {
  return replace_file(
      path, fmt::format("{}\n{}\n", format_header(addresses), fmt::join(addresses, "\n")));
}

}  // namespace parareal
