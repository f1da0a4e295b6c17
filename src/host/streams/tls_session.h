#pragma once

#include <absl/status/statusor.h>
#include <openssl/types.h>

#include <array>
#include <memory>
#include <vector>

#include "base/byte_buffer.h"
#include "host/key.h"

namespace hitless::host {

using Fingerprint = std::array<uint8_t, 32>;  // of a certificate
Fingerprint FingerprintOf(const X509* certificate);

// One TLS 1.3 connection. The handshake uses the socket; after it the session only turns bytes into other bytes, so
// that its owner decides when to make a system call.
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

  // Both append their result. If the stream is corrupt or has ended, so has the session.
  void Encrypt(ByteView plain, ByteBuffer& records);
  void Decrypt(ByteView records, ByteBuffer& plain);
  bool ended() const { return ended_; }

  static constexpr size_t kMaxPlainInRecord = 16 * kKiB;  // RFC 8446, 5.1
  // OpenSSL never renews a key by itself, and a busy link would wear one out in half an hour (RFC 8446, 5.5).
  uint64_t records_per_key = uint64_t{1} << 24;

 private:
  friend class TlsContext;

  void LeaveSocket();

  SSL* ssl_;
  std::string identity_;
  Key key_;
  std::string failure_;
  ByteView received_;
  ByteBuffer alerts_;  // OpenSSL may write while it reads.
  ByteBuffer* output_ = &alerts_;
  uint64_t records_with_key_ = 0;
  bool ended_ = false;
};

// What OpenSSL last complained of on this thread.
std::string TlsError();

}  // namespace hitless::host
