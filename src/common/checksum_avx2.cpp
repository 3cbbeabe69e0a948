#include "common/checksum_avx2.h"

// Gives every function internal linkage, so no AVX2 code reaches another translation unit.
#define XXH_INLINE_ALL
#include <xxhash.h>

namespace parareal {

void update_checksum_with_avx2(void* state, const std::byte* data, size_t size_bytes) {
  XXH3_64bits_update(static_cast<XXH3_state_t*>(state), data, size_bytes);
}

}  // namespace parareal
