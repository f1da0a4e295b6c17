#pragma once

#include <set>

#include "proxy/batch.h"
#include "proxy/move_notes.h"
#include "proxy/settings.h"
#include "replay/contract.h"
#include "replay/own_requests.h"
#include "replay/radio_nodes.h"
#include "replay/registration_order.h"
#include "replay/reset.h"

namespace hitless::proxy {

// What one peer's protocol needs when its backend is replaced: the transcript of its opening exchange, the replay of
// that to the next backend, and the Reset that tells a radio node. The rules themselves are those of exec/replay/.
//
// It sees each message that passes its bridge, and says which must wait or must not pass. It knows nothing of dials,
// copies or the operator's list.
class Succession {
 public:
  // What all the peers of a pool share.
  struct Shared {
    const PoolSettings& settings;
    const Instant& now;
    Batch& batch;
    // Those for which others may have to wait. Each has lost a backend with a session open, and is not ready on the
    // next.
    absl::flat_hash_set<Succession*> moving;
    exec::RegistrationOrder<Succession> order;  // of their replays
    Instant progressed_at = kLongAgo;           // when one of those last got a leg, or finished its replay
    uint64_t moment = 0;                        // see exec::Seniority
    exec::RadioNodes<Succession> radio_nodes;
    MoveNotes move_notes{batch};
    std::vector<Association> woken;  // Another association of its node has made a step due for each of these peers.
  };

  // The bridge, as far as a succession may use it.
  class Ends {
   public:
    virtual bool has_backend() const = 0;  // whose leg is up, and which the peer is not leaving
    virtual Instant backend_opened_at() const = 0;
    virtual Association peer() const = 0;
    virtual bool has_peer() const = 0;
    virtual bool keeps_peer() const = 0;  // It has it, and is not closing it.
    virtual bool has_parked() const = 0;  // messages for the peer that are yet to be sent
    virtual const std::deque<client::Event>& waiting_from_peer() const = 0;
    virtual std::pair<uint16_t, uint16_t> ports() const = 0;  // the listener's and the backend's
    virtual bool HasRoomToBackend() = 0;
    virtual bool HasRoomToPeer() = 0;
    virtual void SendOwnToBackend(exec::Letter letter) = 0;
    virtual void SendOwnToPeer(exec::Letter letter) = 0;
    virtual void GiveUp(std::string_view why) = 0;  // The peer is shut down.
    // The next backend is to be given this message of the peer's, in its place among those that are owed.
    virtual void Owe(client::Message message) = 0;
    virtual void MoveAgain() = 0;  // It leaves its backend in order, if it has one. BeginMove follows.
    virtual void WakeAt(Instant at) = 0;
    virtual bool IsPast(Instant deadline) = 0;  // If not, the bridge wakes then.

   protected:
    ~Ends() = default;
  };

  // What becomes of one of the peer's messages.
  enum class Admission : uint8_t {
    kPasses,
    kVoid,    // A Reset has ended what it is about, or it answers a former backend.
    kIsOurs,  // It answers the proxy's own request.
  };
  // What becomes of a message that a backend's leg has given back.
  enum class Return : uint8_t {
    kReplayed,         // The next backend gets what still counts of it, by the replay.
    kOfFormerBackend,  // It names a UE's connection or a request, which the next backend does not have.
    kTraffic,
  };

  Succession(Shared& shared, Ends& ends) : shared_(shared), ends_(ends) {}
  Succession(const Succession&) = delete;
  ~Succession();
  void OnLoaded(bool has_lost_backend);
  // Returns whether the stored fields have changed since the last call.
  bool TakeChanged();
  void PrepareToSave();

  exec::Protocol ProtocolOf(const client::Message& message) const;
  // For each of the peer's messages, as soon as it has come.
  void OnArrival(const client::Message& message);
  // Whether the peer's next message must wait, though the backend is ready.
  bool HoldsBack(const client::Message& message) const;
  // Whether it needs no backend, and must not wait for one. It is then void, or ours.
  bool IsInTheWay(const client::Message& message) const;
  // For each of the peer's messages, in its turn. It may change the message.
  Admission Admit(client::Message& message);
  // For each of the backend's messages. Returns whether it is for the peer, and may change it.
  bool OnWritten(client::Message& message, bool is_backend_left);
  // For each message, just before it is sent to the peer.
  void OnSendingToPeer(const client::Message& message);
  // Whether the next backend would be replayed this message of the peer's.
  bool IsTranscribed(const client::Message& message) const { return transcript_.Holds(message.payload); }
  Return JudgeReturned(const client::Message& message) const;
  // Whether the message is of no use once its association has ended, so that it need not be listed.
  bool EndsWithAssociation(const client::Message& message, bool is_for_peer) const;

