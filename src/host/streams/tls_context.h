#pragma once

#include <openssl/ssl.h>

#include <map>
#include <set>

#include "host/config/config.h"
#include "host/streams/tls_session.h"

namespace hitless::host {

// Whom one end of a TLS 1.3 connection accepts: holders of external pre-shared keys (RFC 8446, 2.2), and optionally of
// certificates. Keys are combined with a key exchange, so that a stolen key opens no recording.
class TlsContext {
 public:
  // By identity. One without a key can only come with a certificate. A client that does not name its key (see KeyName)
  // is held to the first.
  using Identities = std::map<std::string, std::vector<Key>, std::less<>>;

  static absl::StatusOr<std::shared_ptr<const TlsContext>> ForServer(Identities identities,
                                                                     const Certificates& certificates = {});
  static std::shared_ptr<const TlsContext> ForClient(std::string identity, const Key& key);

  TlsContext(const TlsContext&) = delete;
  ~TlsContext();

  // The context must outlive the session's handshake.
  std::unique_ptr<TlsSession> NewSession(int socket) const { return std::make_unique<TlsSession>(context_, socket); }
  std::set<Fingerprint> Authorities() const;
  bool Knows(std::string_view identity) const { return identities_.contains(identity); }

 private:
  TlsContext(const SSL_METHOD* method, Identities identities);

  static int FindKey(SSL* ssl, const uint8_t* identity, size_t size, SSL_SESSION** key);
  static int OfferKey(SSL* ssl, const EVP_MD*, const uint8_t** identity, size_t* size, SSL_SESSION** key);

  SSL_CTX* context_;
  Identities identities_;
};

}  // namespace hitless::host
