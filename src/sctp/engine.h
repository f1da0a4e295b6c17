#pragma once

#include <memory>

#include "base/event_log.h"
#include "flow/allowance.h"
#include "sctp/context/status.h"
#include "sctp/context/work_pace.h"
#include "sctp/shards/dealt_packets.h"
#include "sctp/shards/shard_host.h"
#include "sctp/state/store.h"
#include "sctp/types/absence.h"
#include "sctp/types/counters.h"
#include "sctp/types/evidence.h"
#include "sctp/types/packet_sink.h"
#include "sctp/types/sends.h"
#include "sctp/types/startup.h"

namespace hitless::sctp {

// SCTP, without a socket, a clock or a thread. It is made when a node becomes primary, and carries on with whatever
// the store holds: but for its Startup, a first start, a switchover and a takeover are all the same to it.
//
// It works in turns: any number of calls, and then Flush. Every packet of a turn must be held until the followers have
// every fact of that turn. None of these may be called from inside a call to the store's User.
class Engine {
 public:
  // `epoch` must be higher than that of any earlier engine on this store. Without a `host` it has one shard.
  Engine(const Config& config, Epoch epoch, Store& store, Recorder& recorder, PacketSink& sink, Random& random,
         EventLog& log, Counters& counters, Instant now, const Startup& startup = {}, ShardHost* host = nullptr);
  ~Engine();

  // Hints of what is about to be asked of it, which make that faster.
  void Expect(std::span<const Datagram> datagrams) const;

  Evidence OnPacket(Instant now, const Datagram& datagram, Arrival arrival);
  // ICMP says that the packet of ours that it quotes, perhaps in part, met a host without SCTP.
  void OnProtocolUnreachable(Instant now, const Datagram& quoted);

  // The caller has checked that the store Takes it, and that the message is of 1 byte to kMaxMessageSize. It goes
  // ahead of any that have been dealt.
  void Send(AssociationId id, sctp::Send send);
  void Send(std::unique_ptr<Sends> sends);

  // The order must be valid. For a connect, kDone says only that the handshake has begun.
  Answer Take(const std::string& application, const Order& order);

  void SkipIdsTo(AssociationId next);  // The next association gets that one.

  // These four do nothing for an association that has closed.
  void Shutdown(AssociationId id);
  void Abort(AssociationId id);
  void AbortInDoubt(AssociationId id);  // Its application says that it knows of more than the store holds.
  void OnWindowOpened(AssociationId id);
  bool has_narrow_windows() const;  // Otherwise that call does nothing. Shards that are dealt refunds need none.

  // Ends the turn. Returns when the next should begin at the latest, which is `now` if work is left.
  // An association's output waits for `linger`, so that more of it shares a packet.
  Instant Flush(Instant now, Duration linger = {});

  // While it deals, Deal, Sends and the store's refunds only leave their work with the shards, which do it side by
  // side in the next Flush or Settle. Until then the store does not show it. A turn must not end amid requests, though
  // packets may wait for a later one. And it must stop dealing before the store is used without it.
  void SetDealing(bool deals);
  bool deals() const;  // never with one shard
  bool has_dealt() const;
  bool has_dealt_requests() const;  // sends or refunds
  // In place of OnPacket. Once the shards have had packets, CollectPackets must come before more are dealt.
  void Deal(std::unique_ptr<SortedPackets> packets);
  void Deal(const Datagram& datagram, Arrival arrival);
  const DealtPackets& dealt_packets() const;
  size_t dealt_packet_bytes() const { return dealt_packets().is_taken ? 0 : dealt_packets().bytes; }
  // The caller owes OnPacket for those that the shards have left.
  DealtPackets CollectPackets();
  // A shard leaves a peer's packets once they have caused so much work in one fork, or if its account says so.
  void SetPeersSlice(Duration slice);
  void Settle();

  // The listeners and dials in the Config have changed. Associations that are open stay as they are.
  void Reconfigure(Instant now);
  // Carries out an operator's directive, or returns why not.
  std::optional<std::string> Give(Instant now, Directive directive, const Selector& whom);
  // These applications are gone, so their associations are shut down and refused. Repeating it costs next to nothing.
  void SetAbsences(Instant now, const Absences& absences);
  // All that it has done so far, by the prices in work.h.
  Duration work() const;

  // The node charges them for the packets that end long queues, and tells them of the commits.
  WorkPaces& paces();
  // While it limits, the windows narrow.
  void SetAllowance(const flow::Allowance& allowance);
  // In every turn; see Lateness.
  void OnLateness(Instant now, Duration lateness);
  // As in ReceiveMemory.
  bool is_overdrawn() const;
  uint64_t peers_with_shut_windows() const;  // see ShutWindows
  void SetWastedMemory(size_t bytes);
  // How long associations have waited for their turn to send, as of the last Flush.
  Duration output_wait() const;
  // A routine SACK may wait so much longer than usual, for DATA to share its packet.
  void ExtendSackDelay(Duration extra);
  // Sends that fill no packets may wait so long, for a SACK to leave with.
  void ExtendSendDelay(Duration extra);
  // Whether what peers send to the mate's address reaches us through the mate.
  void SetMateServes(Instant now, bool serves);
  // Whether the mate has time to send the routine SACKs that go alone, which then take a path from its address.
  void SetMateSendsSacks(bool sends);
  // Whether this machine can send from the mate's address itself.
  void SetHoldsMatesAddress(Instant now, bool holds);
  // Whether a crash would be hitless.
  void SetHasStandby(bool has_standby);
  // No later lineage can begin before then. From then on a dial must not restart what a peer already has.
  void SetUnrivalledUntil(Instant until);

  std::vector<AssociationStatus> Describe(AssociationId after, size_t limit) const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace hitless::sctp
