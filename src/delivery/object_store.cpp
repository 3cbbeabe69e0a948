#include "delivery/object_store.h"

#include <openssl/evp.h>

#include <array>

namespace parareal {

Result<void> ObjectStore::read_parts(
    int64_t size_bytes, const StreamReader& read_bytes,
    const std::function<Result<void>(std::string_view)>& write_part) {
  std::string part;
  do {
    part.resize(std::min(size_bytes, kStreamPartSizeBytes));
    RETURN_IF_ERROR(read_bytes(std::as_writable_bytes(std::span(part))));
    RETURN_IF_ERROR(write_part(part));
    size_bytes -= std::ssize(part);
  } while (size_bytes > 0);
  return {};
}

std::string compute_md5(std::string_view content) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  unsigned size_bytes = 0;
  const int status =
      EVP_Digest(content.data(), content.size(), digest.data(), &size_bytes, EVP_md5(), nullptr);
  CHECK(status == 1, "EVP_Digest returned {} for MD5", status);
  return {digest.begin(), digest.begin() + size_bytes};
}

std::string compute_content_version(std::string_view content) {
  return '"' + format_hex(compute_md5(content)) + '"';
}

}  // namespace parareal
