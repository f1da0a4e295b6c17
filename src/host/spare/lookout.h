#pragma once

#include "host/admin/server.h"
#include "host/spare/claim_lock.h"
#include "host/spare/repertoire.h"
#include "host/spare/spool_dispatch.h"
#include "host/spare/unserved_spools.h"
#include "host/system/mutex.h"
#include "spool/status.h"

namespace hitless::host {

// A machine between gateways. It waits for a side, and answers for the machine whether that is idle or not.
class Lookout {
 public:
  Lookout(const Repertoire& repertoire, EventLog& log);

  absl::Status Start();
  // Returns nothing once the descriptor from CatchSignals has any but SIGHUP, which reloads.
  absl::StatusOr<std::optional<pair::Spare::Place>> AwaitSide(int signals);
  void SetServing(std::optional<pair::Spare::Place> place);
  void OnReloaded(const Config& config);                               // by the gateway that the machine runs
  void OnSpoolsWhileDisplaced(std::span<const spool::Status> spools);  // likewise

 private:
  void AdmitCallersOf(const std::vector<Config>& pairs);  // to the admin port
  AdminReply Reload(const std::string& body);
  absl::Status ReloadAndWait();
  bool PrepareClaim(Side side, const pair::Spare::Claim& claim);
  std::string StatusJson() const;
  std::string Metrics() const;
  std::string SpoolMetrics() const;

  const std::chrono::system_clock::time_point started_ = std::chrono::system_clock::now();
  const Repertoire& repertoire_;
  EventLog& log_;
  mutable Mutex mutex_;
  std::optional<pair::Spare::Place> serving_;
  UnservedSpools spools_;
  absl::Status last_reload_;
  std::atomic<size_t> pairs_in_sight_ = 0;
  std::atomic<uint64_t> reloads_asked_ = 0;
  std::atomic<uint64_t> reloads_done_ = 0;
  // Of a displaced gateway, which stays until its disk has taken the first kind.
  std::atomic<size_t> spools_in_memory_ = 0;
  std::atomic<size_t> damaged_spools_ = 0;
  ClaimLock claim_lock_{repertoire_.pairs().front().run_dir};
  SpoolDispatch dispatch_{repertoire_, log_};
  AdminServer admin_;
};

}  // namespace hitless::host
