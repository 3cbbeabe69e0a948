// The limits and timeouts of the HTTP API. docs/http-api.md states them.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

namespace parareal::api {

inline constexpr uint32_t kMaxHeaderSizeBytes = 16 << 10;
inline constexpr uint64_t kMaxJsonSizeBytes = 1 << 20;
inline constexpr uint64_t kMaxPlanSizeBytes = 16 << 20;  // A plan has a whole night's jobs.
// For the request bodies of all connections.
inline constexpr uint64_t kMaxReservedBufferSizeBytes = 32 << 20;
// For what all plans hold, for the logs that are being read, and for the responses being sent.
inline constexpr uint64_t kMaxPlanMemoryBytes = 1 << 30;
inline constexpr uint64_t kMaxLogReadMemoryBytes = 256 << 20;
inline constexpr uint64_t kMaxResponseMemoryBytes = 256 << 20;
// A buffer up to this size is not counted, so that an ordinary request is always served.
inline constexpr uint64_t kMaxUnreservedBufferSizeBytes = 32 << 10;
inline constexpr size_t kMaxRequestIdSizeBytes = 256;
inline constexpr int kMaxConnectionCount = 512;
// This many further connections get a 503 response. Any more are closed at once.
inline constexpr int kMaxRefusedConnectionCount = 64;
// Submissions and plans that wait for a model to validate their jobs.
inline constexpr size_t kMaxQueuedValidationCount = 128;
inline constexpr double kMaxLongPollS = 60;

// From the start of a connection to the end of its first header.
inline constexpr std::chrono::seconds kFirstRequestTimeout{10};
// From a response to the end of the next header.
inline constexpr std::chrono::seconds kKeepAliveTimeout{120};
// For a JSON body, or for each MiB of a blob.
inline constexpr std::chrono::seconds kTransferTimeout{60};

}  // namespace parareal::api
