#include "sidecar/unfinished.h"

#include "sidecar/context.h"

namespace hitless::exec {
namespace {

using Finding = Sleepers::Finding;

constexpr size_t kMostParked = 32768, kMostParkedBytes = 16 * kMiB;

}  // namespace

Unfinished::Unfinished(Context& context) : context_(context), balance_(context.settings.one_way) {}

void Unfinished::BeforeTraffic() {
  has_had_traffic_ = true;
  const bool may_be_calling = context_.commits.last_stir() > context_.now - 1ms;
  context_.threads.Look();
  sleepers_.Look(context_.now, context_.threads.Ids(),
                 may_be_calling ? Sleepers::Moment::kStartUp : Sleepers::Moment::kIdle);
}

Balance::Ordinal Unfinished::OnRead(Association& association, const Pairing::Read& read) {
  if (!std::exchange(association.is_read_since_rest, true)) read_since_rest_.push_back(association.shared_from_this());
  return balance_.OnRead(read);
}

// A write to another peer than the one that its thread has just heard may pass on any message.
void Unfinished::OnWritten(const Association& association, const Write& write, uint64_t content) {
  balance_.OnWritten(write.turn.association == association.id ? write.turn : Turn{}, content);
}

void Unfinished::OnDiameterAnswer(Association& association, const Write& answer) {
  const auto request = parked_requests_.find({association.up.association, HopByHopOf(answer.payload)});
  if (request == parked_requests_.end()) return association.reads.OnAnswer(answer.payload, answer.step);
  Release(parked_requests_.extract(request).mapped());
}

bool Unfinished::ConfirmRest() {
  const Finding finding = balance_.has_unrested() && !context_.commons.has_goroutines
                              ? sleepers_.Look(context_.now, context_.threads.Ids(), Sleepers::Moment::kAtRest)
                              : Finding::kIdle;
  rest_ = finding == Finding::kSleeper ? Balance::Rest::kBesideSleeper : Balance::Rest::kWhole;
  return finding != Finding::kRunner && context_.commons.steps == context_.commits.collected();
}

void Unfinished::FinishAnsweredInTurn() {
  constexpr Duration kPauseForEach = 10us;
  if (!balance_.answers_in_turn() || context_.now < finished_at_ + kPauseForEach * std::ssize(read_since_rest_)) return;
  finished_at_ = context_.now;
  std::vector<uint32_t> at_work = context_.threads.SocketsAtWork();
  std::ranges::sort(at_work);
  std::erase_if(read_since_rest_, [&](const AssociationRef& each) {
    const bool is_at_work = each->last_socket && std::ranges::binary_search(at_work, each->last_socket->first);
    if (each->reads.FinishAnsweredInTurn(balance_, is_at_work)) context_.uplink->Note(*each);
    return !(each->is_read_since_rest = each->reads.has_fresh());
  });
}

void Unfinished::BeforeCommit(bool has_rested) {
  const bool has_answered_earlier =
      balance_.Close(context_.now, has_rested ? rest_ : Balance::Rest::kNone, context_.commons.put_by_through);
  if (balance_.has_trusted_threads()) maybe_held_ = balance_.owed();
  NoteMaybeLost();
  if (!has_rested) return;
  for (const AssociationRef& association : read_since_rest_) association->is_read_since_rest = false;
  if (has_answered_earlier) {
    read_since_rest_ = context_.uplink->Unconsumed();
    ReleaseAnswered();
  }
  for (const AssociationRef& association : read_since_rest_) {
    if (association->reads.OnRest(balance_, /*with_held=*/has_answered_earlier)) context_.uplink->Note(*association);
  }
  read_since_rest_.clear();
}

bool Unfinished::Tick(Instant last_read) {
  if (balance_.has_unrested()) {
    const std::vector<pid_t> threads = context_.threads.Ids();
    threads_ = threads.size();
    const Finding finding = context_.commons.has_goroutines
                                ? Finding::kIdle
                                : sleepers_.Look(context_.now, threads, Sleepers::Moment::kAny);
    if (finding == Finding::kSleeper) balance_.OnSleeper(context_.now);
    // A sleeper that has just woken, and waits for us, looks idle once.
    const bool is_idle = finding == Finding::kIdle && context_.commits.cadence().is_clear() &&
                         context_.threads.Look() == Activity::kAtRest;
    if (is_idle && idle_at_ > context_.commits.last_stir()) balance_.OnIdle();
    idle_at_ = is_idle ? context_.now : kLongAgo;
  }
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
  if (!balance_.is_count_void()) maybe_held_ = std::min(maybe_held_, balance_.owed());
  const uint64_t unproven = context_.counters.reads_written_off + maybe_held_for_good_ + maybe_held_;
  context_.uplink->checkpoint().maybe_lost = std::min<uint64_t>(unproven, UINT32_MAX);
  context_.uplink->checkpoint().counts_answers = has_had_traffic_;
}

bool Unfinished::Review(Association& association, Instant now, bool is_at_work) {
  using enum Reads::Spared;
  const Cadence& cadence = context_.commits.cadence();
  const Reads::Spared spared = !cadence.is_restless() ? kAll : is_at_work ? kLast : kNone;
  const auto park = [&](const Reads::Entry& entry) { Park(association, entry); };
  if (!association.reads.Review(now, balance_, threads_, spared, park)) return false;
  context_.uplink->Note(association);
  return true;
}

void Unfinished::Park(const Association& association, const Reads::Entry& entry) {
  const Parked parked{entry.message.name, entry.ordinal, entry.message.payload.size()};
  context_.aside.Park(association, entry.message);
  parked_bytes_ += parked.size;
  if (entry.ordinal != 0) return parked_.push_back(parked);
  parked_requests_.emplace(RequestId{association.up.association, HopByHopOf(entry.message.payload)}, parked);
}

void Unfinished::Release(const Parked& parked) {
  parked_bytes_ -= parked.size;
  context_.aside.Unpark(parked.name);
}

void Unfinished::ReleaseAnswered() {
  std::erase_if(parked_, [&](const Parked& parked) {
    if (balance_.Of(parked.ordinal, threads_) == Balance::Standing::kOwed) return false;
    Release(parked);
    return true;
  });
}

// No program holds so many, unless it is one that only listens. That would have each of its messages parked.
void Unfinished::KeepWithinLimits() {
  const auto is_over = [&] {
    return parked_.size() + parked_requests_.size() > kMostParked || parked_bytes_ > kMostParkedBytes;
  };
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

bool Unfinished::CanExitFinish() const {
  size_t unfinished = parked_.size();
  for (const AssociationRef& association : context_.uplink->Unconsumed()) {
    unfinished += association->reads.CountUnfinished();
  }
  return balance_.is_even() && (unfinished <= 1 || balance_.is_one_for_one());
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
  maybe_held_for_good_ += std::exchange(maybe_held_, 0);
  parked_.clear();
  parked_requests_.clear();
  parked_bytes_ = 0;
  context_.aside.KeepParked();
}

}  // namespace hitless::exec
