#pragma once

#include <variant>

#include "base/format_level.h"
#include "base/random.h"
#include "sctp/state/accounts.h"
#include "sctp/state/standing_orders.h"
#include "sctp/state/tcb.h"
#include "sctp/state/tcb_table.h"
#include "sctp/state/tombstones.h"
#include "sctp/types/directives.h"

// Every way in which SCTP's durable state can change. A fact says what happened and never why: the decisions are the
// engine's, so a follower needs neither the packets nor, while it catches up, the payloads that they rested on.
namespace hitless::sctp {

using Secret = std::array<uint8_t, 32>;

// The first fact of a lineage, and of a snapshot. Later on it only skips ids, or adds leftovers.
struct Founded {
  static constexpr uint8_t kType = 1;
  Secret secret{};  // signs cookies
  AssociationId next_id;
  AssociationId first_since_wal{};        // in a snapshot: see Store::first_since_wal
  std::vector<PeerEndpoint> leftovers{};  // see Store::leftovers
  static void Fields(auto& self, auto&& visit) {
    visit(self.secret, self.next_id, Appended(self.first_since_wal), Appended(self.leftovers));
  }
};

// A new association, or the next step in the handshake of one that we dialled.
struct Opened {
  static constexpr uint8_t kType = 2;
  Image image;
  static void Fields(auto& self, auto&& visit) { visit(self.image); }
};

struct StateChanged {
  static constexpr uint8_t kType = 3;
  AssociationId id;
  State state = State::kEstablished;
  static void Fields(auto& self, auto&& visit) { visit(self.id, self.state); }
};

struct Closed {
  static constexpr uint8_t kType = 4;
  AssociationId id;
  CloseReason reason = CloseReason::kShutdown;
  bool inbound_may_be_missing = false;
  bool horizon_unknown = false;  // the state is stale, so any send may have left, and some may be forgotten
  AbortCause cause;
  bool may_be_undone = false;  // Only version 2 sets it. Any send may yet leave.
  bool unconfirmed = false;    // see MayBeMissing::confirmation
  static void Fields(auto& self, auto&& visit) {
    visit(self.id, self.reason, self.inbound_may_be_missing, self.horizon_unknown, self.cause,
          Appended(self.may_be_undone), Appended(self.unconfirmed));
  }
};

// From FormatLevel::k3_1 on. The application has aborted the association, which takes no more sends and soon ends.
struct AbortOrdered {
  static constexpr uint8_t kType = 31;
  AssociationId id;
  static void Fields(auto& self, auto&& visit) { visit(self.id); }
};

// The common case: one chunk is a whole message, and its turn has come.
struct MessageReceived {
  static constexpr uint8_t kType = 5;
  AssociationId id;
  Tsn tsn;
  Message message;
  static void Fields(auto& self, auto&& visit) { visit(self.id, self.tsn, self.message); }
};

struct ChunkHeld {
  static constexpr uint8_t kType = 6;
  AssociationId id;
  Tsn tsn;
  HeldChunk chunk;
  static void Fields(auto& self, auto&& visit) { visit(self.id, self.tsn, self.chunk); }
};

// Held chunks make a message whose turn has come.
struct MessageAssembled {
  static constexpr uint8_t kType = 7;
  AssociationId id;
  Extent extent;
  static void Fields(auto& self, auto&& visit) { visit(self.id, self.extent); }
};

// DATA for a stream that does not exist is acknowledged and thrown away (RFC 9260, 6.5).
struct ChunkDiscarded {
  static constexpr uint8_t kType = 8;
  AssociationId id;
  Tsn tsn;
  static void Fields(auto& self, auto&& visit) { visit(self.id, self.tsn); }
};

// Binds the send to the next TSNs and stream sequence number.
struct SendQueued {
  static constexpr uint8_t kType = 9;
  AssociationId id;
  Send send;
  static void Fields(auto& self, auto&& visit) { visit(self.id, self.send); }
};

// It may move by nothing, to say that the peer has confirmed where it stands.
struct HorizonMoved {
  static constexpr uint8_t kType = 10;
  AssociationId id;
  Tsn horizon;
  static void Fields(auto& self, auto&& visit) { visit(self.id, self.horizon); }
};

struct SendsAcknowledged {
  static constexpr uint8_t kType = 11;
  AssociationId id;
  Tsn cumulative;
  RequestNumber last_confirmed;
  static void Fields(auto& self, auto&& visit) { visit(self.id, self.cumulative, self.last_confirmed); }
};

struct AddressesChanged {
  static constexpr uint8_t kType = 12;
  AssociationId id;
  PeerAddresses addresses;
  static void Fields(auto& self, auto&& visit) { visit(self.id, self.addresses, Appended(self.addresses.translated)); }
};

struct SteeringChanged {
  static constexpr uint8_t kType = 13;
  AssociationId id;
  Steering steering;
  static void Fields(auto& self, auto&& visit) { visit(self.id, self.steering, Appended(self.steering.is_usrsctp)); }
};

struct AsconfAnswered {
  static constexpr uint8_t kType = 14;
  AssociationId id;
  PeerAsconf asconf;
  bool behind_another = false;  // in its packet
  static void Fields(auto& self, auto&& visit) { visit(self.id, self.asconf, Appended(self.behind_another)); }
};

// The configuration has given the association's peer another name, or other limits or timers.
struct Reaffiliated {
  static constexpr uint8_t kType = 26;
  AssociationId id;
  Affiliation peer;
  std::optional<PeerGroup> timers;
  static void Fields(auto& self, auto&& visit) { visit(self.id, self.peer, Appended(self.timers)); }
};

// The peer has this chunk outstanding behind others that found no room. It repeats only the first of them, so a
// successor could not tell.
struct ChunkRefused {
  static constexpr uint8_t kType = 29;
  AssociationId id;
  wire::Tsn tsn;
  static void Fields(auto& self, auto&& visit) { visit(self.id, self.tsn); }
};

// Later sends are cut into smaller fragments. No send in the queue is larger than one of those, so no TSN changes.
struct PathMtuLowered {
  static constexpr uint8_t kType = 28;
  AssociationId id;
  uint16_t path_mtu = 0;
  static void Fields(auto& self, auto&& visit) { visit(self.id, self.path_mtu); }
};

struct DirectivesChanged {
  static constexpr uint8_t kType = 27;
  std::vector<Selector> blocked;  // all that version 1.0.0 reads and writes of the blocks
  std::vector<Directives::Reset> resets;
  Blocks blocks;

