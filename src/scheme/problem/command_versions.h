// What a stored problem with a command model keeps across releases.
#pragma once

namespace parareal {

// The model versions of a problem. The states of the first, which release 0.5.0 has stored, lack
// the files whose content their launch has not produced, and so do its outputs. The first two have
// NetCDF-4 files that the host's libraries have written.
inline constexpr const char* kFirstCommandModelVersion = "command";
inline constexpr const char* kSecondCommandModelVersion = "command-2";
inline constexpr const char* kCommandModelVersion = "command-3";

}  // namespace parareal
