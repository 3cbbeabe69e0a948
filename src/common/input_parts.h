// An input that exceeds one blob is split along its first axis into parts, each an input of its
// own. Part 0 has the input's name, and part N > 0 is named NAME.partN.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace parareal {

// A part holds as many whole records as fit in this count, and at least one.
inline constexpr int64_t kPartValueCount = int64_t{1} << 21;
inline constexpr int64_t kMaxSplitValueCount = int64_t{1} << 27;
// Of one job: six split inputs, whose parts are more than half full.
inline constexpr int64_t kMaxLaterPartCount = 6 * (2 * kMaxSplitValueCount / kPartValueCount);
inline constexpr std::string_view kPartSeparator = ".part";
// The end of the refusal of a job by a node that lacks one of its inputs.
inline constexpr std::string_view kMissingInputDescription = "was not uploaded to this node";

inline std::string format_part_name(std::string name, size_t part_index) {
  if (part_index > 0) name.append(kPartSeparator).append(std::to_string(part_index));
  return name;
}

// Returns `name` without its suffix .partN, if it has one.
inline std::string_view remove_part_suffix(std::string_view name) {
  const std::string_view prefix = name.substr(0, name.find_last_not_of("0123456789") + 1);
  if (prefix.size() == name.size() || !prefix.ends_with(kPartSeparator)) return name;
  return prefix.substr(0, prefix.size() - kPartSeparator.size());
}

inline bool is_later_part(std::string_view name) { return remove_part_suffix(name) != name; }

}  // namespace parareal
