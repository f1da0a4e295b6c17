#pragma once

#include <functional>

#include "base/timer_wheel.h"
#include "sctp/association/association.h"

namespace hitless::sctp {

// The living associations, and whose turn it is. An inherited TCB has no Association until something needs one, which
// is why a takeover costs the same however much is held.
class AssociationTable {
 public:
  AssociationTable(Context& context, std::function<void(AssociationId)> on_closed)
      : context_(context), on_closed_(std::move(on_closed)), wheel_(context.now) {}

  // Records that the association is established, and brings it to life.
  // No cookie that could open it is younger than `cookie_stamp`.
  const Tcb& Establish(Image image, CookieStamp cookie_stamp);
  // Returns the association, resuming it if need be, and flushes it at the end of this turn.
  Association& Attend(const Tcb& tcb, Association::Wakening wakening = Association::Wakening::kByTraffic);
  // These two do the same, but a steady association may stay so.
  Outcome OnPacket(const Tcb& tcb, const Incoming& incoming);
  void OnSendQueued(const Tcb& tcb);
  // Returns false, having done nothing, unless the association has predicted the packet.
  bool TakePredicted(const Tcb& tcb, const Incoming& incoming);
  const Association* Find(AssociationId id) const;
  // Ends an association, up or not. The TCB is gone afterwards.
  void Close(const Tcb& tcb, const Ending& ending);
  // A handshake has broken an invariant as it read this packet. The association that the packet is for ends, if any.
  void OnHandshakeFault(const Incoming& incoming, const BrokenInvariant& fault);

  // These look ahead over up to kLookAhead associations that are about to be needed, if they exist.
  void ExpectPackets(const LookAhead<const Tcb>& tcbs) const;
  void ExpectSends(std::span<const AssociationId> ids) const;

  // Flushes those that were attended to or are due, up to a limit, and returns when to be called again.
  Instant Flush(Duration linger);
  // How long overdue the first association was that the last Flush had no time for.
  Duration output_wait() const { return output_wait_; }

 private:
  struct Entry {
    Entry(Context& context, const Tcb& tcb) : timer(tcb.id.value), association(context, tcb) {}

    void Prefetch() const {
      PrefetchLine(this);
      association.Prefetch();
    }

    bool queued = false;
    Instant sack_listed_for = kNever;  // in `delayed_sacks_`
    TimerWheel::Timer timer;
    Association association;
  };
  struct Waiting {
    AssociationId id;
    Instant since;
  };

  struct DelayedSack {
    AssociationId id;
    Instant due_at;
  };
  static constexpr size_t kKeptInQueues = 4096;

  Outcome Contain(const Tcb& tcb, auto&& work);
  Ending Discard(const Tcb& tcb, const BrokenInvariant& fault);
  void NoteFault(const std::string& peer, std::string_view victim, const BrokenInvariant& fault);
  Entry& Add(const Tcb& tcb);
  Entry& Wake(const Tcb& tcb, Association::Wakening wakening = Association::Wakening::kByTraffic);
  void Enqueue(Entry& entry, AssociationId id);
  void EnqueueDue();
  // Returns when to be called again.
  Instant LendMemory();
  void EnqueueDelayedSacks();
  Instant NextDelayedSack() const;
  void ExpectQueued() const;
  void Schedule(Entry& entry, bool lingering);
  void Report(const Tcb& tcb, const Ending& ending);

  Context& context_;
  std::function<void(AssociationId)> on_closed_;
  Instant last_trial_at_ = kLongAgo;  // of a new association's other paths
  Duration output_wait_{};
  std::optional<std::string> last_faulty_peer_;
  TimerWheel wheel_;
  IdMap<Entry> entries_;
  Ring<Waiting, kKeptInQueues> queue_;
  // They all wait equally long, so a queue keeps them in order. Most leave early with DATA, and are skipped here. On
  // the wheel each of those would cost several cache misses.
  Ring<DelayedSack, kKeptInQueues> delayed_sacks_;
  std::vector<AssociationId> again_;  // had more to send than one turn allows, and so have no reason to linger
};

}  // namespace hitless::sctp
