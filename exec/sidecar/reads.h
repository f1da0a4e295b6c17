#pragma once

#include <deque>
#include <optional>

#include "replay/read_mark.h"
#include "sidecar/open_reads.h"

namespace hitless::exec {

// The events of one association that the program has had, and that the next commit consumes.
//
// A message may have an effect before any commit can consume it, as when the program has only peeked at it. A commit
// then carries a ReadMark, so that a successor neither repeats that effect nor drops the message. The mark also counts
// the deaths over reads that were undone.
class Reads {
 public:
  struct Entry {
    uint64_t sequence = 0;
    bool is_message = false;
    OpenReads::Id read = 0;  // zero if it needs no receipt
  };
  struct Plan {
    size_t consumed = 0;
    uint64_t through = 0;          // the sequence number of the last of those
    std::optional<ReadMark> mark;  // if a successor would need another than it has
  };

  // A message that has been among the last reads of so many programs is given alone to the next. If that dies too, the
  // message has killed two successors in a row.
  static constexpr uint8_t kDeathsBeforeSuspicion = 2;

  Reads() = default;
  explicit Reads(ReadMark inherited) : inherited_(inherited), committed_(std::move(inherited)) {}

  ReadMark::Fate InheritedFateOf(uint64_t sequence) const { return inherited_.FateOf(sequence); }
  uint8_t DeathsOver(uint64_t sequence) const {
    return sequence <= inherited_.suspects_through ? inherited_.deaths : 0;
  }

  // These two take the events in their order.
  // A passed one is no message, or one that the program will not act on, or an answer that is `moved` to another link.
  void OnPassed(uint64_t sequence, OpenReads::Id moved = 0) { Add({sequence, /*is_message=*/false, moved}); }
  void OnRead(uint64_t sequence, OpenReads::Id read) { Add({sequence, /*is_message=*/true, read}); }
  // The program has seen a part of the next message, and has had an effect. Returns whether that is news.
  bool OnBegun(uint64_t sequence) { return std::exchange(begun_, sequence) != sequence; }
  bool WasBegun(uint64_t sequence) const { return begun_ == sequence; }
  // It may read the messages up to that one, and have effects, with no commit between.
  void OnOffered(uint64_t sequence) { offered_ = sequence; }
  bool TakeBackOffer();  // Returns whether any is unread.

  Plan PlanFor(size_t most) const;  // It consumes so many events, or all.
  void OnCommitted(const Plan& plan);

  // After the program's death, with nothing of its last step committed.
  size_t CountUndone() const;
  ReadMark MarkAfterDeath(bool convicts) const;

  bool empty() const { return entries_.empty(); }
  const std::deque<Entry>& entries() const { return entries_; }
  const ReadMark& committed_mark() const { return committed_; }

 private:
  void Add(Entry entry);
  ReadMark MarkFor(size_t consumed) const;

  ReadMark inherited_;
  ReadMark committed_;
  std::deque<Entry> entries_;
  uint64_t last_sequence_ = 0;
  uint64_t begun_ = 0;
  uint64_t offered_ = 0;
  bool is_offer_taken_back_ = false;
};

// Makes a mark fit into so many spans. What is merged is in doubt, so that it is neither repeated nor dropped.
void Shorten(ReadMark& mark, size_t most_spans);

}  // namespace hitless::exec
