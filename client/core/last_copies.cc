#include "core/last_copies.h"

namespace hitless::client {
namespace {

constexpr Duration kBetweenQuestions = 50ms;
constexpr Duration kPatienceForSeal = 1s;  // New calls wait too.

bool IsMessage(const Inbox::Entry& entry) { return entry.event.As<Message>() != nullptr; }
bool IsAny(const Inbox::Entry& /*entry*/) { return true; }

std::deque<mailbox::SpoolBlock> BlocksOf(std::vector<Inbox::Entry> entries, const Introductions::All& associations) {
  std::ranges::stable_sort(entries, {}, [](const Inbox::Entry& entry) { return entry.event.association(); });
  std::deque<mailbox::SpoolBlock> blocks;
  for (const Inbox::Entry& entry : entries) {
    const Message& message = *entry.event.As<Message>();
    const AssociationId id{message.association};
    if (blocks.empty() || blocks.back().association.id != id) {
      const auto known = associations.find(id);
      blocks.push_back({.association = known != associations.end() ? known->second : sctp::AssociationInfo{.id = id}});
    }
    blocks.back().messages.push_back(
        {.tsns = {{message.name.tsn}, {entry.number}},
         .offered = true,
         .message = {Payload(message.payload), message.payload_protocol, message.stream, message.unordered}});
  }
  return blocks;
}

}  // namespace

// What one answer says of one ownership.
class LastCopies::Finding {
 public:
  Finding(const frame::Kept& answer, const Lineage& lineage, mailbox::InstanceId instance)
      : is_final_(answer.is_final) {
    for (const mailbox::ReleasedNames& names : answer.released) {
      if (names.lineage == lineage) released_.AddAll(names);
    }
    for (const mailbox::KeptLineage& kept : answer.lineages) {
      if (kept.lineage != lineage) continue;
      through_ = std::max(through_, kept.through);
      if (!kept.is_sealed) continue;
      const auto* const own = kept.owners.Find(instance);
      is_final_ = true;
      last_request_ = own != nullptr ? own->last_request : RequestNumber{};
      has_passed_on_ = kept.was_read || (own != nullptr && own->is_deposed);
    }
  }

  bool is_final() const { return is_final_; }
  // Another instance may have had its notices.
  bool has_passed_on() const { return has_passed_on_; }
  bool Accounts(const Inbox::Entry& entry) const {
    return entry.event.sequence != 0 ? entry.event.sequence <= through_.value : entry.number <= last_request_.value;
  }
  // Another instance has had it, or will have.
  bool HasPassedOn(const Inbox::Entry& entry) const {
    const Message* const message = entry.event.As<Message>();
    if (has_passed_on_ && Accounts(entry)) return true;
    return message != nullptr &&
           released_.HasMessage(uint64_t{message->name.local_tag} << 32 | message->name.peer_tag, {message->name.tsn});
  }
  // The other messages go to the spool all or none. To leave it only the earlier ones would put their streams out of
  // order.
  bool IsLackingMessage(const Inbox::Entry& entry) const { return IsMessage(entry) && !Accounts(entry); }

