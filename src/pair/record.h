#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/roll.h"
#include "pair/holders.h"
#include "pair/wal_mark.h"

namespace hitless::pair {

// Drawn at random whenever a node starts, or throws its state away.
using Incarnation = Strong<struct IncarnationTag, uint64_t>;

struct Member {
  Side side = Side::kA;
  Incarnation incarnation;

  friend bool operator==(const Member&, const Member&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.side, self.incarnation); }
};

// Why the epoch began. kEnded has no primary: it closes the former lineage, so that what is left can be spooled.
enum class Reason : uint8_t { kFirstStart, kTakeover, kSwitchover, kGaveWay, kResumed, kColdStart, kEnded };

// What the record said of a lineage when it ended.
struct FormerLineage {
  Lineage lineage;
  WalMark wal;

  friend bool operator==(const FormerLineage&, const FormerLineage&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.lineage, self.wal); }
};

// Where the log of each of the latest epochs ended, for the successor that went on from it. A stale copy of such an
// epoch can tell by that which of its last commits took effect.
//
// It decides no role, version 1 drops it, and heartbeats leave it out. So records that differ only in this are equal.
struct EpochEnds {
  static constexpr size_t kMostKept = 16;

  std::vector<LogStamp> stamps;  // the oldest first

  // A machine that stays away through many resumptions needs the oldest, so that goes only once the pair has been
  // whole.
  void Add(LogStamp end, bool had_standby) {
    if (stamps.size() >= kMostKept) stamps.erase(had_standby ? stamps.begin() : stamps.end() - 1);
    stamps.push_back(end);
  }
  std::optional<uint64_t> Of(Epoch epoch) const {
    const auto found = std::ranges::find(stamps, epoch, &LogStamp::epoch);
    return found == stamps.end() ? std::nullopt : std::optional(found->index);
  }
  friend bool operator==(const EpochEnds&, const EpochEnds&) { return true; }
};

// It travels like EpochEnds, and may be lost like them. See roll_keeping.h.
struct RollOfRecord {
  Roll known;
  std::vector<MachineId> awaited;  // by the primary's spools, though `known` would not make them call

  friend bool operator==(const RollOfRecord&, const RollOfRecord&) { return true; }
};

// How many epochs never were: see lineage_names.h. It travels like EpochEnds, and may be lost like them.
struct SkippedEpochs {
  uint32_t before_lineage = 0;  // and after the former one; zero if that is not known
  uint32_t in_all = 0;

  friend bool operator==(const SkippedEpochs&, const SkippedEpochs&) { return true; }
};

// What the arbiter holds for a pair.
struct Record {
  uint64_t sequence = 0;  // grows with every swap, and unlike a revision outlives the arbiter's store
  uint64_t arbiter = 0;   // the store that it was written to: found in any other, it is a restored copy
  Epoch epoch;
  Lineage lineage;
  Member primary;
  std::optional<Member> standby;  // holds every fact that the primary has revealed
  WalMark wal;
  Reason reason = Reason::kFirstStart;
  std::optional<FormerLineage> former;
  Holders holders;
  // A node that is joining has written the record again, to find out whether its primary lives: see Knock.
  bool knocked = false;
  EpochEnds epoch_ends;
  RollOfRecord roll;
  SkippedEpochs skipped;

  // Whether no epoch has come between that one and this lineage.
  bool DirectlyFollows(Epoch last) const {
    return last.next().value + skipped.before_lineage == lineage.first_epoch.value;
  }

  // How often it has been written to a new store since its lineage began. The store before may have ended the lineage
  // unheard, so `former` then names that lineage itself. In place of a WAL's mark it holds the sequence number of the
  // last restoration, and the count.
  uint64_t restorations() const { return is_restored() ? former->wal.position : 0; }
  bool is_restored() const { return former && former->lineage == lineage; }
  void CountRestoration() { former = {lineage, {sequence, restorations() + 1}}; }
  // Its *home*: every restoration gives it another, even in the same store.
  uint64_t home() const { return arbiter + (is_restored() ? former->wal.id : 0); }

  // In place of `arbiter`. It makes this a *posted offer*, which nodes take for no record, and only spares read.
  static constexpr uint64_t kOfNoStore = 0;

  bool is_posted_offer() const { return arbiter == kOfNoStore; }
  // A *void* record names nobody and ends nothing. It says only that the cluster has reached `epoch`, which the store
  // had forgotten. So it deposes a primary of any earlier epoch, and any other primary replaces it as after a reset.
  bool is_void() const { return primary.incarnation == Incarnation{} && reason == Reason::kTakeover; }
  // The sequence number of what it says. A knock changes nothing, so failsafe mode outlasts it.
  uint64_t edition() const { return sequence - knocked; }
  friend bool operator==(const Record&, const Record&) = default;
  static void Fields(auto& self, auto&& visit) {
    visit(self.sequence, self.arbiter, self.epoch, self.lineage, self.primary, self.standby, self.wal, self.reason,
          self.former, self.holders, self.knocked);
  }
};

// The record as the arbiter had it at some moment.
struct Reading {
  uint64_t arbiter = 0;   // the store's identity, never zero; a wiped or restored store has a new one
  uint64_t revision = 0;  // grows with every swap; zero while there is no record
  std::optional<Record> record;

  // Whether a spool may be waiting for the machine that has those names.
  bool MayAwait(std::span<const MachineId> names) const {
    return record && std::ranges::any_of(names, [&](const MachineId& name) {
             return record->roll.known.MayAwait(name, record->lineage) ||
                    std::ranges::count(record->roll.awaited, name) > 0 ||
                    std::ranges::count(record->roll.awaited, kUnknownSpare) > 0;
           });
  }
  friend bool operator==(const Reading&, const Reading&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.arbiter, self.revision, self.record); }
};

// A linearizable read; or, with a `replacement`, a swap that takes effect only if the arbiter still has `expected`
// (identity and revision).
struct ArbiterRequest {
  uint64_t id = 0;
  Reading expected;
  std::optional<Record> replacement;

  // A *trial* is a swap that expects a revision which no store has. It changes nothing, but a store that could not have
  // written it must fail it.
  static constexpr uint64_t kNoRevision = INT64_MAX;
  bool is_trial() const { return expected.revision == kNoRevision; }
};

// What the arbiter held just after the request, whether or not a swap took effect. No reading: the request failed,
// though a swap may have landed or may yet land. A request may also never be answered.
struct ArbiterReply {
  uint64_t id = 0;
  std::optional<Reading> reading;
};

}  // namespace hitless::pair
