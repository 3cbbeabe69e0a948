#pragma once

#include <string_view>

namespace parareal {

// Ends the message of a node that is restoring a blob. Clients then wait past their retry timeout.
inline constexpr std::string_view kPendingBlobDescription = "is being fetched or recomputed";

}  // namespace parareal
