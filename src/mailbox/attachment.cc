#include "mailbox/attachment.h"

#include "base/codec.h"
#include "sctp/store.h"

namespace hitless::mailbox {
namespace {

constexpr size_t kRollCallStep = 1024;
constexpr size_t kOutputPerTurn = kMiB;
// Confirmations only free memory, so they wait this long for something else to wake the application.
constexpr Duration kConfirmationDelay = 2ms;

}  // namespace

Attachment::Attachment(const Service& service, const sctp::Config& config, const std::string& application,
                       const frame::Attach& attach, bool new_owner, size_t send_memory, Counters& counters)
    : service_(service),
      application_(application),
      mailbox_(*service.store.Find(application)),
      counters_(counters),
      requests_(service, config, mailbox_, application, counters),
      term_(attach.term),
      resuming_(attach.resuming),
      new_owner_(new_owner),
      send_memory_(send_memory),
      delivered_(std::min(attach.received, mailbox_.position().last)) {
  OnCredit(attach.credit);
}

void Attachment::OnCredit(uint32_t bytes) { credit_ = std::min<int64_t>(credit_ + bytes, frame::kMaxCredit); }

Instant Attachment::Flush(Instant now, Bytes& out) {
  if (roll_call_after_ && !StepRollCall(out)) roll_call_after_.reset();
  if (!welcomed_ && (resuming_ || !roll_call_after_)) Welcome(out);
  if (!welcomed_) return now;

  if (accepted_ < mailbox_.position().last_request) {
    accepted_ = mailbox_.position().last_request;
    AppendRecord(out, frame::Accepted{accepted_});
  }
  Deliver(out);
  if (!out.empty() || now >= last_output_ + kConfirmationDelay) {
    for (const frame::Confirmed& confirmed : confirmed_) AppendRecord(out, confirmed);
    confirmed_.clear();
  }
  if (!out.empty()) last_output_ = now;

  if (roll_call_after_ || CanDeliver()) return now;
  return confirmed_.empty() ? kNever : last_output_ + kConfirmationDelay;
}

// An association that closes during the walk moves from SCTP's store to the mailbox's closing ones, and keeps its id.
bool Attachment::StepRollCall(Bytes& out) {
  for (size_t step = 0; step < kRollCallStep; ++step) {
    const std::optional<AssociationId> live = service_.associations.NextAfter(*roll_call_after_);
    const Down* closing = resuming_ ? nullptr : mailbox_.NextClosingAfter(*roll_call_after_);
    if (closing && (!live || closing->info.id < *live)) {
      roll_call_after_ = closing->info.id;
      AppendRecord(out, frame::Inherited{.term = term_,
                                         .info = closing->info,
                                         .up_to_come = mailbox_.IsOpening(closing->info.id),
                                         .unconfirmed = closing->last_queued});
    } else if (live) {
      roll_call_after_ = live;
      Mention(*live, out);
    } else {
      return false;
    }
  }
  return true;
}

void Attachment::Mention(AssociationId id, Bytes& out) {
  const sctp::Store::Sending sending = service_.associations.SendingOf(id).value();
  if (sending.application != application_) return;
  if (resuming_) {
    if (sending.last_confirmed != RequestNumber{}) OnConfirmed(id, sending.last_confirmed);
    return;
  }
  AppendRecord(out, frame::Inherited{.term = term_,
                                     .info = service_.associations.InfoOf(id),
                                     .up_to_come = mailbox_.IsOpening(id),
                                     .queued = sending.queued,
                                     .unconfirmed = sending.queued > 0 ? sending.last_queued : RequestNumber{}});
}

void Attachment::Welcome(Bytes& out) {
  const Position& position = mailbox_.position();
  welcomed_ = true;
  accepted_ = position.last_request;
  AppendRecord(out, frame::Attached{.term = term_,
                                    .last_request = position.last_request,
                                    .committed = position.committed,
                                    .maybe_seen = position.maybe_seen,
                                    .send_memory = send_memory_,
                                    .checkpoint = resuming_ ? Bytes() : position.checkpoint,
                                    .new_owner = new_owner_,
                                    .claimed_after = position.claimed_after});
}

bool Attachment::CanDeliver() const {
  const Position& position = mailbox_.position();
  return credit_ > 0 && delivered_ < position.last && delivered_ - position.committed < frame::kMaxUncommitted;
}

void Attachment::Deliver(Bytes& out) {
  delivered_ = std::max(delivered_, mailbox_.position().committed);
  while (CanDeliver() && out.size() < kOutputPerTurn) {
    const size_t start = out.size();
    delivered_ = delivered_.next();
    mailbox_.at(delivered_).Visit([&]<typename Content>(const Content& content) {
      AppendRecord(out, frame::Delivered<Content>{delivered_, content});
    });
    credit_ -= static_cast<int64_t>(out.size() - start);
    ++counters_.deliveries;
  }
  if (delivered_ > mailbox_.position().offered) service_.recorder.Record(Offered{application_, delivered_});
}

}  // namespace hitless::mailbox
