#include "host/arbiter/arbiter.h"

#include <fmt/core.h>

#include <algorithm>
#include <atomic>

#include "host/arbiter/record_json.h"
#include "host/arbiter/store.h"

namespace hitless::host::arbiter {
namespace {

// Of reads and of swaps, counted apart, so that no number of stuck reads can keep a swap out.
constexpr int kMaxWaiting = 32;

bool AreOfOneCluster(const pair::Record& a, const pair::Record& b) {
  return a.lineage.cluster_id == b.lineage.cluster_id;
}

// A renewal of the record, or a trial.
bool IsRoutine(const pair::Reading& expected, pair::Record next) {
  if (!expected.record || next.wal.is_waived() != expected.record->wal.is_waived()) return false;
  next.sequence = expected.record->sequence;
  next.wal.position = expected.record->wal.position;
  return next == expected.record;
}

class JsonArbiter : public Arbiter {
 public:
  JsonArbiter(Machines machines, std::unique_ptr<Store> store)
      : machines_(std::move(machines)), store_(std::move(store)) {}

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

  void Enlist(const Machine& spare) override { store_->Enlist(spare); }

  absl::StatusOr<std::vector<EpochStart>> History() override {
    const auto entries = store_->History();
    if (!entries.ok()) return entries.status();
    const auto present = Read();
    if (!present.ok()) return present.status();
    std::vector<EpochStart> history;
    for (const std::string& entry : *entries) {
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
    NamedRecord named{record, machines_, std::chrono::system_clock::now()};
    arbiter::Swap swap{expected.arbiter, expected.revision, ToJson(named)};
    swap.is_routine = IsRoutine(expected, record);
    if (!expected.record || expected.record->epoch != record.epoch || !AreOfOneCluster(*expected.record, record)) {
      named.record.former.reset();  // The history has no use for it, and a datagram little room.
      swap.history = {static_cast<uint32_t>(record.epoch.value % kEpochsKept), ToJson(named)};
    }
    return swap;
  }

  absl::StatusOr<pair::Reading> ToReading(const Stored& stored) const {
    if (stored.revision == 0) return pair::Reading{stored.identity};
    const auto named = RecordFromJson(stored.record);
    if (!named.ok()) return named.status();
    const auto& [a, b] = named->machines;
    if (a.name != machines_[0].name || b.name != machines_[1].name) {
      return absl::FailedPreconditionError(
          fmt::format("the record belongs to nodes {} and {}: give each pair a name of its own", a.name, b.name));
    }
    return pair::Reading{stored.identity, stored.revision, named->record};
  }

  const Machines machines_;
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

absl::StatusOr<std::unique_ptr<Arbiter>> Connect(const Config& config) {
  auto store = config.kind == Kind::kEtcd ? ConnectToEtcd(config) : ConnectToEmbedded(config);
  if (!store.ok()) return store.status();
  return std::make_unique<JsonArbiter>(config.machines, *std::move(store));
}

}  // namespace hitless::host::arbiter
