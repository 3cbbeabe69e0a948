#pragma once

#include <string_view>

namespace parareal {

// Ends the message of a node that is restoring a blob. Clients then wait past their retry timeout.
inline constexpr std::string_view kPendingBlobDescription = "is being fetched or recomputed";
// Ends the message of a node that cannot serve a blob because it cannot store it. Clients then ask
// a node with space, even one that they were not configured with.
inline constexpr std::string_view kOversizedBlobDescription =
    "exceeds the free disk space of this node";

}  // namespace parareal
