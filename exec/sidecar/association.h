#pragma once

#include <deque>
#include <memory>
#include <set>

#include "hitless/types.h"
#include "replay/replay.h"
#include "sidecar/addresses.h"
#include "sidecar/system.h"

namespace hitless::exec {

struct Socket;

struct Write {
  sctp_sndrcvinfo info{};
  Bytes payload;

  size_t charge() const { return payload.size() + sizeof *this; }
};

// What the gateway is yet to be told about an association.
struct Dues {
  enum class Ending { kNone, kShutdown, kAbort };

  std::deque<Write> writes;
  size_t charge = 0;
  std::deque<uint64_t> consumed;  // the sequence numbers of events
  bool transcript_changed = false;
  Ending ending = Ending::kNone;  // after the writes
  bool listed = false;            // with the Uplink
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

  bool is_up() const { return up.association != 0 && !down; }
  bool is_replaying() const { return replay && !replay->done(); }
  bool HasPeer(const Endpoint& peer) const {
    return peer.port == up.peer_port && std::ranges::find(peers, IpOf(peer)) != peers.end();
  }

  State state = State::kUnclaimed;
  Instant deadline = kNever;  // for leaving that state, or for the replay
  client::Up up;
  std::vector<IpAddress> peers;
  std::vector<IpAddress> locals;
  std::set<IpAddress> unreachable;  // of the peers
  bool inherited = false;
  bool down = false;  // the gateway has said so, though the program may not know yet

  Socket* socket = nullptr;
  std::optional<std::pair<uint32_t, uint64_t>> last_socket;  // its slot and cookie
  sctp_assoc_t id = 0;                                       // the program's name for it
  uint32_t context = 0;                                      // SCTP_CONTEXT
  client::Tuning tuning;
  bool shut_down_here = false;
  Instant last_used;
  std::vector<uint16_t> next_ssn;

  std::deque<client::Event> waiting;  // not yet given to the socket
  uint64_t last_sequence = 0;
  size_t records = 0;                // in some pipe
  std::vector<uint64_t> overtaking;  // events that are consumed once those are
  bool forgotten = false;            // it belongs to a mailbox that is no longer ours
  Dues dues;
  Transcript transcript;
  std::optional<Replay> replay;
  bool failed_replay = false;  // so it is being aborted
};

using AssociationRef = std::shared_ptr<Association>;

}  // namespace hitless::exec
