#pragma once

#include <openssl/types.h>

#include <array>

#include "base/byte_buffer.h"

namespace hitless::host {

// The records of a TLS 1.3 connection after its handshake (RFC 8446, 5), with TLS_AES_128_GCM_SHA256.
//
// libssl would copy each byte three times, and never renews a key. See journal/tls-records.md.
class TlsRecords {
 public:
  using Secret = std::array<uint8_t, 32>;

  static constexpr size_t kMaxPlainInRecord = 16 * kKiB;  // 5.1

  struct Limits {
    size_t plain_in_record = kMaxPlainInRecord;    // The other end may have asked for less (RFC 6066, 4).
    uint64_t records_per_key = uint64_t{1} << 24;  // 5.5
  };

  // With the first traffic secret of each direction (7.1), under which nothing has been sent yet.
  TlsRecords(const Secret& ours, const Secret& theirs, Limits limits)
      : sending_(ours), receiving_(theirs), limits_(limits) {}

  // Both append their result. The second takes records however they are cut, and gives only what is authentic.
  void Encrypt(ByteView plain, ByteBuffer& records);
  void Decrypt(ByteView records, ByteBuffer& plain);
  // The other end has sent an alert, or something corrupt. Nothing more is decrypted.
  bool ended() const { return ended_; }

 private:
  // One direction's key, and the number of its next record.
  class Cipher {
   public:
    explicit Cipher(const Secret& secret);
    Cipher(const Cipher&) = delete;
    ~Cipher();

    void Seal(uint8_t type, ByteView content, ByteBuffer& records);
    // Writes all that lies between the record's header and its tag. It means nothing unless this returns true.
    [[nodiscard]] bool Open(ByteView record, uint8_t* inner);
    void Renew();
    uint64_t sequence() const { return sequence_; }

   private:
    void DeriveKey();
    void Begin(ByteView header, bool seals);
    void Update(ByteView from, uint8_t* to);

    EVP_CIPHER_CTX* context_;
    Secret secret_;
    std::array<uint8_t, 12> iv_{};
    uint64_t sequence_ = 0;
  };

  [[nodiscard]] bool TakeRecord(ByteView record, ByteBuffer& plain);
  [[nodiscard]] bool TakeHandshake(ByteView message);

  Cipher sending_;
  Cipher receiving_;
  const Limits limits_;
  ByteBuffer partial_;  // the beginning of a record
  bool owes_key_update_ = false;
  bool ended_ = false;
};

}  // namespace hitless::host
