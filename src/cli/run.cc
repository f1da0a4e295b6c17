#include <fmt/format.h>

#include "cli/bird.h"
#include "cli/command.h"
#include "host/daemon/daemon.h"
#include "host/daemon/ownership.h"
#include "host/kernel/rules.h"
#include "host/log.h"
#include "host/spare/lookout.h"
#include "host/spare/service_note.h"
#include "host/system/allocator.h"
#include "host/system/process.h"
#include "host/system/service_manager.h"

namespace hitless::cli {
namespace {

enum class Ending { kStopped, kDisplaced };

absl::StatusOr<Ending> RunGateway(const host::Config& config, int signals, host::Lookout* lookout = nullptr) {
  if (absl::Status status = host::CheckOwnership(config); !status.ok()) return status;
  const absl::StatusOr<host::FileDescriptor> state_lock = host::LockFolder(config.state_dir);
  if (!state_lock.ok()) return state_lock.status();
  std::error_code not_there_yet;
  const absl::StatusOr<host::FileDescriptor> run_lock =
      std::filesystem::equivalent(config.run_dir, config.state_dir, not_there_yet)
          ? host::FileDescriptor()
          : host::LockSharedFolder(config.run_dir);
  if (!run_lock.ok()) return run_lock.status();
  if (absl::Status status = host::AdoptRetainedReads(config); !status.ok()) return status;

  host::Log log(config.log_format, config.pair + "/" + config.self().name);
  host::Daemon daemon(config, log);
  if (lookout) {
    daemon.WatchConfig(std::bind_front(&host::Lookout::OnReloaded, lookout));
    daemon.WatchSpoolsWhileDisplaced(std::bind_front(&host::Lookout::OnSpoolsWhileDisplaced, lookout));
  }
  if (absl::Status status = daemon.Run(signals); !status.ok()) return status;
  return daemon.displaced() ? Ending::kDisplaced : Ending::kStopped;
}

host::FileDescriptor PrepareProcess(const host::Config& config) {
  host::FileDescriptor signals = host::CatchSignals({SIGTERM, SIGINT, SIGHUP});
  if (config.realtime_priority > 0) host::FavourThreads(host::kGatewaysNiceness);
  host::TuneAllocator();
  return signals;
}

// The next process can do without the note, so a full or read-only disk does not stop this one.
void NoteService(const host::Repertoire& repertoire, std::optional<pair::Spare::Place> place, EventLog& log) {
  if (const absl::Status status = host::WriteServiceNote(repertoire, place); !status.ok())
    log.Write(Severity::kWarning, "service_note_unsaved", std::string(status.message()));
}

// Serves one side after another, and is a spare in between.
absl::Status ServeInTurn(const host::Repertoire& repertoire, int signals) {
  const host::Config& first = repertoire.pairs().front();
  const absl::StatusOr<host::FileDescriptor> lock = host::LockFolder(host::SpareFolder(first.state_dir));
  if (!lock.ok()) return lock.status();
  std::error_code shown_by_the_next_step;
  std::filesystem::create_directories(host::SpareFolder(first.run_dir), shown_by_the_next_step);
  host::Log log(first.log_format, repertoire.name());
  for (const std::string& why : repertoire.passed_over())
    log.Write(Severity::kWarning, "pair_passed_over", "This machine is no spare for one of `other_pairs`: " + why);
  std::map<uint16_t, std::unique_ptr<host::kernel::KeptTables>> guards;  // by bird's port
  for (const host::Config& each : repertoire.pairs()) {
    if (!each.bgp || guards.contains(each.bgp->port)) continue;
    auto guard = host::kernel::KeptTables::Install(host::kernel::RulesOfRoutingDaemon(each.bgp->port), log);
    if (!guard.ok()) return guard.status();
    guards.emplace(each.bgp->port, *std::move(guard));
  }
  host::Lookout lookout(repertoire, log);
  if (absl::Status status = lookout.Start(); !status.ok()) return status;

  std::set<std::filesystem::path> visited;
  for (std::optional<pair::Spare::Place> place = host::ReadServiceNote(repertoire);; place.reset()) {
    const pair::MachineName name = place ? host::ReadNotedName(repertoire) : repertoire.full_name();
    if (!place) place = host::FindSideWithWal(repertoire, visited);
    if (!place) {
      host::TellReady();
      const auto found = lookout.AwaitSide(signals);
      if (!found.ok() || !*found) return found.status();
      place = *found;
      NoteService(repertoire, place, log);
    }
    visited.insert(repertoire.StateDirOf(place->pair));
    const absl::StatusOr<host::Config> config = repertoire.ConfigFor(*place, name);
    if (!config.ok()) return config.status();
    lookout.SetServing(place);
    const absl::StatusOr<Ending> ending = RunGateway(*config, signals, &lookout);
    if (!ending.ok() || *ending == Ending::kStopped) return ending.status();

    lookout.SetServing(std::nullopt);
    if (absl::Status status = host::ClearSide(*config); !status.ok()) return status;
    if (!host::ReadClaimNote(repertoire)) NoteService(repertoire, std::nullopt, log);
  }
}

Outcome Serve(const absl::StatusOr<host::Repertoire>& repertoire) {
  if (!repertoire.ok()) return host::AsLastWords(repertoire.status());
  const absl::Status status = ServeInTurn(*repertoire, PrepareProcess(repertoire->pairs().front()).get());
  return status.ok() ? Outcome(Exit::kDone) : host::AsLastWords(status);
}

}  // namespace

Outcome Run(const host::Config& config) {
  if (const absl::Status restored = host::RestoreTraces(config); !restored.ok()) return host::AsLastWords(restored);
  if (config.spares) return Serve(host::Repertoire::Load(config, config.spares->other_pairs, config.spares->name));
  const absl::StatusOr<Ending> ending = RunGateway(config, PrepareProcess(config).get());
  if (!ending.ok()) return host::AsLastWords(ending.status());
  if (*ending == Ending::kStopped) return Exit::kDone;
  return host::AsLastWords(
      absl::FailedPreconditionError("a spare holds this node's side, but this file has no [spares] table"));
}

Outcome Spare(const SpareOptions& options) {
  const auto repertoire = host::Repertoire::Load(std::nullopt, options.pairs, options.name);
  if (!repertoire.ok() || !options.print_bird) return Serve(repertoire);
  std::vector<host::Config> routed = repertoire->pairs();
  std::erase_if(routed, [](const host::Config& each) { return !each.bgp; });
  if (routed.empty()) return absl::InvalidArgumentError("none of those pairs has a [bgp] table");
  return PrintBirdConfiguration(routed, repertoire->AdminConfig().self().management);
}

}  // namespace hitless::cli
