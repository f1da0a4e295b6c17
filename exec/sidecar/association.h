#pragma once

#include <deque>
#include <memory>
#include <set>

#include "channel.h"
#include "hitless/types.h"
#include "replay/own_requests.h"
#include "replay/replay.h"
#include "replay/reset.h"
#include "sidecar/addresses.h"
#include "sidecar/reads.h"
#include "sidecar/sequence_numbers.h"
#include "sidecar/system.h"

namespace hitless::exec {

struct Socket;

struct Write {
  sctp_sndrcvinfo info{};
  Bytes payload;
  uint64_t step = 0;
  Protocol opening = Protocol::kNone;  // whose opening exchange it is part of
  bool by_address = false;
  bool early = false;          // its send has returned during the handshake
  bool is_sidecars = false;    // so it answers nothing that the program has read
  OpenReads::Id forwards = 0;  // the Diameter request that it passes on

  client::SendFailed AsFailure(client::Association association) const {
    const bool unordered = (info.sinfo_flags & SCTP_UNORDERED) != 0;
    return {{association, payload, info.sinfo_stream, ntohl(info.sinfo_ppid), unordered},
            info.sinfo_context,
            client::SendOutcome::kNeverSent};
  }
  size_t charge() const { return payload.size() + sizeof *this; }
};

// What the gateway is yet to be told about an association, beside its Reads.
struct Dues {
  std::deque<Write> writes;
  size_t charge = 0;
  int32_t collected = 0;  // the credit of the writes since the last grant
  bool transcript_changed = false;
  Ending ending = Ending::kNone;  // after the writes
  bool listed = false;            // with the Uplink
  bool congested = false;         // the gateway has no room, so its sender is held back
};

// One association, as the gateway has it, and its place in the program.
struct Association : std::enable_shared_from_this<Association> {
  enum class State {
    kConnecting,  // the program has asked for it; the gateway's association will take this one's place
    kUnclaimed,   // the program has no socket for it yet
    kArriving,    // it waits to be accepted
    kOpen,
    kRestarting,  // the peer's next association will take this one's place
    kDetached,    // the program has closed it, or has been told of its end
  };

  // What becomes of the messages that are unread when it loses its socket.
  enum class Unread {
    kSetAside,
    kToBeLeft,  // to a successor
    kLeft,      // there has been one, so none of its events is consumed any more
  };

  bool is_up() const { return up.association != 0 && !down; }
  bool is_dialled_from_any_port() const { return up.context != 0 && transcript.link() != Link::kFromChosenPort; }
  const Replay* begun_replay() const { return replay ? &*replay : nullptr; }
  bool is_replaying() const { return replay && (!replay->done() || replay->has_due()); }
  bool holds_replay() const { return reset && reset->holds_replay() && !is_ending(); }
  bool is_ending() const { return down || dues.ending != Ending::kNone || transcript.parting() != Parting{}; }
  bool has_messages() const {
    return std::ranges::any_of(waiting,
                               [](const client::Event& event) { return event.As<client::Message>() != nullptr; });
  }
  size_t count_messages() const {
    return std::ranges::count_if(waiting, [](const client::Event& event) { return event.As<client::Message>(); });
  }
  // `named` is the protocol that the command line names, if it does.
  Protocol ProtocolOf(std::optional<Protocol> named, ByteView payload, uint32_t payload_protocol) const {
    if (named) return *named;
    return Recognize(payload, payload_protocol, up.local_port, up.peer_port, transcript.protocol());
  }
  std::string Describe() const { return fmt::format("{} port {}", peers.front().ToString(), up.peer_port); }
  bool is_held_back() const { return behind && (behind->socket || behind->records != 0); }
  bool Lists(const IpAddress& ip) const { return std::ranges::find(peers, ip) != peers.end(); }
  const client::PathFigures* PathTo(const IpAddress& ip) const {
    if (!figures) return nullptr;
    const auto leads_there = [&](const client::PathFigures& path) { return IpAddress::Parse(path.peer_address) == ip; };
    const auto found = std::ranges::find_if(figures->paths, leads_there);
    return found != figures->paths.end() ? &*found : nullptr;
  }
  // RFC 9260, 5.4. A peer may list any address. It is the peer's if the handshake came from there, the program has
  // dialled it, or a heartbeat to it has been answered.
  bool HasProven(const IpAddress& ip) const {
    if (!Lists(ip)) return false;
    const client::PathFigures* const path = PathTo(ip);
    return up.association == 0 || ip == peers.front() || std::ranges::count(dialled, ip) != 0 ||
           (path && path->confirmed);
  }
  bool IsMeantBy(const IpAddress& ip) const { return Lists(ip) && (!contested.contains(ip) || HasProven(ip)); }
  bool HasPeer(const Endpoint& peer) const { return peer.port == up.peer_port && IsMeantBy(IpOf(peer)); }
  // Two associations are one peer's only if each lists the address of the other's handshake, which neither can bring
  // about alone. The addresses of a connect are the program's own word.
  bool SharesPeerWith(const Association& other) const {
    if (up.peer_port != other.up.peer_port) return false;
    if (other.up.association == 0) return std::ranges::any_of(other.peers, [&](auto& ip) { return IsMeantBy(ip); });
    if (up.association == 0) return other.SharesPeerWith(*this);
    if (up.restart_of == other.up.association || other.up.restart_of == up.association) return true;
    return !peers.empty() && !other.peers.empty() && Lists(other.peers.front()) && other.Lists(peers.front());
  }

