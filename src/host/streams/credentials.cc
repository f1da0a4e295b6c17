#include "host/streams/credentials.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <pwd.h>
#include <unistd.h>

#include "host/spool/courier.h"

namespace hitless::host {
namespace {

std::optional<uid_t> FindUser(const std::string& name) {
  if (uid_t number = 0; absl::SimpleAtoi(name, &number)) return number;
  passwd entry, *found = nullptr;
  std::vector<char> room(16 * kKiB);
  getpwnam_r(name.c_str(), &entry, room.data(), room.size(), &found);
  return found ? std::optional(found->pw_uid) : std::nullopt;
}

}  // namespace

absl::StatusOr<std::shared_ptr<const Credentials>> Credentials::Of(const Config& config) {
  auto credentials = std::make_shared<Credentials>();
  for (const ApplicationConfig& application : config.applications) {
    std::vector<Key>& keys = credentials->keys_[application.name];
    for (const std::optional<Key>& key : {application.key, application.spare_key}) {
      if (key) keys.push_back(*key);
    }
    if (application.user.empty()) continue;
    const std::optional<uid_t> user = FindUser(application.user);
    if (!user || !credentials->users_.emplace(*user, application.name).second) {
      return absl::InvalidArgumentError(fmt::format("the `user` of application {}, {}, is unknown here or another's",
                                                    application.name, application.user));
    }
  }
  for (const proxy::PoolSettings& pool : config.pools) {
    credentials->keys_[pool.name] = config.accepted_keys();
    credentials->pools_.insert(pool.name);
  }
  credentials->keys_.merge(CourierIdentities(config));
  auto tls = TlsContext::ForServer(credentials->keys_, config.application_tls);
  if (!tls.ok()) return tls.status();
  credentials->tls_ = *std::move(tls);
  credentials->authorities_ = credentials->tls_->Authorities();
  return credentials;
}

Credentials::Proof Credentials::ProofOf(const TlsSession& session) const {
  if (!session.by_certificate()) return session.key();
  std::vector<Fingerprint> vouchers = session.VerifiedChain();
  std::erase_if(vouchers, [&](const Fingerprint& each) { return !authorities_.contains(each); });
  return vouchers;
}

// Root and our own user can read every key anyway.
std::optional<std::string> Credentials::IdentityOf(uid_t user) const {
  if (const auto found = users_.find(user); found != users_.end()) return found->second;
  return user == 0 || user == geteuid() ? std::optional("") : std::optional<std::string>();
}

bool Credentials::Admits(const std::string& identity, const Proof& proof) const {
  if (const uid_t* user = std::get_if<uid_t>(&proof)) return IdentityOf(*user) == identity;
  const auto found = keys_.find(identity);
  if (found == keys_.end()) return false;
  if (const Key* key = std::get_if<Key>(&proof)) return std::ranges::count(found->second, *key) > 0;
  // No authority speaks for the pair's machines.
  if (IsCourier(identity) || pools_.contains(identity)) return false;
  const auto& vouchers = std::get<std::vector<Fingerprint>>(proof);
  return !vouchers.empty() &&
         std::ranges::all_of(vouchers, [&](const Fingerprint& each) { return authorities_.contains(each); });
}

}  // namespace hitless::host