  static DirectivesChanged To(const Directives& directives) {
    DirectivesChanged fact{.resets = directives.resets, .blocks = directives.blocks};
    for (const Block& block : directives.blocks.in_force) fact.blocked.push_back(block.whom);
    return fact;
  }
  static void Fields(auto& self, auto&& visit) { visit(self.blocked, self.resets, Appended(self.blocks)); }
};

// These two concern no association. A snapshot restates the standing orders with them, too.
struct ListeningChanged {
  static constexpr uint8_t kType = 24;
  uint16_t port = 0;
  std::optional<Listening> listening;
  static void Fields(auto& self, auto&& visit) { visit(self.port, self.listening); }
};

struct HoldChanged {
  static constexpr uint8_t kType = 25;
  DialHold hold;
  bool held = false;
  static void Fields(auto& self, auto&& visit) { visit(self.hold, self.held); }
};

struct PeersCounted {
  static constexpr uint8_t kType = 30;
  std::vector<CountedPeer> peers;
  static void Fields(auto& self, auto&& visit) { visit(self.peers); }
};

// The rest occur only in snapshots. They tell the application nothing, and leave a store that knows them unchanged.

struct TombstonesRestated {
  static constexpr uint8_t kType = 32;
  CookieStamp floor;
  std::vector<Tombstone> oldest_first;
  static void Fields(auto& self, auto&& visit) { visit(self.floor, self.oldest_first); }
};

struct ImageRestated {
  static constexpr uint8_t kType = 33;
  Image image;
  static void Fields(auto& self, auto&& visit) { visit(self.image); }
};

struct ChunkRestated {
  static constexpr uint8_t kType = 34;
  AssociationId id;
  Tsn tsn;
  HeldChunk chunk;
  static void Fields(auto& self, auto&& visit) { visit(self.id, self.tsn, self.chunk); }
};

// The send just before the oldest that the follower has.
struct SendRestated {
  static constexpr uint8_t kType = 35;
  AssociationId id;
  QueuedSend queued;
  static void Fields(auto& self, auto&& visit) { visit(self.id, self.queued); }
};

using Fact =
    std::variant<MessageReceived, SendQueued, HorizonMoved, SendsAcknowledged, ChunkHeld, MessageAssembled,
                 ChunkDiscarded, Founded, Opened, StateChanged, Closed, AddressesChanged, SteeringChanged,
                 AsconfAnswered, Reaffiliated, DirectivesChanged, TombstonesRestated, ImageRestated, ChunkRestated,
                 SendRestated, ListeningChanged, HoldChanged, PathMtuLowered, PeersCounted, ChunkRefused, AbortOrdered>;

class Recorder {
 public:
  virtual ~Recorder() = default;
  // For live facts: logs the fact, and applies it to the store before returning.
  virtual void Record(const Fact& fact) = 0;
  // The same, but a fact that does not fit the store is no error here. It is not logged, and changes nothing.
  [[nodiscard]] virtual bool RecordIfItFits(const Fact& fact) {
    Record(fact);
    return true;
  }
  // The same as Record for the facts of each message, with no variant. A payload must have only just been made, and
  // the store takes it over.
  virtual void RecordFresh(MessageReceived&& fact) { Record(std::move(fact)); }
  virtual void RecordFresh(SendQueued&& fact) { Record(std::move(fact)); }
  virtual void RecordFresh(HorizonMoved&& fact) { Record(fact); }
  virtual void RecordFresh(SendsAcknowledged&& fact) { Record(fact); }
  // That is in force for the facts that it takes.
  virtual FormatLevel format() const { return kOldestFormat; }
};

// The first fact of a new lineage.
Fact BeginLineage(Random& random);

}  // namespace hitless::sctp
