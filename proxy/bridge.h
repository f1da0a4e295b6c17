#pragma once

#include "proxy/copies.h"
#include "proxy/listing.h"
#include "proxy/owed.h"
#include "proxy/parked.h"
#include "proxy/placement.h"
#include "proxy/succession.h"

namespace hitless::proxy {

// Joins one peer's association to one with a backend. Each of the two is a *leg*.
//
// A message is consumed in the commit that sends it on. One that has no room on the other leg stays in the mailbox,
// which closes its own leg's window and no other.
//
// The leg to the backend may be replaced, which is a *move*. The new backend is replayed the peer's opening exchange,
// and is then given what the last one still owed.
//
// bridge.cc passes the messages on. bridge_legs.cc replaces and closes the legs.
class Bridge final : private Succession::Ends {
 public:
  // What all the bridges of a pool share.
  struct Shared {
    const PoolSettings& settings;
    const Instant& now;
    const int64_t& time;  // in seconds since 1970
    uint64_t lineage;
    Clock& clock;
    EventLog& log;
    Counters& counters;
    Batch& batch;
    TableBudget& budget;
    Backends& backends;
    Listing& listing;
    Readers& readers;
    Copies& copies;
    Placement::Shared& placements;
    Succession::Shared& successions;
  };

  struct Heading;

  Bridge(Shared& shared, const client::Up& peer, const Caller& caller, uint16_t source_port);
  explicit Bridge(Shared& shared)  // to be loaded
      : shared_(shared),
        placement_(shared.placements),
        succession_(shared.successions, *this),
        owed_(shared.batch, shared.budget),
        parked_(shared.batch, shared.budget) {}
  Bridge(const Bridge&) = delete;
  bool Load(ByteView stored);
  void OnLoaded();  // once its entry has proved to be one
  void LoadOwed(Owed::Item item);
  void LoadParked(Parked::Item item) { parked_.Load(std::move(item)); }
  void NoteOrigin(const IpAddress& origin) { caller_.origin = origin; }

  void OnEvent(Association leg, client::Event event);
  // Returns false unless that is the leg which it wants.
  bool Adopt(const client::Up& up);
  Placement& placement() { return placement_; }

  // Does what it can in this batch, and returns when it wants the next step though no event comes. It dials only if it
  // `has_port`: the peer's last bridge may still need that.
  Instant Step(bool has_port);
  void NoteReturnOfPeer() { is_peer_back_ = true; }  // Its next bridge waits for the source port.
  void SetSourcePort(uint16_t port);                 // while it has no leg to a backend

  Association peer() const override { return peer_.id; }
  Association backend_leg() const { return backend_.id; }
  uint16_t source_port() const { return source_port_; }
  size_t open_requests() const { return owed_.size(); }
  bool is_held_up() const {
    return !peer_.waiting.empty() || !backend_.waiting.empty() || has_owed_to_give() || !parked_.empty();
  }
  bool is_over() const;

 private:
  using Reason = mailbox::AsideItem::Reason;

  struct End {
    client::CloseReason reason = client::CloseReason::kShutdown;
    uint16_t abort_cause = 0;

    static void Fields(auto& self, auto&& visit) { visit(self.reason, self.abort_cause); }
  };
  struct Leg {
    Association id = 0;
    uint16_t streams = 0;         // outbound
    bool merges_streams = false;  // A message has had to take another.
    bool has_copies = false;      // of messages that were sent on it
    std::optional<End> end;       // once its Down is consumed

    std::deque<client::Event> waiting;
    uint64_t consumed = 0;            // in this step, through that event
    std::optional<Instant> ended_at;  // once its Down has come
    Instant opened_at;
    exec::Ending closed_by = exec::Ending::kNone;  // that this instance has asked for

    bool is_up() const { return id != 0 && !ended_at; }
    bool is_finished() const { return end && waiting.empty(); }
    static void Fields(auto& self, auto&& visit) {
      visit(self.id, self.streams, self.merges_streams, self.has_copies, self.end);
    }
  };
  // Why we end the leg to the backend, though the peer stays. The values are stored.
  enum class Leaving : uint8_t { kNo, kAsked, kDead };
  // Why a message may be consumed. There is no other way for one to leave the mailbox.
  enum class Flow : uint8_t {
    kWaits,  // It may not yet.
    kForwarded,
    kOwed,  // The table has it.
    kListed,
    kUpkeep,  // It belongs to a replay, or to a session that has ended: see Succession.
  };

  static void Fields(auto& self, auto&& visit) {
    visit(self.caller_, self.source_port_, self.tags_, self.peer_streams_, self.peer_, self.backend_,
          self.placement_.backend_id, self.leaving_, self.ending_, self.is_used_, self.moves_, self.succession_,
          Appended(self.moved_in_), Appended(self.placement_.follows_others), Appended(self.caller_.origin));
  }
  void Save();
  bool IsPast(Second second);  // by the clock. If not, it wakes about then.
  bool Lacks(bool has_room);   // If it does, it wakes soon.