 private:
  bool is_final_;
  bool has_passed_on_ = false;
  DeliveryNumber through_;
  RequestNumber last_request_;
  mailbox::ReleasedNames released_;
};

void LastCopies::OnLoss(bool was_confirmed) {
  if (!was_confirmed) return Doubt();
  if (inbox_.losses_waiting() == 0) sure_since_ = silences_.count();
}

void LastCopies::AddShared(const Lineage& lineage, mailbox::InstanceId instance, std::vector<Inbox::Entry> notices) {
  if (!notices.empty()) batches_.push_back({lineage, instance, std::move(notices), /*is_shared=*/true});
}

void LastCopies::Doubt() {
  sure_since_.reset();
  question_.reset();
  ask_at_ = kLongAgo;
}

void LastCopies::Flush(Instant now, Link* primary) {
  const bool holds_loss = inbox_.losses_waiting() > 0 && are_held();
  if ((!holds_loss && empty()) || now < ask_at_ || silences_.is_silent() || primary == nullptr) return;
  const Question due{primary, primary->generation(), silences_.count()};
  if (std::exchange(question_, due) == due) return;
  ask_at_ = now + kBetweenQuestions;
  if (holds_loss) patient_until_ = std::min(patient_until_, now + kPatienceForSeal);
  is_patient_ = now < patient_until_ && primary->role().spool_waits.empty();
  frame::AskKept question{++questions_};
  for (auto loss = WaitingLosses(); loss != losses_.end(); ++loss) question.in_doubt.push_back(loss->lineage);
  for (const Batch& batch : batches_) {
    if (!batch.is_shared) question.in_doubt.push_back(batch.lineage);
  }
  for (const Spool& spool : spools_) question.in_doubt.push_back(spool.lineage);
  if (primary->role().revision < frame::AskKept::kRevision)
    return OnAnswer({.number = question.number, .is_final = true});
  AppendRecord(primary->output(), question);
}

void LastCopies::OnAnswer(const frame::Kept& answer) {
  if (!question_ || answer.number != questions_) return;
  const uint64_t silences = std::exchange(question_, std::nullopt)->silences;
  std::erase_if(batches_, [&](Batch& batch) { return Decide(batch, answer); });
  FilterSpools(answer);
  spools_sure_since_ = silences;
  if (!are_held()) return;
  bool is_decided = true;
  for (auto loss = WaitingLosses(); loss != losses_.end(); ++loss)
    is_decided = DecideInPlace(*loss, answer) && is_decided;
  if (!is_decided) return;
  inbox_.FlagLostMessages();
  sure_since_ = silences;
  patient_until_ = kNever;
}

// The reader of the pair's spool does not wait for an instance that is silent or has hung.
void LastCopies::FilterSpools(const frame::Kept& answer) {
  for (const mailbox::ReleasedNames& names : answer.released) {
    if (std::ranges::count(spools_, names.lineage, &Spool::lineage) == 0) continue;
    for (const auto& [tags, tsns] : names.messages)
      inbox_.had().Add(NameOf(names.lineage, tags, tsns), tsns.last.value);
  }
}

// A reading leaves out the reader's own sends, unless the library leaves those to it.
LastCopies::Finding LastCopies::Find(const frame::Kept& answer, const Lineage& lineage, mailbox::InstanceId instance) {
  const Finding finding(answer, lineage, instance);
  const auto loss = std::ranges::find(losses_, lineage, &LostOwnership::lineage);
  if (finding.has_passed_on() && loss != losses_.end()) loss->first_request = RequestNumber{UINT64_MAX};
  return finding;
}

bool LastCopies::DecideInPlace(const LostOwnership& loss, const frame::Kept& answer) {
  const Finding finding = Find(answer, loss.lineage, loss.tenure.instance);
  inbox_.TakeBackLost(loss.lineage, [&](const Inbox::Entry& entry) { return finding.HasPassedOn(entry); });
  if (!inbox_.HasLost(loss.lineage, [&](const Inbox::Entry& entry) { return finding.IsLackingMessage(entry); }))
    inbox_.TakeBackLost(loss.lineage, IsMessage);
  if (finding.is_final() || !inbox_.HasLost(loss.lineage, IsAny)) return true;
  if (is_patient_) return false;
  batches_.push_back({loss.lineage, loss.tenure.instance, inbox_.TakeBackLost(loss.lineage, IsAny),
                      /*is_shared=*/false, loss.associations});
  return true;
}

bool LastCopies::Decide(Batch& batch, const frame::Kept& answer) {
  const Finding finding = Find(answer, batch.lineage, batch.instance);
  if (!finding.is_final()) return false;
  std::erase_if(batch.entries, [&](const Inbox::Entry& entry) {
    return finding.HasPassedOn(entry) || (batch.is_shared && finding.Accounts(entry));
  });
  for (Inbox::Entry& entry : batch.entries) {
    if (auto* const notice = std::get_if<SendFailed>(&entry.event.what))
      inbox_.ReturnInDoubt(batch.lineage, std::move(*notice));
  }
  std::erase_if(batch.entries, std::not_fn(IsMessage));
  if (std::ranges::any_of(batch.entries, [&](const Inbox::Entry& entry) { return finding.IsLackingMessage(entry); }))
    spools_.push_back({batch.lineage, BlocksOf(std::move(batch.entries), batch.associations)});
  return true;
}

}  // namespace hitless::client
