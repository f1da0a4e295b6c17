#pragma once

#include "base/timer_wheel.h"
#include "sctp/association/association.h"
#include "sctp/shards/dealt_packets.h"
#include "sctp/shards/shard_output.h"
#include "sctp/types/sends.h"

namespace hitless::sctp {

// Some of the living associations, and whose turn it is among them. An inherited TCB has no Association until something
// needs one, which is why a takeover costs the same however much is held.
//
// Under a light load the loop calls a shard for each packet and send. Under a heavy one it only *deals* them, in
// batches, and then *forks*: all shards Work at once, each on any thread. A forked shard changes nothing but itself and
// its own TCBs. Whatever needs more it *refers* to the loop, together with all that follows for the same association.
class alignas(kCacheLine) Shard {
 public:
  // How the loop ends an association.
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void OnEnding(const Tcb& tcb, const Ending& ending) = 0;
    virtual void CloseAfterFault(const Tcb& tcb, const BrokenInvariant& fault) = 0;
  };

  Shard(Common& common, const Outlets& outlets, size_t index, Owner& owner);

  Context& context() { return context_; }
  const Context& context() const { return context_; }

  // As in AssociationTable.
  Association& Begin(const Tcb& tcb);
  Association& Attend(const Tcb& tcb, Association::Wakening wakening);
  void OnPacket(const Tcb& tcb, const Incoming& incoming);
  void OnRestOfPacket(const Tcb& tcb, const Incoming& incoming);
  void OnCookieAcknowledged(const Tcb& tcb) { CookieAckTurnOf(tcb) = context_.sink.MarkTurn(); }
  void Send(const Tcb& tcb, sctp::Send send);
  void OnWindowOpened(AssociationId id);
  const Association* Find(AssociationId id) const;
  void Deliver(const Tcb& tcb, const OwedDeliveries::Owed& owed);
  void Erase(AssociationId id) { entries_.Erase(id); }
  // shard_lookahead.cc
  // The steps of a Pipeline, for one of its own associations. The first serves all, and a packet's follow its TCB.
  void ExpectLookup(AssociationId id) const;
  void ExpectPacket(const Tcb& tcb, bool has_sack) const;
  void ExpectPacketsAssociation(const Tcb& tcb, bool has_sack) const;
  void ExpectPacketsChunks(const Tcb& tcb, bool has_sack) const;
  void ExpectSend(AssociationId id) const;
  void ExpectSendsSlot(AssociationId id) const;
  void ExpectFlush(AssociationId id) const;
  void ExpectFlushsQueues(AssociationId id) const;
  void ExpectFlushsPayloads(AssociationId id) const;
  void Flush(Duration linger);
  // When to be flushed again. It is for the loop, after each Flush.
  Instant EndTurn(Duration linger);
  void HandInCounters() { AddCounters(all_counters_, std::exchange(own_counters_, {})); }
  Duration output_wait() const { return output_wait_; }

  // shard_forked.cc
  void DealResumption(AssociationId id, Association::Wakening wakening) { resumptions_.emplace_back(id, wakening); }
  // In associations to resume and to flush; it counts only so far.
  size_t CountWork(std::optional<Duration> linger, size_t most) const;
  void Fork() { context_.part = &output_.Fork(); }
  // Takes what has been dealt, and flushes if it is told how long to `linger`.
  void Work(std::span<const std::unique_ptr<Sends>> sends, const DealtPackets& packets, std::optional<Duration> linger);
  void Join();
  void ReportOn(DealtPackets& dealt);
  // For the loop, once every shard has been joined.
  void DoReferred();

 private:
  struct Entry {
    Entry(Context& context, const Tcb& tcb) : timer(tcb.id.value), association(context, tcb) {}

    void Prefetch() const { association.Prefetch(/*from=*/this); }

