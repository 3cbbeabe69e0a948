// The prefixes of the error message of a mode change that lacks a majority.
#pragma once

#include <string_view>

namespace parareal {

inline constexpr std::string_view kUnchangedModePrefix = "no mode was changed by this request: ";
// The answering node has set the mode, and gossip will spread it.
inline constexpr std::string_view kUncertainModePrefix = "the change may still take effect: ";

}  // namespace parareal
