#pragma once

#include <cstdint>

namespace parareal {

// A large blob's transfer can be resumed, its time is not bounded by the protocol's timeouts, and
// work on it does not delay smaller blobs; see docs/internals/large-blobs.md.
constexpr bool is_large_blob(int64_t size_bytes) { return size_bytes > int64_t{32} << 20; }

}  // namespace parareal
