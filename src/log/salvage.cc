#include "log/salvage.h"

namespace hitless::log {

Salvage::Salvage(const Replica& before)
    : founded_{before.associations.secret(), AssociationId{1}, before.associations.first_since_wal()},
      releases_(before.mailboxes.releases()) {
  const sctp::TcbTable& table = before.associations.table();
  for (const sctp::Tcb* tcb = table.After({}); tcb != nullptr; tcb = table.After(tcb->id)) {
    if (tcb->is_up()) On(AssociationNamed{tcb->application, before.associations.InfoOf(tcb->id)});
    for (const auto& [tsn, chunk] : tcb->held.chunks()) associations_[tcb->id].held.Hold(tsn, chunk);
  }
  for (const auto& [application, mailbox] : before.mailboxes.mailboxes()) {
    On(mailbox::PositionRestated{application, mailbox.position()});
    applications_[application].fixed = mailbox.position().offered;
  }
}

void Salvage::Take(const replication::WalBatch& batch) {
  if (batch_ == replication::Position{} || batch.position != batch_.next()) after_gap_ = batch.position;
  batch_ = batch.position;
  const auto take = [this](const auto& record) {
    this->On(record);
    return true;
  };
  ByteView facts = batch.facts;
  while (const auto raw = TakeRecord(facts)) {
    if (VisitRecord<sctp::Fact>(*raw, take) || VisitRecord<mailbox::Fact>(*raw, take)) continue;
    VisitRecord<std::variant<SnapshotEnded, ReleasesRestated>>(*raw, take);
  }
  ByteView signposts = batch.signposts;
  while (const auto raw = TakeRecord(signposts)) VisitRecord<Signpost>(*raw, take);
}

void Salvage::On(const AssociationNamed& signpost) {
  Association& association = associations_[signpost.info.id];
  association.application = signpost.application;
  association.info = signpost.info;
}

// A gap may hide any change of places.
void Salvage::On(const MailboxStanding& signpost) {
  Application& application = applications_[signpost.application];
  if (application.standings.empty() || application.standings.rbegin()->first < after_gap_)
    application.shuffles.emplace_back(application.fixed, signpost.last);
  application.fixed = std::max(application.fixed, signpost.consumed);
  application.standings[batch_] = signpost;
}

void Salvage::On(const mailbox::Overtaken& fact) {
  if (!fact.by.empty()) applications_[fact.application].shuffles.emplace_back(fact.after, fact.by.back());
}

void Salvage::On(const sctp::Founded& fact) {
  founded_.first_since_wal = std::max(founded_.first_since_wal, fact.first_since_wal);
}

void Salvage::On(const mailbox::ReleasesImage& image) {
  for (const mailbox::ReleasePieceRestated& piece : image.pieces.oldest) On(piece);
  for (const mailbox::SpoolReleased& pending : image.pending) On(pending);
}

// Only a store can say what an application is told of an association.
void Salvage::Name(const sctp::Image& image) {
  if (!image.control.is_up()) return;
  Replica scratch;
  if (scratch.associations.Apply(founded_) && scratch.associations.Apply(sctp::ImageRestated{image}))
    On(AssociationNamed{image.control.application, scratch.associations.InfoOf(image.control.id)});
}

void Salvage::Add(const mailbox::Received& received, std::optional<Entry> entry) {
  associations_[received.association].messages[received.tsns.first] = {received, entry};
}

void Salvage::Assemble(AssociationId id, sctp::Extent extent, std::optional<Entry> entry) {
  sctp::ReassemblyQueue& held = associations_[id].held;
  if (held.MessageSize(extent).value_or(SIZE_MAX) <= sctp::kMaxMessageSize) Add({id, held.Take(extent), extent}, entry);
}

void Salvage::AssembleStranded(AssociationId id) {
  const sctp::ReassemblyQueue& held = associations_[id].held;
  std::vector<sctp::Extent> extents;
  for (const auto& [tsn, chunk] : held.chunks()) {
    if (const auto extent = chunk.beginning ? held.ExtentAround(tsn) : std::nullopt) extents.push_back(*extent);
  }
  for (const sctp::Extent extent : extents) Assemble(id, extent, std::nullopt);
}

void Salvage::On(const sctp::SendsAcknowledged& fact) {
  std::deque<sctp::Send>& sends = associations_[fact.id].sends;
  const auto last = std::ranges::find(sends, fact.last_confirmed, &sctp::Send::number);
  if (last != sends.end()) sends.erase(sends.begin(), last + 1);
}

void Salvage::On(const sctp::Closed& fact) {
  Association& association = associations_[fact.id];
  for (sctp::Send& send : std::exchange(association.sends, {}))
    association.failed_sends.push_back({std::move(send), {batch_}});
}

void Salvage::On(const mailbox::PositionRestated& fact) {
  applications_[fact.application].position = {
      .owner = fact.position.owner, .last_request = fact.position.last_request, .checkpoint = fact.position.checkpoint};
}

// Workers number their requests apart, and each of these facts then counts: see mailbox::Position::last_request.
void Salvage::On(const mailbox::Requested& fact) {
  RequestNumber& last = applications_[fact.application].position.last_request;
  last = std::max(last.next(), fact.through);
}

void Salvage::On(const mailbox::Committed& fact) {
  if (fact.checkpoint) applications_[fact.application].position.checkpoint = *fact.checkpoint;
  for (const mailbox::AssociationCheckpoint& each : fact.selection.checkpoints)
    associations_[each.association].checkpoint.assign(each.bytes.begin(), each.bytes.end());
  commits_.push_back(batch_);
  if (fact.unreplicated_before < commits_.size())
    replicated_before_ = commits_[commits_.size() - 1 - fact.unreplicated_before];
}

void Salvage::On(const mailbox::Returned& fact) {
  Association& association = associations_[fact.association];
  if (!association.info) association.application = fact.application;
  if (association.application == fact.application) association.failed_sends.push_back({fact.send, {batch_}});
}

void Salvage::On(const mailbox::Restated<mailbox::SendFailed>& fact) {
  On(mailbox::Returned{fact.application, fact.content.association, fact.content.send});
}

void Salvage::On(const mailbox::FedBack& fact) { Add(fact.received, Entry{batch_}); }

// Whatever has ever had a number up to the one returned has been consumed.
Salvage::DeliveryNumber Salvage::ConsumedBy(const Application& application) const {
  const auto later = application.standings.lower_bound(replicated_before_);
  if (later == application.standings.begin()) return {};
  DeliveryNumber consumed = std::prev(later)->second.consumed;
  std::vector<Shuffle> shuffles = application.shuffles;
  std::ranges::sort(shuffles, std::greater());
  for (const auto& [after, through] : shuffles) {
    if (consumed < through) consumed = std::min(consumed, after);
  }
  return consumed;
}

bool Salvage::IsWithin(const Application& application, const Entry& entry, DeliveryNumber through) {
  if (entry.number) return *entry.number <= through;
  const auto next = application.standings.lower_bound(entry.batch);
  return next != application.standings.end() && next->second.last <= through;
}

void Salvage::KeepOnlyMessages() {
  applications_.clear();
  table_facts_.clear();
  releases_ = {};
  for (auto& [id, association] : associations_) {
    association.sends.clear();
    association.failed_sends.clear();
    association.checkpoint.clear();
  }
}

void Salvage::DropConsumedFrom(Replica& before) const {
  for (const auto& [name, application] : applications_) {
    const mailbox::Mailbox* const mailbox = before.mailboxes.Find(name);
    if (mailbox == nullptr) continue;
    mailbox::Committed commit{name, std::min(ConsumedBy(application), mailbox->position().last)};
    if (commit.through == DeliveryNumber{}) continue;
    for (const auto& [number, delivery] : mailbox->aside()) {
      if (number <= commit.through) commit.selection.released.push_back(number);
    }
    // A commit frees its messages only when another follows.
    const mailbox::Offered offered{name, std::max(commit.through, mailbox->position().offered)};
    std::ignore = before.mailboxes.Apply(offered) && before.mailboxes.Apply(commit) &&
                  before.mailboxes.Apply(mailbox::Committed{name});
  }
}

void Salvage::UpdateTablesOf(Replica& before) const {
  for (const mailbox::Fact& fact : table_facts_) std::ignore = before.mailboxes.Apply(fact);
}

// A message without its association's tags has no name, by which a repeat could be told. It stays in the file.
void Salvage::Deposit(AssociationId id, Association& association, DeliveryNumber consumed, mailbox::Store& store) {
  const std::string& name = association.application;
  const Application& application = applications_.at(name);
  for (auto& [tsn, message] : std::exchange(association.messages, {})) {
    if (association.info && !(message.entry && IsWithin(application, *message.entry, consumed)))
      std::ignore = store.Apply(mailbox::FedBack{name, std::move(message.received)});
  }
  for (FailedSend& failed : association.failed_sends) {
    if (!IsWithin(application, failed.entry, consumed)) association.sends.push_back(std::move(failed.send));
  }
  for (sctp::Send& send : association.sends) store.OnSendFailed(name, id, std::move(send), sctp::SendOutcome::kUnknown);
  if (!association.info) return;
  store.OnUp(name, *association.info);
  std::ignore = store.Apply(mailbox::CheckpointRestated{name, id, association.checkpoint});
}

std::unique_ptr<Replica> Salvage::ToCopy(const std::set<std::string>& applications) {
  auto copy = std::make_unique<Replica>();
  copy->is_salvaged = true;
  std::ignore = copy->associations.Apply(founded_);
  std::erase_if(associations_, [](const auto& entry) { return entry.second.application.empty(); });
  for (const std::string& name : applications) applications_.try_emplace(name);
  for (const auto& [id, association] : associations_) applications_.try_emplace(association.application);
  std::map<std::string, DeliveryNumber> consumed;
  for (const auto& [name, application] : applications_) {
    std::ignore = copy->mailboxes.Apply(mailbox::PositionRestated{name, application.position});
    consumed[name] = ConsumedBy(application);
  }
  for (const mailbox::Fact& fact : table_facts_) {
    std::ignore = copy->mailboxes.Apply(fact);
    if (const auto* const changed = std::get_if<mailbox::TableChanged>(&fact)) copy->deletions.Note(*changed);
  }
  for (const auto& [serial, piece] : releases_.pieces())
    std::ignore =
        copy->mailboxes.Apply(mailbox::ReleasePieceRestated{serial, piece.application, piece.awaits, *piece.names});

  sctp::Orphans all;
  for (auto& [id, association] : associations_) {
    AssembleStranded(id);
    Deposit(id, association, consumed[association.application], copy->mailboxes);
    if (!association.info || association.held.empty()) continue;
    sctp::Orphans::OfAssociation orphans{association.application, *association.info};
    for (const auto& [tsn, chunk] : association.held.chunks()) orphans.fragments.push_back({tsn, chunk});
    all.Add(std::move(orphans));
  }
  copy->associations.RestateOrphans(std::move(all));
  return copy;
}

}  // namespace hitless::log
