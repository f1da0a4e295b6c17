#include "mailbox/requests.h"

#include <fmt/core.h>

#include "base/overloaded.h"
#include "mailbox/aside_queue.h"
#include "sctp/containers/prefetch.h"
#include "sctp/engine.h"
#include "sctp/state/store.h"

namespace hitless::mailbox {
namespace {

using frame::Fault;
using frame::Refusal;

// The library keeps to the limits by itself, overshooting by one request at most. It must never meet ours.

using Sending = std::optional<sctp::Store::Sending>;

Refusal NotInShare() { return {Fault::kMalformed, "a worker's request reaches beyond its share"}; }

class AcceptedSends final : public sctp::Sends {
 public:
  // `relaying` is the share of a worker that may send beyond it.
  AcceptedSends(const Service& service, Counters& counters, Requests::Sends list, RequestNumber first, Share relaying)
      : service_(service), counters_(counters), list_(std::move(list)), first_(first), relaying_(relaying) {}

  RequestNumber NumberOf(size_t index) const override {
    return relaying_.Has(all[index].association) ? first_ + index : sctp::RelayedNumber(relaying_.seat, first_ + index);
  }
  void Return(size_t index) const override {
    ++counters_.sends_returned;
    const bool may_have_left = ids[index] < service_.associations.first_since_wal();
    service_.recorder.Record(Returned{application, ids[index], Make(index), may_have_left});
  }

