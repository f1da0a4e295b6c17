#pragma once

#include "sctp/context/ending.h"
#include "sctp/multihoming/reply_path.h"
#include "sctp/packets/bundler.h"
#include "sctp/receiving/hole_brake.h"
#include "sctp/receiving/hole_watch.h"
#include "sctp/receiving/parked_probe.h"
#include "sctp/receiving/receive_window.h"
#include "sctp/receiving/recovery_exit.h"
#include "sctp/receiving/sack_delay.h"
#include "wire/sack.h"

namespace hitless::sctp {

// Takes DATA and answers with SACKs (RFC 9260, 6.2). A SACK is made by the end of the turn, unless it is routine and
// SackDelay holds it. The host may keep a routine one for a moment more.
class Receiver {
 public:
  Receiver(Context& context, const Tcb& tcb, Paths& paths)
      : context_(context), tcb_(tcb), paths_(paths), window_(context, tcb) {}

  Outcome OnData(const wire::Data& data, const Incoming& incoming, Bundler& bundler);
  // Does what OnData would for the usual chunk, a whole message that is next in every order. Returns false, having done
  // nothing, for any other. It must have CameAsUsual.
  bool TakeIfNextMessage(const wire::Data& data);
  bool CameAsUsual(const Incoming& incoming, size_t source) const {
    return reply_path_.CameAsUsual(tcb_, incoming, source);
  }
  // After each packet that held DATA. Sends a SACK if the peer needs more of them than one a turn.
  void OnPacketEnd(Bundler& bundler);

  // See Reassembler.
  void InheritOwed();
  Outcome Deliver(const OwedDeliveries::Owed& owed);

  void RequestSack() { sack_due_ = peer_waits_ = true; }
  // For a moment, the next SACK leaves only with DATA, or if the peer may be unable to go on without it.
  void PostponeSack() { delay_.Postpone(context_.now); }
  // Repeats a SACK that may have gone astray. The peer would wait for a timeout, and then try the path that is dead.
  bool owes_repeat() const { return reply_path_.HasSecondThoughts(paths_, context_.now); }
  void RepeatDoubtfulSack() {
    if (owes_repeat()) RequestSack();
  }
  bool window_update_due() const { return window_.DeservesUpdate(); }
  void PrefetchWindow() const { PrefetchMembers(&window_, &window_ + 1); }
  bool borrows() const { return window_.borrows(); }
  void GiveUpLoan() { window_.GiveUpLoan(); }
  // Takes the last refused probe if the window has opened, sparing the peer its backed-off timer.
  Outcome TakeKeptProbe();
  // `data_follows` in the same packet, probably.
  void Flush(Bundler& bundler, bool data_follows);
  const Path& reply_path() const { return reply_path_.Choose(paths_, context_.now); }
  // The cumulative TSN, as the peer is to know it.
  Tsn acknowledged() const { return parked_ ? Previous(parked_->tsn()) : tcb_.inbound.received.cumulative(); }
  bool holds_peer_back() const { return window_.closed(); }
  Instant last_data_at() const { return delay_.last_packet_at(); }
  uint8_t last_data_came_to() const { return reply_path_.came_to(); }
  bool PollRefusal() { return window_.PollRefusal(); }
  // Whether Flush would do nothing before the deadlines, if no DATA followed.
  bool CanSkipFlush();
  Instant deadline() const {
    return std::min({hole_watch_.deadline(), delay_.postponed() ? delay_.deadline() : kNever,
                     braking_ ? brake_->NextSackAt(tcb_.inbound.received) : kNever,
                     parked_ ? parked_->deadline() : kNever});
  }
  // Of a SACK that has the usual delay.
  Instant sack_deadline() const { return delay_.postponed() ? kNever : delay_.deadline(); }

 private:
  struct KeptProbe {
    wire::Data data;
    Payload bytes;
    Instant came_at;
  };

  Outcome Take(Tsn tsn, const wire::Data& data, bool may_have_missed_a_copy);
  bool IsProbeTheLast() const;
  bool TakesToPark(Tsn tsn, const wire::Data& data);
  bool StaysParked(uint32_t window) const;
  void OnCopyOfParkedProbe();
  wire::Sack MakeSack();
  void WriteSack(Bundler& bundler, ReplyPath::Saving saving = ReplyPath::Saving::kNone);
  ReplyPath::Saving SavingOfSack(bool data_follows) const;
  void WritePlainly(Bundler& bundler, const Route& route, const wire::Sack& sack);
  void WriteWithParkedProbe(Bundler& bundler, const Route& route, wire::Sack sack);
  bool HidesNewestChunk() const;
  bool IsSackRoutine() const;
  bool LetsPeerGoOn() const;  // without a SACK
  bool DelaysSack();
  bool BrakesSack();
  void CountReportOfHole(const Path& path);

  Context& context_;
  const Tcb& tcb_;
  Paths& paths_;
  ReplyPath reply_path_;
  ReceiveWindow window_;
  HoleWatch hole_watch_;
  SackDelay delay_;
  std::unique_ptr<std::vector<wire::Tsn>> duplicates_;  // until the next SACK
  std::unique_ptr<KeptProbe> kept_probe_;               // not acknowledged, so it need not survive us
  std::unique_ptr<HoleBrake> brake_;                    // while there is a hole
  std::unique_ptr<ParkedProbe> parked_;
  uint32_t bytes_since_sack_ = 0;
  uint8_t gap_sacks_this_turn_ = 0;
  RecoveryExit recovery_exit_{tcb_.id < context_.common.first_own_id};
  bool sack_due_ : 1 = false;
  bool peer_waits_ : 1 = false;            // for that SACK, as far as we can tell
  bool braking_ : 1 = false;               // that SACK
  bool may_have_long_timeout_ : 1 = true;  // by the copies of its window probes
};

}  // namespace hitless::sctp
