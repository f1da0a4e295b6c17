#pragma once

#include <sys/types.h>

#include <variant>

#include "host/streams/tls_context.h"

namespace hitless::host {

// Who may connect as which application, by one reading of the configuration.
class Credentials {
 public:
  // What a connection was admitted on: a key, the authorities that vouched for it, or a local user.
  using Proof = std::variant<std::monostate, Key, std::vector<Fingerprint>, uid_t>;

  static absl::StatusOr<std::shared_ptr<const Credentials>> Of(const Config& config);

  const std::shared_ptr<const TlsContext>& tls() const { return tls_; }
  Proof ProofOf(const TlsSession& session) const;
  // Empty if that user may be any application, and nothing if none.
  std::optional<std::string> IdentityOf(uid_t user) const;
  bool Admits(const std::string& identity, const Proof& proof) const;

 private:
  TlsContext::Identities keys_;
  std::set<std::string> pools_;
  std::set<Fingerprint> authorities_;
  std::map<uid_t, std::string> users_;
  std::shared_ptr<const TlsContext> tls_;
};

}  // namespace hitless::host
