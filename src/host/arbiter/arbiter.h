#pragma once

#include <absl/status/statusor.h>

#include <chrono>
#include <functional>
#include <memory>

#include "base/time.h"
#include "host/arbiter/config.h"
#include "pair/config.h"
#include "pair/record.h"

namespace hitless::host::arbiter {

// The record with which an epoch began, and when.
struct EpochStart {
  std::chrono::system_clock::time_point at;
  pair::Record record;
};

// A text that the arbiter keeps for the pair under a name, beside the record. No role depends on one.
struct Backup {
  uint64_t revision = 0;  // zero while there is none
  std::string text;

  static void Fields(auto& self, auto&& visit) { visit(self.revision, self.text); }
};

struct BackupRequest {
  std::string name;
  std::optional<Backup> replacement;  // It takes effect only if the present one has this revision.

  static void Fields(auto& self, auto&& visit) { visit(self.name, self.replacement); }
};
using BackupDone = std::function<void(absl::StatusOr<Backup>)>;

inline constexpr size_t kEpochsKept = 64;
inline constexpr Duration kGiveUpAfter = pair::kLongestArbiterRequest;

// One pair's record, wherever it is kept. Every method may be called from any thread.
class Arbiter {
 public:
  using Done = std::function<void(absl::StatusOr<pair::Reading>)>;

  virtual ~Arbiter() = default;

  // Never blocks. `done` is called once, within kGiveUpAfter, on the arbiter's own thread (or at once, if too many
  // requests are waiting), unless the arbiter is destroyed first. A swap that failed may have landed, or may yet land.
  virtual void Ask(const pair::ArbiterRequest& request, Done done) = 0;
  // Likewise. It gives the backup as that is afterwards.
  virtual void AskForBackup(const BackupRequest& request, BackupDone done) = 0;

  // Notes, for the fleet's tools, that this spare watches the pair. It never blocks, and may fail unseen.
  virtual void Enlist(const Machine& spare) = 0;

  // These block, and are for the operator's commands.
  virtual absl::StatusOr<std::vector<EpochStart>> History() = 0;  // oldest first
  absl::StatusOr<pair::Reading> Read();
  absl::StatusOr<pair::Reading> Swap(const pair::Reading& expected, const pair::Record& replacement);
};

// Fails only if the configuration is wrong: the arbiter itself need not be up.
absl::StatusOr<std::unique_ptr<Arbiter>> Connect(const Config& config);

}  // namespace hitless::host::arbiter
