#include "host/streams/tls_context.h"

#include <fmt/format.h>

#include "base/assert.h"

namespace hitless::host {
namespace {

constexpr char kSuiteName[] = "TLS_AES_128_GCM_SHA256";
constexpr uint8_t kSuite[] = {0x13, 0x01};  // RFC 8446, B.4

SSL_SESSION* AsSession(SSL* ssl, const Key& key) {
  SSL_SESSION* session = SSL_SESSION_new();
  HITLESS_ASSERT(session && SSL_SESSION_set1_master_key(session, key.bytes.data(), key.bytes.size()) &&
                 SSL_SESSION_set_cipher(session, SSL_CIPHER_find(ssl, kSuite)) &&
                 SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION));
  return session;
}

// OpenSSL asks for the key before it has parsed the server name, so this looks at the raw extension (RFC 6066, 3).
bool AsksFor(SSL* ssl, std::string_view name) {
  const uint8_t* extension = nullptr;
  size_t size = 0;
  return SSL_client_hello_get0_ext(ssl, TLSEXT_TYPE_server_name, &extension, &size) == 1 &&
         std::string_view(reinterpret_cast<const char*>(extension), size).ends_with(name);
}

const TlsContext& ContextOf(SSL* ssl) { return *static_cast<TlsContext*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl))); }
TlsSession& SessionOf(SSL* ssl) { return *static_cast<TlsSession*>(SSL_get_app_data(ssl)); }

}  // namespace

TlsContext::TlsContext(const SSL_METHOD* method, Identities identities)
    : context_(SSL_CTX_new(method)), identities_(std::move(identities)) {
  HITLESS_ASSERT(context_ && SSL_CTX_set_min_proto_version(context_, TLS1_3_VERSION) &&
                 SSL_CTX_set_ciphersuites(context_, kSuiteName) && SSL_CTX_set_app_data(context_, this));
  // With no authority loaded, this refuses every certificate.
  SSL_CTX_set_verify(context_, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // No tickets: every connection proves itself again.
  SSL_CTX_set_options(context_, SSL_OP_NO_TICKET);
  SSL_CTX_set_num_tickets(context_, 0);
  SSL_CTX_set_session_cache_mode(context_, SSL_SESS_CACHE_OFF);
}

TlsContext::~TlsContext() { SSL_CTX_free(context_); }

absl::StatusOr<std::shared_ptr<const TlsContext>> TlsContext::ForServer(Identities identities,
                                                                        const Certificates& certificates) {
  std::shared_ptr<const TlsContext> server(new TlsContext(TLS_server_method(), std::move(identities)));
  SSL_CTX* context = server->context_;
  const ByteView label = AsBytes("hitless");  // OpenSSL demands one of a server that verifies its clients.
  SSL_CTX_set_session_id_context(context, label.data(), static_cast<unsigned>(label.size()));
  SSL_CTX_set_psk_find_session_callback(context, FindKey);
  if (certificates.certificate_file.empty()) return server;
  const auto failure = [](const std::filesystem::path& file) {
    return absl::InvalidArgumentError(fmt::format("cannot use {}: {}", file.string(), TlsError()));
  };
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return -1; });  // There is nobody to ask.
  if (!SSL_CTX_use_certificate_chain_file(context, certificates.certificate_file.c_str())) {
    return failure(certificates.certificate_file);
  }
  if (!SSL_CTX_use_PrivateKey_file(context, certificates.private_key_file.c_str(), SSL_FILETYPE_PEM) ||
      !SSL_CTX_check_private_key(context)) {
    return failure(certificates.private_key_file);
  }
  if (!SSL_CTX_load_verify_file(context, certificates.ca_file.c_str())) return failure(certificates.ca_file);
  return server;
}

std::shared_ptr<const TlsContext> TlsContext::ForClient(std::string identity, const Key& key) {
  std::shared_ptr<const TlsContext> client(new TlsContext(TLS_client_method(), {{std::move(identity), {key}}}));
  SSL_CTX_set_psk_use_session_callback(client->context_, OfferKey);
  return client;
}

std::set<Fingerprint> TlsContext::Authorities() const {
  std::set<Fingerprint> fingerprints;
  STACK_OF(X509)* const all = X509_STORE_get1_all_certs(SSL_CTX_get_cert_store(context_));
  for (int index = 0; index < sk_X509_num(all); ++index) fingerprints.insert(FingerprintOf(sk_X509_value(all, index)));
  sk_X509_pop_free(all, X509_free);
  return fingerprints;
}

int TlsContext::FindKey(SSL* ssl, const uint8_t* identity, size_t size, SSL_SESSION** key) {
  constexpr size_t kMaxQuoted = 200;
  const std::string_view name(reinterpret_cast<const char*>(identity), size);
  const Identities& identities = ContextOf(ssl).identities_;
  if (const auto found = identities.find(name); found != identities.end() && !found->second.empty()) {
    const std::vector<Key>& keys = found->second;
    const auto named = std::ranges::find_if(keys, [&](const Key& each) { return AsksFor(ssl, each.Name()); });
    SessionOf(ssl).identity_ = name;
    SessionOf(ssl).key_ = named != keys.end() ? *named : keys.front();
    *key = AsSession(ssl, SessionOf(ssl).key_);
  } else {
    SessionOf(ssl).failure_ =
        fmt::format("it calls itself \"{}\", for which this gateway has no key", name.substr(0, kMaxQuoted));
    *key = nullptr;
  }
  return 1;
}

int TlsContext::OfferKey(SSL* ssl, const EVP_MD*, const uint8_t** identity, size_t* size, SSL_SESSION** key) {
  const auto& [name, secret] = *ContextOf(ssl).identities_.begin();
  SessionOf(ssl).identity_ = name;
  *identity = AsBytes(name).data();
  *size = name.size();
  *key = AsSession(ssl, secret.front());
  return 1;
}

}  // namespace hitless::host
