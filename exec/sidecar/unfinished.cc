#include "sidecar/unfinished.h"

#include "sidecar/context.h"

namespace hitless::exec {
namespace {

using Finding = Sleepers::Finding;

constexpr size_t kMostParked = 32768, kMostParkedBytes = 16 * kMiB;

}  // namespace

Unfinished::Unfinished(Context& context)
    : context_(context), balance_(context.settings.one_way), hands_(context.commons) {}

void Unfinished::BeforeTraffic() {
  has_had_traffic_ = true;
  const bool may_be_calling = context_.commits.last_stir() > context_.now - 1ms;
  context_.threads.Look();
  sleepers_.Look(context_.now, context_.threads.Ids(),
                 may_be_calling ? Sleepers::Moment::kStartUp : Sleepers::Moment::kIdle);
}

Balance::Ordinal Unfinished::OnRead(Association& association, uint64_t serial, uint64_t content) {
  if (!std::exchange(association.is_read_since_rest, true)) read_since_rest_.push_back(association.shared_from_this());
  return balance_.OnRead(serial, content);
}

// A thread that takes its messages in turn has read the next before we learn of its answer to the last.
void Unfinished::OnWritten(Association& association, const Write& write, uint64_t content) {
  balance_.OnWritten(content);
  balance_.OnTurnEnded(write.turn, /*is_relayed=*/write.turn.association != association.id);
  if (!answers_by_link_) return;
  Socket* const socket = association.socket;
  const bool has_read_since = socket && socket->associations.size() == 1 && socket->slot.last_read_began >= write.step;
  if (socket) context_.inflow.CollectReads(*socket);
  answers_by_link_ = association.reads.OnOpaqueWrite(has_read_since);
}

void Unfinished::OnDiameterAnswer(Association& association, const Write& answer) {
  const auto request = parked_requests_.find({association.up.association, HopByHopOf(answer.payload)});
  if (request != parked_requests_.end()) return parked_.push_back(parked_requests_.extract(request).mapped());
  association.reads.OnAnswer(answer.payload, answer.step);
  if (!std::exchange(association.has_answered_requests, true)) {
    with_answered_requests_.push_back(association.shared_from_this());
  }
}

bool Unfinished::OnUnanswerable(Association& association) {
  return association.reads.OnUnanswerable([&](const Reads::Entry& request) -> Balance::Ordinal {
    if (association.forgotten || association.lost) return 0;
    context_.commits.unanswered().OnUnanswerable();
    return OnRead(association, request.read.serial);
  });
}

bool Unfinished::NoteHands(Association& association) {
  const bool has_news = association.reads.NoteHands(hands_, association.last_slot());
  if (has_news) context_.uplink->Note(association);
  return has_news;
}

void Unfinished::NoteAnsweredRequests() {
  if (with_answered_requests_.empty()) return;
  hands_.Look(context_.now);
  std::erase_if(with_answered_requests_, [&](const AssociationRef& each) {
    NoteHands(*each);
    return !(each->has_answered_requests = each->reads.HasAnswered());
  });
}

// To give up on an answer does not end that sign, and a helper that has long waited for its backend looks idle.
bool Unfinished::may_hold_any() const {
  const bool has_given_up = context_.counters.reads_written_off + maybe_held_for_good_ != 0;
  return balance_.owed() != 0 || has_unrested() || has_given_up || hands_.has_helpers();
}

// A goroutine that waits cannot be seen, so only its effects show that it has work left.
bool Unfinished::watches_effects() const { return context_.commons.has_goroutines && hands_.may_have_helpers(); }

Finding Unfinished::LookForSleepers(Sleepers::Moment moment) {
  if (!context_.commons.has_goroutines) return sleepers_.Look(context_.now, context_.threads.Ids(), moment);
  return hands_.HasHelperJustActed(context_.now) ? Finding::kSleeper : Finding::kIdle;
}

bool Unfinished::ConfirmRest() {
  const Finding finding = has_unrested() ? LookForSleepers(Sleepers::Moment::kAtRest) : Finding::kIdle;
  rest_ = finding == Finding::kSleeper ? Balance::Rest::kBesideSleeper : Balance::Rest::kWhole;
  return finding != Finding::kRunner && context_.commons.steps == context_.commits.collected();
}

void Unfinished::FinishAnsweredInTurn() {
  constexpr Duration kPauseForEach = 10us;
  if (!balance_.answers_in_turn() || context_.now < finished_at_ + kPauseForEach * std::ssize(read_since_rest_)) return;
  finished_at_ = context_.now;
  std::vector<uint32_t> at_work = context_.threads.SocketsAtWork();
  std::ranges::sort(at_work);
  hands_.Look(context_.now);
  std::erase_if(read_since_rest_, [&](const AssociationRef& each) {
    const bool is_at_work = each->last_socket && std::ranges::binary_search(at_work, each->last_socket->first);
    NoteHands(*each);
    if (each->reads.FinishAnsweredInTurn(balance_, is_at_work)) context_.uplink->Note(*each);
    return !(each->is_read_since_rest = each->reads.has_fresh());
  });
}

void Unfinished::BeforeCommit(bool has_rested) {
  bool has_answered_earlier = balance_.Close(context_.now, has_rested ? rest_ : Balance::Rest::kNone);
  maybe_held_ += balance_.unsure_turns();
  NoteMaybeLost();
  if (has_rested && rest_ == Balance::Rest::kWhole) has_answered_earlier |= hands_.OnIdle();
  if (has_rested && rest_ == Balance::Rest::kBesideSleeper) hands_.OnSleeper(context_.now);
  if (!context_.succession.is_over()) NoteAnsweredRequests();
  if (!has_rested) return;
  hands_.Look(context_.now);
  for (const AssociationRef& association : read_since_rest_) association->is_read_since_rest = false;
  if (has_answered_earlier) {
    read_since_rest_ = context_.uplink->Unconsumed();
    ReleaseAnswered();
  }
  for (const AssociationRef& association : read_since_rest_) {
    NoteHands(*association);
    if (association->reads.OnRest(balance_)) context_.uplink->Note(*association);
  }
  read_since_rest_.clear();
}

bool Unfinished::Tick(Instant last_read) {
  if (context_.commits.is_pair_stalled()) hands_.OnStillWaiting(context_.now);
  if (has_unrested()) {
    threads_ = context_.threads.Ids().size();
    const Finding finding = LookForSleepers(Sleepers::Moment::kAny);
    if (finding == Finding::kSleeper) {
      balance_.OnSleeper(context_.now);
      hands_.OnSleeper(context_.now);
    }
    // A sleeper that has just woken, and waits for us, looks idle once.
    const bool is_idle = finding == Finding::kIdle && context_.commits.cadence().is_clear() &&
                         context_.threads.Look() == Activity::kAtRest;
    if (is_idle && idle_at_ > context_.commits.last_stir()) {
      balance_.OnIdle();
      hands_.OnIdle();
    }
    idle_at_ = is_idle ? context_.now : kLongAgo;
  }
  hands_.Look(context_.now);
  const size_t parked = parked_.size();
  if (ReviewBalance()) {
    context_.counters.reads_written_off += parked - parked_.size();
    Log("The program leaves its messages unanswered, so they count as finished when it rests. See --one-way.");
  }
  bool is_due = false;
  const std::vector<uint32_t> at_work = context_.threads.SocketsAtWork();
  for (const AssociationRef& association : context_.uplink->Unconsumed()) {
    const Socket* const socket = association->socket;
    // A program that hangs, is stopped or dumps its core leaves its input unread. Its reads do not age meanwhile.
    const bool is_behind = socket && socket->pipe.has_unread();
    const bool is_at_work = association->dues.congested || (socket && std::ranges::count(at_work, socket->index) != 0);
    is_due |= Review(*association, is_behind ? last_read : context_.now, is_at_work);
  }
  std::erase_if(read_since_rest_,
                [](const AssociationRef& each) { return !(each->is_read_since_rest = each->reads.has_fresh()); });
  KeepWithinLimits();
  NoteMaybeLost();
  return is_due;
}

// Returns whether it has given up expecting answers. Most reads of a presumed batch have had some sign of their own.
bool Unfinished::ReviewBalance() {
  const bool gives_up = balance_.Review(context_.now);
  if (balance_.has_presumed()) {
    const auto is_presumed = [&](Balance::Ordinal read) { return balance_.HasPresumed(read); };
    size_t presumed = std::ranges::count_if(parked_, is_presumed, &Parked::ordinal);
    for (const AssociationRef& each : context_.uplink->Unconsumed())
      presumed += each->reads.CountUnfinished(is_presumed);
    context_.counters.reads_presumed_answered += presumed;
    maybe_held_ += presumed;
  }
  if (gives_up) maybe_held_for_good_ += std::exchange(maybe_held_, 0);
  ReleaseAnswered();
  return gives_up;
}

// A program holds no more messages than it owes answers.
void Unfinished::NoteMaybeLost() {
  maybe_held_ = std::min(maybe_held_, balance_.owed());
  const uint64_t unproven = context_.counters.reads_written_off + maybe_held_for_good_ + maybe_held_;
  context_.uplink->checkpoint().maybe_lost = std::min<uint64_t>(unproven, UINT32_MAX);
}

bool Unfinished::Review(Association& association, Instant now, bool is_at_work) {
  using enum Reads::Spared;
  const Cadence& cadence = context_.commits.cadence();
  const Reads::Spared spared = !cadence.is_restless() ? kAll : is_at_work ? kLast : kNone;
  const auto park = [&](const Reads::Entry& entry) { Park(association, entry); };
  const bool has_news = NoteHands(association);
  if (!association.reads.Review(now, balance_, threads_, spared, park)) return has_news;
  context_.uplink->Note(association);
  return true;
}

void Unfinished::Park(const Association& association, const Reads::Entry& entry) {
  const Parked parked{entry.message.name, entry.ordinal, entry.read, entry.message.payload.size(),
                      association.shared_from_this()};
  context_.aside.Park(association, entry.message);
  parked_bytes_ += parked.size;
  if (!entry.is_open()) return parked_.push_back(parked);
  parked_requests_.emplace(RequestId{association.up.association, HopByHopOf(entry.message.payload)}, parked);
}

void Unfinished::Release(const Parked& parked) {
  parked_bytes_ -= parked.size;
  context_.aside.Unpark(parked.name);
}

bool Unfinished::IsOwed(const Parked& parked) const {
  return parked.association->reads.StandingOf(parked.ordinal, balance_, threads_) == Balance::Standing::kOwed;
}

void Unfinished::ReleaseAnswered() {
  std::erase_if(parked_, [&](const Parked& parked) {
    if (IsOwed(parked) || hands_.Has(parked.read, parked.association->last_slot())) {
      return false;
    }
    Release(parked);
    return true;
  });
}

// No program holds so many, unless it is one that only listens. That would have each of its messages parked.
void Unfinished::KeepWithinLimits() {
  const auto is_over = [&] {
    return parked_.size() + parked_requests_.size() > kMostParked || parked_bytes_ > kMostParkedBytes;
  };
  if (!is_over()) return;
  // Those that are only in hand make room first, the oldest first.
  std::erase_if(parked_, [&, count = parked_.size()](const Parked& parked) mutable {
    const bool lacks_room = count + parked_requests_.size() > kMostParked || parked_bytes_ > kMostParkedBytes;
    if (!lacks_room || IsOwed(parked)) return false;
    --count;
    Release(parked);
    return true;
  });
  while (is_over() && !parked_.empty() && balance_.PresumeSooner()) ReviewBalance();
  if (!is_over()) return;
  if (!parked_.empty()) {
    balance_.ExpectNoAnswers(context_.now);
    maybe_held_for_good_ += std::exchange(maybe_held_, 0);
  }
  for (const Parked& parked : std::exchange(parked_, {})) WriteOff(parked);
  while (is_over()) WriteOff(parked_requests_.extract(parked_requests_.begin()).mapped());
}

void Unfinished::WriteOff(const Parked& parked) {
  Release(parked);
  ++context_.counters.reads_written_off;
  context_.complaints.Add(
      "The program leaves more messages unanswered than can be kept, so they count as finished. See --one-way.");
}

bool Unfinished::TakeBackOffers() {
  if (!context_.settings.one_way) return false;
  bool has_any = false;
  for (const auto& [id, each] : context_.associations.all) {
    if (!each->reads.TakeBackOffer()) continue;
    has_any = true;
    context_.uplink->Note(*each);
  }
  return has_any;
}

bool Unfinished::CanExitFinish() const {
  size_t unfinished = parked_.size();
  for (const AssociationRef& association : context_.uplink->Unconsumed()) {
    unfinished += association->reads.CountUnfinished();
  }
  return balance_.is_even() && !hands_.are_helpers_busy() && (unfinished <= 1 || balance_.is_one_for_one());
}

void Unfinished::FinishAll() {
  for (const AssociationRef& association : context_.uplink->Unconsumed()) {
    association->reads.TakeUnfinished([](const Reads::Entry&) {});
    context_.uplink->Note(*association);
  }
  for (const Parked& parked : std::exchange(parked_, {})) Release(parked);
}

void Unfinished::Abandon() {
  for (const AssociationRef& association : std::exchange(read_since_rest_, {})) association->is_read_since_rest = false;
  balance_ = Balance(context_.settings.one_way);
  hands_.Forget();
  for (const AssociationRef& each : std::exchange(with_answered_requests_, {})) each->has_answered_requests = false;
  maybe_held_for_good_ += std::exchange(maybe_held_, 0);
  parked_.clear();
  parked_requests_.clear();
  parked_bytes_ = 0;
  context_.aside.KeepParked();
}

}  // namespace hitless::exec
