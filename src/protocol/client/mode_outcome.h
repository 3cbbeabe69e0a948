// The parts of a failed mode change's error message that clients recognize.
#pragma once

#include <string_view>

namespace parareal {

inline constexpr std::string_view kUnchangedModePrefix = "no mode was changed by this request: ";
// The answering node has set the mode, and gossip will spread it.
inline constexpr std::string_view kUncertainModePrefix = "the change may still take effect: ";
// Precedes the names of the nodes whose absence prevents the removal of a live node.
inline constexpr std::string_view kAbsentNodesAdvice =
    "First restart or reconnect these nodes or, only if they are permanently lost, remove them: ";

}  // namespace parareal
