// Texts by which a client recognizes a node's errors about models.
#pragma once

#include <string_view>

namespace parareal {

// In the refusal of a job by a node whose model files were replaced.
inline constexpr std::string_view kReplacedModelDescription = "changed after the nodes started";

}  // namespace parareal
