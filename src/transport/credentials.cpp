#include "transport/credentials.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <cctype>

#include "common/file.h"
#include "common/random_hex.h"
#include "transport/openssl.h"

namespace parareal {
namespace {

constexpr int kValidityDayCount = 3650;
constexpr size_t kMinTokenLength = 16;
constexpr size_t kMaxTokenFileSizeBytes = 1024;

bool add_extension(X509* certificate, int identifier, const char* value) {
  const OpensslPointer<X509_EXTENSION> extension(
      X509V3_EXT_conf_nid(nullptr, nullptr, identifier, value), X509_EXTENSION_free);
  return extension && X509_add_ext(certificate, extension.get(), -1) == 1;
}

bool fill_certificate(X509* certificate, EVP_PKEY* key) {
  // Trust stores look certificates up by name, so each cluster has its own.
  const std::string common_name = "parareal cluster " + generate_random_hex(8);
  const auto* name_bytes = reinterpret_cast<const unsigned char*>(common_name.c_str());
  X509_NAME* name = X509_get_subject_name(certificate);
  // Validity starts a day early, for clients whose clocks are behind.
  return X509_set_version(certificate, X509_VERSION_3) == 1 &&
         ASN1_INTEGER_set(X509_get_serialNumber(certificate), 1) == 1 &&
         X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr) != nullptr &&
         X509_time_adj_ex(X509_getm_notAfter(certificate), kValidityDayCount, 0, nullptr) !=
             nullptr &&
         X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, name_bytes, -1, -1, 0) == 1 &&
         X509_set_issuer_name(certificate, name) == 1 && X509_set_pubkey(certificate, key) == 1 &&
         add_extension(certificate, NID_subject_alt_name, "DNS:localhost,IP:127.0.0.1") &&
         X509_sign(certificate, key, EVP_sha256()) > 0;
}

std::string_view get_content(BIO* memory) {
  char* data = nullptr;
  const auto size_bytes = static_cast<size_t>(BIO_get_mem_data(memory, &data));
  return {data, size_bytes};
}

Result<void> write_credential(const std::filesystem::path& path, std::string_view content,
                              mode_t mode) {
  RETURN_IF_ERROR(write_new_file(path, std::as_bytes(std::span(content)), mode));
  return sync_path(path);
}

}  // namespace

Result<void> generate_credentials(const std::filesystem::path& directory) {
  const OpensslPointer<EVP_PKEY> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const OpensslPointer<X509> certificate(X509_new(), X509_free);
  const OpensslPointer<BIO> key_pem(BIO_new(BIO_s_mem()), BIO_free_all);
  const OpensslPointer<BIO> certificate_pem(BIO_new(BIO_s_mem()), BIO_free_all);
  if (!key || !certificate || !fill_certificate(certificate.get(), key.get()) ||
      PEM_write_bio_X509(certificate_pem.get(), certificate.get()) != 1 ||
      PEM_write_bio_PrivateKey(key_pem.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr) !=
          1) {
    return make_error(ErrorCode::kIo, "cannot generate a certificate: {}", take_openssl_error());
  }
  RETURN_IF_ERROR(create_directories_durably(directory));
  RETURN_IF_ERROR(write_credential(directory / kKeyFileName, get_content(key_pem.get()), 0600));
  RETURN_IF_ERROR(
      write_credential(directory / kCertificateFileName, get_content(certificate_pem.get()), 0644));
  RETURN_IF_ERROR(
      write_credential(directory / kTokenFileName, generate_random_hex(32) + "\n", 0600));
  return sync_path(directory);
}

Result<std::string> read_token(const std::filesystem::path& path) {
  const auto content = read_file(path, kMaxTokenFileSizeBytes);
  RETURN_IF_ERROR(content);
  std::string token = boost::algorithm::trim_copy(*content);
  const auto is_visible = [](unsigned char character) { return std::isgraph(character) != 0; };
  if (token.size() < kMinTokenLength || !std::ranges::all_of(token, is_visible)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "token_file={} is malformed; expected one line of at least {} printable "
                      "ASCII characters without spaces",
                      path.string(), kMinTokenLength);
  }
  return token;
}

}  // namespace parareal
