#pragma once

#include "mailbox/counters.h"
#include "mailbox/protocol.h"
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

  // It takes the payloads, one for each of the request's sends.
  Outcome Execute(const auto& request, std::span<Payload>) { return Execute(request); }
  Outcome Execute(const frame::Send& send, std::span<Payload> payloads);
  Outcome Execute(const frame::Commit& commit, std::span<Payload> payloads);
  Outcome Execute(const frame::RelayCommit& commit, std::span<Payload> payloads);  // whose changes are sound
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
  Outcome Check(const frame::Outgoing& outgoing) const;
  bool KnowsWholeQueues() const;
  bool IsSendMemoryFull(bool for_association) const;
  Outcome CheckConsumed(DeliveryNumber through) const;
  void Expect(std::span<const frame::Outgoing> sends) const;
  void Queue(const frame::Outgoing& outgoing, Payload&& payload);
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
  std::vector<AssociationId> reopened_;
};

}  // namespace hitless::mailbox
