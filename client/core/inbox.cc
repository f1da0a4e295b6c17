#include "core/inbox.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "mailbox/seal.h"

namespace hitless::client {
namespace {

constexpr size_t kMaxRefusals = 16;
constexpr size_t kMostSpareBuffers = 2048;
constexpr size_t kLargestSpareBuffer = 2048;

}  // namespace

void Inbox::BeginLineage(const Lineage& lineage) {
  if (returns_.back().lineage != lineage) returns_.push_back({lineage, last_own_});
  if (returns_.size() > mailbox::Seals::kMost + 1) returns_.pop_front();  // The present one is among them.
}

bool Inbox::HasOwnWaitingOf(const Lineage& lineage) const {
  const auto returns = std::ranges::find(returns_, lineage, &Returns::lineage);
  return returns != returns_.end() && (taken_ < returns->last || !in_doubt_.empty());
}

std::vector<mailbox::SpoolDigest> Inbox::SendsReturnedOf(const Lineage& lineage) const {
  const auto returns = std::ranges::find(returns_, lineage, &Returns::lineage);
  if (returns == returns_.end()) return {};
  std::vector<mailbox::SpoolDigest> sends = returns->sends_taken;
  sends.insert(sends.end(), returns->sends_committed.begin(), returns->sends_committed.end());
  return sends;
}

void Inbox::Push(Event event, uint64_t number) {
  pushed_ = pushed_.next();
  entries_.push_back({std::move(event), pushed_, number});
}

void Inbox::PushOwn(Event event, uint64_t number) {
  Push(std::move(event), number);
  entries_.back().own = entries_.back().is_return = true;
  returns_.back().last = last_own_ = pushed_;
}

void Inbox::LeaveMessagesToSpool() {
  TakeBack([](const Entry& entry) { return !entry.own && entry.event.As<Message>() != nullptr; });
}

bool Inbox::WaitsWithLoss(const Lineage& lineage, const Entry& entry) const {
  const auto returns = std::ranges::find_if(returns_, [&](const Returns& each) { return entry.place <= each.last; });
  return entry.own && returns != returns_.end() && returns->lineage == lineage;
}

bool Inbox::IsLost(const Lineage& lineage, const Entry& entry) const {
  const bool is_notice = entry.event.As<SendFailed>() != nullptr && (entry.event.sequence != 0 || entry.number != 0);
  return (is_notice || entry.event.As<Message>() != nullptr) && WaitsWithLoss(lineage, entry);
}

bool Inbox::HasLost(const Lineage& lineage, Condition condition) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) { return IsLost(lineage, entry) && condition(entry); });
}

std::vector<Inbox::Entry> Inbox::TakeBackLost(const Lineage& lineage, Condition condition) {
  std::vector<Entry> taken = TakeBack([&](const Entry& entry) { return IsLost(lineage, entry) && condition(entry); });
  FindLastOfReturns();
  return taken;
}

// A Connect must still have its answer.
void Inbox::TakeBackLostUps(const Lineage& lineage) {
  absl::flat_hash_set<Association> untold;
  for (Entry& entry : entries_) {
    const auto* const up = entry.event.As<Up>();
    if (up == nullptr || !WaitsWithLoss(lineage, entry)) continue;
    untold.insert(up->association);
    if (up->context != 0 && up->restart_of == 0) entry.event.what = Answered{up->context, Answer::kCancelled};
  }
  entries_.EraseIf([&](const Entry& entry) {
    const bool is_news = entry.event.As<Up>() || entry.event.As<PathChanged>() || entry.event.As<Down>();
    return is_news && untold.contains(entry.event.association()) && WaitsWithLoss(lineage, entry);
  });
  FindLastOfReturns();
}

// The last of a lineage's own notices may have gone. Its Lost stays.
void Inbox::FindLastOfReturns() {
  for (Returns& returns : returns_) {
    const auto later = std::ranges::upper_bound(entries_, returns.last, {}, &Entry::place);
    returns.last = later != entries_.begin() ? std::prev(later)->place : std::min(returns.last, taken_);
  }
  last_own_ = returns_.back().last;
}

