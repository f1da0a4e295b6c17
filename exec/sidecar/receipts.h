#pragma once

#include "aside/store.h"
#include "sidecar/open_reads.h"
#include "sidecar/pipe.h"

namespace hitless::exec {

struct Context;

// Decides what becomes of each message that the program has read. When a program ends, each is in one of four states:
//
// - *undone*: no commit has consumed it, so its successor reads it again;
// - *finished*: a commit has had its receipt (see Contract);
// - *given again*: it is open, its contract allows a repeat, and no effect has followed the read;
// - *in doubt*: all others. Those that are open are set aside, and the rest are among the Retainer's copies.
//
// Clocks, counts and rests choose only whether a message is in doubt that could have been given again.
class Receipts {
 public:
  using Id = OpenReads::Id;
  // Of the open reads that a planned restart waits for.
  struct Outstanding {
    size_t reads = 0;
    size_t requests = 0;   // of Diameter
    size_t forwarded = 0;  // whose answers a successor can take
  };

  explicit Receipts(Context& context);

  // After the associations. Our wall clock is so many seconds ahead of the predecessor's.
  void Inherit(const client::Entries& table, int64_t clock_lead);
  // For a message that comes from the table, and so has no sequence number. If not, it has been set aside.
  bool MayGiveAgain(const client::Message& message);
  uint16_t SsnOf(const client::MessageName& unread) const;
  bool IsSuspect(const Association& association, uint64_t sequence, const client::MessageName& name) const;
  // It is an answer that will be shown on another link. The table has it until its request is finished.
  Id KeepAnswer(const Association& association, const client::Message& answer, Id request);
  void KeepCopy(const Association& association, const client::Message& message);  // of one that a reset has voided

  Id OnRead(Record& record, Protocol protocol, bool is_transcribed);  // Returns zero if it needs no receipt.
  void OnWritten(const Association& association, const Write& write);
  void OnDone(uint64_t serial, uint64_t step);  // The program has called hitless_done.

  void BeforeCommit(bool has_rested);
  void MakeRoom();  // The table takes no more.
  void Tick();

  // Nothing says which reads a process had that has died, unless their association has gone with it.
  void OnProcessDied();
  void OnReaderDied(const Association& association);
  void OnOrderlyExit();
  bool IsLastReadToBlame() const;  // It is the only one since the last commit, and a suspect.
  void OnDeath(bool is_last_read_to_blame);
  void OnStateLost();
  bool HoldsAny() const;  // that a successor gets, or sets aside
  bool has_left_reads_in_doubt() const { return last_doubt_ != kLongAgo; }

  // A planned restart does not wait for a read that the program has long ignored.
  void NoteStop();
  bool AwaitsReadsBeforeStop();
  Outstanding CountOutstanding() const;
  bool MayHoldReadsInDoubt() const;

  OpenReads& open() { return open_; }

 private:
  using Read = OpenReads::Read;

  void OnEnd(Id id, const Read& read, OpenReads::End end);
  Contract::Terms TermsOf(const Record& record, Protocol protocol, bool is_transcribed) const;
  void CopyNewReads(bool has_rested);
  void CopyInDoubt(const Read& read);
  void Evict(size_t most_reads, size_t most_bytes);
  std::vector<Id> Select(const std::function<bool(Id, const Read&)>& which) const;
  void List(Id id, aside::Item::Reason reason);
  void ListUntilReceipt(Id id, aside::Item::Reason reason);
  bool CanBeAnswered(const Read& read) const;
  Instant AwaitedSince() const;
  bool IsAwaited(const Read& read) const;

  Context& context_;
  OpenReads open_;
  std::vector<Id> uncopied_;
  std::vector<Id> unsure_;   // Each is in doubt unless its receipt comes before the next rest.
  Id orphaned_through_ = 0;  // A predecessor, or a process that has died, may have had the reads up to this one.
  Instant room_shows_by_ = kLongAgo;
  Instant last_doubt_ = kLongAgo;
  Instant stop_asked_at_ = kNever;
  std::vector<Id> before_stop_;
};

}  // namespace hitless::exec
