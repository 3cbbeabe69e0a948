#include "delivery/object_store.h"

#include <openssl/evp.h>

#include <array>

namespace parareal {

Result<void> read_parts(int64_t size_bytes, const StreamReader& read_bytes,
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

StreamReader make_content_reader(std::string_view content) {
  return [content](std::span<std::byte> bytes) mutable {
    content.remove_prefix(content.copy(reinterpret_cast<char*>(bytes.data()), bytes.size()));
    return Result<void>();
  };
}

std::string compute_md5(std::string_view content) {
  // A new library context reads no configuration file, which could disable MD5.
  static const EVP_MD* const algorithm = EVP_MD_fetch(OSSL_LIB_CTX_new(), "MD5", nullptr);
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  unsigned size_bytes = 0;
  const int status =
      EVP_Digest(content.data(), content.size(), digest.data(), &size_bytes, algorithm, nullptr);
  CHECK(status == 1, "EVP_Digest returned {} for MD5", status);
  return {digest.begin(), digest.begin() + size_bytes};
}

std::string compute_content_version(std::string_view content) {
  return '"' + format_hex(compute_md5(content)) + '"';
}

Result<std::string> compute_stream_version(int64_t size_bytes, const StreamReader& read_bytes) {
  std::string part_digests;
  int part_count = 0;
  RETURN_IF_ERROR(read_parts(size_bytes, read_bytes, [&](std::string_view part) {
    part_digests += compute_md5(part);
    ++part_count;
    return Result<void>();
  }));
  if (part_count == 1) return '"' + format_hex(part_digests) + '"';
  return fmt::format("\"{}-{}\"", format_hex(compute_md5(part_digests)), part_count);
}

bool is_version_of_content(const std::string& version, std::string_view content) {
  if (version.empty()) return false;
  return version ==
         (version.find('-') == std::string::npos
              ? compute_content_version(content)
              : *compute_stream_version(std::ssize(content), make_content_reader(content)));
}

}  // namespace parareal
