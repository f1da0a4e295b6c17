#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include "replay/ran.h"
#include "replay/transcript.h"

namespace hitless::exec {

// Tells the peer of an NGAP or S1AP association that a new program has none of its predecessor's UE contexts (3GPP TS
// 38.413, 8.7.4), and keeps from that program what the peer has sent about them.
//
// Both ends give out the same UE identifiers again, so an old message could be taken for another subscriber's. The
// Reset is therefore a barrier in both directions:
//
// - It leaves only when the peer's SCTP has all earlier sends, on whichever stream.
// - Each message about a UE is void if its TSN is below that of the acknowledgement.
//
// A Reset ends the UE connections of all the node's associations, but is in order only with its own. So those go
// through the same *rounds* together. A *probe* marks a place in the stream of the others: it is a Configuration Update
// that changes nothing, and its answer shows that the node has read all that came before it.
//
// An association that we end may still have unread messages at the node, so it takes the node's others with it.
//
// Some radio nodes ignore a Reset. Only the answer to a probe behind it tells them from one that has yet to read it, so
// without that answer the association ends. For those that give it, only the connections that are opened in the new
// program's sight count, and each other one is released when the node next uses it.
class Reset {
 public:
  // 3GPP names no time. This is longer than a takeover, and well within the 15 s after which a UE tries again. It
  // counts from when the peer's SCTP has the Reset.
  static constexpr Duration kAcknowledgedWithin = 3s;
  // A node may answer the probe while it still works on the Reset before it.
  static constexpr Duration kAcknowledgedAfterProbeWithin = 500ms;
  // Nothing can stand in for the answers that put several associations in order, so without them those end.
  static constexpr Duration kProbeAnsweredWithin = 30s;
  // What waits for an acknowledgement takes room in the receive window, through which that must come.
  static constexpr size_t kMostWaiting = 1024;

  // What becomes of one of the peer's messages.
  enum class Fate : uint8_t {
    kDelivered,
    kOurs,     // It answers a Reset or a probe that the program has not sent.
    kVoid,     // The Reset has ended the connection that it is about.
    kRefused,  // The operator has fed it back, and nothing shows that its connection is still the same subscriber's.
  };
  // Whether the peer's SCTP has confirmed all that was sent to it, or nothing while the gateway has yet to say.
  using Inspection = absl::FunctionRef<std::optional<bool>()>;

  // A connection of a node that ignores the Reset has begun or ended.
  struct UeChange {
    Bytes nodes_id;
    bool is_open = false;
  };

  // The values are stored.
  enum class Round : uint8_t {
    kFlush,        // The peer's SCTP gets the predecessor's sends.
    kProbe,        // The node reads them, on all associations.
    kResetOthers,  // on all associations but the one that leads
    kReset,        // on that one. It is the last to end any UE connection.
    kMark,         // A probe on the others shows which of their messages have followed that.
  };
  enum class Wait : uint8_t {
    kOthers,  // This association is through its round.
    kConfirmation,
    kAcknowledgement,
    kAnswer,               // to a probe
    kAnswerAfterReset,     // to a probe behind a Reset that is overdue
    kLateAcknowledgement,  // That probe is answered.
  };
  // How far it is. The defaults are those of a Reset that version 3.0.0 has stored.
  struct Progress {
    Round round = Round::kReset;
    Wait wait = Wait::kAcknowledgement;
    bool leads = true;
    bool has_reached = false;      // The peer's SCTP has what was sent in this round.
    bool is_acknowledged = false;  // Some Reset is, since ours was due.
    bool is_deaf = false;          // It has ignored the Reset.
    uint32_t probes_owed = 0;      // answers, to the predecessors' too
    uint64_t last_answer = 0;      // by its TSN, like the following
    uint64_t newest = 0;           // of the peer's messages
    uint64_t old_through = 0;      // as far as is known yet
    uint64_t set_up_anew_at = 0;

    static void Fields(auto& self, auto&& visit) {
      visit(self.round, self.wait, self.leads, self.has_reached, self.is_acknowledged, self.is_deaf, self.probes_owed,
            self.last_answer, self.newest, self.old_through, self.set_up_anew_at);
    }
  };

  Reset() = default;  // to be decoded
  // The transcript is the association's, as it was inherited.
  Reset(Protocol protocol, const Transcript& transcript);