  State state = State::kUnclaimed;
  Instant deadline = kNever;         // for leaving that state, or for the replay
  client::Up up;                     // with the checkpoint that was last committed
  std::vector<IpAddress> peers;      // the handshake's, and then all that the peer has listed
  std::vector<IpAddress> dialled;    // by this program, to open it
  std::vector<IpAddress> asked_for;  // by the connect that has it, which may have inherited it
  std::set<IpAddress> contested;     // of the peers: see AddressClaims
  std::vector<IpAddress> locals;
  std::set<IpAddress> unreachable;         // of the peers
  std::optional<client::Figures> figures;  // the gateway's last answer to Inspect
  bool has_open_inspection = false;
  Instant came_at = kLongAgo;
  bool inherited = false;
  bool ordered = false;  // while kConnecting: the gateway has been asked
  bool reordered = false;
  bool for_work = false;  // while kConnecting: a message that the program has read may depend on it
  size_t kept = 0;        // while kUnclaimed: the bytes that it holds, once it is overdue and has ended
  bool down = false;      // the gateway has said so, though the program may not know yet
  // While kUnclaimed: an ended one with the same peer, whose messages the program reads before it connects again.
  std::shared_ptr<Association> behind;
  // The same peer's next one on a one-to-many socket. It takes writes by address, but is shown only after the end of
  // this one.
  std::shared_ptr<Association> next;
  bool is_next = false;

  Socket* socket = nullptr;
  std::optional<std::pair<uint32_t, uint64_t>> last_socket;  // its slot and cookie
  sctp_assoc_t id = 0;                                       // the program's name for it
  uint32_t context = 0;                                      // SCTP_CONTEXT
  client::Tuning tuning;
  bool carries_diameter = false;  // so its answers are still given in a handover
  bool shut_down_here = false;
  bool is_shutdown_put_off = false;  // see Closes
  Instant last_used;
  bool is_signaling = false;  // so each of its messages stands alone
  // Of the writes that may be parts of an answer:
  uint32_t late_parts = 0;    // in the second half of a handover
  bool has_streamed = false;  // then, whatever stall has come since
  SequenceNumbers sequence_numbers;

  Unread unread = Unread::kSetAside;
  std::deque<client::Event> waiting;  // not yet given to the socket
  uint64_t up_sequence = 0;           // zero if a predecessor has consumed its Up
  uint64_t last_sequence = 0;
  uint64_t had_through = 0;          // the last event that has gone into its Reads
  size_t records = 0;                // in some pipe
  std::vector<uint64_t> overtaking;  // events without a record, each consumed once the records before it are
  bool forgotten = false;            // it belongs to a mailbox that is no longer ours
  bool lost = false;                 // with the gateway's state, so no successor can get its messages
  bool has_backlog = false;          // so the Inflow will come back to it
  uint64_t cleared_through = 0;      // see Clearance
  size_t clearance_window = 0;
  Reads reads;
  Dues dues;
  Transcript transcript;  // It has seen the reads, and those writes that have been committed.
  std::optional<Replay> replay;
  std::set<uint64_t> queued_requests;  // by TSN: steps of that replay which are among the waiting events
  std::optional<Reset> reset;
  std::optional<OwnRequests> own_requests;  // if it is an inherited connection of Diameter
  bool is_unidentified = false;  // It was inherited with no protocol on record, and no message has come since.
  bool is_last_read_replayed = false;
  bool failed_replay = false;  // so it is being ended
  bool cut_off = false;        // a handover could not wait for the program's writes to it, so it is being shut down
};

using AssociationRef = std::shared_ptr<Association>;

// By the bytes alone, so that a successor with another `--replay` leaves out just those that have passed.
inline bool IsAnswer(ByteView payload) { return ErrandOf(Protocol::kDiameter, payload) == Errand::kAnswer; }
inline bool IsAnswer(const client::Event& event) {
  const auto* const message = event.As<client::Message>();
  return message && IsAnswer(message->payload);
}

}  // namespace hitless::exec
