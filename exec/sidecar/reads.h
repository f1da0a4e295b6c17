#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "base/bytes.h"
#include "base/time.h"
#include "hitless/types.h"
#include "replay/read_mark.h"
#include "sidecar/balance.h"
#include "sidecar/hands.h"

namespace hitless::exec {

// The events of one association that the program has had, and that the gateway has not been told to consume.
//
// A message is finished once the program has rested after reading it, and by the Balance owes nothing for it; a
// Diameter request, once it is answered. None is finished while it is in hand (see Hands). Events are consumed in their
// order, up to the first unfinished message. A commit that leaves any unconsumed carries a ReadMark, so that a
// successor neither repeats an effect nor drops a message.
class Reads {
 public:
  struct Terms {
    bool is_clean = false;         // The program is at rest, and all its writes are in this commit or an earlier one.
    uint64_t written_through = 0;  // The step of the last write to this association that is.
    size_t most = SIZE_MAX;        // events to consume
  };
  struct Plan {
    size_t consumed = 0;
    uint64_t through = 0;          // the sequence number of the last of those
    std::optional<ReadMark> mark;  // if a successor would need another than it has
    bool is_whole = true;          // `most` has left nothing out
  };
  // Of the fresh messages.
  enum class Spared { kNone, kLast, kAll };
  // Which suspect a death convicts.
  enum class Culprit {
    kLastRead,  // The program's only uncommitted read is a suspect.
    kOpenRequests,
  };
  struct Entry {
    enum class State : uint8_t {
      kNoMessage,
      kFinished,
      kFresh,     // read since the program's last rest
      kHeld,      // The program has rested, and may still hold it.
      kOpen,      // a Diameter request, which has had no effect but SCTP messages
      kExposed,   // one that may have had another
      kAnswered,  // by a write that may not be committed yet
    };
    uint64_t sequence = 0;
    State state = State::kNoMessage;
    bool is_committed = false;  // A successor would know that it has been read.
    bool was_exposed = false;   // while kAnswered
    bool is_in_hand = false;
    Hands::Read read;
    Instant read_at;
    Balance::Ordinal ordinal = 0;
    uint64_t answered_in = 0;  // the step of that write
    client::Message message;   // unless it was finished from the start

    bool is_open() const { return state == State::kOpen || state == State::kExposed; }
    bool is_answered_in_hand() const { return state == State::kAnswered && is_in_hand; }
  };

  Reads() = default;
  explicit Reads(ReadMark inherited) : inherited_(inherited), committed_(std::move(inherited)) {}

  ReadMark::Fate InheritedFateOf(uint64_t sequence) const { return inherited_.FateOf(sequence); }
  // It is to be given alone, so that another death shows whether it is the cause.
  bool IsSuspect(uint64_t sequence) const;

  // These three take the events in their order.
  void OnPassed(uint64_t sequence);  // It is no message, or one that the program will not act on.
  void OnRead(Instant now, uint64_t sequence, client::Message message, bool is_request, Balance::Ordinal ordinal = 0,
              Hands::Read read = {});
  void FinishLast() { Finish(entries_.back()); }
  // The program has seen a part of the next message, and has had an effect. Returns whether that is news.
  bool OnBegun(uint64_t sequence);
  // It may read the messages up to that one, and have effects, with no commit between.
  void OnOffered(uint64_t sequence) { offered_ = sequence; }
  bool TakeBackOffer();  // Returns whether any is unread.

  // A write that may answer any read. Returns false if none of this association's lacked one.
  bool OnOpaqueWrite(bool precedes_last_read);
  Balance::Standing StandingOf(Balance::Ordinal read, const Balance& balance, size_t threads) const {
    return balance.Of(read, threads, read <= answered_through_);
  }
  void OnAnswer(ByteView answer, uint64_t step);
  // Each of these returns whether the next commit has more to say.
  bool OnEffect();
  bool OnRest(const Balance& balance);  // before a clean commit
  // The association has ended, so no answer can name a request. Each open one gets its place in the Balance from `owe`.
  bool OnUnanswerable(const std::function<Balance::Ordinal(const Entry&)>& owe);
  bool NoteHands(const Hands& hands, uint32_t socket);
  bool HasAnswered() const;  // a request that is not finished
  bool HasRepeatable() const;
  bool has_fresh() const { return fresh_ != 0; }
  size_t CountUnfinished(const std::function<bool(Balance::Ordinal)>& which = {}) const;  // of the fresh and the held

  Plan PlanFor(const Terms& terms) const;
  void OnCommitted(const Terms& terms, const Plan& plan);
  // Finishes what has been answered, where no rest comes. Unconsumed messages fill the receive window, so each that
  // stays unanswered is in time handed to `park`, and consumed too. Returns whether the next commit has more to say.
  bool Review(Instant now, const Balance& balance, size_t threads, Spared spared,
              const std::function<void(const Entry&)>& park);
  bool FinishAnsweredInTurn(const Balance& balance, bool spares_last);  // Returns whether there was any.
  // Has all messages but the open requests count as finished, and hands each to `take`.
  void TakeUnfinished(auto&& take) {
    for (Entry& entry : entries_) {
      if (entry.state != Entry::State::kFresh && entry.state != Entry::State::kHeld && !entry.is_answered_in_hand())
        continue;
      take(entry);
      Finish(entry);
    }
  }

  // After the program's death, with nothing of its last step committed.
  size_t CountUndone() const;
  bool HasUndoneSuspect() const;
  ReadMark MarkAfterDeath(Culprit culprit) const { return Accuse(committed_, culprit); }
  // After a death whose last step is committed. A successor still reads the open requests again.
  void OnDeath(Culprit culprit);

  bool empty() const { return entries_.empty(); }
  const std::deque<Entry>& entries() const { return entries_; }
  const ReadMark& committed_mark() const { return committed_; }

 private:
  void Finish(Entry& entry);
  ReadMark Accuse(ReadMark mark, Culprit culprit) const;
  ReadMark MarkFor(const Terms& terms, size_t consumed) const;

  ReadMark inherited_;
  ReadMark committed_;
  std::vector<ReadMark::Span> convicted_;
  std::deque<Entry> entries_;
  uint64_t last_sequence_ = 0;
  uint64_t begun_ = 0;
  uint64_t owed_ = 0;
  Balance::Ordinal last_ordinal_ = 0;
  Balance::Ordinal previous_ordinal_ = 0;
  Balance::Ordinal answered_through_ = 0;
  uint64_t offered_ = 0;
  bool is_offer_taken_back_ = false;
  size_t fresh_ = 0;   // entries in that state
  size_t charge_ = 0;  // about what the entries take of the receive window
};

// Makes a mark fit into so many spans. What is merged is in doubt, so that it is neither repeated nor dropped.
void Shorten(ReadMark& mark, size_t most_spans);

}  // namespace hitless::exec