  // Its backend has sent it a heartbeat, and it has said nothing since.
  bool is_silent() const { return is_silent_; }
  // It stands as on a new association.
  bool is_asp_down() const { return transcript_.protocol() == exec::Protocol::kM3ua && transcript_.steps().empty(); }
  const char* WhyNoMove() const;  // null if the peer can be moved
  void Probe();                   // Its backend may have restarted unnoticed.
  void BeginMove();
  void OnBackendUp();
  void Step();
  void SetMoving(bool is_moving);
  bool is_moving() const { return is_moving_; }
  bool is_replaying() const { return replay_ && !released_at_; }  // The peer's messages must wait.
  const exec::Replay* begun_replay() const;                       // to the next backend

  // They end the bridge's entry in the table.
  static void Fields(auto& self, auto&& visit) {
    visit(self.hides_restart_, self.saved_transcript_, self.replay_, self.reset_, Appended(self.saved_progress_),
          Appended(self.audits_), Appended(self.move_), Appended(self.notes_requests_));
  }

 private:
  void Observe(exec::Party from, const client::Message& message);
  void SendToPeer(std::vector<exec::Letter> letters);
  bool IsNeedlessAnswer(const client::Message& message);
  bool AwaitsWatchdog();
  void NoteProgress();
  void EndProbe();
  void OnRejected();
  bool Defer(const client::Message& news);  // Returns false if it cannot.
  bool NeedsReset() const;
  bool is_flushing() const { return reset_ && reset_->is_flushing(); }
  bool MayChangeReplay(const client::Message& message) const;
  bool Note(Bytes note, bool is_open);  // Returns false if there is no room.
  void StopNotingRequests();
  void ForgetNotes();
  void StepReset();
  bool LeavesUnread() const;
  void AdvanceResets();
  std::optional<bool> IsConfirmed();
  bool JoinsTooEarly(exec::Protocol protocol, ByteView message) const;
  bool IsReplayHeld();

  Shared& shared_;
  Ends& ends_;

  // These are in the table.
  bool hides_restart_ = false;  // only for version 3.0.0, which has no Standing
  Bytes saved_transcript_;
  std::optional<exec::Replay> replay_;
  std::optional<exec::Reset> reset_;
  exec::Reset::Progress saved_progress_;
  std::vector<exec::Letter> audits_;  // for the next backend
  uint32_t move_ = 0;                 // the number of the last
  bool notes_requests_ = false;       // MoveNotes has all the backend's open requests.

  exec::Transcript transcript_;
  std::optional<exec::OwnRequests> own_requests_;  // after a move
  bool is_changed_ = false;
  Association noted_peer_ = 0;  // once MoveNotes may have entries for it
  std::optional<Instant> replayed_at_;
  std::optional<Instant> released_at_;  // for the peer's messages, after a replay
  bool must_move_ = false;              // Another association of its radio node has.
  std::optional<Instant> probed_at_;    // while the answer is awaited
  std::multiset<uint32_t> audited_;     // destinations, until the backend has answered
  Instant swallowed_at_ = kLongAgo;     // by the replay
  uint32_t watchdogs_ = 0;              // that it has answered
  bool is_moving_ = false;
  bool is_silent_ = false;
  Instant held_back_at_ = kLongAgo;  // last, behind the replay of another
  bool was_rejected_ = false;        // The last replay was.
  bool is_replay_held_ = false;
  Instant replay_freed_at_ = kLongAgo;
  std::optional<client::Ticket> last_sends_in_;  // to the peer: the first commit from that ticket on
  bool is_inspecting_ = false;                   // The gateway's answer is still to be taken.
};

}  // namespace hitless::proxy
