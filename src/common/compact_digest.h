// A digest without a heap allocation, as the key of a table that has an entry for each stored blob.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>

#include "common/check.h"
#include "common/digest.h"

namespace parareal {

// The tables look keys up by std::string_view, so a digest of any size is a valid argument there.
class CompactDigest {
 public:
  explicit CompactDigest(std::string_view digest) : size_bytes_(digest.size()) {
    CHECK(digest.size() <= kDigestSizeBytes, "a digest has size_bytes={}", digest.size());
    std::ranges::copy(digest, bytes_.begin());
  }

  // NOLINTNEXTLINE(google-explicit-constructor)
  operator std::string_view() const noexcept { return {bytes_.data(), size_bytes_}; }

  struct Less {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    bool operator()(std::string_view first, std::string_view second) const {
      return first < second;
    }
  };
  struct Equal {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    bool operator()(std::string_view first, std::string_view second) const {
      return first == second;
    }
  };
  struct Hash {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    // With noexcept, std::unordered_map stores no hash in its nodes.
    size_t operator()(std::string_view digest) const noexcept {
      return std::hash<std::string_view>()(digest);
    }
  };

 private:
  std::array<char, kDigestSizeBytes> bytes_{};
  uint8_t size_bytes_;
};

}  // namespace parareal
