#include "restart/output_kinds.h"

#include <algorithm>
#include <cstring>
#include <regex>
#include <set>

#include "common/digest.h"

namespace parareal::restart {
namespace {

constexpr size_t kMaxKindCount = 4096;

std::string make_kind_pattern(const std::string& name) {
  static const std::regex kNumber("[0-9]+");
  return std::regex_replace(name, kNumber, "*");
}

uint32_t compute_kind(const LaunchFile& file) {
  uint32_t kind = 0;
  std::memcpy(&kind, compute_digest(make_kind_pattern(file.name)).data(), sizeof(kind));
  return kind;
}

}  // namespace

Result<OutputKinds> list_output_kinds(std::span<const LaunchFile> outputs) {
  std::set<uint32_t> kinds;
  for (const LaunchFile& file : outputs) kinds.insert(compute_kind(file));
  if (kinds.size() <= kMaxKindCount) return OutputKinds(kinds.begin(), kinds.end());
  return make_error(ErrorCode::kInvalidArgument,
                    "model.outputs matches {} names that differ in more than their numbers; "
                    "expected at most {}",
                    kinds.size(), kMaxKindCount);
}

Result<void> check_output_kinds(std::span<const LaunchFile> outputs,
                                const OutputKinds& checked_kinds) {
  for (const LaunchFile& file : outputs) {
    if (checked_kinds.empty() || std::ranges::binary_search(checked_kinds, compute_kind(file)))
      continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "the output {} is unlike those that the split check has compared, so "
                      "restarting may have changed it. Add \"{}\" to model.outputs, which extends "
                      "the check to that file",
                      file.name, make_kind_pattern(file.name));
  }
  return {};
}

}  // namespace parareal::restart
