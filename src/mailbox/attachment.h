#pragma once

#include <deque>

#include "mailbox/delivery_frames.h"
#include "mailbox/redeliveries.h"
#include "mailbox/requests.h"
#include "mailbox/table_feed.h"
#include "mailbox/unconsumed.h"

namespace hitless::mailbox {

// The way to one connection.
//
// The gateway's own proxy is *inside* the gate: it acts only by requests to this log, whose output waits for every
// earlier fact. So its messages wait for one commit in place of two. See journal/proxy-inside-the-gate.md.
struct Line {
  Outbox& outbox;
  ConnectionId id;
  bool is_inside = false;

  void Send(ByteView whole_frames) const {
    is_inside ? outbox.SendNow(id, whole_frames) : outbox.Send(id, whole_frames);
  }
  GateMark Mark() const { return is_inside ? outbox.passed() : outbox.Mark(); }
};

// A mailbox's owner or worker, while this node serves it on one connection. Nothing here needs to survive a takeover.
//
// Deliveries do not wait in the gate, where each would use up credit for as long as a commit takes. They are *offered*
// by a fact, well ahead, and stay in the mailbox until that fact is committed.
class Attachment {
 public:
  // The instance must own the mailbox by now. Only a new sole
  // owner has a `predecessor`.
  Attachment(const Service& service, const sctp::Config& config, const std::string& application,
             const frame::Attach& attach, Share share, std::optional<InstanceId> predecessor, TableFeed table,
             const SendMemory& send_memory, Line line, Counters& counters);

  Share share() const { return share_; }
  Requests& requests() { return requests_; }
  RequestNumber last_request() const { return requests_.last(); }
  void OnCredit(uint32_t bytes);
  void OnVerify(const frame::Verify& verify) { to_verify_ = verify; }
  void OnConfirmed(AssociationId id, RequestNumber through) { confirmed_.push_back({id, through}); }

  void OfferAtMost(uint64_t ahead) { offers_ahead_ = ahead; }  // of what it has been sent
  void AskToYield() { yielding_ = std::max(yielding_, Yielding::kToAsk); }
  bool takes_table_ahead() const { return takes_table_ahead_; }
  bool is_welcomed() const { return welcomed_; }
  bool is_asked_to_yield() const { return yielding_ != Yielding::kNo; }
  Duration IdleFor(Instant now);  // Call it at short intervals.
  void ExcuseIdleness() { idleness_.Restart(); }

  // Sends what the owner is due through the gate, and offers it deliveries. Returns the next deadline.
  Instant Flush(Instant now);
  // Sends deliveries whose offer has passed the gate. Returns whether it stopped only for lack of time.
  bool Deliver(DeliveryNumber limit = {UINT64_MAX});
  DeliveryNumber delivered() const { return delivered_; }
  DeliveryNumber last_given() const { return last_given_; }
  bool is_watched() const { return trial_.watches(); }
  Trial& trial() { return trial_; }
  std::optional<DeliveryNumber> in_trial_of() const { return trial_.awaited(); }
  InHand in_hand() const { return trial_.InHandAt(share_, delivered_, requests_.consumed() > 0); }

 private:
  enum class Yielding : uint8_t { kNo, kToAsk, kAsked };

  struct Offer {
    GateMark mark;
    DeliveryNumber through;
  };

  bool HasRoomForRollCall();
  bool StepRollCall(ByteBuffer& out);
  void Mention(AssociationId id, ByteBuffer& out);
  void Welcome(ByteBuffer& out);
  frame::MailboxVoucher Vouch() const;
  Instant Report(Instant now, ByteBuffer& out);
  void PassOthersBacklog();
  bool OfferMore();
  bool Give(const Stretch& stretch, Marks marks, DeliveryFrames& frames);  // Returns whether the credit did for all.
  bool CanDeliver() const { return credit_ > 0 && delivered_ < deliverable_; }

  Service service_;
  std::string application_;
  const Mailbox& mailbox_;
  Line line_;
  Counters& counters_;
  Share share_;
  Requests requests_;
  TableFeed table_;
  InstanceId instance_;
  WorkerId worker_;
  uint32_t term_;
  bool resuming_;
  bool takes_table_ahead_;
  std::optional<InstanceId> predecessor_;
  size_t send_memory_;
  frame::PeerTerms peer_terms_;

  // A paced walk over the associations. It tells a new owner what it inherits, before anything else, and one that
  // resumes the confirmations that it may have missed.
  std::optional<AssociationId> roll_call_after_ = AssociationId{};
  size_t roll_call_unread_ = 0;  // at most this many of its bytes are in the gate, or wait for the connection
  GateMark roll_call_mark_;
  bool welcomed_ = false;
  Yielding yielding_ = Yielding::kNo;
  Idleness idleness_;
  Trial trial_;

  DeliveryNumber delivered_;
  DeliveryNumber last_given_;  // A worker passes over the deliveries of the others.
  DeliveryNumber passed_;      // whose offer has passed the gate
  DeliveryNumber deliverable_;
  std::deque<Offer> offers_;  // at the gate; each is of at least one uncommitted delivery
  uint64_t offers_ahead_ = frame::kMaxUncommitted;
  int64_t credit_ = 0;
  RequestNumber accepted_;
  std::optional<frame::Verify> to_verify_;
  std::vector<frame::Confirmed> confirmed_;
  Instant last_output_ = kLongAgo;
  ByteBuffer output_;
};

}  // namespace hitless::mailbox
