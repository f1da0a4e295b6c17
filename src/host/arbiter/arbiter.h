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
