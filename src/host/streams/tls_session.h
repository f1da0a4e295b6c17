#pragma once

#include <absl/status/statusor.h>
#include <openssl/types.h>

#include <array>
#include <memory>
#include <vector>

#include "host/key.h"
#include "host/streams/byte_queue.h"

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

  void Encrypt(ByteView plain);
  // Takes all of `received`, and returns the part of `space` that it filled. That may exceed `received` by
  // kMaxRecordSize. If the stream is corrupt or has ended, so has the session.
  ByteView Decrypt(ByteView received, std::span<uint8_t> space);
  bool ended() const { return ended_; }
  ByteQueue& encrypted() { return encrypted_; }

  static constexpr size_t kMaxPlainInRecord = 16 * kKiB;  // RFC 8446, 5.1
  static constexpr size_t kMaxRecordSize = 17 * kKiB;     // RFC 8446, 5.2

 private:
  friend class TlsContext;

  void LeaveSocket();

  SSL* ssl_;
  std::string identity_;
  Key key_;
  std::string failure_;
  ByteView received_;
  ByteQueue encrypted_;
  bool ended_ = false;
};

// What OpenSSL last complained of on this thread.
std::string TlsError();

}  // namespace hitless::host
