#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <future>
#include <memory>
#include <optional>

#include "host/arbiter/arbiter.h"

namespace hitless::host::arbiter {

// What a store holds for a pair. It does not look into the record, so nodes can be upgraded without it.
struct Stored {
  uint64_t identity = 0;
  uint64_t revision = 0;  // zero while there is no record
  std::string record;

  static void Fields(auto& self, auto&& visit) { visit(self.identity, self.revision, self.record); }
};

// The history is a ring of kEpochsKept slots.
struct HistoryEntry {
  uint32_t slot = 0;
  std::string text;

  static void Fields(auto& self, auto&& visit) { visit(self.slot, self.text); }
};

// Takes effect, as a whole, only at this identity and revision. So it may be sent any number of times.
struct Swap {
  uint64_t identity = 0;
  uint64_t revision = 0;
  std::string record;
  std::optional<HistoryEntry> history;

  static void Fields(auto& self, auto&& visit) { visit(self.identity, self.revision, self.record, self.history); }
};

// The part of an Arbiter that differs between etcd and the embedded server, under the same rules for threads and time.
class Store {
 public:
  using Done = std::function<void(absl::StatusOr<Stored>)>;

  virtual ~Store() = default;
  virtual void Read(Done done) = 0;
  virtual void CompareAndSwap(Swap swap, Done done) = 0;
  virtual void AskForBackup(const BackupRequest& request, BackupDone done) = 0;
  virtual void Enlist(const Machine&) {}                           // Only etcd has a fleet.
  virtual absl::StatusOr<std::vector<std::string>> History() = 0;  // blocks; in any order
};

absl::StatusOr<std::unique_ptr<Store>> ConnectToEmbedded(const Config& config);
absl::StatusOr<std::unique_ptr<Store>> ConnectToEtcd(const Config& config);

// Calls `start` with a callback, and waits for what that is given.
template <typename T>
absl::StatusOr<T> Await(auto&& start) {
  const auto result = std::make_shared<std::promise<absl::StatusOr<T>>>();
  auto future = result->get_future();
  start([result](absl::StatusOr<T> value) { result->set_value(std::move(value)); });
  return future.get();
}

}  // namespace hitless::host::arbiter
