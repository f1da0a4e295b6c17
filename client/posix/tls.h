#pragma once

#include <openssl/ssl.h>

#include <array>
#include <memory>

#include "base/bytes.h"
#include "hitless/types.h"

namespace hitless::client {

// The pair that the key file names, if any.
std::string PairOfKeyFile(const std::string& file);

// How the application and the gateway prove themselves over TLS 1.3: by a shared key, or by certificates.
class Credential {
 public:
  static std::shared_ptr<const Credential> Load(const Options& options, std::string& error);
  // Returns nothing unless a file has been replaced since this was loaded, and the files are good.
  std::shared_ptr<const Credential> Renewed() const;
  ~Credential() { OPENSSL_cleanse(key_.data(), key_.size()); }

  SSL_CTX* context() const { return context_.get(); }
  const std::string& key_name() const { return key_name_; }  // empty with certificates

 private:
  bool LoadKey(const std::string& file, std::string& error);
  bool LoadCertificates(const Options& options, std::string& error);
  static int OfferKey(SSL* ssl, const EVP_MD*, const unsigned char** identity, size_t* size, SSL_SESSION** session);

  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context_{SSL_CTX_new(TLS_client_method()), SSL_CTX_free};
  Options options_;
  std::string edition_;  // of its files
  std::string key_name_;
  std::array<uint8_t, 32> key_{};
};

// The client's end of one TLS connection, as a filter between buffers.
class Tls {
 public:
  Tls(std::shared_ptr<const Credential> credential, const std::string& host);

  // Each appends to its other arguments, and fails for good with the reason in error().
  bool Encrypt(ByteView plain, Bytes& to_send);
  bool Decrypt(ByteView received, Bytes& plain, Bytes& to_send);

  // Empty if the gateway has merely closed the connection.
  const std::string& error() const { return error_; }

 private:
  bool Check(int result, Bytes& to_send);

  std::shared_ptr<const Credential> credential_;
  std::unique_ptr<SSL, decltype(&SSL_free)> ssl_;
  Bytes before_handshake_;
  std::string error_;
};

}  // namespace hitless::client
