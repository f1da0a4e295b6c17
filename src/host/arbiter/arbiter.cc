#include "host/arbiter/arbiter.h"

#include <fmt/core.h>

#include <algorithm>
#include <atomic>

#include "host/arbiter/record_json.h"
#include "host/arbiter/store.h"
#include "host/system/clock.h"
#include "host/system/errors.h"

namespace hitless::host::arbiter {
namespace {

// Of reads and of swaps, counted apart, so that no number of stuck reads can keep a swap out.
constexpr int kMaxWaiting = 32;
constexpr Duration kOwnerRestoresWithin = 5s;

bool AreOfOneCluster(const pair::Record& a, const pair::Record& b) {
  return a.lineage.cluster_id == b.lineage.cluster_id;
}

class JsonArbiter : public Arbiter {
 public:
  JsonArbiter(const Config& config, std::unique_ptr<Store> store)
      : machines_(config.machines), key_names_(config.key_names), store_(std::move(store)) {}

  void Ask(const pair::ArbiterRequest& request, Done done) override {
    std::atomic<int>& waiting = request.replacement && !request.is_trial() ? swaps_waiting_ : reads_waiting_;
    if (++waiting > kMaxWaiting) {
      --waiting;
      return done(absl::ResourceExhaustedError("too many requests are waiting for the arbiter"));
    }
    auto finish = [this, &waiting, done = std::move(done)](absl::StatusOr<Stored> stored) {
      --waiting;
      done(stored.ok() ? ToReading(*stored) : stored.status());
    };
    if (request.replacement) {
      store_->CompareAndSwap(ToSwap(request.expected, *request.replacement), std::move(finish));
    } else {
      store_->Read(std::move(finish));
    }
  }

  void AskForBackup(const BackupRequest& request, BackupDone done) override {
    store_->AskForBackup(request, std::move(done));
  }

  void Enlist(const Machine& spare) override { store_->Enlist(spare); }

  absl::StatusOr<std::vector<EpochStart>> History() override {
    const auto entries = store_->History();
    if (!entries.ok()) return entries.status();
    const auto present = Read();
    if (!present.ok()) return present.status();
    std::vector<EpochStart> history;
    for (const std::string& entry : *entries) {
      if (IsDamagedRecord(entry)) continue;
      const auto named = RecordFromJson(entry);
      if (!named.ok()) return named.status();
      // A restored store has the entries of a cluster that is gone, and epochs compare only within one.
      if (present->record && !AreOfOneCluster(*present->record, named->record)) continue;
      history.push_back({named->written_at, named->record});
    }
    std::sort(history.begin(), history.end(),
              [](const EpochStart& a, const EpochStart& b) { return a.record.epoch < b.record.epoch; });
    return history;
  }

 private:
  arbiter::Swap ToSwap(const pair::Reading& expected, const pair::Record& record) const {
    NamedRecord named{record, machines_, std::chrono::system_clock::now(),
                      key_names_.empty() ? "" : key_names_.front()};
    arbiter::Swap swap{expected.arbiter, expected.revision, ToJson(named)};
    // A trial stands for a takeover, so it must need every key and as much room.
    const bool is_trial = expected.revision == pair::ArbiterRequest::kNoRevision;
    if (record.is_void() && !is_trial) return swap;  // It begins no epoch.
    if (is_trial || !expected.record || expected.record->epoch != record.epoch ||
        !AreOfOneCluster(*expected.record, record)) {
      // The history has no use for these, and a datagram little room.
      named.record.former.reset();
      named.record.epoch_ends = {};
      named.record.roll = {};
      const uint32_t ordinal = record.epoch.value - std::exchange(named.record.skipped, {}).in_all;
      swap.history = {static_cast<uint32_t>(ordinal % kEpochsKept), ToJson(named)};
    }
    return swap;
  }

  absl::StatusOr<pair::Reading> ToReading(const Stored& stored) {
    // Nodes take that for a reset, and the primary writes its record again.
    if (stored.revision == 0 || IsDamagedRecord(stored.record)) return ToReadingOfNone(stored);
    const auto named = RecordFromJson(stored.record);
    if (!named.ok()) return named.status();
    const auto& [a, b] = named->machines;
    if (!IsOurs(*named)) {
      // A snapshot may be older than both our key and our addresses. No pair trusts a record that comes from one.
      // But a pair that has been refused must leave it to its owner, which will write it again.
      if (HasOurNodes(*named) && named->record.arbiter != stored.identity && refused_until_.load() == kLongAgo)
        return ToReadingOfNone(stored);
      if (cluster_ == 0) refused_until_ = kNever;
      return absl::FailedPreconditionError(
          fmt::format("the record belongs to nodes {} and {}, at {} and {}: give each pair a name of its own", a.name,
                      b.name, a.admin, b.admin));
    }
    cluster_ = named->record.lineage.cluster_id;
    refused_until_ = kLongAgo;
    return pair::Reading{stored.identity, stored.revision, named->record};
  }

  absl::StatusOr<pair::Reading> ToReadingOfNone(const Stored& stored) {
    refused_until_ = std::min(refused_until_.load(), Now() + kOwnerRestoresWithin);
    if (Now() >= refused_until_.load()) return pair::Reading{stored.identity, stored.revision};
    return absl::FailedPreconditionError("another pair's record has just gone, and that pair may write it again");
  }

  bool HasOurNodes(const NamedRecord& named) const {
    return named.machines[0].name == machines_[0].name && named.machines[1].name == machines_[1].name;
  }

  // A pair may change its key, its addresses or its nodes' names, but one at a time. Where the record names no key, the
  // hosts must do, since `ports.admin` changes for both nodes together.
  bool IsOurs(const NamedRecord& named) const {
    const auto place = [&](const Machine& machine) {
      return named.key_name.empty() ? machine.admin.substr(0, machine.admin.rfind(':')) : machine.admin;
    };
    const auto& [a, b] = named.machines;
    const bool has_our_key = std::ranges::count(key_names_, named.key_name) > 0;
    const int in_our_places = int{place(a) == place(machines_[0])} + int{place(b) == place(machines_[1])};
    if (!HasOurNodes(named)) return has_our_key && in_our_places == 2;
    return (cluster_ != 0 && cluster_ == named.record.lineage.cluster_id) || has_our_key || in_our_places > 0;
  }

  const Machines machines_;
  const std::vector<std::string> key_names_;
  std::atomic<uint64_t> cluster_ = 0;              // of the last record that was ours
  std::atomic<Instant> refused_until_ = kLongAgo;  // if none ever was, and we have seen another pair's
  std::atomic<int> reads_waiting_ = 0;
  std::atomic<int> swaps_waiting_ = 0;
  std::unique_ptr<Store> store_;  // last, so that its thread ends first
};

}  // namespace

absl::StatusOr<pair::Reading> Arbiter::Read() {
  return Await<pair::Reading>([this](Done done) { Ask({}, std::move(done)); });
}

absl::StatusOr<pair::Reading> Arbiter::Swap(const pair::Reading& expected, const pair::Record& replacement) {
  return Await<pair::Reading>(
      [&](Done done) { Ask({.expected = expected, .replacement = replacement}, std::move(done)); });
}

absl::StatusOr<std::unique_ptr<Arbiter>> Connect(const Config& config) try {
  auto store = config.kind == Kind::kEtcd ? ConnectToEtcd(config) : ConnectToEmbedded(config);
  if (!store.ok()) return store.status();
  return std::make_unique<JsonArbiter>(config, *std::move(store));
} catch (const std::system_error& error) {
  return SystemError("start the arbiter's client", error.code().value());
}

}  // namespace hitless::host::arbiter
