#pragma once

#include "mailbox/counters.h"
#include "mailbox/frame_reader.h"
#include "mailbox/send_memory.h"
#include "mailbox/service.h"
#include "sctp/types/config.h"

namespace hitless::mailbox {

// Carries out the requests of a mailbox's owner, or of one of its workers, each once and in order. A request that is
// refused changes nothing.
class Requests {
 public:
  using Outcome = std::optional<frame::Refusal>;

  Requests(const Service& service, const sctp::Config& config, const SendMemory& send_memory, const Mailbox& mailbox,
           std::string application, Share share, Counters& counters);

  // As in ReadFrame.
  using Sends = std::shared_ptr<const SendList>;
  Outcome Execute(const auto& request, const Sends&) { return Execute(request); }
  Outcome Execute(const frame::Send& first, const Sends& sends);
  Outcome Execute(const frame::Commit& commit, const Sends& sends);
  // Its changes are sound. The flag is as in TableChanged.
  Outcome Execute(const frame::RelayCommit& commit, const Sends& sends, bool all_leave_tombstones);
  Outcome Execute(const frame::Consumed& consumed);
  Outcome Execute(const frame::Close& close);
  Outcome Execute(const frame::Order& request);
  // Records how far the requests have got. It must come in the turn that executed them.
  void Settle();
  RequestNumber last() const { return last_; }
  uint64_t consumed() const { return consumed_; }  // deliveries
  // Moves the cursor and consumes nothing.
  void SetAsideThrough(DeliveryNumber through);

 private:
  bool IsSpent(RequestNumber number);
  Outcome CheckNext(RequestNumber number) const;
  // Whether Check would surely pass them all. It reads nothing of any association.
  bool AreClearlyFine(const SendList& sends) const;
  Outcome Check(const frame::Outgoing& outgoing) const;
  bool KnowsWholeQueues() const;
  bool IsSendMemoryFull(bool for_association) const;
  Outcome CheckConsumed(DeliveryNumber through) const;
  void Queue(const Sends& sends, size_t first, size_t end);
  Outcome CheckSelection(const frame::Commit& commit) const;
  Outcome CheckShare(const frame::Commit& commit) const;
  Selection SelectOnly(std::span<const DeliveryNumber> consumed, DeliveryNumber through) const;
  Selection AllAsideThrough(DeliveryNumber through) const;
  void RecordCommit(DeliveryNumber through, const std::optional<Bytes>& checkpoint, Selection selection);
  void Consume(DeliveryNumber through, const std::optional<Bytes>& checkpoint, Selection selection);

  Service service_;
  const sctp::Config& config_;
  const SendMemory& send_memory_;
  const Mailbox& mailbox_;
  std::string application_;
  Share share_;
  Counters& counters_;
  RequestNumber last_;
  uint64_t consumed_ = 0;
  bool relays_ = false;  // the request in hand
};

}  // namespace hitless::mailbox
