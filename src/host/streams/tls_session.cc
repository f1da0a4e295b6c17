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
  BeginRecords();
  return Progress::kDone;
}

void TlsSession::OnSecret(const SSL* ssl, const char* line) {
  auto& session = *static_cast<TlsSession*>(SSL_get_app_data(ssl));
  const bool is_clients = std::string_view(line).starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (!is_clients && !std::string_view(line).starts_with("SERVER_TRAFFIC_SECRET_0 ")) return;
  TlsRecords::Secret& secret = (is_clients ? session.clients_secret_ : session.servers_secret_).emplace();
  size_t size = 0;
  HITLESS_ASSERT(OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), &size, std::strrchr(line, ' ') + 1, '\0') == 1 &&
                 size == secret.size());
}

// OpenSSL does not read ahead, so whatever follows the handshake is still in the socket.
void TlsSession::BeginRecords() {
  HITLESS_ASSERT(clients_secret_ && servers_secret_);
  TlsRecords::Limits limits;
  const uint8_t asked = SSL_SESSION_get_max_fragment_length(SSL_get0_session(ssl_));
  if (asked >= TLSEXT_max_fragment_length_512 && asked <= TLSEXT_max_fragment_length_4096)
    limits.plain_in_record = size_t{256} << asked;
  const bool is_server = SSL_is_server(ssl_) == 1;
  records_.emplace(is_server ? *servers_secret_ : *clients_secret_, is_server ? *clients_secret_ : *servers_secret_,
                   limits);
}

uint64_t TlsSession::Export(std::string_view label) const {
  uint64_t number = 0;
  HITLESS_ASSERT(SSL_export_keying_material(ssl_, reinterpret_cast<uint8_t*>(&number), sizeof number, label.data(),
                                            label.size(), nullptr, 0, 0) == 1);
  return number;
}

}  // namespace hitless::host