 private:
  Service service_;
  Counters& counters_;
  Requests::Sends list_;
  RequestNumber first_;
  Share relaying_;
};

}  // namespace

Requests::Requests(const Service& service, const sctp::Config& config, const SendMemory& send_memory,
                   const Mailbox& mailbox, std::string application, Share share, Counters& counters)
    : service_(service),
      config_(config),
      send_memory_(send_memory),
      mailbox_(mailbox),
      application_(std::move(application)),
      share_(share),
      counters_(counters),
      last_(mailbox.position().LastRequestOf(share)) {}

Requests::Outcome Requests::Execute(const frame::Send& first, const Sends& sends) {
  const size_t count = sends->all.size();
  size_t begin = 0;
  while (begin < count && IsSpent(first.number + begin)) ++begin;
  if (begin == count) return {};
  if (Outcome refusal = CheckNext(first.number + begin)) return refusal;
  Outcome refusal;
  size_t end = AreClearlyFine(*sends) ? count : begin;
  while (end < count && !(refusal = Check(sends->all[end]))) ++end;
  Queue(sends, begin, end);
  return refusal;
}

Requests::Outcome Requests::Execute(const frame::Commit& commit, const Sends& sends) {
  const size_t count = sends->all.size();
  sctp::PrefetchAll(sends->ids);
  if (commit.selection) {
    sctp::PrefetchAll(commit.selection->released);
    sctp::PrefetchAll(commit.selection->checkpoints);
  }
  if (IsSpent(commit.first + count)) return {};
  if (Outcome refusal = CheckNext(commit.first)) return refusal;
  if (Outcome refusal = share_.is_workers() ? CheckShare(commit) : CheckSelection(commit)) return refusal;
  if (count > frame::kMaxSendsInCommit) return Refusal{Fault::kMalformed, "a commit has too many sends"};
  if (commit.checkpoint && commit.checkpoint->size() > kMaxCheckpointSize) {
    return Refusal{Fault::kMalformed, "a checkpoint is too large"};
  }
  for (size_t index = AreClearlyFine(*sends) ? count : 0; index < count; ++index) {
    if (Outcome refusal = Check(sends->all[index])) return refusal;
  }

  Queue(sends, 0, count);
  if (share_.is_workers()) {
    const std::vector<DeliveryNumber>& consumed = commit.selection->released;
    const DeliveryNumber through = consumed.empty() ? DeliveryNumber{} : consumed.back();
    Selection selection = SelectOnly(consumed, through);
    selection.checkpoints = commit.selection->checkpoints;
    Consume(through, commit.checkpoint, std::move(selection));
  } else {
    Consume(commit.through, commit.checkpoint, commit.selection ? *commit.selection : AllAsideThrough(commit.through));
  }
  last_ = last_.next();
  return {};
}

Requests::Outcome Requests::Execute(const frame::RelayCommit& commit, const Sends& sends, bool all_leave_tombstones) {
  const RequestNumber before = last_;
  relays_ = true;
  Outcome refusal = Execute(static_cast<const frame::Commit&>(commit), sends);
  relays_ = false;
  const Table* const table = service_.store.FindTable(application_);
  if (last_ == before || (table && commit.changes.empty())) return refusal;
  const Table none;
  TableChanged fact = (table ? *table : none).Prepare(application_, share_, commit.changes);
  fact.all_leave_tombstones = all_leave_tombstones;
  fact.restores = commit.restores && (!table || table->restored_charge() < config_.TableMemoryOf(application_));
  service_.recorder.Record(std::move(fact));
  return {};
}

Requests::Outcome Requests::Execute(const frame::Consumed& consumed) {
  if (share_.is_workers()) return NotInShare();
  if (Outcome refusal = CheckConsumed(consumed.through)) return refusal;
  Selection aside = AllAsideThrough(consumed.through);
  if (consumed.through <= mailbox_.position().committed && aside.empty()) return {};
  Consume(consumed.through, std::nullopt, std::move(aside));
  return {};
}

Requests::Outcome Requests::Execute(const frame::Close& close) {
  if (IsSpent(close.number)) return {};
  if (Outcome refusal = CheckNext(close.number)) return refusal;
  if (!share_.Has(close.association)) return NotInShare();
  last_ = close.number;
  const Sending sending = service_.associations.SendingOf(close.association);
  if (!sending || sending->application != application_) return {};
  close.abort ? service_.engine.Abort(close.association) : service_.engine.Shutdown(close.association);
  return {};
}

Requests::Outcome Requests::Execute(const frame::Order& request) {
  if (IsSpent(request.number)) return {};
  if (Outcome refusal = CheckNext(request.number)) return refusal;
  const sctp::Order& order = request.order;
  if (!order.IsValid()) return Refusal{Fault::kMalformed, "an order lacks a port, an address or a context"};
  if (service_.associations.inbound_bytes() >= config_.receive_memory + kSendMemorySlack && order.context != 0 &&
      mailbox_.size() + mailbox_.aside().size() > frame::kMaxUncommitted) {
    return Refusal{Fault::kOverrun, "too many answers are not committed"};
  }
  last_ = request.number;
  const bool connects = order.kind == sctp::Order::Kind::kConnect;
  // The next id is one of this worker's share, so that the association is its own.
  const sctp::Store& associations = service_.associations;
  if (connects && !share_.Has(associations.next_id()))
    service_.engine.SkipIdsTo(share_.FirstFrom(associations.next_id()));
  const AssociationId id = associations.next_id();
  const sctp::Answer answer = service_.engine.Take(application_, order);
  if (connects && answer == sctp::Answer::kDone) {
    if (share_.is_workers()) service_.recorder.Record(Requested{application_, last_, share_.seat, id});
  } else if (order.context != 0) {
    const WorkerId asker = share_.is_workers() ? mailbox_.position().seats[share_.seat].worker : WorkerId{};
    service_.recorder.Record(OrderAnswered{application_, {order.context, answer, asker}});
  }
  return {};
}

void Requests::Settle() {
  if (last_ > mailbox_.position().LastRequestOf(share_))
    service_.recorder.Record(Requested{application_, last_, share_.seat});
}

void Requests::SetAsideThrough(DeliveryNumber through) { RecordCommit(through, std::nullopt, SelectOnly({}, through)); }

void Requests::RecordCommit(DeliveryNumber through, const std::optional<Bytes>& checkpoint, Selection selection) {
  Recorder& log = service_.recorder;
  const size_t before = mailbox_.size() + mailbox_.aside().size();
  log.Record(Committed{application_, through, checkpoint, std::move(selection), log.unreplicated_commits()});
  consumed_ += before - mailbox_.size() - mailbox_.aside().size();
}

bool Requests::IsSpent(RequestNumber number) {
  if (number <= last_) ++counters_.repeated_requests;
  return number <= last_;
}

Requests::Outcome Requests::CheckNext(RequestNumber number) const {
  if (number == last_.next()) return {};
  return Refusal{Fault::kMalformed, fmt::format("request {} does not follow request {}", number.value, last_.value)};
}

Requests::Outcome Requests::CheckConsumed(DeliveryNumber through) const {
  if (through <= mailbox_.position().offered) return {};
  return Refusal{Fault::kMalformed, fmt::format("delivery {} has not been made", through.value)};
}

bool Requests::AreClearlyFine(const SendList& sends) const {
  const auto is_ours = [&](AssociationId id) { return share_.Has(id); };
  return sends.are_sizes_valid && !(service_.associations.has_long_send_queues() && KnowsWholeQueues()) &&
         !IsSendMemoryFull(true) && !IsSendMemoryFull(false) &&
         (relays_ || !share_.is_workers() || std::ranges::all_of(sends.ids, is_ours));
}

Requests::Outcome Requests::Check(const frame::Outgoing& outgoing) const {
  if (!share_.Has(outgoing.association) && !relays_) return NotInShare();
  const size_t size = outgoing.payload.size();
  if (size == 0 || size > sctp::kMaxMessageSize) {
    return Refusal{Fault::kMalformed, fmt::format("a message of {} bytes cannot be sent", size)};
  }
  const bool takes = service_.associations.Takes(outgoing.association, application_, outgoing.stream);
  const Sending sending = takes ? service_.associations.SendingOf(outgoing.association) : std::nullopt;
  if (sending && sending->queued >= frame::kSendBufferSlack * sending->buffer && KnowsWholeQueues()) {
    return Refusal{Fault::kOverrun, "an association's send queue is full"};
  }
  if (IsSendMemoryFull(takes)) return Refusal{Fault::kOverrun, "the send memory is full"};
  return {};
}

// A library does not where workers relay, or where the operator may have fed sends back.
bool Requests::KnowsWholeQueues() const {
  const bool workers_relay = mailbox_.position().generation > 0 && (relays_ || service_.store.FindTable(application_));
  return !workers_relay && !service_.store.Find(application_ + std::string(AsideQueue::kSuffix));
}

// An application is refused only for what it holds itself.
bool Requests::IsSendMemoryFull(bool for_association) const {
  const size_t own_limit = send_memory_.largest_part() + kSendMemorySlack;
  if (!for_association) return mailbox_.failed_send_bytes() >= own_limit;
  return service_.associations.outbound_bytes() >= send_memory_.granted() + kSendMemorySlack &&
         service_.associations.OutboundBytesOf(application_) >= own_limit;
}

void Requests::Queue(const Sends& sends, size_t first, size_t end) {
  if (first == end) return;
  auto accepted = std::make_unique<AcceptedSends>(service_, counters_, sends, last_.next(), relays_ ? share_ : Share{});
  accepted->application = application_;
  accepted->all = std::span(sends->all).subspan(first, end - first);
  accepted->ids = std::span(sends->ids).subspan(first, end - first);
  last_ = last_ + (end - first);
  counters_.sends += end - first;
  service_.engine.Send(std::move(accepted));
}

Requests::Outcome Requests::CheckSelection(const frame::Commit& commit) const {
  if (Outcome refusal = CheckConsumed(commit.through)) return refusal;
  if (!commit.selection) return {};
  const Selection& selection = *commit.selection;
  if (selection.released.size() <= frame::kMaxUncommitted && selection.checkpoints.size() <= frame::kMaxSendsInCommit &&
      mailbox_.Fits(commit.through, selection) && mailbox_.HasAll(share_, selection.released)) {
    return {};
  }
  return Refusal{Fault::kMalformed, "a commit's selection is too large, or names deliveries that are not there"};
}

Requests::Outcome Requests::CheckShare(const frame::Commit& commit) const {
  if (!commit.selection) return NotInShare();
  const auto& [set_aside, consumed, checkpoints] = *commit.selection;
  const auto fits = [&](const AssociationCheckpoint& each) {
    PrefetchLine(each.bytes.data());
    return share_.Has(each.association) && each.bytes.size() <= kMaxAssociationCheckpointSize;
  };
  const bool ascends = std::ranges::adjacent_find(consumed, std::greater_equal()) == consumed.end();
  const bool is_small = consumed.size() <= frame::kMaxUncommitted && checkpoints.size() <= frame::kMaxSendsInCommit;
  const bool are_offered = consumed.empty() || consumed.back() <= mailbox_.position().offered;
  if (ascends && is_small && are_offered && mailbox_.HasAll(share_, consumed) && std::ranges::all_of(checkpoints, fits))
    return {};
  return NotInShare();
}

// What consumes just these, as the cursor moves to `through`.
Selection Requests::SelectOnly(std::span<const DeliveryNumber> consumed, DeliveryNumber through) const {
  const DeliveryNumber committed = mailbox_.position().committed;
  auto next = std::ranges::upper_bound(consumed, committed);
  Selection selection{.released = {consumed.begin(), next}};
  selection.set_aside.reserve(std::max(through, committed) - committed);
  for (DeliveryNumber number = committed.next(); number <= through; number = number.next()) {
    if (next != consumed.end() && *next == number) {
      ++next;
    } else {
      selection.set_aside.push_back(number);
    }
  }
  return selection;
}

// An earlier owner may have left some.
Selection Requests::AllAsideThrough(DeliveryNumber through) const {
  Selection selection;
  for (const auto& [number, delivery] : mailbox_.aside()) {
    if (number > through) break;
    selection.released.push_back(number);
  }
  return selection;
}

void Requests::Consume(DeliveryNumber through, const std::optional<Bytes>& checkpoint, Selection selection) {
  ++counters_.commits;
  std::erase_if(selection.checkpoints, [&](const AssociationCheckpoint& each) {
    if (mailbox_.checkpoints().contains(each.association)) return false;  // It goes when the Down is consumed.
    const Sending sending = service_.associations.SendingOf(each.association);
    return sending ? sending->application != application_ : !mailbox_.IsClosing(each.association);
  });
  const bool keeps_checkpoints = !selection.checkpoints.empty() || !mailbox_.checkpoints().empty();
  if (keeps_checkpoints && mailbox_.has_closing()) {
    const Overloaded remove{[&](const Down& down) {
                              selection.checkpoints.push_back({down.info.id, {}});
                            },
                            [](const auto&) {}};
    for (const Stretch& stretch : mailbox_.ConsumedBy(through, selection))
      EachMark(stretch.notices(), [&](size_t index) { stretch[index].Visit(remove); });
  }
  RecordCommit(through, checkpoint, std::move(selection));
  if (!service_.engine.has_narrow_windows()) return;
  for (const Stretch& stretch : service_.store.consumed().back().deliveries) {
    stretch.Each([&](DeliveryNumber, const Delivery& delivery) {
      if (delivery.received()) service_.engine.OnWindowOpened(delivery.received()->association);
    });
  }
}

}  // namespace hitless::mailbox