  bool has_backend() const override;
  Instant backend_opened_at() const override { return backend_.opened_at; }
  bool has_peer() const override { return peer_.is_up(); }
  bool keeps_peer() const override { return peer_.is_up() && ending_ == exec::Ending::kNone; }
  void Owe(client::Message message) override;
  bool has_parked() const override { return !parked_.empty(); }
  void MoveAgain() override;
  const std::deque<client::Event>& waiting_from_peer() const override { return peer_.waiting; }
  std::pair<uint16_t, uint16_t> ports() const override;
  bool HasRoomToBackend() override { return shared_.batch.HasRoom(backend_.id); }
  bool HasRoomToPeer() override { return parked_.empty() && shared_.batch.HasRoom(peer_.id); }
  void SendOwnToBackend(exec::Letter letter) override;
  void SendOwnToPeer(exec::Letter letter) override;
  void GiveUp(std::string_view why) override;
  void WakeAt(Instant at) override { wake_at_ = std::min(wake_at_, at); }
  bool IsPast(Instant deadline) override;

  bool Drain(Leg& leg, Flow (Bridge::*pass)(client::Message&));
  Flow FromPeer(client::Message& message);
  Flow FromBackend(client::Message& message);
  Flow OnReturned(const Leg& leg, client::SendFailed& failed);
  void ToBackend(client::Message message, uint8_t times);
  void ToPeer(client::Message message, uint64_t tsn);
  void NoteArrival(const client::Message& message);
  void KeepCopy(const client::Message& message);
  bool HasRoomInTable() const;
  void SendToBackend(client::Message message, uint64_t context);
  Flow List(client::Message& message, std::string name, Reason reason);
  bool MayPark();
  void GiveParked();
  void GiveOwed();
  void ExpireOwed();
  bool has_owed_to_give() const { return !owed_.empty() && owed_from_.has_value(); }
  bool is_ready() const;  // for the peer's messages
  bool has_no_backend() const;
  std::string NameOf(uint64_t tsn) const { return mailbox::NameOfMessage(shared_.lineage, tags_, tsn); }

  void SeekBackend();
  void WatchBackend();
  void Leave(Leaving leaving);
  bool HasSettled();
  bool NeedsProofOfClose() const;
  bool MayHaveEnded() const;
  bool LooksLikeClose() const;
  bool IsVouchedFor() const;
  void OnBackendGone();
  void EndReader(bool may_read_on);
  void CountAtBackend();
  const char* WhyNoMove() const;
  void Move();
  void CloseLegs();
  bool MayClose(const Leg& leg);
  bool IsFlushed(const Leg& leg);
  void Close(Leg& leg, exec::Ending ending);

  friend class hitless::Decoder;
  template <typename>
  friend class hitless::FieldWalker;

  Shared& shared_;

  // These are in the table.
  Caller caller_;
  uint16_t source_port_ = 0;
  uint64_t tags_ = 0;          // which name the peer's messages
  uint16_t peer_streams_ = 0;  // inbound
  Leg peer_;
  Leg backend_;
  Placement placement_;
  Leaving leaving_ = Leaving::kNo;
  exec::Ending ending_ = exec::Ending::kNone;  // of whichever legs are left
  bool is_used_ = false;                       // A message has passed.
  uint8_t moves_ = 0;                          // for deaths in quick succession
  Succession succession_;
  Second moved_in_ = 0;  // when its present leg came up, if it has moves
  Owed owed_;
  Parked parked_;

  std::string address_text_;
  bool is_changed_ = false;
  bool knows_protocol_ = false;
  bool is_peer_back_ = false;
  Readers::Reader* reader_ = nullptr;  // of the leg to the backend, if that has copies
  uint64_t barrier_ = 0;               // behind the end of that leg
  Instant probed_at_ = kLongAgo;
  std::optional<Instant> closing_since_;
  std::optional<Instant> leaving_since_;
  std::optional<client::Ticket> last_sends_in_;  // before an abort: the first commit from that ticket on
  std::optional<uint64_t> owed_from_ = 0;        // the TSN from which some may not be on the present leg
  Instant wake_at_ = kNever;
};

// How a bridge's entry in the table begins.
struct Bridge::Heading {
  Caller caller;
  uint16_t source_port = 0;
  uint64_t tags = 0;
  uint16_t peer_streams = 0;
  Leg peer;
  Leg backend;

  static void Fields(auto& self, auto&& visit) {
    visit(self.caller, self.source_port, self.tags, self.peer_streams, self.peer, self.backend);
  }
};

}  // namespace hitless::proxy