std::vector<Inbox::Entry> Inbox::TakeBack(Condition condition) {
  std::vector<Entry> taken;
  absl::flat_hash_set<Association> lack_messages;
  absl::flat_hash_set<Association> lack_notices;
  for (Entry& entry : entries_) {
    if (!condition(entry)) continue;
    (entry.event.As<Message>() != nullptr ? lack_messages : lack_notices).insert(entry.event.association());
    taken.push_back(std::exchange(entry, {}));
  }
  entries_.EraseIf([](const Entry& entry) { return entry.place == Place{}; });
  for (Entry& entry : entries_) {  // A gateway's Down stands ahead of the library's own notices.
    auto* const down = std::get_if<Down>(&entry.event.what);
    if (down == nullptr) continue;
    down->inbound_may_be_missing |= lack_messages.contains(down->association);
    down->sends_may_be_missing |= lack_notices.contains(down->association);
  }
  return taken;
}

void Inbox::PushLost() {
  for (Entry& entry : entries_) entry.own = true;
  PushOwn({Lost{}});
  ++losses_waiting_;
}

void Inbox::FlagNotices() {
  for (Entry& entry : entries_) entry.event.maybe_seen |= entry.event.As<SendFailed>() != nullptr;
}

void Inbox::FlagLostDeliveries() {
  for (Entry& entry : entries_) {
    const bool has_own_rule = entry.event.As<SendFailed>() || entry.event.As<Resumed>();
    entry.event.maybe_seen |= entry.own && entry.event.sequence != 0 && !has_own_rule;
  }
}

void Inbox::FlagThrough(uint64_t sequence) {
  for (Entry& entry : entries_)
    entry.event.maybe_seen |= !entry.own && entry.event.As<Message>() != nullptr && entry.event.sequence <= sequence;
}

void Inbox::NoteRefused(Refused refused) {
  if (refused_.size() == kMaxRefusals) refused_.pop_front();
  refused_.push_back(std::move(refused));
}

void Inbox::NoteReachability(Reachability reachability) {
  if (reachability_.size() == kMaxRefusals) reachability_.pop_front();
  reachability_.push_back(std::move(reachability));
}

void Inbox::NoteSpoolWaits(const std::string& reason) {
  spool_waits_ = reason;
  if (reason.empty()) spool_waits_told_.clear();
}

void Inbox::NoteAccepted(Ticket ticket) {
  settled_ = std::max(settled_, ticket);
  late_.OnKept(ticket);
  to_report_ = std::max(to_report_, ticket);
  if (tally_) tally_->Settle(ticket, /*accepted=*/true, std::bind_front(&Inbox::NoteCommitted, this));
}

void Inbox::NoteWrittenOff(Ticket ticket) {
  late_.OnKept(ticket);
  if (tally_) tally_->Settle(ticket, /*accepted=*/false, std::bind_front(&Inbox::NoteCommitted, this));
  to_report_ = std::max(to_report_, ticket);
  NoteGap(ticket, Status::kStateLost);
}

void Inbox::NoteDropped(Ticket ticket) { NoteGap(ticket, Status::kNotOwner); }

void Inbox::NoteGap(Ticket through, Status status) {
  if (through <= settled_) return;
  if (gaps_.empty() || gaps_.back().through != settled_ || gaps_.back().status != status) {
    gaps_.push_back({settled_, settled_, status});
  }
  gaps_.back().through = settled_ = through;
}

Status Inbox::Acceptance(Ticket ticket) const {
  if (ticket > settled_) return Status::kTimedOut;
  const auto gap = std::ranges::lower_bound(gaps_, ticket, {}, &Gap::through);
  return gap != gaps_.end() && gap->after < ticket ? gap->status : Status::kOk;
}

