#include "common/checksum.h"

#include "common/checksum_avx2.h"

#define XXH_STATIC_LINKING_ONLY
#define XXH_IMPLEMENTATION
#include <xxhash.h>

namespace parareal {

ChecksumBuilder::ChecksumBuilder() : state_(std::make_unique<XXH3_state_s>()) {
  XXH3_64bits_reset(state_.get());
}

ChecksumBuilder::~ChecksumBuilder() = default;

void ChecksumBuilder::append(std::span<const std::byte> bytes) {
  if (__builtin_cpu_supports("avx2")) {
    update_checksum_with_avx2(state_.get(), bytes.data(), bytes.size());
  } else {
    XXH3_64bits_update(state_.get(), bytes.data(), bytes.size());
  }
}

Checksum ChecksumBuilder::finish() const { return XXH3_64bits_digest(state_.get()); }

}  // namespace parareal
