#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/names.h"
#include "pair/journal_mark.h"

// What the record says about state that a primary has left behind, on its mate or on its own disk.
//
// That state may be salvaged one day, for an instance that knows nothing of what was committed since. So a primary
// without a standby releases nothing until the record admits to all that it has committed. The admissions run ahead,
// and soon cover everything, which keeps the arbiter off the data path.
namespace hitless::pair {

// A mailbox, by a hash of its name: a record must fit in one datagram. Two that collide only give up more.
using MailboxKey = Strong<struct MailboxKeyTag, uint32_t>;

struct MailboxProgress {
  MailboxKey key;
  uint64_t committed = 0;  // a delivery's number
  uint64_t last = 0;
};

// A backlog that the mate holds too, and that is worth giving up piece by piece.
struct Horizon {
  MailboxKey key;
  uint64_t through = 0;  // no later delivery is committed
  uint64_t end = 0;      // of the backlog

  friend bool operator==(const Horizon&, const Horizon&) = default;
};

// Which copies of a lineage have been left behind. Any delivery in one may be committed, short of a horizon.
struct Lead {
  Lineage lineage;
  std::optional<Side> side;  // of a primary that has gone on without its mate
  std::vector<Horizon> horizons;
  JournalMark journal;  // the last that the record named, once the lineage has ended

  // The last delivery that may be committed.
  uint64_t SpentThrough(MailboxKey key) const;
  friend bool operator==(const Lead&, const Lead&) = default;
};

struct Spent {
  static constexpr size_t kMaxLeads = 2;
  static constexpr size_t kMaxHorizons = 3;  // of each lead
  static constexpr size_t kMaxDeposed = 4;

  std::vector<Lead> leads;  // until the mate is in sync again
  // Instances that have lost their mailbox to a twin. One that was asleep then still thinks that it knows where the
  // mailbox stands.
  std::vector<uint64_t> deposed;

  const Lead* Find(const Lineage& lineage) const;
  // Admits to what the primary on `side` has committed, and to some more. Backlogs of up to `least_step` deliveries are
  // given up at once.
  void RunAhead(const Lineage& lineage, Side side, std::span<const MailboxProgress> mailboxes, uint64_t least_step);
  void NoteEnd(const Lineage& lineage, const JournalMark& journal);
  void NoteDeposed(std::span<const uint64_t> instances);
  bool Covers(const Lineage& lineage, Side side, std::span<const MailboxProgress> mailboxes,
              std::span<const uint64_t> instances) const;

  friend bool operator==(const Spent&, const Spent&) = default;

 private:
  Lead& Open(const Lineage& lineage);
};

}  // namespace hitless::pair
