#include "core/tally.h"

#include "base/assert.h"

namespace hitless::client {

std::span<const Tally::Taken> Tally::Queue::UpTo(uint64_t sequence) const {
  const std::span<const Taken> all = std::span(taken).subspan(first);
  return {all.begin(), std::ranges::upper_bound(all, mailbox::DeliveryNumber{sequence}, {}, &Taken::number)};
}

void Tally::Reset(mailbox::DeliveryNumber committed) {
  *this = {};
  cursor_ = committed;
}

void Tally::OnTaken(const Event& event, uint64_t last_tsn) {
  const mailbox::DeliveryNumber number{event.sequence};
  if (number > cursor_) {
    HITLESS_ASSERT(number > cursor_ + consumed_.size());
    consumed_.resize(number - cursor_ - 1, true);  // Those between were left to a spool.
    consumed_.push_back(false);
  }
  ++size_;
  const Message* const message = event.As<Message>();
  const bool is_advice = !message && (event.As<Answered>() || event.As<PathChanged>());
  if (const auto* const failed = event.As<SendFailed>()) last_tsn = failed->name;
  queues_[event.association()].taken.push_back(
      {number, message ? message->name : MessageName{}, last_tsn, event.As<Down>() != nullptr, is_advice});
}

Tally::Held Tally::HeldThrough(mailbox::DeliveryNumber number) const {
  Held held = Held::kNothing;
  for (const auto& [association, queue] : queues_) {
    for (const Taken& event : queue.UpTo(number.value)) {
      if (!event.is_advice) return Held::kWork;
      held = Held::kOnlyAdvice;
    }
  }
  return held;
}

bool Tally::HoldsAnswerThrough(mailbox::DeliveryNumber number) const {
  const auto answers = queues_.find(0);
  return answers != queues_.end() && !answers->second.UpTo(number.value).empty();
}

std::vector<Progress> Tally::Everything(uint64_t through) const {
  std::vector<Progress> progress;
  for (const auto& [association, queue] : queues_) {
    if (association != 0) progress.push_back({association, through});
  }
  std::ranges::sort(progress, {}, &Progress::association);
  return progress;
}

size_t Tally::CountReleased(std::span<const Progress> progress) const {
  absl::flat_hash_map<Association, uint64_t> furthest;  // A commit may name an association more than once.
  furthest.reserve(progress.size());
  for (const Progress& each : progress) furthest[each.association] = std::max(furthest[each.association], each.through);
  size_t count = 0;
  for (const auto& [association, through] : furthest) {
    const auto queue = queues_.find(association);
    if (queue != queues_.end()) count += queue->second.UpTo(std::min(through, cursor_.value)).size();
  }
  return count;
}

Tally::Step Tally::Consume(Ticket ticket, std::span<const Progress> progress, uint64_t answers) {
  mailbox::Selection selection;
  selection.released.reserve(progress.size());
  selection.checkpoints.reserve(progress.size());
  for (const Progress& each : progress) kept_.prefetch(each.association);
  size_t reach = 0;
  const auto consume = [&](Association association, uint64_t through) {
    const auto found = queues_.find(association);
    if (found == queues_.end()) return;
    Queue& queue = found->second;
    uint64_t tags = 0;
    for (const Taken& taken : queue.UpTo(through)) {
      if (taken.number <= cursor_ && selection.released.size() == kMaxUncommittedEvents) break;
      ++queue.first;
      --size_;
      if (taken.is_down) unsettled_downs_.emplace_back(ticket, association);
      if (taken.last_tsn != 0) unsettled_.push_back({ticket, taken});
      if (taken.name != MessageName{}) tags = uint64_t{taken.name.local_tag} << 32 | taken.name.peer_tag;
      if (taken.number <= cursor_) {
        selection.released.push_back(taken.number);
      } else {
        consumed_[taken.number - cursor_ - 1] = true;
        reach = std::max<size_t>(reach, taken.number - cursor_);
      }
    }
    if (tags != 0) kept_[association].tags = tags;
    if (2 * queue.first < queue.taken.size()) return;
    queue.taken.erase(queue.taken.begin(), queue.taken.begin() + static_cast<ptrdiff_t>(std::exchange(queue.first, 0)));
    if (queue.taken.empty()) queues_.erase(found);
  };
  for (const Progress& each : progress) {
    if (LimitsAnswers(each)) answers = 0;
    consume(each.association, each.through);
    if (!each.checkpoint) continue;
    selection.checkpoints.push_back({{each.association}, *each.checkpoint});
    if (const auto kept = kept_.find(each.association); kept != kept_.end())
      kept->second.checkpoint.emplace(each.checkpoint->begin(), each.checkpoint->end());
  }
  consume(0, answers);  // as many as still fit: the caller has seen to it that all the others do
  std::ranges::sort(selection.released);
  return MoveCursor(reach, std::move(selection));
}

Tally::Step Tally::MoveCursor(size_t count, mailbox::Selection selection) {
  for (; count > 0; --count, consumed_.pop_front()) {
    cursor_ = cursor_.next();
    if (!consumed_.front()) selection.set_aside.push_back(cursor_);
  }
  return {cursor_, std::move(selection)};
}

Tally::Checkpoints Tally::LastCheckpoints() const {
  Checkpoints checkpoints;
  for (const auto& [association, kept] : kept_) {
    if (kept.checkpoint) checkpoints[kept.tags].assign(kept.checkpoint->begin(), kept.checkpoint->end());
  }
  return checkpoints;
}

std::vector<uint64_t> Tally::HeldNotices() const {
  std::vector<uint64_t> names;
  for (const auto& [association, queue] : queues_) {
    for (const Taken& taken : queue.UpTo(UINT64_MAX)) {
      if (taken.name == MessageName{} && taken.last_tsn != 0) names.push_back(taken.last_tsn);
    }
  }
  return names;
}

void Tally::Settle(Ticket ticket, bool accepted, absl::FunctionRef<void(const MessageName&, uint64_t)> visit) {
  for (; !unsettled_downs_.empty() && unsettled_downs_.front().first <= ticket; unsettled_downs_.pop_front()) {
    if (accepted) kept_.erase(unsettled_downs_.front().second);
  }
  for (; !unsettled_.empty() && unsettled_.front().first <= ticket; unsettled_.pop_front()) {
    visit(unsettled_.front().second.name, unsettled_.front().second.last_tsn);
  }
}

}  // namespace hitless::client
