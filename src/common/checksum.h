// XXH3 checksums, which detect corruption of bytes whose SHA-256 digest was checked earlier.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

struct XXH3_state_s;  // NOLINT(readability-identifier-naming)

namespace parareal {

// Held only in memory and in caches. Bytes whose checksum happens to be kUnknownChecksum are
// verified by digest.
using Checksum = uint64_t;
inline constexpr Checksum kUnknownChecksum = 0;

class ChecksumBuilder {
 public:
  ChecksumBuilder();
  ~ChecksumBuilder();

  void append(std::span<const std::byte> bytes);
  Checksum finish() const;

 private:
  std::unique_ptr<XXH3_state_s> state_;
};

}  // namespace parareal
