#include "mailbox/snapshot.h"

#include "base/overloaded.h"

namespace hitless::mailbox {
namespace {

constexpr size_t kStepSize = 64 * kKiB;

}  // namespace

Snapshot::Snapshot(const Store& store, Recorder& out, sctp::Reuser* reuser)
    : store_(store), out_(out), reuser_(reuser) {
  for (const std::string& application : store.finished()) out.Record(Finished{application});
  for (const auto& [application, mailbox] : store.mailboxes()) {
    out.Record(PositionRestated{application, mailbox.position()});
    const sctp::QueueName queue{.application = application};
    const std::shared_ptr<DeliveryNumber> bookmark = mailbox.Mark(mailbox.position().last);
    remainders_.push_back({queue, bookmark});
    if (const Table* const table = store.FindTable(application)) remainders_.back().table_through = table->version();
  }
}

bool Snapshot::StepPayloads() {
  if (auto piece = store_.releases().NextToRestate(last_release_piece_)) {
    last_release_piece_ = piece->serial;
    out_.Record(*std::move(piece));
    return true;
  }
  size_t emitted = 0;
  for (; !remainders_.empty(); remainders_.pop_back()) {
    Remainder& remainder = remainders_.back();
    const Mailbox& mailbox = *store_.Find(remainder.queue.application);
    for (; remainder.newest > mailbox.position().committed; --remainder.newest.value) {
      if (emitted >= kStepSize) return true;
      if (const auto first = reuser_ ? reuser_->Reuse(remainder.queue, remainder.newest.value) : std::nullopt) {
        remainder.newest = {*first - 1};
        return true;
      }
      emitted += RestateNewest(remainder);
    }
    if (RestateAside(mailbox, remainder, emitted) || RestateCheckpoints(mailbox, remainder, emitted)) return true;
    if (RestateTable(remainder)) return true;
  }
  return FillBlanks();
}

void Snapshot::LeaveOutSends(const sctp::Tcb& tcb, size_t count) {
  out_.Record(SendsLeftOut{tcb.id, static_cast<uint32_t>(tcb.outbound.sends().size())});
  const Mailbox& mailbox = *store_.Find(tcb.application);
  const DeliveryNumber last = mailbox.position().last;
  blanks_.push_back({tcb.application, mailbox.Mark(last), mailbox.Mark(last + count)});
}

bool Snapshot::FillBlanks() {
  if (blanks_.empty()) return false;
  const auto& [application, after, newest] = blanks_.back();
  const Deliveries& deliveries = store_.Find(application)->deliveries();
  size_t effort = 0;
  for (auto number = deliveries.LastThrough(*newest); number > *after; number = deliveries.LastThrough(*newest)) {
    if (effort >= kStepSize) return true;
    const Delivery& delivery = *deliveries.Find(*number);
    const auto restate = [&, &name = application](const SendFailed& failed) {
      out_.Record(Restated<SendFailed>{name, *number, failed});
    };
    delivery.Visit(Overloaded{restate, [](const auto&) {}});
    effort += delivery.charge();
    *newest = {number->value - 1};
  }
  blanks_.pop_back();
  return true;
}

// A delivery keeps its number when it is set aside, so the same walk downwards finds each that the follower lacks.
bool Snapshot::RestateAside(const Mailbox& mailbox, Remainder& remainder, size_t& emitted) {
  const sctp::QueueName aside{.kind = sctp::QueueName::Kind::kAside, .application = remainder.queue.application};
  while (const std::optional<DeliveryNumber> newest = mailbox.aside().LastThrough(remainder.newest)) {
    if (emitted >= kStepSize) return true;
    const DeliveryNumber number = *newest;
    const Delivery& delivery = *mailbox.aside().Find(number);
    if (const auto first = reuser_ ? reuser_->Reuse(aside, number.value) : std::nullopt) {
      remainder.newest = {*first - 1};
      return true;
    }
    delivery.Visit([&]<typename Content>(const Content& content) {
      out_.Record(Restated<Content>{remainder.queue.application, number, content});
    });
    emitted += delivery.charge();
    remainder.newest = {number.value - 1};
  }
  return false;
}

bool Snapshot::RestateCheckpoints(const Mailbox& mailbox, Remainder& remainder, size_t& emitted) {
  const Checkpoints& checkpoints = mailbox.checkpoints();
  for (auto id = checkpoints.ids().upper_bound(remainder.checkpoints_after); id != checkpoints.ids().end(); ++id) {
    if (emitted >= kStepSize) return true;
    out_.Record(CheckpointRestated::Of(remainder.queue.application, {*id, checkpoints.Of(*id)}));
    emitted += sctp::Charge(checkpoints.Of(*id).size());
    remainder.checkpoints_after = *id;
  }
  return false;
}

bool Snapshot::RestateTable(Remainder& remainder) {
  if (!remainder.table_through) return false;
  TableRestated some{remainder.queue.application};
  remainder.table_after = store_.FindTable(some.application)->Restate(remainder.table_after, some);
  if (remainder.table_after >= remainder.table_through) remainder.table_through.reset();
  out_.Record(std::move(some));
  return true;
}

bool Snapshot::StepNewest(size_t count) {
  for (Remainder& remainder : remainders_) {
    const Mailbox& mailbox = *store_.Find(remainder.queue.application);
    if (remainder.newest <= mailbox.position().committed) continue;
    bool counts = true;
    mailbox.at(remainder.newest).Visit([&]<typename Content>(const Content&) {
      counts = Content::kKind != SendFailed::kKind;
    });
    if (counts && remainder.hurried == count) continue;
    RestateNewest(remainder);
    --remainder.newest.value;
    if (counts) ++remainder.hurried;
    return true;
  }
  return false;
}

size_t Snapshot::RestateNewest(const Remainder& remainder) {
  const Delivery& delivery = store_.Find(remainder.queue.application)->at(remainder.newest);
  delivery.Visit([&]<typename Content>(const Content& content) {
    out_.Record(Restated<Content>{remainder.queue.application, remainder.newest, content});
  });
  return delivery.charge();
}

}  // namespace hitless::mailbox
