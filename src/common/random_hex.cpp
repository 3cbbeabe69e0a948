#include "common/random_hex.h"

#include <openssl/rand.h>

#include "common/digest.h"

namespace parareal {

std::string generate_random_hex(int byte_count) {
  std::string bytes(byte_count, '\0');
  CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), byte_count) == 1,
        "RAND_bytes failed for byte_count={}", byte_count);
  return format_hex(bytes);
}

}  // namespace parareal