// The next run of tickets that has no gap in it.
Accepted Inbox::NextAccepted() const {
  Ticket before = reported_;
  auto gap = std::ranges::upper_bound(gaps_, before, {}, &Gap::through);
  for (; gap != gaps_.end() && gap->after <= before; ++gap) before = std::min(gap->through, to_report_);
  return {.ticket = gap == gaps_.end() ? to_report_ : std::min(gap->after, to_report_), .first = before + 1};
}

void Inbox::Take(std::vector<Event>& events, size_t limit, bool resumes_apart) {
  const OwnershipNumber ownership_before = ownership_;
  const size_t start = events.size();
  const auto has_room = [&] { return events.size() - start < limit; };
  const auto report_acceptance = [&] {
    while (report_acceptance_ && reported_ < to_report_ && !has_own_waiting() && has_room()) {
      const Accepted accepted = NextAccepted();
      reported_ = accepted.ticket;
      events.push_back({accepted});
    }
  };
  report_acceptance();
  for (; !refused_.empty() && has_room(); refused_.pop_front()) events.push_back({std::move(refused_.front())});
  for (; !writable_.empty() && has_room(); writable_.pop_front()) events.push_back({Writable{writable_.front()}});
  for (; !reachability_.empty() && has_room(); reachability_.pop_front()) events.push_back({reachability_.front()});
  if (is_spool_wait_due() && has_room()) events.push_back({SpoolWaits{spool_waits_told_ = spool_waits_}});
  if (spooled_ && has_room()) events.push_back({*std::exchange(spooled_, std::nullopt)});
  // A commit that names their associations may be refused, so no delivery shares their batch.
  if (IsDoubtDue()) {
    while (IsDoubtDue() && has_room()) events.push_back(TakeInDoubt());
    return report_acceptance();
  }
  const Place taken_before = taken_;
  const auto return_sends = [&] {
    for (; IsReturnDue() && has_room(); returned_.pop_front()) events.push_back(std::move(returned_.front()));
    report_acceptance();
  };
  return_sends();
  for (size_t bytes = 0; has_entry() && has_room(); return_sends()) {
    Entry& entry = entries_.front();
    if (const Message* message = entry.event.As<Message>()) bytes += message->payload.size();
    if (bytes > kMaxBytesInCommit) break;
    // The application must have had its chance to commit what came before.
    if (entry.event.As<Lost>() && taken_ != taken_before) break;
    // A request for an earlier event of the batch would take effect in the new ownership.
    if (entry.event.As<Resumed>() && events.size() > start) break;
    // A commit for an earlier event of the batch would consume it.
    if (tally_ && entry.event.As<Answered>() && taken_ != taken_before) break;
    if (resumes_apart && ownership_ != ownership_before && entry.event.sequence != 0) break;
    NoteTaken(entry);
    events.push_back(std::move(entry.event));
    entries_.pop_front();
  }
}

bool Inbox::has_entry() const {
  if (entries_.empty()) return false;
  return entries_.front().own ? !lost_held_ : !held_;
}

bool Inbox::has_uncommitted_message() const {
  return std::ranges::any_of(uncommitted_, [](const Uncommitted& each) { return each.name != MessageName{}; });
}

Event Inbox::TakeInDoubt() {
  const Lineage lineage = in_doubt_.front().first;
  SendFailed send = std::get<SendFailed>(std::move(in_doubt_.front().second.event.what));
  in_doubt_.pop_front();
  const auto returns = std::ranges::find(returns_, lineage, &Returns::lineage);
  if (returns != returns_.end()) returns->sends_taken.push_back({send.name});
  Event event{std::move(send), /*maybe_seen=*/true};
  if (owner_ && commits_by_itself_) {
    event.sequence = ++highest_sequence_;
    late_.OnTaken(lineage, event);
  } else if (owner_) {
    late_.OnTakenWithAutoCommit(lineage, event);
  }
  return event;
}

bool Inbox::IsReturnDue() const {
  return !returned_.empty() && !owner_ && (entries_.empty() || entries_.front().event.As<Resumed>());
}

