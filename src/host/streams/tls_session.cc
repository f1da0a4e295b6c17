#include "host/streams/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <cstring>

#include "base/assert.h"

namespace hitless::host {
namespace {

std::string CommonName(const X509* certificate) {
  const X509_NAME* subject = X509_get_subject_name(certificate);
  const int index = X509_NAME_get_index_by_NID(subject, NID_commonName, -1);
  if (index < 0) return {};
  const ASN1_STRING* name = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(name)), static_cast<size_t>(ASN1_STRING_length(name))};
}

}  // namespace

std::string TlsError() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason ? reason : "the connection failed";
}

Fingerprint FingerprintOf(const X509* certificate) {
  Fingerprint fingerprint{};
  HITLESS_ASSERT(X509_digest(certificate, EVP_sha256(), fingerprint.data(), nullptr) == 1);
  return fingerprint;
}

TlsSession::TlsSession(SSL_CTX* context, int socket) : ssl_(SSL_new(context)) {
  HITLESS_ASSERT(ssl_ && SSL_set_fd(ssl_, socket) && SSL_set_app_data(ssl_, this));
  SSL_is_server(ssl_) ? SSL_set_accept_state(ssl_) : SSL_set_connect_state(ssl_);
}

TlsSession::~TlsSession() { SSL_free(ssl_); }

// To OpenSSL, a pre-shared key resumes a session. Without one, it has verified a certificate.
bool TlsSession::by_certificate() const { return !SSL_session_reused(ssl_); }

std::vector<Fingerprint> TlsSession::VerifiedChain() const {
  std::vector<Fingerprint> fingerprints;
  const STACK_OF(X509)* const chain = SSL_get0_verified_chain(ssl_);
  for (int index = 0; index < sk_X509_num(chain); ++index)
    fingerprints.push_back(FingerprintOf(sk_X509_value(chain, index)));
  return fingerprints;
}

TlsSession::Progress TlsSession::Handshake() {
  ERR_clear_error();
  const int error = SSL_get_error(ssl_, SSL_do_handshake(ssl_));
  if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE) return Progress::kWaiting;
  if (error != SSL_ERROR_NONE) {
    const bool wrong_key = ERR_GET_REASON(ERR_peek_error()) == SSL_R_BINDER_DOES_NOT_VERIFY;
    const std::string reason = TlsError();
    if (wrong_key) failure_ = "it has the wrong key for \"" + identity_ + "\"";
    if (failure_.empty()) failure_ = "TLS says: " + reason;
    return Progress::kFailed;
  }
  if (by_certificate()) {
    const X509* certificate = SSL_get0_peer_certificate(ssl_);
    identity_ = certificate ? CommonName(certificate) : "";
  }
  LeaveSocket();
  return Progress::kDone;
}

// OpenSSL does not read ahead, so whatever follows the handshake is still in the socket.
void TlsSession::LeaveSocket() {
  static BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "session buffers");
    BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
      Append(*static_cast<TlsSession*>(BIO_get_data(bio))->output_, AsBytes({data, static_cast<size_t>(size)}));
      return size;
    });
    BIO_meth_set_read(method, [](BIO* bio, char* data, int size) {
      ByteView& received = static_cast<TlsSession*>(BIO_get_data(bio))->received_;
      BIO_set_retry_read(bio);
      if (received.empty()) return -1;
      const size_t taken = std::min(received.size(), static_cast<size_t>(size));
      std::memcpy(data, received.data(), taken);
      received = received.subspan(taken);
      return static_cast<int>(taken);
    });
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return method;
  }();
  BIO* bio = BIO_new(kMethod);
  HITLESS_ASSERT(bio);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_, bio, bio);
}

uint64_t TlsSession::Export(std::string_view label) const {
  uint64_t number = 0;
  HITLESS_ASSERT(SSL_export_keying_material(ssl_, reinterpret_cast<uint8_t*>(&number), sizeof number, label.data(),
                                            label.size(), nullptr, 0, 0) == 1);
  return number;
}

void TlsSession::Encrypt(ByteView plain, ByteBuffer& records) {
  Append(records, std::exchange(alerts_, {}));
  if (ended_ || plain.empty()) return;
  output_ = &records;
  if (records_with_key_ >= records_per_key && SSL_key_update(ssl_, SSL_KEY_UPDATE_NOT_REQUESTED) == 1)
    records_with_key_ = 0;
  records_with_key_ += 1 + (plain.size() - 1) / kMaxPlainInRecord;
  size_t written = 0;
  ended_ = !SSL_write_ex(ssl_, plain.data(), plain.size(), &written);
  if (ended_) ERR_clear_error();
  output_ = &alerts_;
}

void TlsSession::Decrypt(ByteView records, ByteBuffer& plain) {
  for (received_ = records; !ended_ && !received_.empty();) {
    const size_t before = plain.size();
    size_t size = 0;
    if (!SSL_read_ex(ssl_, Extend(plain, kMaxPlainInRecord), kMaxPlainInRecord, &size)) {
      size = 0;
      ended_ = SSL_get_error(ssl_, 0) != SSL_ERROR_WANT_READ;
      if (ended_) ERR_clear_error();
    }
    plain.Truncate(before + size);
  }
}

}  // namespace hitless::host
