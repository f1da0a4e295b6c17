#include "mailbox/store.h"

#include "mailbox/store_part.h"
#include "sctp/state/store.h"

namespace hitless::mailbox {
namespace {

bool IsSane(const Position& position) {
  constexpr DeliveryNumber kUnreachable{uint64_t{1} << 62};
  return position.committed <= position.offered && position.maybe_seen <= position.offered &&
         position.offered <= position.last && position.last < kUnreachable &&
         position.aside <= position.committed.value && position.checkpoint.size() <= kMaxCheckpointSize &&
         position.seats.size() <= kMaxWorkers && position.former_seats.size() <= kMaxFormerSeats;
}

void EachMessage(const Stretch& stretch, auto&& visit) {
  EachMark(stretch.marks & ~stretch.notices(), [&](size_t index) { visit(stretch[index]); });
}

}  // namespace

bool Store::Apply(const Fact& fact) {
  return std::visit([&](const auto& alternative) { return Change(alternative); }, fact);
}

bool Store::Change(const Claimed& fact) {
  if (fact.owner == InstanceId{}) return false;
  Open(fact.application).Claim(fact.owner);
  return true;
}

bool Store::Change(const Regrouped& fact) {
  if (fact.workers.size() > kMaxWorkers) return false;
  Open(fact.application).Regroup(fact.workers);
  return true;
}

bool Store::Change(const Seated& fact) {
  return Find(fact.application) && Open(fact.application).TakeSeat(fact.seat, fact.instance);
}

bool Store::Change(const SeatPassed& fact) {
  return Find(fact.application) && Open(fact.application).PassSeat(fact.seat, fact.worker);
}

bool Store::Change(const Offered& fact) { return Find(fact.application) && Open(fact.application).Offer(fact); }

bool Store::Change(const Requested& fact) {
  return Find(fact.application) && Open(fact.application).CountRequests(fact.through, fact.seat) &&
         (!fact.connect || Open(fact.application).BeginConnect(*fact.connect, fact.seat));
}

bool Store::Change(const Committed& fact) {
  if (!Find(fact.application) || !Open(fact.application).Fits(fact)) return false;
  const size_t shards = associations_->deferring_to();
  if (deferred_.size() < shards) deferred_.resize(shards);
  for (; consumed_.size() > fact.unreplicated_before; consumed_.pop_front()) {
    if (shards > 0) deferred_[++commits_freed_ % shards].to_free.push_back(std::move(consumed_.front().deliveries));
  }
  Mailbox& mailbox = Open(fact.application);
  Consumed& consumed = consumed_.emplace_back(Consumed{{}, &mailbox});
  mailbox.Commit(fact, consumed);
  Refund(consumed.deliveries);
  if (shards == 0) {
    mailbox.SettleCheckpoints();
  } else {
    if (consumed.checkpoints) with_unsettled_checkpoints_.push_back(&mailbox);
    associations_->NoteDeferred();
  }
  return true;
}

void Store::Refund(std::span<const Stretch> consumed) {
  const size_t shards = associations_->deferring_to();
  if (shards == 0) {  // In a loop of their own, the searches overlap.
    for (const Stretch& stretch : consumed)
      EachMessage(stretch, [&](const Delivery& each) { associations_->ExpectRefund(each.received()->association); });
  }
  for (const Stretch& stretch : consumed) {
    if (const Maker maker = stretch.run->maker; shards > 0 && maker.shards == shards) {
      deferred_[maker.shard].to_refund.push_back(stretch);
      continue;
    }
    EachMessage(stretch, [&](const Delivery& each) {
      associations_->RefundUnread(each.received()->association, each.charge());
    });
  }
}

std::unique_ptr<sctp::UserPart> Store::MakePart(size_t shard, size_t shards) {
  return std::make_unique<StorePart>(*this, Maker{static_cast<uint16_t>(shard), static_cast<uint16_t>(shards)});
}

void Store::DoDeferred(size_t shard, std::vector<sctp::WindowRefund>& refunds) {
  if (shard >= deferred_.size()) return;
  auto& [to_refund, to_free] = deferred_[shard];
  for (const Stretch& stretch : to_refund) PrefetchLine(stretch.run.get());
  for (const Stretch& stretch : to_refund) EachMessage(stretch, [](const Delivery& each) { PrefetchLine(&each); });
  if (shard == 0) {
    for (Mailbox* mailbox : with_unsettled_checkpoints_) mailbox->SettleCheckpoints();
    with_unsettled_checkpoints_.clear();
  }
  for (const Stretch& stretch : to_refund)
    EachMessage(stretch, [&](const Delivery& each) {
      refunds.push_back({each.received()->association, each.charge()});
    });
  to_refund.clear();
  for (const std::vector<Stretch>& commit : to_free) {
    for (const Stretch& stretch : commit) PrefetchForWriting(stretch.run.get());
  }
  to_free.clear();
}

void Store::StampCommits(uint64_t index) {
  last_stamp_ = index;
  for (auto commit = consumed_.rbegin(); commit != consumed_.rend() && commit->index == UINT64_MAX; ++commit)
    commit->index = index;
}

void Store::SettleCommits(uint64_t index) {
  while (!consumed_.empty() && consumed_.front().index <= index) consumed_.pop_front();
  for (auto commit = consumed_.rbegin(); commit != consumed_.rend(); ++commit) {
    has_undone_commits_ = true;
    commit->mailbox->RestoreCheckpoints(*commit);
    if (commit->table) commit->table->Undo(commit->table_before);
  }
}

bool Store::Change(const TableChanged& fact) {
  if (!Find(fact.application)) return false;
  Table& table = tables_[fact.application];
  // A WAL that has just begun is given changes without their commits.
  const bool follows_commit = !consumed_.empty() && consumed_.back().mailbox == Find(fact.application);
  if (follows_commit) consumed_.back().table = &table;
  Table::Before unused;
  return table.Apply(fact, follows_commit ? consumed_.back().table_before : unused);
}

const Table* Store::FindTable(std::string_view application) const {
  const auto found = tables_.find(application);
  return found == tables_.end() ? nullptr : &found->second;
}

size_t Store::table_bytes() const {
  size_t total = 0;
  for (const auto& [application, table] : tables_) total += table.charge();
  return total;
}

bool Store::Change(const CheckpointRestated& fact) {
  return Find(fact.application) && Open(fact.application).SetCheckpoint({fact.association, fact.checkpoint});
}

bool Store::Change(const Returned& fact) {
  if (!Find(fact.application)) return false;
  OnSendFailed(fact.application, fact.association, fact.send,
               fact.may_have_left ? sctp::SendOutcome::kUnknown : sctp::SendOutcome::kNeverSent);
  if (!associations_->SendingOf(fact.association)) OnConfirmed(fact.application, fact.association, {});
  return true;
}

bool Store::Change(const FedBack& fact) {
  if (!Find(fact.application)) return false;
  Open(fact.application).Append(Received(fact.received));
  return true;
}

bool Store::Change(const Finished& fact) {
  finished_.erase(fact.application);
  if (fact.has_finished) finished_.insert(fact.application);
  return true;
}

bool Store::Change(const PositionRestated& fact) {
  if (!IsSane(fact.position)) return false;
  mailboxes_.try_emplace(fact.application, *associations_, fact.position);
  return true;
}

bool Store::Change(const SendsLeftOut& fact) {
  const sctp::Tcb* const tcb = associations_->table().Find(fact.association);
  if (tcb == nullptr || !tcb->is_up()) return false;
  const sctp::SendQueue& queue = tcb->outbound;
  const uint64_t unacknowledged_tsns = queue.position().next - queue.position().acknowledged.next();
  if (fact.queued < queue.sends().size() || fact.queued > unacknowledged_tsns) return false;
  const size_t lacking = fact.queued - queue.sends().size();
  if (queue.lacks_sends() != (lacking > 0)) return false;
  Open(tcb->application).AppendBlanks(lacking);
  return true;
}

template <typename Content>
bool Store::Change(const Restated<Content>& fact) {
  return Find(fact.application) && Open(fact.application).Restate(fact.number, Delivery(fact.content));
}

bool Store::MoveDeliveries(Store& from, const sctp::QueueName& queue, DeliveryNumber first, DeliveryNumber last) {
  if (!Find(queue.application) || !from.Find(queue.application)) return false;
  Mailbox& mailbox = Open(queue.application);
  Mailbox& earlier = from.Open(queue.application);
  return queue.kind == sctp::QueueName::Kind::kAside ? mailbox.MoveAsideFrom(earlier, first, last)
                                                     : mailbox.MoveFrom(earlier, first, last);
}

void Store::OnUp(const std::string& application, const sctp::AssociationInfo& info) {
  Open(application).EndConnect(info.id);
  Open(application).Append(Up{info});
}

void Store::OnMessage(const std::string& application, AssociationId id, sctp::Message message, sctp::Extent tsns) {
  Open(application).AppendCharged(Received{id, std::move(message), tsns});
}

void Store::OnConfirmed(const std::string& application, AssociationId id, RequestNumber number) {
  if (watcher_) watcher_(application, {{Confirmation{id, number}}});
}

void Store::OnSendFailed(const std::string& application, AssociationId id, sctp::Send send, sctp::SendOutcome outcome) {
  Open(application).Append(SendFailed{id, outcome, std::move(send)});
}

void Store::OnSendsFailed(const std::string& application, AssociationId id, sctp::UnconfirmedSends&& sends) {
  Open(application).Append(std::make_shared<const ReturnedQueue>(id, std::move(sends)));
}

void Store::OnDown(const std::string& application, AssociationId id, sctp::CloseReason reason,
                   sctp::MayBeMissing missing, const sctp::AbortCause& cause) {
  const RequestNumber last_queued = associations_->SendingOf(id).value().last_queued;
  Open(application)
      .Append(Down{associations_->InfoOf(id), reason, missing.inbound, last_queued, missing.sends, cause,
                   missing.confirmation});
  OnConfirmed(application, id, {});
}

void Store::OnPathChanged(const std::string& application, AssociationId id, const IpAddress& peer, bool up) {
  Open(application).Append(PathChanged{id, peer, up});
}

void Store::OnConnectFailed(const std::string& application, AssociationId id, uint64_t context, sctp::Answer answer) {
  Mailbox& mailbox = Open(application);
  mailbox.Append(Answered{context, answer, mailbox.EndConnect(id)});
}

bool Store::Change(const OrderAnswered& fact) {
  if (!Find(fact.application)) return false;
  Open(fact.application).Append(fact.answered);
  return true;
}

Mailbox& Store::Open(const std::string& application) {
  if (!last_opened_ || last_opened_->first != application) {
    const auto found = mailboxes_.find(application);
    last_opened_ =
        &*(found != mailboxes_.end() ? found : mailboxes_.try_emplace(application, *associations_, Position{}).first);
  }
  return last_opened_->second;
}

const Mailbox* Store::Find(std::string_view application) const {
  const auto found = mailboxes_.find(application);
  return found == mailboxes_.end() ? nullptr : &found->second;
}

const Position& Store::PositionOf(std::string_view application) const {
  static const Position kStart;
  const Mailbox* mailbox = Find(application);
  return mailbox ? mailbox->position() : kStart;
}

bool Store::RecountIfWrong() {
  const auto is_empty = [](const auto& named) { return named.second.size() + named.second.aside().size() == 0; };
  const size_t counted = associations_->unread_bytes();
  if (counted == 0 || (static_cast<ptrdiff_t>(counted) > 0 && !std::ranges::all_of(mailboxes_, is_empty))) return false;
  associations_->ClearUnread();
  for (const auto& [name, mailbox] : mailboxes_) mailbox.ChargeAll();
  return true;
}

bool Store::lacks_deliveries() const {
  return std::any_of(mailboxes_.begin(), mailboxes_.end(),
                     [](const auto& entry) { return entry.second.lacks_deliveries(); });
}

}  // namespace hitless::mailbox