  // Takes one node's awaited Resets into their next round, if all are through the last. Returns whether it has.
  static bool Advance(std::span<Reset* const> node);
  // Another association of its node has ended while that `is_open`.
  void OnOpenOneEnded();
  // Returns when it is next due, though nothing comes. Time in which we are `held_up` is not the peer's.
  Instant Step(Instant now, bool is_held_up, Inspection inspect, Transcript& transcript);
  // What is to be sent to the peer now.
  std::vector<Letter> TakeDue();
  // For each of the peer's messages, as soon as it has come.
  void OnArrival(ByteView payload, uint64_t tsn);
  // Whether the fate of this message is still open, so that it had better wait.
  bool IsUndecided(ByteView payload, uint64_t tsn) const;
  // Whether the program needs no replay for this message, since it will not read it.
  bool Withholds(ByteView payload, uint64_t tsn) const;
  // For each of the peer's messages, in its turn. It may change the message.
  Fate Judge(Bytes& payload, uint16_t stream, uint64_t tsn);
  // Returns whether the stored fields have changed since the last call.
  bool TakeChanged() { return std::exchange(is_changed_, false); }

  bool is_awaited() const { return stage_ == Stage::kAwaited; }
  // The node may have yet to read the Reset, or a predecessor's send.
  bool is_open() const { return is_awaited() && progress_.round != Round::kMark; }
  bool is_unacknowledged() const { return owed_ != 0; }
  bool is_ignored() const { return stage_ == Stage::kIgnored; }
  bool is_flushing() const { return is_awaited() && progress_.round == Round::kFlush; }
  bool has_due() const { return !due_.empty(); }
  // A program writes nothing before it is set up. So its replay waits until nothing of its can pass the Reset. A radio
  // node's waits until the Reset can no longer end a new UE's connection.
  bool holds_replay() const;
  // Unless it is null, the association must end, for this reason.
  const char* failure() const { return failure_; }

  // The proxy stores it, so that a takeover does not interrupt it.
  static void Fields(auto& self, auto&& visit) {
    visit(self.protocol_, self.is_from_node_, self.stage_, self.owed_, self.last_acknowledgement_, self.void_through_,
          self.listed_, self.due_);
  }
  // The connections may be many, so the proxy stores each by itself. Judge changes one at most.
  std::optional<UeChange> TakeUeChange() { return std::exchange(ue_change_, std::nullopt); }
  void LoadUe(Bytes nodes_id) { opened_.insert(std::move(nodes_id)); }
  Progress& progress() { return progress_; }

 private:
  enum class Stage : uint8_t { kAwaited, kIgnored, kDone };

  void Enter(Round round, bool is_alone);
  void Await(Wait wait);
  void SendReset();
  void SendProbe(Wait wait);
  void Finish();
  Instant Inspect(Instant now, Inspection inspect);
  void OnOverdue(Transcript& transcript);
  void OnAcknowledgement(uint64_t tsn);
  void OnAnswer(uint64_t tsn);
  bool IsOfAwaitedUe(ByteView payload) const;
  void ForgetUes();
  bool IsOurs(ByteView payload, uint64_t tsn) const;
  bool AdmitsThoughIgnored(const UeConnection& connection, uint16_t stream, uint64_t tsn);

  Protocol protocol_ = Protocol::kNone;
  bool is_from_node_ = false;  // The program is the radio node.
  Stage stage_ = Stage::kAwaited;
  uint32_t owed_ = 0;                  // acknowledgements: those for the predecessors' Resets, and then ours
  uint64_t last_acknowledgement_ = 0;  // of those, by its TSN
  uint64_t void_through_ = UINT64_MAX;
  // While it is ignored, the node's identifiers. Only version 3.0.0 has put any in the list, which is sorted.
  std::vector<Bytes> listed_;
  absl::btree_set<Bytes> opened_;
  std::optional<UeChange> ue_change_;
  std::vector<Letter> due_;
  Progress progress_;

  // These begin anew with each wait.
  struct Watch {
    Instant deadline = kNever;
    Instant next_inspection = kLongAgo;
    uint32_t inspections = 0;  // that have been answered
    uint32_t polls = 0;        // for the answer to the present one
    bool has_spoken = false;
  } watch_;
  const char* failure_ = nullptr;
  bool is_changed_ = false;
};

}  // namespace hitless::exec
