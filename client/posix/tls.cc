#include "posix/tls.h"

#include <openssl/err.h>
#include <openssl/sha.h>
#include <sys/stat.h>

#include <cstring>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <utility>

#include "base/assert.h"
#include "base/secret_text.h"

namespace hitless::client {
namespace {

constexpr uint8_t kAes128GcmSha256[] = {0x13, 0x01};  // RFC 8446, B.4

std::string TakeError() {
  const unsigned long code = ERR_get_error();
  const char* reason = ERR_SYSTEM_ERROR(code) ? std::strerror(ERR_GET_REASON(code)) : ERR_reason_error_string(code);
  ERR_clear_error();
  return reason ? reason : "unknown error";
}

std::optional<std::string> ReadSecret(const std::string& file, std::string& error) {
  std::ifstream in(file, std::ios::binary);
  if (!in) {
    error = "cannot read the key file " + file + ": " + std::strerror(errno);
    return std::nullopt;
  }
  std::ostringstream content;
  content << in.rdbuf();
  std::optional<std::string> secret = SecretIn(content.str());
  if (secret && !secret->empty()) return secret;
  error = "cannot use the key file " + file + ": " + (secret ? "it is empty" : kWhyNoSecret);
  return std::nullopt;
}

std::array<std::string*, 4> FilesOf(Options& options) {
  return {&options.key_file, &options.certificate_file, &options.private_key_file, &options.authority_file};
}

// It changes when any of the files does. It is empty if one is missing, or is a pipe, which can be read only once.
std::string EditionOf(Options options) {
  std::ostringstream edition;
  for (const std::string* file : FilesOf(options)) {
    struct stat status;
    if (file->empty()) continue;
    if (stat(file->c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return "";
    edition << status.st_ino << ' ' << status.st_size << ' ' << status.st_ctim.tv_sec << ' ' << status.st_ctim.tv_nsec
            << ' ';
  }
  return edition.str();
}

}  // namespace

std::string PairOfKeyFile(const std::string& file) {
  std::string ignored;
  std::error_code absent;
  return std::filesystem::is_regular_file(file, absent) ? PairNamedIn(ReadSecret(file, ignored).value_or("")) : "";
}

std::shared_ptr<const Credential> Credential::Load(const Options& options, std::string& error) {
  if (options.key_file.empty() == options.certificate_file.empty()) {
    error = "a TCP endpoint needs either a key file or a certificate";
    return nullptr;
  }
  auto credential = std::make_shared<Credential>();
  SSL_CTX* context = credential->context();
  HITLESS_ASSERT(context);
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
  // With a key no authority is trusted, so an impostor cannot get round it by showing a certificate.
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
  credential->options_ = options;
  for (std::string* file : FilesOf(credential->options_)) {
    std::error_code ignored;
    if (!file->empty()) *file = std::filesystem::absolute(*file, ignored);  // The program may change its folder.
  }
  credential->edition_ = EditionOf(options);
  const bool loaded = options.key_file.empty() ? credential->LoadCertificates(options, error)
                                               : credential->LoadKey(options.key_file, error);
  return loaded ? std::move(credential) : nullptr;
}

std::shared_ptr<const Credential> Credential::Renewed() const {
  std::string ignored;
  const std::string edition = EditionOf(options_);
  return edition.empty() || edition == edition_ ? nullptr : Load(options_, ignored);
}

bool Credential::LoadKey(const std::string& file, std::string& error) {
  const std::optional<std::string> secret = ReadSecret(file, error);
  if (!secret) return false;
  SHA256(AsBytes(*secret).data(), secret->size(), key_.data());
  decltype(key_) digest;
  SHA256(key_.data(), key_.size(), digest.data());
  key_name_ = KeyName(digest);
  SSL_CTX_set_app_data(context(), this);
  SSL_CTX_set_psk_use_session_callback(context(), OfferKey);
  return true;
}

bool Credential::LoadCertificates(const Options& options, std::string& error) {
  const auto check = [&](int result, const std::string& what, const std::string& file) {
    if (result != 1) error = "cannot use '" + file + "' as the " + what + ": " + TakeError();
    return result == 1;
  };
  const std::string& certificate = options.certificate_file;
  const std::string& key = options.private_key_file;
  const std::string& authority = options.authority_file;
  return check(SSL_CTX_use_certificate_chain_file(context(), certificate.c_str()), "certificate", certificate) &&
         check(SSL_CTX_use_PrivateKey_file(context(), key.c_str(), SSL_FILETYPE_PEM), "private key", key) &&
         check(SSL_CTX_load_verify_file(context(), authority.c_str()), "authority", authority);
}

int Credential::OfferKey(SSL* ssl, const EVP_MD*, const unsigned char** identity, size_t* size, SSL_SESSION** session) {
  const auto& self = *static_cast<const Credential*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)));
  *identity = AsBytes(self.options_.application).data();
  *size = self.options_.application.size();
  *session = SSL_SESSION_new();
  return *session && SSL_SESSION_set1_master_key(*session, self.key_.data(), self.key_.size()) &&
         SSL_SESSION_set_cipher(*session, SSL_CIPHER_find(ssl, kAes128GcmSha256)) &&
         SSL_SESSION_set_protocol_version(*session, TLS1_3_VERSION);
}

Tls::Tls(std::shared_ptr<const Credential> credential, const std::string& host)
    : credential_(std::move(credential)), ssl_(SSL_new(credential_->context()), SSL_free) {
  HITLESS_ASSERT(ssl_ && SSL_set1_host(ssl_.get(), host.c_str()));
  if (!credential_->key_name().empty()) SSL_set_tlsext_host_name(ssl_.get(), credential_->key_name().c_str());
  SSL_set_bio(ssl_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  SSL_set_connect_state(ssl_.get());
}

bool Tls::Encrypt(ByteView plain, Bytes& to_send) {
  ERR_clear_error();
  if (!SSL_is_init_finished(ssl_.get())) {
    Append(before_handshake_, plain);
    return Check(SSL_do_handshake(ssl_.get()), to_send);
  }
  return Check(SSL_write(ssl_.get(), plain.data(), static_cast<int>(plain.size())), to_send);
}

bool Tls::Decrypt(ByteView received, Bytes& plain, Bytes& to_send) {
  ERR_clear_error();
  BIO_write(SSL_get_rbio(ssl_.get()), received.data(), static_cast<int>(received.size()));
  std::array<uint8_t, SSL3_RT_MAX_PLAIN_LENGTH> record;
  int size = 0;
  while ((size = SSL_read(ssl_.get(), record.data(), record.size())) > 0) Append(plain, ByteView(record).first(size));
  if (!Check(size, to_send)) return false;
  if (before_handshake_.empty() || !SSL_is_init_finished(ssl_.get())) return true;
  return Encrypt(std::exchange(before_handshake_, {}), to_send);
}

bool Tls::Check(int result, Bytes& to_send) {
  const int outcome = SSL_get_error(ssl_.get(), result);
  if (outcome == SSL_ERROR_SSL) {
    error_ = "TLS failed (" + TakeError() +
             "): check the application's name and credential, and that this is its pair's endpoint";
  }
  BIO* output = SSL_get_wbio(ssl_.get());
  if (const size_t size = BIO_ctrl_pending(output); size > 0) {
    to_send.resize(to_send.size() + size);
    BIO_read(output, to_send.data() + to_send.size() - size, static_cast<int>(size));
  }
  return outcome == SSL_ERROR_NONE || outcome == SSL_ERROR_WANT_READ;
}

}  // namespace hitless::client
