#include "host/streams/tls_records.h"

#include <openssl/hmac.h>

#include "base/assert.h"

namespace hitless::host {
namespace {

constexpr size_t kRecordHeaderSize = 5;
constexpr size_t kRecordTagSize = 16;
constexpr size_t kLargestRecord = kRecordHeaderSize + TlsRecords::kMaxPlainInRecord + 256;  // 5.2
constexpr uint8_t kHandshakeRecord = 22;
constexpr uint8_t kDataRecord = 23;
constexpr std::array<uint8_t, 5> kKeyUpdate = {24, 0, 0, 1, 0};  // 4.6.3; the last byte would ask for one in return

// HKDF-Expand-Label (7.1), for at most one block. Only the first `size` bytes count.
TlsRecords::Secret ExpandLabel(const TlsRecords::Secret& secret, const std::string& label, uint8_t size) {
  const std::string full = "tls13 " + label;
  const std::string info = std::string{0, static_cast<char>(size), static_cast<char>(full.size())} + full + '\0' + '\1';
  TlsRecords::Secret block{};
  HITLESS_ASSERT(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()), AsBytes(info).data(), info.size(),
                      block.data(), nullptr));
  return block;
}

// Of the record that these bytes begin, or of its header until that is whole.
size_t RecordSizeIn(ByteView bytes) {
  return kRecordHeaderSize + (bytes.size() < kRecordHeaderSize ? 0 : bytes[3] << 8 | bytes[4]);
}

}  // namespace

TlsRecords::Cipher::Cipher(const Secret& secret) : context_(EVP_CIPHER_CTX_new()), secret_(secret) { DeriveKey(); }

TlsRecords::Cipher::~Cipher() {
  EVP_CIPHER_CTX_free(context_);
  OPENSSL_cleanse(secret_.data(), secret_.size());
}

// 7.2
void TlsRecords::Cipher::Renew() {
  secret_ = ExpandLabel(secret_, "traffic upd", sizeof secret_);
  DeriveKey();
}

// 7.3
void TlsRecords::Cipher::DeriveKey() {
  constexpr size_t kKeySize = 16;
  HITLESS_ASSERT(EVP_EncryptInit(context_, EVP_aes_128_gcm(), ExpandLabel(secret_, "key", kKeySize).data(), nullptr) ==
                 1);
  std::copy_n(ExpandLabel(secret_, "iv", sizeof iv_).begin(), iv_.size(), iv_.begin());
  sequence_ = 0;
}

// 5.3
void TlsRecords::Cipher::Begin(ByteView header, bool seals) {
  auto nonce = iv_;
  for (size_t at = nonce.size(), rest = sequence_++; rest != 0; rest >>= 8) nonce[--at] ^= static_cast<uint8_t>(rest);
  HITLESS_ASSERT(EVP_CipherInit_ex(context_, nullptr, nullptr, nullptr, nonce.data(), seals ? 1 : 0) == 1);
  Update(header, nullptr);
}

// With nowhere to go, the bytes are only authenticated.
void TlsRecords::Cipher::Update(ByteView from, uint8_t* to) {
  int size = 0;
  HITLESS_ASSERT(EVP_CipherUpdate(context_, to, &size, from.data(), static_cast<int>(from.size())) == 1);
}

void TlsRecords::Cipher::Seal(uint8_t type, ByteView content, ByteBuffer& records) {
  const size_t size = content.size() + 1 + kRecordTagSize;
  const std::array<uint8_t, kRecordHeaderSize> header = {kDataRecord, 3, 3, static_cast<uint8_t>(size >> 8),
                                                         static_cast<uint8_t>(size)};
  Begin(header, /*seals=*/true);
  Append(records, header);
  uint8_t* const body = Extend(records, size);
  uint8_t* const tag = body + content.size() + 1;
  Update(content, body);
  Update({&type, 1}, tag - 1);
  int none = 0;
  HITLESS_ASSERT(EVP_CipherFinal_ex(context_, tag, &none) == 1 &&
                 EVP_CIPHER_CTX_ctrl(context_, EVP_CTRL_AEAD_GET_TAG, kRecordTagSize, tag) == 1);
}

bool TlsRecords::Cipher::Open(ByteView record, uint8_t* inner) {
  std::array<uint8_t, kRecordTagSize> tag{};
  std::ranges::copy(record.last(kRecordTagSize), tag.begin());
  Begin(record.first(kRecordHeaderSize), /*seals=*/false);
  Update(record.first(record.size() - kRecordTagSize).subspan(kRecordHeaderSize), inner);
  int none = 0;
  return EVP_CIPHER_CTX_ctrl(context_, EVP_CTRL_AEAD_SET_TAG, kRecordTagSize, tag.data()) == 1 &&
         EVP_CipherFinal_ex(context_, inner, &none) == 1;
}

void TlsRecords::Encrypt(ByteView plain, ByteBuffer& records) {
  while (!plain.empty()) {
    if (std::exchange(owes_key_update_, false) || sending_.sequence() >= limits_.records_per_key) {
      sending_.Seal(kHandshakeRecord, kKeyUpdate, records);
      sending_.Renew();
    }
    const ByteView content = plain.first(std::min(plain.size(), limits_.plain_in_record));
    sending_.Seal(kDataRecord, content, records);
    plain = plain.subspan(content.size());
  }
}

void TlsRecords::Decrypt(ByteView records, ByteBuffer& plain) {
  while (!ended_ && !records.empty()) {
    const ByteView some = records.first(
        std::min(records.size(), partial_.empty() ? RecordSizeIn(records) : RecordSizeIn(partial_) - partial_.size()));
    records = records.subspan(some.size());
    if (!partial_.empty() || some.size() < RecordSizeIn(some)) Append(partial_, some);
    const ByteView record = partial_.empty() ? some : partial_;
    ended_ = RecordSizeIn(record) > kLargestRecord;
    if (ended_ || record.size() < RecordSizeIn(record)) continue;
    ended_ = !TakeRecord(record, plain);
    partial_.clear();
  }
}

// Inside it are the content, its type, and any number of zeros (5.2).
bool TlsRecords::TakeRecord(ByteView record, ByteBuffer& plain) {
  if (record.size() <= kRecordHeaderSize + kRecordTagSize) return false;
  const size_t before = plain.size();
  const size_t size = record.size() - kRecordHeaderSize - kRecordTagSize;
  uint8_t* const begin = Extend(plain, size);
  ByteView inner(begin, receiving_.Open(record, begin) ? size : 0);
  while (!inner.empty() && inner.back() == 0) inner = inner.first(inner.size() - 1);
  const uint8_t type = inner.empty() ? 0 : inner.back();
  const bool is_sound =
      type == kDataRecord || (type == kHandshakeRecord && TakeHandshake(inner.first(inner.size() - 1)));
  plain.Truncate(before + (type == kDataRecord ? inner.size() - 1 : 0));
  return is_sound;
}

// No other message can come: a gateway gives no tickets, and asks for no certificate after the handshake.
bool TlsRecords::TakeHandshake(ByteView message) {
  if (message.size() != kKeyUpdate.size() || !std::equal(message.begin(), message.end() - 1, kKeyUpdate.begin()))
    return false;
  owes_key_update_ = owes_key_update_ || message.back() == 1;
  receiving_.Renew();
  return message.back() <= 1;
}

}  // namespace hitless::host
