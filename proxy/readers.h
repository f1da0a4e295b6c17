#pragma once

#include <absl/container/btree_set.h>

#include <map>

#include "mailbox/retained_block.h"
#include "proxy/batch.h"
#include "proxy/settings.h"
#include "proxy/unread.h"

namespace hitless::proxy {

// Decides which copies must outlast their ring, and which the operator is shown. A *reader* is a leg to a backend, on
// which messages with copies have gone.
//
//   open     Its copies are held for as long as its window shows them unread, and for the ring's length after that.
//   closed   It has ended in order, and its program may still be reading. It is lost if its backend dies soon.
//   lost     All its copies are held, and the export lists them.
//
// The table has each reader that holds copies, or that has ended.
class Readers {
 public:
  // For so long a closed reader is watched, if some of its messages were not seen to be read.
  static constexpr Duration kUnreadIsWatchedFor = 10min;

  enum class State : uint8_t { kOpen, kClosed, kLost };  // The values are stored.
  struct Record {
    Association leg = 0;
    std::string backend;  // its id
    State state = State::kOpen;
    bool holds = false;
    Second from = 0;
    Second through = 0;
    Second ended_in = 0;

    static void Fields(auto& self, auto&& visit) {
      visit(self.leg, self.backend, self.state, self.holds, self.from, self.through, self.ended_in);
    }
  };
  // An open one stays at its address.
  struct Reader {
    Record record;
    Unread unread;
    Second hidden_before = 0;  // All its copies are held until then.
    bool is_asked = false;
    bool is_final = false;  // Nothing has been sent since the last question, and nothing was unacknowledged then.
    std::optional<client::Ticket> asks_behind;  // It is asked once that commit is accepted.
  };

  Readers(const PoolSettings& settings, Batch& batch, Clock& clock)
      : settings_(settings), batch_(batch), clock_(clock) {}

  Second ring_seconds() const;
  // A backend's process may have gone, though its legs have not ended.
  void Doubt();
  Second doubted_through = 0;  // It is part of the checkpoint.

  void Load(Record record);
  Reader& Open(Association leg, const std::string& backend);
  Reader& Inherit(Association leg, const std::string& backend);  // of a predecessor, after the last Load
  void CloseUninherited();                                       // A proxy of version 3.0.0 has seen those end.
  void OnCopied(Reader& reader) { reader.unread.OnCopied(clock_.second()); }  // ahead of that message's OnSent
  void OnSent(Reader& reader, size_t bytes);
  // While messages that wait may hide the end of its leg, no copy of it is too old to be needed.
  void SetEndHidden(Reader& reader, bool is_hidden);
  // Whether its window is known from after the last send was acknowledged. Ask again until it is.
  bool HasFinalWindow(Reader& reader);
  void Close(Reader& reader);
  void Lose(Reader& reader);
  void OnDeathOf(const std::string& backend);
  void ForgetAll();  // once none is open
  void NoteNeverSent(Association leg, uint64_t tsn) { verdicts_.never_sent.push_back({leg, tsn}); }

  void OnTick();
  void Store();  // before each commit
  bool is_stored() const { return changed_.empty(); }
  // Call it after each commit. Returns when it wants the next.
  Instant Step(Instant now);

  std::vector<mailbox::Hold> holds() const;
  bool HoldsCopiesOf(const std::string& backend) const;
  // What the export has yet to be told.
  std::optional<mailbox::BlockNotes> TakeVerdicts();

 private:
  void Ask(Reader& reader);
  void Hold(Reader& reader, std::optional<Unread::Span> span);
  bool HasExpired(const Record& record) const;

  const PoolSettings& settings_;
  Batch& batch_;
  Clock& clock_;
  std::map<Association, Reader> readers_;
  std::deque<Association> asked_;
  absl::btree_set<Association> changed_;  // since the table has had them
  Instant look_at_ = kLongAgo;
  mailbox::BlockNotes verdicts_;
};

}  // namespace hitless::proxy
