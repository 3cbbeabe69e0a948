// The parts of a failed mode change's error message that clients recognize.
#pragma once

#include <string_view>

namespace parareal {

inline constexpr std::string_view kUnchangedModePrefix = "no mode was changed by this request: ";
// The answering node has set the mode, and gossip will spread it.
inline constexpr std::string_view kUncertainModePrefix = "the change may still take effect: ";
// Precedes DepartureStatus.remaining_count. A repeated request to the same node continues the
// check.
inline constexpr std::string_view kPendingRemovalPrefix = "the removal awaits ";
// Ends the obstacle of a drain or removal whose count cannot change until a transfer has ended.
inline constexpr std::string_view kAdvancingCopySuffix = ". A copy is in progress";
inline constexpr std::string_view kVersionMismatchPrefix = "expected_mode_versions is outdated: ";

}  // namespace parareal
