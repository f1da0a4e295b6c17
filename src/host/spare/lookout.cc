#include "host/spare/lookout.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/signalfd.h>

#include <csignal>
#include <thread>

#include <nlohmann/json.hpp>

#include "host/arbiter/arbiter.h"
#include "host/config/parts.h"
#include "host/config/settings.h"
#include "host/daemon/maintenance.h"
#include "host/daemon/ownership.h"
#include "host/spare/idle_maintenance.h"
#include "host/spare/service_note.h"
#include "host/system/channel.h"
#include "host/system/clock.h"
#include "host/system/socket.h"
#include "host/version.h"

namespace hitless::host {
namespace {

// Every pair's arbiter, and one queue for their answers.
class Arbiters {
 public:
  struct Answer {
    size_t pair;
    uint64_t id;
    absl::StatusOr<pair::Reading> reading;
  };

  // In place of the clients that it has, unless it fails. What those were asked counts as unanswered.
  absl::Status Connect(const std::vector<Config>& pairs) {
    std::vector<std::unique_ptr<arbiter::Arbiter>> clients;
    for (const Config& config : pairs) {
      arbiter::Config part = ArbiterPart(config);
      part.keeps_warm = false;  // That would be six connections for each pair, and a claim can wait for a handshake.
      auto client = arbiter::Connect(part);
      if (!client.ok()) return client.status();
      clients.push_back(*std::move(client));
    }
    clients_ = std::move(clients);
    enlisted_in_.resize(pairs.size());
    return absl::OkStatus();
  }

  void Ask(const pair::Spare::Request& asked) {
    clients_[asked.pair]->Ask(asked.request, [this, pair = asked.pair, id = asked.request.id](auto reading) {
      answers_.Push({pair, id, std::move(reading)});
    });
  }

  // Once in each store, so that the fleet's tools find the spare again after a wipe.
  void Enlist(const Answer& answer, const arbiter::Machine& spare) {
    const uint64_t store = answer.reading->arbiter;
    if (std::exchange(enlisted_in_[answer.pair], store) != store) clients_[answer.pair]->Enlist(spare);
  }

  arbiter::Arbiter& first() { return *clients_.front(); }

  // Returns the signal that has come, if any.
  std::optional<uint32_t> Wait(Instant until, int signals, std::vector<Answer>& answers) {
    std::array<pollfd, 2> watched = {{{signals, POLLIN}, {answers_.descriptor(), POLLIN}}};
    poll(watched.data(), watched.size(), static_cast<int>(std::clamp<Duration>(until - Now() + 1ms, 0s, 1s) / 1ms));
    answers.clear();
    if (watched[1].revents != 0) answers_.Take(answers);
    signalfd_siginfo signal;
    return read(signals, &signal, sizeof signal) > 0 ? std::optional(signal.ssi_signo) : std::nullopt;
  }

