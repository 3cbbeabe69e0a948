// The AVX2 build of XXH3's update function. Its checksums equal those of the baseline build.
#pragma once

#include <cstddef>

namespace parareal {

// `state` points to an XXH3_state_t. Requires a processor with AVX2.
void update_checksum_with_avx2(void* state, const std::byte* data, size_t size_bytes);

}  // namespace parareal
