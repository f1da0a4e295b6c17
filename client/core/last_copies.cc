#include "core/last_copies.h"

#include <absl/container/flat_hash_set.h>

namespace hitless::client {
namespace {

constexpr Duration kBetweenQuestions = 50ms;
constexpr Duration kPatienceForSeal = 1s;  // New calls wait too.

bool IsMessage(const Inbox::Entry& entry) { return entry.event.As<Message>() != nullptr; }

}  // namespace

std::deque<mailbox::SpoolBlock> LastCopies::BlocksOf(const Spool& spool) const {
  const Introductions::All& associations = AssociationsOf(spool.lineage);
  std::deque<mailbox::SpoolBlock> blocks;
  for (const Inbox::Entry& entry : spool.entries) {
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

const Introductions::All& LastCopies::AssociationsOf(const Lineage& lineage) const {
  static const Introductions::All kNone;
  const auto loss = std::ranges::find(losses_, lineage, &LostOwnership::lineage);
  return loss != losses_.end() ? loss->associations : kNone;
}

void LastCopies::VisitHeld(size_t index, Visitor visit) const {
  const auto visit_if_in = [&](const Batch& batch) {
    const bool is_in = index < batch.entries.size();
    if (is_in) visit(batch.lineage, batch.entries[index].event, AssociationsOf(batch.lineage));
    index -= is_in ? 0 : batch.entries.size();
    return is_in;
  };
  if (std::ranges::any_of(batches_, visit_if_in) || std::ranges::any_of(spools_, visit_if_in)) return;
  const LateNotices& late = inbox_.late();
  if (index < late.size())
    return visit(late.at(index).lineage, late.at(index).event, AssociationsOf(late.at(index).lineage));
  const auto& [lineage, notice] = inbox_.in_doubt().at(index - late.size());
  visit(lineage, notice.event, AssociationsOf(lineage));
}

size_t LastCopies::held() const {
  size_t held = inbox_.late().size() + inbox_.in_doubt().size();
  for (const Batch& batch : batches_) held += batch.entries.size();
  for (const Spool& spool : spools_) held += spool.entries.size();
  return held;
}

void LastCopies::Hold(Batch batch) {
  batches_.push_back(std::move(batch));
  ++moves_;
}

// What one answer says of one ownership.
class LastCopies::Finding {
 public:
  Finding(const frame::Kept& answer, const Lineage& lineage, mailbox::InstanceId instance)
      : is_being_read_(std::ranges::count(answer.being_read, lineage) > 0) {
    for (const mailbox::ReleasedNames& names : answer.released) {
      if (names.lineage != lineage) continue;
      released_messages_.AddAll({.messages = names.messages});
      released_sends_.insert(names.items.begin(), names.items.end());
    }
    for (const mailbox::KeptLineage& kept : answer.lineages) {
      if (kept.lineage != lineage) continue;
      through_ = std::max(through_, kept.through);
      if (!kept.is_sealed) continue;
      const auto* const own = kept.owners.Find(instance);
      knows_requests_ = !kept.owners.all.empty();
      last_request_ = own != nullptr ? own->last_request : RequestNumber{};
      is_deposed_ = own != nullptr && own->is_deposed;
      have_messages_passed_on_ = kept.is_released;
      have_notices_passed_on_ = kept.was_read || is_being_read_ || is_deposed_;
    }
  }

  // The reader may be about to get it. A copy that lacks a delivery may yet have its message, or its send.
  bool MayBeInReading(const Inbox::Entry& entry) const {
    return is_being_read_ && (entry.event.sequence != 0 || !knows_requests_);
  }
  // After a real deposition the copy accounts for every message. If it lacks some, its primary was itself deposed, and
  // the spool's reader may not count this instance's commits. It does count a release.
  bool NeedsRelease(const Inbox::Entry& entry) const { return is_deposed_ && IsMessage(entry); }
  bool is_deposed() const { return is_deposed_; }
  // Another instance may have had them.
  bool have_notices_passed_on() const { return have_notices_passed_on_; }
  bool Accounts(const Inbox::Entry& entry) const {
    return entry.event.sequence != 0 ? entry.event.sequence <= through_.value : entry.number <= last_request_.value;
  }
  // Another instance has had it, or will have.
  bool HasPassedOn(const Inbox::Entry& entry) const {
    if (const auto* const notice = entry.event.As<SendFailed>())
      return (have_notices_passed_on_ && Accounts(entry)) || released_sends_.contains({notice->name});
    const MessageName& name = entry.event.As<Message>()->name;
    return (have_messages_passed_on_ && Accounts(entry)) ||
           released_messages_.HasMessage(uint64_t{name.local_tag} << 32 | name.peer_tag, {name.tsn});
  }
  // The other messages go to the spool all or none. To leave it only the earlier ones would put their streams out of
  // order.
  bool IsLackingMessage(const Inbox::Entry& entry) const { return IsMessage(entry) && !Accounts(entry); }

 private:
  bool is_being_read_;
  bool knows_requests_ = false;
  bool is_deposed_ = false;
  bool have_messages_passed_on_ = false;
  bool have_notices_passed_on_ = false;
  DeliveryNumber through_;
  RequestNumber last_request_;
  mailbox::ReleasedNames released_messages_;
  absl::flat_hash_set<mailbox::SpoolDigest> released_sends_;
};

void LastCopies::OnLoss(bool was_confirmed) {
  if (!was_confirmed) return Doubt();
  if (WaitingLosses() == losses_.end()) sure_since_ = silences_.count();
}

void LastCopies::AddShared(const Lineage& lineage, mailbox::InstanceId instance, std::vector<Inbox::Entry> notices) {
  question_.reset();  // Its answer would be that of the lineage which has ended.
  if (!notices.empty()) Hold({lineage, instance, std::move(notices), /*is_shared=*/true});
}

void LastCopies::SetApplicationHung(bool has_hung) {
  if (std::exchange(has_hung_, has_hung) != has_hung) Doubt();
}

void LastCopies::Doubt() {
  sure_since_ = aside_sure_since_ = std::nullopt;
  question_.reset();
  ask_at_ = kLongAgo;
}

void LastCopies::HoldWhatIsInDoubt() {
  inbox_.HoldLosses(!IsSure(sure_since_) && WaitingLosses() != losses_.end());
  if (!inbox_.in_doubt().empty() && !IsSure(aside_sure_since_)) TakeBackNotices();
}

void LastCopies::TakeBackNotices() {
  if (!inbox_.in_doubt().empty()) ++moves_;
  std::vector<Batch> taken;
  for (auto& [lineage, notice] : inbox_.TakeBackInDoubt()) {
    if (taken.empty() || taken.back().lineage != lineage) {
      const auto loss = std::ranges::find(losses_, lineage, &LostOwnership::lineage);
      taken.push_back({lineage, loss != losses_.end() ? loss->tenure.instance : mailbox::InstanceId{}});
    }
    taken.back().entries.push_back(std::move(notice));
  }
  batches_.insert(batches_.begin(), std::move_iterator(taken.begin()), std::move_iterator(taken.end()));
}

std::deque<LostOwnership>::const_iterator LastCopies::WaitingLosses() const {
  const auto first = losses_.cend() - static_cast<ptrdiff_t>(inbox_.losses_waiting());
  const bool has_notices_before = first != losses_.begin() && inbox_.has_own_waiting() &&
                                  inbox_.HasLost(first[-1].lineage, [](const Inbox::Entry&) { return true; });
  return has_notices_before ? first - 1 : first;
}

std::vector<Lineage> LastCopies::InDoubt() const {
  std::vector<Lineage> lineages;
  const auto add = [&](const Lineage& lineage) {
    if (std::ranges::count(lineages, lineage) == 0) lineages.push_back(lineage);
  };
  for (auto loss = WaitingLosses(); loss != losses_.end(); ++loss) add(loss->lineage);
  for (const Batch& batch : batches_) {
    if (!batch.is_shared) add(batch.lineage);
  }
  for (const auto& [lineage, notice] : inbox_.in_doubt()) add(lineage);
  for (const Spool& spool : spools_) add(spool.lineage);
  return lineages;
}

void LastCopies::Flush(Instant now, Link* primary) {
  const bool doubts = DoubtsLosses() || !empty() || (has_hung_ && !inbox_.in_doubt().empty());
  if (!doubts || now < ask_at_ || silences_.is_silent() || primary == nullptr) return;
  const Question due{primary, primary->generation(), silences_.count()};
  if (std::exchange(question_, due) == due) return;
  ask_at_ = now + kBetweenQuestions;
  if (DoubtsLosses()) patient_until_ = std::min(patient_until_, now + kPatienceForSeal);
  is_patient_ = now < patient_until_ && primary->role().spool_waits.empty();
  AppendRecord(primary->output(), frame::AskKept{++questions_, InDoubt()});
}

void LastCopies::OnAnswer(const frame::Kept& answer) {
  if (!question_ || answer.number != questions_) return;
  const uint64_t silences = std::exchange(question_, std::nullopt)->silences;
  being_read_ = answer.being_read;
  aside_sure_since_ = answer.is_final ? std::optional(silences) : std::nullopt;
  if (has_hung_) TakeBackNotices();
  if (answer.is_final) {
    for (Batch& batch : std::exchange(batches_, {})) Decide(std::move(batch), answer);
    for (const Spool& spool : spools_) Filter(spool, answer);
  }
  if (IsSure(sure_since_) && !has_hung_) return;
  bool is_decided = true;
  for (auto loss = WaitingLosses(); loss != losses_.end(); ++loss)
    is_decided = DecideInPlace(*loss, answer) && is_decided;
  sure_since_ = is_decided ? std::optional(silences) : std::nullopt;
  if (!is_decided) return;
  inbox_.FlagLostDeliveries();
  patient_until_ = kNever;
}

// No spool will give these either, so they may count as had.
void LastCopies::Filter(const Spool& spool, const frame::Kept& answer) {
  const Finding finding(answer, spool.lineage, spool.instance);
  for (const Inbox::Entry& entry : spool.entries) {
    if (finding.HasPassedOn(entry)) inbox_.had().Add(entry.event.As<Message>()->name, entry.number);
  }
}

// A reading leaves out the reader's own sends, unless the library leaves those to it.
LastCopies::Finding LastCopies::Find(const frame::Kept& answer, const Lineage& lineage, mailbox::InstanceId instance) {
  Finding finding(answer, lineage, instance);
  const auto loss = std::ranges::find(losses_, lineage, &LostOwnership::lineage);
  if (finding.have_notices_passed_on() && loss != losses_.end()) loss->first_request = RequestNumber{UINT64_MAX};
  return finding;
}

bool LastCopies::DecideInPlace(const LostOwnership& loss, const frame::Kept& answer) {
  const Finding finding = Find(answer, loss.lineage, loss.tenure.instance);
  inbox_.TakeBackLost(loss.lineage, [&](const Inbox::Entry& entry) { return finding.HasPassedOn(entry); });
  if (!inbox_.HasLost(loss.lineage, [&](const Inbox::Entry& entry) { return finding.IsLackingMessage(entry); }))
    inbox_.TakeBackLost(loss.lineage, IsMessage);
  const auto must_wait = [&](const Inbox::Entry& entry) {
    return !answer.is_final || finding.MayBeInReading(entry) || finding.NeedsRelease(entry);
  };
  if (inbox_.HasLost(loss.lineage, must_wait)) {
    if (is_patient_) return false;
    Hold({loss.lineage, loss.tenure.instance, inbox_.TakeBackLost(loss.lineage, must_wait)});
  }
  // A successor may have committed them, and a spool gives the Up of each association that has left something.
  if (!answer.is_final || finding.is_deposed()) inbox_.TakeBackLostUps(loss.lineage);
  return true;
}

void LastCopies::Decide(Batch batch, const frame::Kept& answer) {
  const Finding finding = Find(answer, batch.lineage, batch.instance);
  std::erase_if(batch.entries, [&](const Inbox::Entry& entry) {
    return finding.HasPassedOn(entry) || (batch.is_shared && finding.Accounts(entry));
  });
  const auto may_be_in_reading = std::bind_front(&Finding::MayBeInReading, &finding);
  for (Inbox::Entry& entry : std::exchange(batch.entries, {})) {
    if (IsMessage(entry) || may_be_in_reading(entry)) {
      batch.entries.push_back(std::move(entry));
    } else {
      inbox_.ReturnInDoubt(batch.lineage, std::move(entry));
      ++moves_;
    }
  }
  if (std::ranges::any_of(batch.entries, may_be_in_reading)) return batches_.push_back(std::move(batch));
  if (std::ranges::none_of(batch.entries, [&](const Inbox::Entry& entry) { return finding.IsLackingMessage(entry); }))
    return;
  std::ranges::stable_sort(batch.entries, {}, [](const Inbox::Entry& entry) { return entry.event.association(); });
  spools_.push_back(std::move(batch));
  ++moves_;
}

}  // namespace hitless::client