 private:
  Channel<Answer> answers_;
  std::vector<uint64_t> enlisted_in_;
  std::vector<std::unique_ptr<arbiter::Arbiter>> clients_;  // last, so that their threads end first
};

absl::StatusOr<std::vector<Config>> ReadAllFiles(const Repertoire& repertoire, const std::string& only_of = "") {
  std::vector<Config> pairs;
  for (size_t pair = 0; pair < repertoire.pairs().size(); ++pair) {
    if (!only_of.empty() && repertoire.pairs()[pair].pair != only_of) continue;
    absl::StatusOr<Config> config = repertoire.ReadAgain(pair);
    if (!config.ok()) return config.status();
    pairs.push_back(*std::move(config));
  }
  return pairs;
}

}  // namespace

Lookout::Lookout(const Repertoire& repertoire, EventLog& log)
    : repertoire_(repertoire),
      log_(log),
      spools_(repertoire.pairs().front().state_dir),
      admin_(repertoire.pairs().front().key, log) {
  admin_.AddQuery("/status", [this](const AdminRequest&) { return AdminReply{.body = StatusJson()}; });
  admin_.AddQuery("/metrics", [this](const AdminRequest&) {
    return AdminReply{200, Metrics() + SpoolMetrics(), "text/plain; version=0.0.4"};
  });
  admin_.AddCommand("/reload", [this](const AdminRequest& request) { return Reload(request.body); });
}

absl::Status Lookout::Start() {
  Config own = repertoire_.AdminConfig();
  own.pair = "";  // so that it takes no command that was meant for a gateway
  own.machines[Index(own.node.pair.side)].name = repertoire_.name();
  return admin_.Start(own);
}

void Lookout::AdmitCallersOf(const std::vector<Config>& pairs) {
  std::vector<Key> keys;
  for (const Config& config : pairs) std::ranges::copy(config.accepted_keys(), std::back_inserter(keys));
  admin_.SetKeys(std::move(keys));
  OnReloaded(pairs.front());
}

// The body is {"pair": NAME, "settings": those of its machines, "dry_run": BOOL}. Any of our pairs may have signed
// it, so one that does not know that pair's key learns nothing else.
AdminReply Lookout::Reload(const std::string& body) try {
  const auto request = nlohmann::json::parse(body);
  const auto expected = request.at("settings").get<Settings>();
  const absl::StatusOr<std::vector<Config>> pairs =
      ReadAllFiles(repertoire_, request.at("dry_run") == true ? request.at("pair").get<std::string>() : "");
  if (!pairs.ok()) return AdminReply::Error(409, std::string(pairs.status().message()));
  for (const Config& known : *pairs) {
    if (request.at("pair") != known.pair) continue;
    const Settings own = SettingsOf(known);
    std::vector<std::string> unlike = Differences(own, expected);
    std::erase_if(unlike, std::not_fn(MustMatchMate));
    if (request.at("settings").at("key_file") != own.at("key_file")) unlike = {"key_file"};
    if (unlike.empty()) continue;
    return AdminReply::Error(
        409, fmt::format("{} differs from the pair's files in: {}", known.file.string(), fmt::join(unlike, ", ")));
  }
  const absl::Status status = request.at("dry_run") == false ? ReloadAndWait() : Arbiters().Connect(*pairs);
  return status.ok() ? AdminReply{.body = "{}"} : AdminReply::Error(409, std::string(status.message()));
} catch (const nlohmann::json::exception& error) {
  return AdminReply::Error(400, error.what());
}

// The operator may change the files again as soon as the command has answered.
absl::Status Lookout::ReloadAndWait() {
  constexpr Duration kPatience = 8s;
  const uint64_t asked = ++reloads_asked_;
  for (const Instant give_up = Now() + kPatience; reloads_done_ < asked; std::this_thread::sleep_for(10ms)) {
    if (const std::lock_guard lock(mutex_); serving_) return absl::OkStatus();  // It reads them when it is idle again.
    if (Now() > give_up) return absl::UnavailableError("the spare is busy, and has yet to read its files; try again");
  }
  const std::lock_guard lock(mutex_);
  return last_reload_;
}

absl::StatusOr<std::optional<pair::Spare::Place>> Lookout::AwaitSide(int signals) {
  dispatch_.SetServed(std::nullopt);
  IdleMaintenance maintenance(repertoire_, log_);
  Arbiters arbiters;
  const auto adopt = [&](const absl::StatusOr<std::vector<Config>>& pairs) {
    absl::Status status = pairs.ok() ? arbiters.Connect(*pairs) : pairs.status();
    if (status.ok()) AdmitCallersOf(*pairs);
    return status;
  };
  if (absl::Status status = adopt(repertoire_.PairsAsTheyAre()); !status.ok()) return status;
  const Config own = repertoire_.AdminConfig();
  const arbiter::Machine self = {repertoire_.full_name(),
                                 SocketAddress(own.self().management, own.ports.admin).ToString()};
  log_.Write(Severity::kInfo, "spare_idle",
             fmt::format("Waiting for a side, of {} pairs.", repertoire_.pairs().size()));

  pair::Spare spare(repertoire_.candidates(), std::bind_front(&Lookout::PrepareClaim, this),
                    ReadClaimNote(repertoire_));
  bool has_noted_claim = spare.is_claiming();
  for (std::vector<Arbiters::Answer> answers; !spare.place();) {
    while (const auto request = spare.PollRequest(Now())) arbiters.Ask(*request);
    // With the note of a lost claim, the next process would wait for that pair's arbiter, which may be gone by then.
    if (std::exchange(has_noted_claim, spare.is_claiming()) && !has_noted_claim)
      WriteServiceNote(repertoire_, std::nullopt).IgnoreError();
    spare.is_claiming() ? claim_lock_.Take().IgnoreError()
                        : claim_lock_.Release();  // A former process may have claimed.
    const std::optional<uint32_t> signal = arbiters.Wait(spare.deadline(), signals, answers);
    if (signal && *signal != SIGHUP) return std::nullopt;
    if (const uint64_t asked = reloads_asked_; asked > reloads_done_ || signal) {
      const absl::Status status = adopt(ReadAllFiles(repertoire_));
      status.ok() ? log_.Write(Severity::kInfo, "reloaded", "Read the configurations again.")
                  : log_.Write(Severity::kAlarm, "reload_refused", std::string(status.message()));
      const std::lock_guard lock(mutex_);
      last_reload_ = status;
      reloads_done_ = asked;
    }
    for (const Arbiters::Answer& answer : answers) {
      spare.OnReply(Now(), answer.pair,
                    {answer.id, answer.reading.ok() ? std::optional(*answer.reading) : std::nullopt});
      if (answer.reading.ok()) {
        arbiters.Enlist(answer, self);
        dispatch_.OnReading(answer.pair, *answer.reading);
        if (answer.pair == 0) maintenance.OnReading(arbiters.first(), *answer.reading);
        const std::lock_guard lock(mutex_);
        spools_.OnReading(repertoire_.pairs()[answer.pair].pair, *answer.reading);
      } else {
        log_.Write(Severity::kWarning, "arbiter_request_failed",
                   fmt::format("Cannot watch {}: {}.", repertoire_.pairs()[answer.pair].pair,
                               std::string(answer.reading.status().message())));
      }
    }
    pairs_in_sight_ = spare.pairs_in_sight();
  }
  return spare.place();
}

bool Lookout::PrepareClaim(Side side, const pair::Spare::Claim& claim) {
  const absl::StatusOr<Config> config = repertoire_.ConfigFor({claim.pair, side}, repertoire_.full_name());
  absl::Status status = config.ok() ? CheckOwnership(*config) : config.status();
  if (status.ok()) status = claim_lock_.Take();
  if (status.ok()) status = WriteClaimNote(repertoire_, claim);
  if (status.ok()) return true;
  log_.Write(Severity::kWarning, "side_passed_over",
             fmt::format("Cannot serve {}: {}.", repertoire_.pairs()[claim.pair].pair, std::string(status.message())));
  return false;
}

void Lookout::SetServing(std::optional<pair::Spare::Place> place) {
  dispatch_.SetServed(place ? std::optional(place->pair) : std::nullopt);
  const std::lock_guard lock(mutex_);
  serving_ = place;
  pairs_in_sight_ = spools_in_memory_ = 0;
  if (place) claim_lock_.EndReservation();
  claim_lock_.Release();
}

void Lookout::OnSpoolsWhileDisplaced(std::span<const spool::Status> spools) {
  damaged_spools_ = std::ranges::count(spools, true, &spool::Status::damaged);
  spools_in_memory_ = std::ranges::count(spools, spool::State::kInMemory, &spool::Status::state);
}

// The machine's own port has the readers of its first pair.
void Lookout::OnReloaded(const Config& config) {
  if (config.pair == repertoire_.pairs().front().pair) admin_.SetReaders(repertoire_.AdminConfig(config));
}

std::string Lookout::StatusJson() const {
  const std::optional<std::string> maintenance = ReadMaintenance(repertoire_.pairs().front().state_dir);
  const std::lock_guard lock(mutex_);
  nlohmann::ordered_json json = {{"spare", repertoire_.name()},
                                 {"version", Version()},
                                 {"format", kLatestFormat},
                                 {"started_ms", started_.time_since_epoch() / 1ms},
                                 {"state", pairs_in_sight_ > 0 ? "idle" : "no-arbiter"},
                                 {"pairs", repertoire_.pairs().size()},
                                 {"pairs_in_sight", pairs_in_sight_.load()}};
  if (maintenance) json["maintenance"] = *maintenance;
  if (serving_) {
    const Config& config = repertoire_.pairs()[serving_->pair];
    const Seat seat = repertoire_.SeatAt(*serving_);
    json.update({{"state", seat.machine.empty() ? "own-side" : "serving"},
                 {"pair", config.pair},
                 {"node", config.machines[Index(seat.side)].name},
                 {"own_pair", seat.own_pair}});
  }
  return json.dump(2, ' ', false, nlohmann::json::error_handler_t::replace);
}

std::string Lookout::SpoolMetrics() const {
  std::unique_lock lock(mutex_);
  const UnservedSpools spools = spools_;  // The disk may hang, so it is read without the lock.
  const std::optional<pair::Spare::Place> place = serving_;
  lock.unlock();
  std::optional<std::filesystem::path> served;
  const size_t in_memory = place ? spools_in_memory_.load() : 0;
  if (place && in_memory == 0) served = Seated(repertoire_.pairs()[place->pair], repertoire_.SeatAt(*place)).state_dir;
  std::string text =
      "# HELP hitless_spools What is left of ended lineages and has not been released\n"
      "# TYPE hitless_spools gauge\n";
  for (const auto& [pair, count] : spools.Count(served)) {
    text += fmt::format("hitless_spools{{pair=\"{}\",node=\"{}\",state=\"on-disk\"}} {}\n", pair, repertoire_.name(),
                        count);
  }
  if (in_memory == 0) return text;
  return text + fmt::format(
                    "hitless_spools{{pair=\"{0}\",node=\"{1}\",state=\"in-memory\"}} {2}\n"
                    "# HELP hitless_spools_damaged Spools of which some part cannot be read\n"
                    "# TYPE hitless_spools_damaged gauge\n"
                    "hitless_spools_damaged{{pair=\"{0}\",node=\"{1}\"}} {3}\n",
                    repertoire_.pairs()[place->pair].pair, repertoire_.name(), in_memory, damaged_spools_.load());
}

std::string Lookout::Metrics() const {
  return fmt::format(
      "# HELP hitless_spare_idle Whether this machine is free to take a side, and reaches an arbiter\n"
      "# TYPE hitless_spare_idle gauge\n"
      "hitless_spare_idle{{spare=\"{}\"}} {:d}\n",
      repertoire_.name(), pairs_in_sight_ > 0);
}

}  // namespace hitless::host
