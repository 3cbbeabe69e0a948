// The TLS 1.3 settings of connections between nodes.
#pragma once

#include <openssl/ssl.h>

#include <filesystem>
#include <memory>
#include <mutex>
#include <vector>

#include "common/result.h"
#include "transport/openssl.h"

namespace parareal {

// Presents the first certificate of `certificate_file`, and accepts a peer only if it presents one
// of that file's certificates. More than one is listed while credentials are rotated. Names and
// validity periods are not checked, so a wrong clock cannot partition the cluster. Thread-safe.
class TlsContext {
 public:
  static Result<std::unique_ptr<TlsContext>> create(const std::filesystem::path& certificate_file,
                                                    const std::filesystem::path& key_file);

  // Applies to later handshakes. Changes nothing if the files are unusable.
  Result<void> reload(const std::filesystem::path& certificate_file,
                      const std::filesystem::path& key_file);
  OpensslPointer<SSL> create_session() const;
  // HMAC-SHA256 of `message` under the private key, which only nodes have.
  std::string compute_mac(std::string_view message) const;

 private:
  TlsContext();

  Result<void> load_certificates(const std::filesystem::path& certificate_file);
  static int verify_peer_certificate(X509_STORE_CTX* store_context, void* tls_context);

  mutable std::mutex mutex_;
  OpensslPointer<SSL_CTX> context_;
  std::vector<OpensslPointer<X509>> trusted_certificates_;
};

}  // namespace parareal
