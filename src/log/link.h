#pragma once

#include <map>

#include "base/record_stream.h"
#include "log/environment.h"
#include "log/range.h"
#include "pair/config.h"
#include "replication/feed.h"

// The byte stream between the two machines. The follower dials, and speaks first.
namespace hitless::log {

namespace link {

// Raised only for a change that an older node cannot skip; see base/codec.h.
inline constexpr uint32_t kVersion = 2;

// Asks for a snapshot if `empty`, and otherwise for the log after `position`.
struct Hello {
  static constexpr uint8_t kType = 1;
  uint32_t version = kVersion;
  pair::Incarnation follower;
  Lineage lineage;
  Epoch epoch;
  pair::Network network = pair::Network::kLink;
  bool empty = true;
  replication::Position position;
  // The follower goes on acknowledging over its former connection until the primary takes this one, so `position` may
  // have been overtaken.
  bool moves = false;
  static void Fields(auto& self, auto&& visit) {
    std::array<uint8_t, 20> unused{};
    visit(self.version, self.follower, self.lineage, self.epoch, self.network, self.empty, self.position,
          Appended(unused), Appended(self.moves));
  }
};

struct Facts {
  static constexpr uint8_t kType = 2;
  Epoch epoch;
  replication::Position position;
  ByteView facts;
  replication::LogIndex index;  // of the log, with this batch
  static void Fields(auto& self, auto&& visit) { visit(self.epoch, self.position, self.facts, Appended(self.index)); }
};

struct Acknowledgement {
  static constexpr uint8_t kType = 3;
  Epoch epoch;
  replication::Position position;
  static void Fields(auto& self, auto&& visit) { visit(self.epoch, self.position); }
};

// A peer's packet that reached the follower.
struct Relay {
  static constexpr uint8_t kType = 4;
  sctp::Datagram datagram;
  bool answered = false;
  bool late = false;  // it came while the link was down
  static void Fields(auto& self, auto&& visit) { visit(self.datagram, self.answered, self.late); }
};

// A packet that has passed the gate, and should leave from the follower's address.
struct Emit {
  static constexpr uint8_t kType = 5;
  Epoch epoch;
  sctp::Datagram datagram;
  static void Fields(auto& self, auto&& visit) { visit(self.epoch, self.datagram, Appended(self.datagram.mtu)); }
};

// The primary's last word in a switchover. After it the connection runs the other way, from position zero.
struct HandOver {
  static constexpr uint8_t kType = 6;
  replication::Position last;
  pair::Reading reading;
  static void Fields(auto& self, auto&& visit) { visit(self.last, self.reading); }
};

// The follower will get no more of this log, and must start again.
struct Dismissal {
  static constexpr uint8_t kType = 7;
  std::string reason;
  static void Fields(auto& self, auto&& visit) { visit(self.reason); }
};

// Follows the Hello of a follower that is not whole: a piece of the list of what its earlier copies hold.
struct Holdings {
  static constexpr uint8_t kType = 8;
  std::vector<QueueRanges> queues;
  bool last = false;
  static void Fields(auto& self, auto&& visit) { visit(self.queues, self.last); }
};

// Each node tells the other of its disk. The primary does so before its first batch on a connection.
struct OnDisk {
  static constexpr uint8_t kType = 11;
  Epoch epoch;
  replication::LogIndex holds;      // Output may rely on the sender's disk for the log up to here.
  bool is_sound = false;            // Its WAL is whole, and keeps up.
  bool always = false;              // `wal.always`
  replication::LogIndex released;   // from the primary: every possible successor has the log up to here
  uint64_t wal_room = UINT64_MAX;   // see DiskBudget
  uint64_t disk_size = UINT64_MAX;  // likewise
  LogStamp revealed;                // from the primary: see Replica
  LogStamp whole_but_full;          // of a whole WAL that is stopped for want of room: see Wal::PermitToMakeRoom
  friend bool operator==(const OnDisk&, const OnDisk&) = default;
  static void Fields(auto& self, auto&& visit) {
    std::pair<uint64_t, pair::LogStamp> unused;
    visit(self.epoch, self.holds, self.is_sound, self.always, self.released, unused.first, Appended(unused.second),
          Appended(self.wal_room), Appended(self.disk_size), Appended(self.revealed), Appended(self.whole_but_full));
  }
};

// This takes the place of many Relay. It has only plain DATA and SACKs.
struct Relays {
  static constexpr uint8_t kType = 12;
  std::vector<sctp::Datagram> datagrams;
  static void Fields(auto& self, auto&& visit) { visit(self.datagrams); }
};

// The primary is about to refuse this INIT: see replication::Refusals. Version 3.0.0 skips it.
struct Refusal {
  static constexpr uint8_t kType = 13;
  uint64_t init = 0;
  static void Fields(auto& self, auto&& visit) { visit(self.init); }
};

// From FormatLevel::k3_1 on, this takes the place of many Emit. They are routine SACKs, as in one sctp::PacketList.
struct Sacks {
  static constexpr uint8_t kType = 14;
  Epoch epoch;
  std::vector<sctp::Datagram> datagrams;
  static void Fields(auto& self, auto&& visit) { visit(self.epoch, self.datagrams); }
};

// Types 9 and 10 are no longer used.
using Message = std::variant<Hello, Facts, Acknowledgement, Relay, Emit, HandOver, Dismissal, Holdings, OnDisk, Relays,
                             Refusal, Sacks>;
inline constexpr uint8_t kLastType = Sacks::kType;

}  // namespace link

// The connection that carries the log.
struct Session {
  ConnectionId connection;
  pair::Network network = pair::Network::kLink;
};

// The open connections to the mate, as messages. There is more than one only while a new one replaces an old.
class Link {
 public:
  explicit Link(Environment& environment) : environment_(environment) {}

  void OnOpened(ConnectionId id);
  void OnClosed(ConnectionId id) { streams_.erase(id); }
  // Hands `handle` each message, for as long as the connection stays open. Returns false if it closed it for nonsense.
  bool OnBytes(ConnectionId id, ByteView bytes, auto&& handle) {
    if (!IsOpen(id)) return true;
    const std::shared_ptr<RecordStream> stream = streams_.at(id);  // `handle` may close the connection
    stream->Feed(bytes);
    bool sound = true;
    for (std::optional<RawRecord> raw; sound && IsOpen(id) && (raw = stream->Next());) {
      if (raw->type > link::kLastType) continue;  // from a later version
      const auto message = DecodeRecord<link::Message>(*raw);
      sound = message && handle(*message);
    }
    if (sound && !stream->broken()) return true;
    Close(id);
    return false;
  }

  bool IsOpen(ConnectionId id) const { return streams_.contains(id); }
  bool has_connection() const { return !streams_.empty(); }
  void Send(ConnectionId id, const link::Message& message);
  // As link::Facts, without a copy of them.
  void SendFacts(ConnectionId id, Epoch epoch, const replication::Batch& batch);
  // For packets, which may be lost: returns false, rather than queue one where it would hold up the log.
  // The link is known to carry `room` bytes in a moment.
  bool Offer(ConnectionId id, const link::Message& message, size_t room = 0);
  // The same for messages that are encoded already.
  bool OfferAll(ConnectionId id, const SharedBytes& messages, size_t room);
  void Close(ConnectionId id);
  void CloseAllBut(const std::optional<Session>& kept);

 private:
  bool HasRoom(ConnectionId id, size_t room = 0) const;

  Environment& environment_;
  std::map<ConnectionId, std::shared_ptr<RecordStream>> streams_;
  Bytes encoded_;
};

}  // namespace hitless::log
