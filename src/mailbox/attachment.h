#pragma once

#include "mailbox/requests.h"

namespace hitless::mailbox {

// A mailbox's owner, while this node serves it on one connection. Nothing here needs to survive a takeover.
class Attachment {
 public:
  // The instance must own the mailbox by now. `send_memory` is its application's share.
  Attachment(const Service& service, const sctp::Config& config, const std::string& application,
             const frame::Attach& attach, bool new_owner, size_t send_memory, Counters& counters);

  Requests& requests() { return requests_; }
  void OnCredit(uint32_t bytes);
  void OnConfirmed(AssociationId id, RequestNumber through) { confirmed_.push_back({id, through}); }

  // Appends what the owner is due, and returns the next deadline.
  Instant Flush(Instant now, Bytes& out);

 private:
  bool StepRollCall(Bytes& out);
  void Mention(AssociationId id, Bytes& out);
  void Welcome(Bytes& out);
  bool CanDeliver() const;
  void Deliver(Bytes& out);

  Service service_;
  std::string application_;
  const Mailbox& mailbox_;
  Counters& counters_;
  Requests requests_;
  uint32_t term_;
  bool resuming_;
  bool new_owner_;
  size_t send_memory_;

  // A paced walk over the associations. It tells a new owner what it inherits, before anything else, and one that
  // resumes the confirmations that it may have missed.
  std::optional<AssociationId> roll_call_after_ = AssociationId{};
  bool welcomed_ = false;

  DeliveryNumber delivered_;
  int64_t credit_ = 0;
  RequestNumber accepted_;
  std::vector<frame::Confirmed> confirmed_;
  Instant last_output_ = kLongAgo;
};

}  // namespace hitless::mailbox
