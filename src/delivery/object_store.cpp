#include "delivery/object_store.h"

#include <openssl/evp.h>

#include <array>

namespace parareal {
namespace {

constexpr int64_t kHashBufferSizeBytes = int64_t{1} << 20;

class Md5Builder {
 public:
  Md5Builder() {
    // A new library context reads no configuration file, which could disable MD5.
    static const EVP_MD* const algorithm = EVP_MD_fetch(OSSL_LIB_CTX_new(), "MD5", nullptr);
    check_status(EVP_DigestInit_ex(context_.get(), algorithm, nullptr));
  }

  void append_bytes(std::string_view bytes) {
    check_status(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()));
  }

  std::string finish_digest() {
    std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
    unsigned size_bytes = 0;
    check_status(EVP_DigestFinal_ex(context_.get(), digest.data(), &size_bytes));
    return {digest.begin(), digest.begin() + size_bytes};
  }

 private:
  static void check_status(int status) {
    CHECK(status == 1, "OpenSSL returned {} for MD5", status);
  }

  std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> context_{EVP_MD_CTX_new(), EVP_MD_CTX_free};
};

}  // namespace

Result<void> read_parts(int64_t size_bytes, int64_t part_size_bytes, const StreamReader& read_bytes,
                        const std::function<Result<void>(std::string_view)>& write_part) {
  std::string part;
  do {
    part.resize(std::min(size_bytes, part_size_bytes));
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
  Md5Builder builder;
  builder.append_bytes(content);
  return builder.finish_digest();
}

std::string compute_content_version(std::string_view content) {
  return '"' + format_hex(compute_md5(content)) + '"';
}

Result<std::string> compute_stream_version(int64_t size_bytes, const StreamReader& read_bytes) {
  std::string part_digests;
  int part_count = 0;
  do {
    Md5Builder builder;
    RETURN_IF_ERROR(read_parts(std::min(size_bytes, kStreamPartSizeBytes), kHashBufferSizeBytes,
                               read_bytes, [&](std::string_view bytes) {
                                 builder.append_bytes(bytes);
                                 return Result<void>();
                               }));
    part_digests += builder.finish_digest();
    ++part_count;
    size_bytes -= kStreamPartSizeBytes;
  } while (size_bytes > 0);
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
