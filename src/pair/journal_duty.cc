#include "pair/journal_duty.h"

#include <fmt/core.h>

#include "pair/backoff.h"

namespace hitless::pair {
namespace {

// Of slow_journal. A burst into a peer's small window takes dozens of round trips, and each of them waits for the disk.
constexpr int kDraggingFraction = 10;

}  // namespace

void JournalDuty::Step(const std::optional<JournalProgress>& journal, bool has_standby) {
  if (named_id() != id_) OnVoided();
  // A journal that was needed during a rest is named, so it goes on when a standby returns.
  if (Wanted(has_standby)) rests_until_ = kLongAgoAwake;
  const Disk before = std::exchange(disk_, Judge(journal, has_standby));
  if (disk_ != Disk::kAwaited || before == Disk::kAwaited) return;
  context_.log.Write(
      Severity::kAlarm, "journal_awaited",
      "The disk is full, failing or too slow, and there is no standby. Traffic waits for one or the other.");
}

void JournalDuty::OnVoided() {
  id_ = named_id();
  next_id_ = context_.random.Next();
  if (disk_ != Disk::kToBeStruck) return;
  rest_ = Doubled(rest_);
  rests_until_ = context_.watch.awake() + rest_;
  context_.log.Write(Severity::kAlarm, "journal_given_up",
                     fmt::format("The disk is full, failing or too slow. Going on without the journal for {:.0f} ms.",
                                 Milliseconds(rest_)));
}

JournalDuty::Disk JournalDuty::Judge(const std::optional<JournalProgress>& journal, bool has_standby) {
  const Duration limit = context_.config.slow_journal;
  const bool current = journal && journal->durable.id == id_;
  const bool bad = current && (journal->failed || journal->delay > limit);
  const bool drags = drag_.Note(context_.watch.awake(), current && journal->delay > limit / kDraggingFraction, limit);
  if ((bad && CanSpare(has_standby)) || (drags && has_standby)) return Disk::kToBeStruck;
  return bad ? Disk::kAwaited : Disk::kGood;
}

std::optional<uint64_t> JournalDuty::Wanted(bool has_standby) const {
  const bool needed = context_.config.journal_always || (!context_.config.single && !has_standby);
  const bool resting = CanSpare(has_standby) && context_.watch.awake() < rests_until_;
  if (!needed || resting) return std::nullopt;
  return named_id();
}

}  // namespace hitless::pair
