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
constexpr std::string_view kVersion3Prefix = "parareal-members/3:";

std::string format_header(const MemberList& member_list) {
  const std::string addresses = fmt::to_string(fmt::join(member_list.addresses, "\n"));
  if (member_list.cluster_ids.empty()) {
    return "parareal-members/2:" + format_hex(compute_digest(addresses));
  }
  const std::string cluster_ids = fmt::format("{:x}:", fmt::join(member_list.cluster_ids, ","));
  return fmt::format("{}{}{}", kVersion3Prefix, cluster_ids,
                     format_hex(compute_digest(cluster_ids + addresses)));
}

std::vector<uint64_t> parse_cluster_ids(const std::string& header) {
  std::vector<uint64_t> cluster_ids;
  if (!header.starts_with(kVersion3Prefix)) return cluster_ids;
  std::istringstream stream(header.substr(kVersion3Prefix.size()));
  for (char separator = ','; stream && separator == ',';) {
    stream >> std::hex >> cluster_ids.emplace_back() >> separator;
  }
  return cluster_ids;
}

}  // namespace

Result<MemberList> read_member_file(const std::filesystem::path& path) {
  const Result<std::string> text = read_file(path, kMaxMemberFileSizeBytes);
  if (!text && text.error().code == ErrorCode::kNotFound) return MemberList();
  RETURN_IF_ERROR(text);
  std::istringstream stream(*text);
  std::string header;
  stream >> header;
  const MemberList member_list{{std::istream_iterator<std::string>(stream), {}},
                               parse_cluster_ids(header)};
  if (header == kVersion1Header || header == format_header(member_list)) return member_list;
  return make_error(ErrorCode::kDataLoss,
                    "{} is damaged or of a later version: it starts with {:?}; expected {:?}",
                    path.string(), header.substr(0, 100),
                    format_header(member_list).substr(0, 100));
}

Result<void> write_member_file(const std::filesystem::path& path, const MemberList& member_list) {
  return replace_file(path, fmt::format("{}\n{}\n", format_header(member_list),
                                        fmt::join(member_list.addresses, "\n")));
}

}  // namespace parareal