    bool queued = false;
    uint16_t delayed_bytes = 0;        // of sends, since the last flush
    uint32_t delayed_as = 0;           // the number of its place in `delayed_sends_`
    Instant sack_listed_for = kNever;  // in `delayed_sacks_`
    TimerWheel::Timer timer;
    Association association;
  };
  struct Waiting {
    AssociationId id;
    Instant since;
  };
  struct DealtSend {
    const Sends* sends;
    size_t index;
    const Outgoing& outgoing() const { return sends->all[index]; }
  };
  struct DelayedSack {
    AssociationId id;
    Instant due_at;
  };
  struct PlaceOfPacket {
    uint32_t batch;
    uint8_t index;
  };
  struct OwnPacket {
    const Datagram* datagram;
    const Tcb* tcb;
    PlaceOfPacket place;
    Arrival arrival;
  };
  // Of the packets of one fork.
  struct Reading {
    std::vector<OwnPacket> own;
    std::vector<PlaceOfPacket> left;
    absl::flat_hash_set<uint32_t> left_tags;  // No later packet may overtake those.
    std::vector<const PeerAccount*> spent;    // They have had their slice.
    std::vector<std::shared_ptr<PeerAccount>> debtors;
    bool heard_peer = false;
  };
  static constexpr size_t kKeptInQueues = 4096;

  // Returns false if the association has ended through `work`, or is about to.
  bool Survives(const Tcb& tcb, auto&& work);
  // Asks the cache for the first line of the entries at the front of a list.
  void ExpectEntries(const auto& list, auto&& is_due) const;
  Entry& Add(const Tcb& tcb);
  Entry& Wake(const Tcb& tcb, Association::Wakening wakening = Association::Wakening::kByTraffic);
  // Returns false, having done nothing, unless the association has predicted the packet.
  bool TakePredicted(const Tcb& tcb, const Incoming& incoming);
  GateMark& CookieAckTurnOf(const Tcb& tcb) { return cookie_ack_turns_[tcb.id.value % cookie_ack_turns_.size()]; }
  void Enqueue(Entry& entry, AssociationId id);
  void EnqueueDue();
  void EnqueueDelayedSacks(Duration linger);
  Instant NextDelayedSack() const;
  // Returns false if the association is to be flushed as usual.
  bool DelaysSend(const Tcb& tcb, size_t size);
  void EnqueueDelayedSends();
  Instant NextDelayedSend() const;
  size_t CountDue(Duration linger) const;
  void FlushNext(Duration linger, uint64_t packet_limit);
  void FlushOne(Entry& entry, bool lingering);
  void Schedule(Entry& entry, bool lingering);

  bool NeedsLoop(const Tcb& tcb) const;
  void OpenWindows(std::span<const WindowRefund> refunds);
  void ListOwn(const Sends& sends);
  void TakeOwnSends();
  void Take(const DealtSend& send);
  void TakeResumptions();

  // shard_packets.cc
  void TakePackets(const DealtPackets& dealt);
  void ListOwn(const DealtPackets& dealt);
  // Returns false, having done nothing, for one that needs the loop.
  bool Take(const OwnPacket& packet);
  bool MayTakePacketsOf(const Tcb& tcb);
  void Leave(const OwnPacket& packet);
  void Charge(const Tcb& tcb, Duration work);

  const size_t index_;
  const size_t shards_;
  ShardOutput output_;
  Counters& all_counters_;
  Counters own_counters_;  // since the last turn. The first shard needs none, since it counts for the loop as well.
  Context context_;
  Owner& owner_;
  TimerWheel wheel_;
  IdMap<Entry> entries_;
  Ring<Waiting, kKeptInQueues> queue_;
  // They all wait equally long, so a queue keeps them in order. Most leave early with DATA, and are skipped here. On
  // the wheel each of those would cost several cache misses.
  Ring<DelayedSack, kKeptInQueues> delayed_sacks_;
  Ring<Waiting, kKeptInQueues> delayed_sends_;  // likewise
  uint32_t first_delayed_send_ = 0;             // the number of its first place
  std::vector<AssociationId> again_;  // had more to send than one turn allows, and so have no reason to linger
  Duration output_wait_{};
  bool told_user_ = false;  // of anything, in this Flush
  // Of the latest COOKIE ACK of the associations whose ids fall on each. Another's is later, and so errs on the safe
  // side.
  std::vector<GateMark> cookie_ack_turns_ = std::vector<GateMark>(4096);
  Reading reading_;
  std::vector<std::pair<AssociationId, Association::Wakening>> resumptions_;

  std::vector<DealtSend> own_sends_;
  std::vector<DealtSend> returned_sends_;
};

}  // namespace hitless::sctp