void Inbox::Recycle(std::span<Event> events) {
  for (Event& event : events) {
    Message* const message = std::get_if<Message>(&event.what);
    const size_t room = message ? message->payload.capacity() : 0;
    if (room == 0 || room > kLargestSpareBuffer || spare_room_.size() == kMostSpareBuffers) continue;
    spare_room_.emplace_back(std::move(message->payload)).clear();
  }
}

std::vector<uint8_t> Inbox::TakeRoom() {
  if (spare_room_.empty()) return {};
  std::vector<uint8_t> room = std::move(spare_room_.back());
  spare_room_.pop_back();
  return room;
}

void Inbox::NoteTaken(const Entry& entry) {
  taken_ = entry.place;
  highest_sequence_ = std::max(highest_sequence_, entry.event.sequence);
  if (const auto* const failed = entry.event.As<SendFailed>(); failed != nullptr && entry.is_return) {
    const auto is_its = [&](const Returns& returns) { return entry.place <= returns.last; };
    std::ranges::find_if(returns_, is_its)->sends_taken.push_back({failed->name});
  }
  if (const auto* resumed = entry.event.As<Resumed>()) {
    owner_ = true;
    ++ownership_;
    if (tally_) tally_->Reset({resumed->workers == 0 ? entry.event.sequence : Tally::kAllAside});
  } else if (tally_ && entry.event.sequence != 0) {
    tally_->OnTaken(entry.event, entry.number);
  } else if (const auto* message = entry.event.As<Message>()) {
    uncommitted_.push_back({entry.place, message->name, entry.number});
  } else if (const auto* failed = entry.event.As<SendFailed>(); failed != nullptr && entry.event.sequence != 0) {
    uncommitted_.push_back({entry.place, {}, failed->name});
  } else if (entry.event.As<Lost>()) {
    owner_ = false;
    --losses_waiting_;
    std::ranges::move(late_.TakeBack(), std::back_inserter(returned_));
    if (tally_) at_lost_ = {tally_->LastCheckpoints(), tally_->HeldNotices()};
    for (const Uncommitted& each : uncommitted_) {
      if (each.name == MessageName{}) at_lost_.uncommitted_notices.push_back(each.last_tsn);
    }
    uncommitted_.clear();
  }
}

void Inbox::Commit(Place through) {
  committed_ = std::max(committed_, through);
  for (; !uncommitted_.empty() && uncommitted_.front().place <= through; uncommitted_.pop_front()) {
    NoteCommitted(uncommitted_.front().name, uncommitted_.front().last_tsn);
  }
}

// The application is in the first lineage of which it has not taken the last notice.
void Inbox::NoteCommitted(const MessageName& name, uint64_t last_tsn) {
  if (name != MessageName{}) return had_.Add(name, last_tsn);
  const auto is_ahead = [&](const Returns& returns) { return taken_ < returns.last; };
  auto& sends = std::find_if(returns_.begin(), returns_.end() - 1, is_ahead)->sends_committed;
  if (sends.size() == kMaxUncommittedEvents) sends.pop_front();
  sends.push_back({last_tsn});
}

void Inbox::Depose() {
  entries_.EraseIf([](const Entry& entry) { return !entry.own; });
  writable_.clear();
  // While a Lost waits, the application has not heard of the ownership that ends here.
  if (losses_waiting_ > 0 || !std::exchange(owner_, false)) return;
  uncommitted_.clear();
  Push({Deposed{}});
  entries_.back().own = true;
  last_deposed_ = pushed_;
  for (Event& notice : late_.TakeBack()) ReturnAfterDeposition(std::move(notice));
}

void Inbox::ReturnAfterDeposition(Event notice) {
  Push(std::move(notice));
  entries_.back().own = true;
}

bool Inbox::readable() const {
  return has_entry() || IsReturnDue() || IsDoubtDue() || !writable_.empty() || !refused_.empty() ||
         !reachability_.empty() || spooled_ || is_spool_wait_due() ||
         (report_acceptance_ && to_report_ > reported_ && !has_own_waiting());
}

}  // namespace hitless::client
