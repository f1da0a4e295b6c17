#pragma once

#include <future>

#include "host/admin/server.h"
#include "host/daemon/backups.h"
#include "host/daemon/block_note.h"
#include "host/daemon/gateway.h"
#include "host/daemon/maintenance.h"
#include "host/daemon/ownership.h"
#include "host/daemon/role_hook.h"
#include "host/log.h"
#include "host/loop/duty_cycle.h"
#include "host/pools/pools.h"
#include "host/retained/archivist.h"

namespace hitless::host {

// `hitless run`: the gateway, the loop that drives it, and the operator's way in.
class Daemon {
 public:
  // The configuration's folders must be ours.
  Daemon(Config config, Log& log);

  // Serves until the descriptor from CatchSignals has one other than SIGHUP, which reloads. It then leaves what it
  // holds with its mate or on the disk, and returns an error if it could not.
  absl::Status Run(int signals);

  // Before Run. It is called on the loop's thread, after each reload.
  void WatchConfig(std::function<void(const Config&)> watcher) { config_watcher_ = std::move(watcher); }

  // Likewise, after each turn. A displaced gateway has lost the address of its own metrics, so another must tell of
  // its spools.
  using SpoolWatcher = std::function<void(std::span<const spool::Status>)>;
  void WatchSpoolsWhileDisplaced(SpoolWatcher watcher) { spool_watcher_ = std::move(watcher); }

  // After Run: it ended unasked, because another machine holds the side.
  bool displaced() { return !gateway_.node().stopping(); }

  // For other threads: has the loop run `task`, which must be brief, between two turns. Returns nothing if the loop
  // does not get to it soon, in which case it still may. A node that stands still does not, as its state is stale,
  // and neither does a loop that has ended.
  template <typename Task>
  std::optional<std::invoke_result_t<Task>> OnLoop(Task task) {
    return loop_
        .Ask(
            [this, task = std::move(task)]() mutable {
              return gateway_.stands_still() ? std::nullopt : std::optional<std::invoke_result_t<Task>>(task());
            },
            kLoopTimeout)
        .value_or(std::nullopt);
  }

  Log& log() { return log_; }        // for any thread
  Pools& pools() { return pools_; }  // likewise
  Archivist& archivist() { return archivist_; }

  // For other threads. It gives up soon, since a command must work without the arbiter. The backup is then made later.
  void AwaitBackups();
  // Whether the standby or the arbiter has the blocks, or soon does. Not for the loop's thread.
  bool AwaitSecondCopyOfBlocks();

  // These are for the loop's thread.
  void Adopt(const Config& reloaded);                     // it may differ only in what IsReloadable
  bool HoldsAnythingFor(const std::string& application);  // an association, or an unconsumed event
  void SetMaintenance(std::optional<std::string> reason);
  // Takes what this node's state and `more` say of blocks into the note and the engine. The result is ready once the
  // note has been saved.
  std::shared_future<void> LearnBlocks(const sctp::Blocks& more = {});
  const std::optional<std::string>& maintenance() const { return maintenance_; }
  std::chrono::system_clock::time_point started() const { return started_; }
  const Config& config() const { return config_; }
  Gateway& gateway() { return gateway_; }
  const DutyCycle& duty_cycle() const { return *duty_cycle_; }

 private:
  static constexpr Duration kLoopTimeout = 2s;

  void OnSignal(int signals);
  void ReportRole(std::string_view role);
  void NoteOwnershipOnce();
  void SaveNote(std::function<absl::Status()> write);
  void HeedArbiterNote();
  void KeepBlocks(Instant now);
  void TendRetiredPools(Instant now);
  bool KeepBackups(Instant now);  // Returns false while it waits for the arbiter.
  void ResumeMaintenance(const std::optional<std::string>& reason);
  void ReportRepairs();
  void KeepArbiterNote();
  absl::Status RefuseSide();
  bool MayStop(Instant now);

  const std::chrono::system_clock::time_point started_ = std::chrono::system_clock::now();
  BlockNote block_note_;
  Config config_;
  std::function<void(const Config&)> config_watcher_;
  SpoolWatcher spool_watcher_;
  Log& log_;
  EventLoop loop_;
  Gateway gateway_;
  std::optional<DutyCycle> duty_cycle_;
  Instant asked_for_time_at_ = kLongAgo;
  std::optional<std::string> maintenance_;  // its reason
  bool knows_of_maintenance_ = KnowsOfMaintenance(MaintenanceFolder(config_));
  Backups backups_{config_, loop_, log_};
  std::atomic<bool> exiting_ = false;
  bool noted_alone_ = false;
  bool noted_with_mate_ = false;
  ArbiterNote arbiter_note_ = ReadArbiterNote(config_.state_dir);
  uint64_t reported_repairs_ = 0;
  BlockNote::Sight blocks_seen_;
  Instant pools_seen_at_ = kLongAgo;
  Instant blocks_seen_at_ = kLongAgo;
  Instant blocks_offered_at_ = kLongAgo;
  std::atomic<bool> offering_blocks_ = false;
  Archivist archivist_{config_, log_};
  SpoolThread::OfferDesk offers_{gateway_.spools(), std::bind_front(&Archivist::TakeOffer, &archivist_)};
  Pools pools_{log_};
  AdminServer admin_;
  // What must not hold up the loop, in order. The disk and the network must not wait for each other.
  using Chore = std::function<void()>;
  static void DoAll(std::span<Chore> chores) {
    for (const Chore& chore : chores) chore();
  }
  Worker<Chore> notes_{"notes", DoAll};
  Worker<Chore> chores_{"chores", DoAll};  // reloads, offers of blocks, and the ends of pools
  RoleHook role_hook_{log_};
};

}  // namespace hitless::host
