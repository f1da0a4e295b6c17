#include "mailbox/inquiry.h"

#include "sctp/state/store.h"

namespace hitless::mailbox {
namespace {

frame::RelayedQueue DescribeQueue(const Service& service, const std::string& application, AssociationId id) {
  const Mailbox* const mailbox = service.store.Find(application);
  frame::RelayedQueue queue{.association = id, .has_notices = mailbox != nullptr && mailbox->HasFailedRelayedSends(id)};
  const auto sending = service.associations.SendingOf(id);
  if (!sending || sending->application != application) return queue;
  const sctp::Tcb& tcb = *service.associations.table().Find(id);
  queue.first_unconfirmed = tcb.outbound.position().acknowledged.next();
  queue.end = tcb.outbound.position().next;
  queue.queued = sending->queued;
  queue.buffer = sending->buffer;
  queue.peer = tcb.addresses.list.front().ip;
  return queue;
}

}  // namespace

// Once an association has ended, each of its sends that was not confirmed is a notice in the mailbox. So is each
// that was accepted after the last which a living one has queued.
frame::Settled AnswerInquiry(const Service& service, const std::string& application, const frame::Inquiry& inquiry) {
  const Mailbox* const mailbox = service.store.Find(application);
  frame::Settled settled{inquiry.term, service.associations.first_since_wal().value};
  for (const auto& [id, through] : inquiry.sends) {
    const auto sending = service.associations.SendingOf(id);
    const RequestNumber without_notice = mailbox ? mailbox->BeforeFailedSendsOf(id, through) : through;
    if (sending && sending->application == application) {
      settled.sends.push_back({id, std::min(through, sending->last_confirmed)});
      if (without_notice > sending->last_queued) settled.refused.push_back({id, sending->last_queued, without_notice});
    } else {
      settled.sends.push_back({id, without_notice});
    }
  }
  for (const AssociationId id : inquiry.relayed) settled.relayed.push_back(DescribeQueue(service, application, id));
  return settled;
}

}  // namespace hitless::mailbox
