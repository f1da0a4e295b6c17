#include "log/signposts.h"

#include "base/overloaded.h"

namespace hitless::log {
namespace {

constexpr size_t kWidestBadBlock = 4 * kKiB;
constexpr size_t kWalBytesPerByteOfStandings = 32;
constexpr size_t kWalBytesPerByteOfNames = 64;

// A mailbox that is still being restated may lack what has been set aside.
mailbox::DeliveryNumber ConsumedThrough(const mailbox::Mailbox& mailbox) {
  if (mailbox.lacks_deliveries()) return {};
  const std::optional<mailbox::DeliveryNumber> oldest = mailbox.aside().FirstFrom({});
  return oldest ? mailbox::DeliveryNumber{oldest->value - 1} : mailbox.position().committed;
}

void NoteConsumed(const mailbox::Store::Consumed& commit, mailbox::ReleasedNames& names) {
  const Overloaded note{
      [&](const mailbox::Received& message) { names.AddMessage(message.association.value, message.tsns); },
      [&](const mailbox::SendFailed& failed) { names.AddItem(mailbox::DigestOfSend(failed.association, failed.send)); },
      [](const auto&) {}};
  for (const mailbox::Stretch& stretch : commit.deliveries)
    stretch.Each([&](mailbox::DeliveryNumber, const mailbox::Delivery& delivery) { delivery.Visit(note); });
}

}  // namespace

void Signposts::BeginSegment() {
  first_unseen_ = replica_.associations.next_id();
  handshakes_.clear();
  new_names_.clear();
  repeated_.clear();
  standings_due_at_ = turn_due_at_ = 0;
  commits_named_through_ = 0;
}

void Signposts::OnRestated(const sctp::Fact& fact) {
  if (const auto* const restated = std::get_if<sctp::ImageRestated>(&fact)) Name(restated->image.control.id);
}

void Signposts::OnRestated(const mailbox::Fact& fact) {
  if (const auto* const down = std::get_if<mailbox::Restated<mailbox::Down>>(&fact))
    AppendRecord(new_names_, AssociationNamed{down->application, down->content.info});
}

void Signposts::Name(AssociationId id) {
  const sctp::Tcb* const tcb = replica_.associations.table().Find(id);
  if (tcb == nullptr) return;
  if (!tcb->is_up()) return handshakes_.push_back(id);
  Name(*tcb, new_names_);
}

void Signposts::Name(const sctp::Tcb& tcb, Bytes& names) const {
  AppendRecord(names, AssociationNamed{tcb.application, replica_.associations.InfoOf(tcb.id)});
}

void Signposts::NameNewAssociations() {
  const sctp::Store& store = replica_.associations;
  if (std::exchange(associations_up_, store.associations()) != store.associations()) {
    for (const AssociationId id : std::exchange(handshakes_, {})) Name(id);
  }
  if (first_unseen_ == store.next_id()) return;
  const AssociationId seen{std::max<uint64_t>(std::exchange(first_unseen_, store.next_id()).value, 1) - 1};
  for (const sctp::Tcb* tcb = store.table().After(seen); tcb != nullptr; tcb = store.table().After(tcb->id))
    Name(tcb->id);
}

void Signposts::AddStandings(size_t offset) {
  if (offset < standings_due_at_) return;
  for (const auto& [application, mailbox] : replica_.mailboxes.mailboxes())
    AppendRecord(encoded_, MailboxStanding{application, ConsumedThrough(mailbox), mailbox.position().last});
  standings_due_at_ = offset + kWalBytesPerByteOfStandings * encoded_.size();
}

// Wider damage may take all of an association's first names.
void Signposts::NameOthersInTurn(size_t offset) {
  const sctp::Store& store = replica_.associations;
  constexpr size_t kMostInBatch = 64;
  for (size_t left = std::min(store.associations(), kMostInBatch); left > 0 && turn_due_at_ <= offset; --left) {
    const sctp::Tcb* tcb = store.table().After(named_in_turn_);
    if (tcb == nullptr) tcb = store.table().After({});
    if (tcb == nullptr) break;
    named_in_turn_ = tcb->id;
    const size_t before = encoded_.size();
    if (tcb->is_up()) Name(*tcb, encoded_);
    turn_due_at_ += kWalBytesPerByteOfNames * (encoded_.size() - before);
  }
  turn_due_at_ = std::max(turn_due_at_, offset);
}

// The store still has every commit that no disk has, so the first call finds all that the mate's disk lacks.
void Signposts::NameCommitsThrough(uint64_t index) {
  const uint64_t named = std::exchange(commits_named_through_, index);
  for (const auto& [application, mailbox] : replica_.mailboxes.mailboxes()) {
    CommitsNamed signpost{application};
    for (const mailbox::Store::Consumed& commit : replica_.mailboxes.consumed()) {
      if (commit.mailbox == &mailbox && commit.index > named && commit.index <= index)
        NoteConsumed(commit, signpost.consumed);
    }
    if (!signpost.consumed.empty()) AppendRecord(named_commits_, signpost);
  }
}

void Signposts::SayWhereItWentOn() {
  if (replica_.went_on_from != LogStamp{}) AppendRecord(named_commits_, WentOnFrom{replica_.went_on_from});
}

ByteView Signposts::OfBatch(size_t offset, size_t facts) {
  encoded_.clear();
  AddStandings(offset + facts);
  Append(encoded_, std::exchange(named_commits_, {}));
  NameOthersInTurn(offset + facts);
  // Only now is it known where the batch with the latest facts has ended.
  if (!repeated_.empty() && repeated_.back().until_offset == 0)
    repeated_.back().until_offset = offset + kWidestBadBlock;
  for (const Names& names : repeated_) Append(encoded_, names.records);
  while (!repeated_.empty() && repeated_.front().until_offset <= offset) repeated_.pop_front();
  NameNewAssociations();
  if (!new_names_.empty()) repeated_.push_back({std::exchange(new_names_, {})});
  return encoded_;
}

}  // namespace hitless::log
