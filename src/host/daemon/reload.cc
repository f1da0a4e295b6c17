#include "host/daemon/reload.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "host/admin/client.h"
#include "host/config/objections.h"
#include "host/config/parts.h"
#include "host/config/settings.h"
#include "proxy/pool.h"

namespace hitless::host {
namespace {

struct Login {
  std::shared_ptr<arbiter::Arbiter> client;
  uint64_t store = 0;
};

// A client with the credentials as they are now, proven by a read; or null, to keep the old one. It is always tried,
// since a password or a certificate can change while its file's name does not.
absl::StatusOr<Login> LogInAgain(const Config& config, const std::vector<std::string>& changed) {
  if (config.node.pair.single) return Login{};
  auto arbiter = arbiter::Connect(ArbiterPart(config));
  const absl::StatusOr<pair::Reading> reading = arbiter.ok() ? (*arbiter)->Read() : arbiter.status();
  if (reading.ok()) return Login{*std::move(arbiter), reading->arbiter};
  if (std::none_of(changed.begin(), changed.end(), IsCredential)) return Login{};
  return absl::FailedPreconditionError(
      "nothing was changed, because the arbiter has not accepted the new credentials: " +
      std::string(reading.status().message()));
}

// Each machine must go on accepting the other's key. Only a mate that is not even heard cannot be split off.
absl::Status CheckKeysKeepThePairTogether(Daemon& daemon, const Config& running, const Config& loaded) {
  if (loaded.node.pair.single || loaded.accepted_keys() == running.accepted_keys()) return absl::OkStatus();
  const AdminClient mate = AdminClient::Remote(loaded, loaded.mate());
  if (!mate.Query("/status").ok()) {
    if (daemon.OnLoop([&daemon] { return daemon.gateway().node().hears_mate(); }) == false) return absl::OkStatus();
    return absl::FailedPreconditionError(
        "nothing was changed, because the mate runs but cannot be asked which keys it takes, so those might split the "
        "pair. Mend the way to its admin port first");
  }
  const std::string reply = mate.Command("/settings").value_or("{}");  // fails unless it accepts our key
  const auto settings = nlohmann::json::parse(reply, nullptr, /*allow_exceptions=*/false);
  const auto is_mates = [&](const Key& key) { return settings["key_file"] == DigestOfKey(key); };
  if (settings.contains("key_file") && std::ranges::any_of(loaded.accepted_keys(), is_mates)) return absl::OkStatus();
  return absl::FailedPreconditionError(
      "nothing was changed, because those keys would split the pair. Take each step on both machines before the "
      "next: add the new key as spare_key_file, exchange the two, and remove the spare");
}

// A pool cannot go on with an application's associations. It would end them, and set their messages aside.
absl::Status CheckNewPoolsTakeNothingOver(Daemon& daemon, const Config& running, const Config& loaded) {
  for (const proxy::PoolSettings& pool : loaded.pools) {
    if (std::ranges::count(running.pools, pool.name, &proxy::PoolSettings::name) != 0) continue;
    const std::optional<bool> is_in_use = daemon.OnLoop([&daemon, name = pool.name] {
      // The other machine may have been reloaded first.
      const mailbox::Mailbox* const mailbox = daemon.gateway().node().copies().front()->mailboxes.Find(name);
      return !(mailbox && proxy::Pool::IsOwnCheckpoint(mailbox->position().checkpoint)) &&
             daemon.HoldsAnythingFor(name);
    });
    if (is_in_use == false) continue;
    return absl::FailedPreconditionError(fmt::format(
        "nothing was changed, because the application '{0}' still has messages or associations, which the new pool of "
        "that name would take from it. Give the pool another name",
        pool.name));
  }
  return absl::OkStatus();
}

// Nor can an application go on with a pool's associations, its table and its checkpoint.
absl::Status CheckApplicationsTakeNoPoolOver(Daemon& daemon, const Config& loaded) {
  for (const ApplicationConfig& application : loaded.applications) {
    if (!daemon.pools().Runs(application.name)) continue;
    return absl::FailedPreconditionError(fmt::format(
        "nothing was changed, because '{}' is the name of a pool that is still at work. Give the application "
        "another name",
        application.name));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<Reloaded> Reload(Daemon& daemon, bool dry_run) {
  static std::mutex one_at_a_time;
  const std::lock_guard lock(one_at_a_time);
  const absl::Status unresponsive = absl::UnavailableError("the gateway's loop does not respond");
  const std::optional<Config> running = daemon.OnLoop([&daemon] { return daemon.config(); });
  if (!running) return unresponsive;
  absl::StatusOr<Config> loaded = LoadConfig(running->file);
  if (!loaded.ok()) return loaded.status();
  if (running->seat && loaded->spares) loaded = Seated(*loaded, *running->seat);

  const std::vector<std::string> changed = Differences(SettingsOf(*running), SettingsOf(*loaded));
  std::vector<std::string> fixed = changed;
  std::erase_if(fixed, IsReloadable);
  if (!fixed.empty()) {
    return absl::FailedPreconditionError(fmt::format(
        "nothing was changed, because only a restart can change this: {}. Undo that, or restart one machine at a time",
        fmt::join(fixed, ", ")));
  }

  if (arbiter::ExposesPassword(ArbiterPart(*loaded)) && !arbiter::ExposesPassword(ArbiterPart(*running))) {
    return absl::FailedPreconditionError("nothing was changed, because etcd's password would then travel in clear");
  }

  // What works is not replaced by what does not.
  const WallTime now = std::chrono::system_clock::now();
  const std::vector<std::string> known = ObjectionsTo(*running, now);
  for (const std::string& objection : ObjectionsTo(*loaded, now)) {
    if (std::ranges::count(known, objection) == 0)
      return absl::FailedPreconditionError("nothing was changed: " + objection);
  }

  if (absl::Status keys = CheckKeysKeepThePairTogether(daemon, *running, *loaded); !keys.ok()) return keys;
  if (absl::Status pools = CheckNewPoolsTakeNothingOver(daemon, *running, *loaded); !pools.ok()) return pools;
  if (absl::Status pools = CheckApplicationsTakeNoPoolOver(daemon, *loaded); !pools.ok()) return pools;

  // What can fail comes first. A socket that was opened for nothing does no harm.
  const auto arbiter = LogInAgain(*loaded, changed);
  if (!arbiter.ok()) return arbiter.status();
  Reloaded reloaded{changed, SettingsOf(*loaded), /*logs_in=*/arbiter->client != nullptr};
  if (dry_run) return reloaded;
  Gateway& gateway = daemon.gateway();
  absl::Status status =
      daemon.OnLoop([&gateway, config = *loaded] { return gateway.peers().Open(config); }).value_or(unresponsive);
  if (status.ok()) status = gateway.acceptor().SetApplications(*loaded);
  if (!status.ok()) return status;

  if (!loaded->node.pair.single) gateway.acceptor().SetLinkKeys(*loaded);
  const bool elsewhere = loaded->arbiter.endpoints != running->arbiter.endpoints;
  const std::optional<bool> adopted = daemon.OnLoop([&daemon, config = *loaded, login = *arbiter, elsewhere] {
    daemon.Adopt(config);
    if (login.client) daemon.gateway().ReplaceArbiter(login.client, login.store, elsewhere);
    return true;
  });
  if (!adopted) return unresponsive;
  if (absl::Status pools = daemon.pools().Follow(*loaded); !pools.ok()) return pools;
  return reloaded;
}

}  // namespace hitless::host
