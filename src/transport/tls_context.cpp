#include "transport/tls_context.h"

#include <openssl/hmac.h>
#include <openssl/pem.h>
#include <openssl/sha.h>

#include <algorithm>

namespace parareal {

TlsContext::TlsContext() : context_(SSL_CTX_new(TLS_method()), SSL_CTX_free) {
  SSL_CTX* context = context_.get();
  CHECK(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
            SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
            SSL_CTX_set_num_tickets(context, 0) == 1,
        "OpenSSL cannot configure TLS 1.3: {}", take_openssl_error());
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_cert_verify_callback(context, verify_peer_certificate, this);
  // Without a callback, an encrypted key would prompt on the terminal.
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return -1; });
}

Result<std::unique_ptr<TlsContext>> TlsContext::create(
    const std::filesystem::path& certificate_file, const std::filesystem::path& key_file) {
  std::unique_ptr<TlsContext> tls_context(new TlsContext());
  RETURN_IF_ERROR(tls_context->load_certificates(certificate_file));
  SSL_CTX* context = tls_context->context_.get();
  if (SSL_CTX_use_PrivateKey_file(context, key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "key_file={} is unusable: {}; expected the unencrypted PEM key of the first "
                      "certificate in {}",
                      key_file.string(), take_openssl_error(), certificate_file.string());
  }
  return tls_context;
}

Result<void> TlsContext::reload(const std::filesystem::path& certificate_file,
                                const std::filesystem::path& key_file) {
  const Result<std::unique_ptr<TlsContext>> loaded = create(certificate_file, key_file);
  RETURN_IF_ERROR(loaded);
  SSL_CTX_set_cert_verify_callback((*loaded)->context_.get(), verify_peer_certificate, this);
  const std::scoped_lock lock(mutex_);
  // Each session keeps a reference to its SSL_CTX.
  context_.swap((*loaded)->context_);
  trusted_certificates_.swap((*loaded)->trusted_certificates_);
  return {};
}

Result<void> TlsContext::load_certificates(const std::filesystem::path& certificate_file) {
  if (const OpensslPointer<BIO> file(BIO_new_file(certificate_file.c_str(), "r"), BIO_free_all);
      file) {
    while (X509* certificate = PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr)) {
      trusted_certificates_.emplace_back(certificate, X509_free);
    }
  }
  // The end of the file is reported as this error. Any other means a damaged certificate.
  if (!trusted_certificates_.empty() &&
      ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE) {
    ERR_clear_error();
    if (SSL_CTX_use_certificate(context_.get(), trusted_certificates_[0].get()) == 1) return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "certificate_file={} is unusable: {}; expected PEM certificates",
                    certificate_file.string(), take_openssl_error());
}

// Replaces the verification of the chain. The handshake still proves possession of the key.
int TlsContext::verify_peer_certificate(X509_STORE_CTX* store_context, void* tls_context) {
  const X509* peer_certificate = X509_STORE_CTX_get0_cert(store_context);
  const TlsContext& context = *static_cast<const TlsContext*>(tls_context);
  const std::scoped_lock lock(context.mutex_);
  const bool is_trusted = std::ranges::any_of(
      context.trusted_certificates_,
      [&](const auto& certificate) { return X509_cmp(certificate.get(), peer_certificate) == 0; });
  if (!is_trusted) X509_STORE_CTX_set_error(store_context, X509_V_ERR_CERT_UNTRUSTED);
  return is_trusted ? 1 : 0;
}

OpensslPointer<SSL> TlsContext::create_session() const {
  const std::scoped_lock lock(mutex_);
  OpensslPointer<SSL> session(SSL_new(context_.get()), SSL_free);
  CHECK(session != nullptr, "SSL_new failed: {}", take_openssl_error());
  return session;
}

std::string TlsContext::compute_mac(std::string_view message) const {
  const std::scoped_lock lock(mutex_);
  unsigned char* key = nullptr;
  const int key_size_bytes = i2d_PrivateKey(SSL_CTX_get0_privatekey(context_.get()), &key);
  std::string mac(SHA256_DIGEST_LENGTH, '\0');
  CHECK(key_size_bytes > 0 &&
            HMAC(EVP_sha256(), key, key_size_bytes,
                 reinterpret_cast<const unsigned char*>(message.data()), message.size(),
                 reinterpret_cast<unsigned char*>(mac.data()), nullptr) != nullptr,
        "HMAC failed: {}", take_openssl_error());
  OPENSSL_clear_free(key, key_size_bytes);
  return mac;
}

}  // namespace parareal
