#pragma once

#include <absl/status/statusor.h>
#include <openssl/types.h>

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "host/key.h"
#include "host/streams/tls_records.h"

namespace hitless::host {

using Fingerprint = std::array<uint8_t, 32>;  // of a certificate
Fingerprint FingerprintOf(const X509* certificate);

// One TLS 1.3 connection. The handshake uses the socket; after it the records only turn bytes into other bytes,
// so that their owner decides when to make a system call.
class TlsSession {
 public:
  enum class Progress { kWaiting, kDone, kFailed };

  TlsSession(SSL_CTX* context, int socket);
  TlsSession(const TlsSession&) = delete;
  ~TlsSession();

  Progress Handshake();
  // Who the other end has proved to be, once the handshake is done.
  const std::string& identity() const { return identity_; }
  bool by_certificate() const;
  std::vector<Fingerprint> VerifiedChain() const;  // if by certificate
  const Key& key() const { return key_; }          // at the server, unless by certificate
  const std::string& failure() const { return failure_; }

  // A number that the two ends of this session share, and nobody else (RFC 8446, 7.5).
  uint64_t Export(std::string_view label) const;

  TlsRecords& records() { return *records_; }  // once the handshake is done

 private:
  friend class TlsContext;

  // OpenSSL gives the secrets only as lines of a key log.
  static void OnSecret(const SSL* ssl, const char* line);
  void BeginRecords();

  SSL* ssl_;
  std::string identity_;
  Key key_;
  std::string failure_;
  std::optional<TlsRecords::Secret> clients_secret_, servers_secret_;
  std::optional<TlsRecords> records_;
};

// What OpenSSL last complained of on this thread.
std::string TlsError();

}  // namespace hitless::host
