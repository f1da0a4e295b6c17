#include "proxy/readers.h"

namespace hitless::proxy {

namespace {

// The kernel of a killed program acknowledges and discards what comes on a leg, until its own sends there are
// acknowledged. It may retransmit those only after RTO.Max (RFC 9260, 16).
constexpr Duration kDeadLegLingersFor = 60s;
constexpr Unread::Span kAllSeconds{0, UINT32_MAX};

}  // namespace

// A death is noticed only after `dead_after`, and that must not count against `retain_for`.
Second Readers::ring_seconds() const {
  const bool is_in_doubt = clock_.second() < doubted_through;
  const Duration kept_for = std::max(settings_.retain_for, is_in_doubt ? kDeadLegLingersFor : 0s);
  return SecondsIn(kept_for + settings_.dead_after) + Unread::kReadInTime;
}

void Readers::Doubt() { doubted_through = clock_.second() + SecondsIn(kDeadLegLingersFor + settings_.dead_after); }

void Readers::Load(Record record) {
  clock_.RunThrough(clock_.second());
  readers_[record.leg].record = std::move(record);
}

Readers::Reader& Readers::Open(Association leg, const std::string& backend) {
  Reader& reader = readers_[leg];
  reader.record.leg = leg;
  reader.record.backend = backend;
  return reader;
}

// The table lacks a reader that was in time, or that had only just become late.
Readers::Reader& Readers::Inherit(Association leg, const std::string& backend) {
  Reader& reader = Open(leg, backend);
  const Second now = clock_.second(), lately = now - std::min(now, 2 * Unread::kReadInTime);
  const Record& record = reader.record;
  reader.unread.Inherit({record.holds ? std::min(record.from, lately) : lately, now},
                        /*is_late=*/record.holds && record.from < lately);
  return reader;
}

void Readers::CloseUninherited() {
  for (auto& [leg, reader] : readers_) {
    if (reader.record.state == State::kOpen && reader.unread.is_empty()) Close(reader);
  }
}

void Readers::OnSent(Reader& reader, size_t bytes) {
  reader.unread.OnSent(clock_.second(), bytes);
  reader.is_final = false;
}

void Readers::SetEndHidden(Reader& reader, bool is_hidden) {
  const Second shows_before = clock_.second() + SecondsIn(kDeadLegLingersFor + settings_.dead_after);
  reader.hidden_before = is_hidden ? UINT32_MAX : std::min(reader.hidden_before, shows_before);
  if (!is_hidden) clock_.RunThrough(reader.hidden_before);
}

bool Readers::HasFinalWindow(Reader& reader) {
  if (reader.unread.is_empty()) return true;
  if (!reader.is_final) Ask(reader);
  return !reader.is_asked;
}

void Readers::Ask(Reader& reader) {
  if (std::exchange(reader.is_asked, true)) return;
  reader.is_final = true;
  reader.asks_behind.reset();
  reader.unread.BeginQuestion();
  asked_.push_back(reader.record.leg);
}

void Readers::Hold(Reader& reader, std::optional<Unread::Span> span) {
  Record& record = reader.record;
  const Unread::Span held = span.value_or(Unread::Span{});
  // A successor takes an open reader's span to reach to the present.
  if (record.holds != span.has_value() || record.from != held.from) changed_.insert(record.leg);
  record.holds = span.has_value();
  record.from = held.from;
  record.through = held.through;
}

void Readers::Close(Reader& reader) {
  Hold(reader, reader.unread.UnreadOrLate());
  reader = {std::move(reader.record)};
  reader.record.state = State::kClosed;
  reader.record.ended_in = clock_.second();
  changed_.insert(reader.record.leg);
  clock_.RunThrough(clock_.second());
}

void Readers::Lose(Reader& reader) {
  Close(reader);
  Hold(reader, kAllSeconds);
  reader.record.state = State::kLost;
  verdicts_.lost_readers.push_back(reader.record.leg);
}

void Readers::OnDeathOf(const std::string& backend) {
  for (auto& [leg, reader] : readers_) {
    if (reader.record.state == State::kClosed && reader.record.backend == backend) Lose(reader);
  }
}

void Readers::ForgetAll() {
  for (const auto& [leg, reader] : std::exchange(readers_, {})) changed_.insert(leg);
}

// A lost reader's hold must last until the gateway has swept its last block.
bool Readers::HasExpired(const Record& record) const {
  constexpr Second kSweptWithin = 60;
  const Second watched_for = record.state == State::kLost ? ring_seconds() + kSweptWithin
                             : record.holds               ? std::max(ring_seconds(), SecondsIn(kUnreadIsWatchedFor))
                                                          : ring_seconds();
  return clock_.second() > record.ended_in + watched_for;
}

void Readers::OnTick() {
  constexpr Second kIdleIsAskedEvery = 8;
  const Second now = clock_.second();
  for (auto each = readers_.begin(); each != readers_.end();) {
    auto& [leg, reader] = *each;
    if (reader.record.state == State::kOpen) {
      Hold(reader, now < reader.hidden_before ? kAllSeconds : reader.unread.Late(now, ring_seconds()));
      const bool is_due = !reader.unread.is_empty() && (now <= reader.unread.last_sent_in() + Unread::kReadInTime ||
                                                        (now + leg) % kIdleIsAskedEvery == 0);
      if (is_due) Ask(reader);
    } else if (HasExpired(reader.record)) {
      changed_.insert(leg);
      each = readers_.erase(each);
      continue;
    } else {
      clock_.RunThrough(now);
    }
    ++each;
  }
}

void Readers::Store() {
  for (; !changed_.empty() && !batch_.is_full(); changed_.erase(changed_.begin())) {
    const Association leg = *changed_.begin();
    const auto found = readers_.find(leg);
    const bool is_kept =
        found != readers_.end() && (found->second.record.holds || found->second.record.state != State::kOpen);
    is_kept ? batch_.Put(Kind::kReader, leg, found->second.record) : batch_.Delete(Kind::kReader, leg);
  }
}

// The gateway's loop answers the questions, so only some are open at a time.
Instant Readers::Step(Instant now) {
  constexpr Duration kLookAgain = 5ms;
  constexpr size_t kMostOpenQuestions = 256;
  if (asked_.empty() || now < look_at_) return asked_.empty() ? kNever : look_at_;
  look_at_ = now + kLookAgain;
  const auto is_answered = [&](Association leg) {
    const auto found = readers_.find(leg);
    if (found == readers_.end() || !found->second.is_asked) return true;
    Reader& reader = found->second;
    if (!reader.asks_behind) reader.asks_behind = batch_.last_commit();
    mailbox::frame::Inspected answer;
    const client::Status status =
        batch_.IsAccepted(*reader.asks_behind) ? batch_.Inspect(leg, answer) : client::Status::kTimedOut;
    if (status == client::Status::kOk) reader.unread.OnAnswer(clock_.second(), answer);
    reader.is_final &= answer.queued_bytes == 0;
    reader.is_asked = status == client::Status::kTimedOut;
    return !reader.is_asked;
  };
  const auto end = asked_.begin() + static_cast<ptrdiff_t>(std::min(asked_.size(), kMostOpenQuestions));
  asked_.erase(std::remove_if(asked_.begin(), end, is_answered), end);
  return look_at_;
}

std::vector<mailbox::Hold> Readers::holds() const {
  std::vector<mailbox::Hold> all;
  for (const auto& [leg, reader] : readers_) {
    const Record& record = reader.record;
    if (record.holds) all.push_back({leg, record.from, record.through, record.state == State::kLost});
  }
  return all;
}

bool Readers::HoldsCopiesOf(const std::string& backend) const {
  return std::ranges::any_of(
      readers_, [&](const auto& each) { return each.second.record.holds && each.second.record.backend == backend; });
}

std::optional<mailbox::BlockNotes> Readers::TakeVerdicts() {
  if (verdicts_.lost_readers.empty() && verdicts_.never_sent.empty()) return std::nullopt;
  return std::exchange(verdicts_, {});
}

}  // namespace hitless::proxy
