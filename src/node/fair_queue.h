#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <functional>

#include "base/event_log.h"
#include "node/counters.h"
#include "node/packet_queue.h"
#include "node/share.h"
#include "node/status.h"
#include "sctp/state/store.h"

namespace hitless::node {

// Shares the loop between those who send packets. A packet is processed at once, unless its sender has had its share.
// Then it waits behind that sender's others and nobody else's, and is dropped if there are too many.
//
// A packet counts against a peer only if it bears the tag of one of its associations. Any other, a handshake too, is
// a stranger's, and counts against its source address and against all strangers together. So nobody can use up a
// peer's share by forging its address.
//
// A forked shard takes a peer's packets without asking, unless the account says that the peer is held back. It leaves
// the work unpaid there, and Collect charges it afterwards.
//
// To answer an INIT is to take on a whole handshake. So a stranger's INITs wait behind its other packets, and all INITs
// together get very little while the node is behind. A peer whose INIT waits has lost nothing, but one that gives up on
// a waiting cookie ends an association. See journal/handshakes-last.md.
class FairQueue {
 public:
  using Process = std::function<Duration(const sctp::Datagram&, sctp::Arrival)>;  // returns the work

  // Of all strangers together. Most of a handshake's price is paid off the loop, so this too takes it about 1 ms.
  static constexpr Duration kStrangersSlice = 3 * Share::kSlice;

  // A peer's share is of so many `threads`, unless its work is waste.
  FairQueue(const sctp::Store& store, Counters& counters, EventLog& log, Process process, int threads = 1);

  void Offer(Instant now, const sctp::Datagram& datagram, sctp::Arrival arrival);
  // For a packet that is worth nothing later. It is dropped if it cannot go at once.
  void OfferOnce(Instant now, const sctp::Datagram& datagram, sctp::Arrival arrival);
  void Collect(Instant now, const std::shared_ptr<sctp::PeerAccount>& debtor);
  // For each shard, in one fork.
  Duration peers_slice() const { return has_one_peer() ? Duration::max() : Share::kSlice; }
  // Processes a waiting packet, of each sender in turn. Returns false if none may go now.
  bool ServeOne(Instant now);
  // `congested` says that work is queueing up behind the loop. Returns when a waiting packet may go.
  Instant EndTurn(Instant now, bool congested);
  // Whether work that the node has already taken on is waiting.
  void SetBehind(bool is_behind) { is_behind_ = is_behind; }

  // Those whose packets have been held back for long, or dropped, in the last minute.
  std::vector<Offender> offenders() const;

 private:
  // A repeated INIT has the same ports and checksum, and goes to the same address.
  using InitName = std::pair<uint64_t, IpAddress>;
  struct Waiting {
    PacketQueue inits;
    absl::flat_hash_set<InitName> init_names;
    PacketQueue others;
    size_t served = 0;

    PacketQueue& next() { return others.empty() ? inits : others; }
    size_t bytes() const { return inits.bytes() + others.bytes(); }
  };
  struct Flow {
    Share share;
    std::shared_ptr<sctp::PeerAccount> account;  // none for a stranger
    IpAddress source;                            // of a stranger
    WasteWatch waste;
    std::unique_ptr<Waiting> waiting;
    Instant waiting_since;
    Instant used_at = kLongAgo;
    Instant named_at = kLongAgo;

    Offender Name() const;
  };

  static InitName NameOfInit(const sctp::Datagram& init);
  Flow& FlowOf(const sctp::Datagram& datagram);
  Flow& FlowOf(const std::shared_ptr<sctp::PeerAccount>& account);
  bool MayGo(const Flow& flow, Instant now, const sctp::Datagram& datagram) const;
  bool has_one_peer() const { return store_.accounts().peers_with_associations() == 1; }
  bool IsAlone(const Flow& flow) const;
  bool HasSlice(const Flow& flow) const;
  bool HasRate(const Flow& flow, Instant now) const;
  bool TakesInits(Instant now) const { return !is_behind_ || all_inits_.HasRate(now); }
  // But for the turn's slices, whether its first waiting packet could go.
  bool IsReady(const Flow& flow, Instant now) const;
  void Run(Flow& flow, Instant now, const sctp::Datagram& datagram, sctp::Arrival arrival);
  void ChargePeer(Flow& flow, Instant now, Duration work);
  void TellShards(const Flow& flow, Instant now) const;
  void Defer(Flow& flow, Instant now, const sctp::Datagram& datagram, sctp::Arrival arrival);
  void Report(Flow& flow, Instant now);
  void ForgetIdle(Instant now);
  size_t& BytesWaitingLike(const Flow& flow) { return flow.account ? peers_bytes_ : strangers_bytes_; }

  const sctp::Store& store_;
  Counters& counters_;
  EventLog& log_;
  const Process process_;
  const int threads_;
  absl::node_hash_map<const sctp::PeerAccount*, Flow> peers_;
  absl::node_hash_map<IpAddress, Flow> strangers_;
  Share all_strangers_;
  Share all_inits_;
  std::deque<Flow*> round_;  // those with packets waiting
  size_t peers_bytes_ = 0;
  size_t strangers_bytes_ = 0;
  uint64_t turn_ = 1;
  bool congested_ = false;
  bool is_behind_ = false;
  Instant forgot_at_ = kLongAgo;
};

}  // namespace hitless::node
