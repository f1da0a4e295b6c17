#pragma once

#include "base/format_level.h"
#include "base/log_stamp.h"
#include "mailbox/store.h"
#include "sctp/state/store.h"
#include "spool/deletions.h"
#include "spool/named_commits.h"
#include "spool/wal_reach.h"

namespace hitless::log {

// The node's own fact: the follower that has applied it holds everything.
struct SnapshotEnded {
  static constexpr uint8_t kType = 128;
  std::vector<spool::WalReach> resumptions;           // only read
  std::vector<sctp::Orphans::OfAssociation> orphans;  // Only version 2 fills it.
  mailbox::ReleasesImage releases;
  std::vector<sctp::NamedCounters> named_counters;  // only read
  sctp::PeersCounted counters;
  static void Fields(auto& self, auto&& visit) {
    visit(Appended(self.resumptions), Appended(self.orphans), Appended(self.releases), Appended(self.named_counters),
          Appended(self.counters), Appended(self.releases.pieces), Appended(self.releases.seals),
          Appended(self.releases.keepers));
  }
};

// From here on the log may have facts of this level, and no machine that knows less can follow it. A snapshot
// restates it just before its end.
struct FormatRaised {
  static constexpr uint8_t kType = 131;
  FormatLevel format = kOldestFormat;
  static void Fields(auto& self, auto&& visit) { visit(self.format); }
};

// The next `size` bytes of facts are what one shard has made in a fork. Parts that follow one another with rising
// numbers concern different associations, so a follower may apply them side by side. Any reader may also ignore this.
struct PartBegun {
  static constexpr uint8_t kType = 132;
  uint8_t number = 0;
  uint8_t of = 0;  // the number of shards
  uint32_t size = 0;
  static void Fields(auto& self, auto&& visit) { visit(self.number, self.of, self.size); }
};

// Only in a WAL, ahead of its first snapshot. A WAL that never gets to the end of that still passes the releases on.
struct ReleasesRestated {
  static constexpr uint8_t kType = 130;
  mailbox::ReleasesImage releases;
  static void Fields(auto& self, auto&& visit) {
    visit(self.releases, Appended(self.releases.pieces), Appended(self.releases.seals),
          Appended(self.releases.keepers));
  }
};

// Some that the end of its snapshot has no room for. Only version 2.0.1 writes it.
struct OrphansRestated {
  static constexpr uint8_t kType = 140;
  bool is_first = false;  // of that snapshot
  sctp::Orphans::OfAssociation orphans;
  static void Fields(auto& self, auto&& visit) { visit(self.is_first, self.orphans); }
};

// The facts of messages, and all that a part may have, begin with their association's id.
inline AssociationId SubjectOf(const RawRecord& fact) {
  AssociationId id;
  Decoder{fact.fields}(id);
  return id;
}

struct Replica;
using EarlierCopies = std::span<const std::unique_ptr<Replica>>;

// All durable state. The primary's, the standby's and one recovered from the WAL are the same thing.
struct Replica {
  Replica() { mailboxes.Bind(associations); }
  Replica(const Replica&) = delete;

  // Applies a batch. False means that a fact was malformed or did not fit, and the replica can no longer be trusted.
  // Payloads that the facts name, and do not carry, are moved out of `earlier`.
  [[nodiscard]] bool Apply(ByteView facts, EarlierCopies earlier = {});
  [[nodiscard]] bool Apply(const RawRecord& fact, EarlierCopies earlier);
  [[nodiscard]] bool Apply(const FormatRaised& fact);
  // After a batch: whether it has all that it should.
  bool IsConsistent() const;
  // Asks the cache for what the first sctp::kLookAhead of them will touch.
  void ExpectNext(ByteView facts) const;
  // What a snapshot restates beside the messages, the sends and their associations, and no reader can work off.
  size_t standing_bytes() const;

  mailbox::Store mailboxes;
  sctp::Store associations{mailboxes};
  FormatLevel format = kOldestFormat;    // in force
  bool whole = false;                    // it has had the end of a snapshot
  bool is_salvaged = false;              // It is what a WAL had behind a flaw, and that WAL has lost something.
  std::optional<uint64_t> loss_ends_at;  // as in spool::Head
  // How far the log is known to have been revealed. If this is not whole, only what was revealed without it counts.
  LogStamp revealed;
  LogStamp went_on_from;              // as in spool::Head
  spool::Deletions deletions;         // until it is whole
  spool::NamedCommits named_commits;  // likewise, if it is read from a WAL
  sctp::Orphans restated_orphans;     // by the snapshot that is under way
  // Of the log that its last fact came from.
  Lineage lineage;
  Epoch epoch;
};

}  // namespace hitless::log
