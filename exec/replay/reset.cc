#include "replay/reset.h"

#include <algorithm>

namespace hitless::exec {

Reset::Reset(Protocol protocol, const Transcript& transcript)
    : protocol_(protocol),
      is_from_node_(std::ranges::any_of(
          transcript.steps(),
          [](const exec::Step& step) { return step.effect == Move::Effect::kOpen && step.asker == Party::kProgram; })),
      owed_(transcript.open_resets()),
      last_acknowledgement_(transcript.last_reset_acknowledgement()),
      progress_{.round = Round::kFlush,
                .wait = Wait::kConfirmation,
                .probes_owed = transcript.open_probes(),
                .last_answer = transcript.last_probes_answer()},
      is_changed_(true) {}

bool Reset::Advance(std::span<Reset* const> node) {
  const auto round_of = [](const Reset* each) { return each->progress_.round; };
  std::vector<Reset*> last(node.begin(), node.end());
  if (last.empty()) return false;
  if (std::ranges::any_of(node, [](const Reset* each) { return each->failure_ && each->is_open(); })) {
    for (Reset* const each : node) each->OnOpenOneEnded();
    return false;
  }
  const Round round = round_of(std::ranges::min(last, {}, round_of));
  std::erase_if(last, [&](const Reset* each) { return round_of(each) != round; });
  Reset& first = *last.front();
  // A peer that sets the interface up anew has dropped its UE connections too (8.7.1.1).
  const bool is_flushed = round != Round::kFlush || first.progress_.wait == Wait::kOthers;
  if (node.size() == 1 && first.progress_.set_up_anew_at != 0 && is_flushed) {
    first.progress_.old_through = first.progress_.set_up_anew_at;
    first.progress_.is_deaf = false;
    first.Finish();
    return true;
  }
  if (std::ranges::any_of(last, [](const Reset* each) { return each->progress_.wait != Wait::kOthers; })) return false;
  // The proxy stores them one by one, so after a takeover some may be a round ahead.
  const bool has_leader =
      std::ranges::any_of(node, [&](const Reset* each) { return round_of(each) > round && each->progress_.leads; });
  for (Reset* const each : last) {
    if (round == Round::kProbe) each->progress_.leads = each == &first && !has_leader;
    const auto next = static_cast<Round>(static_cast<uint8_t>(round) + 1);
    round == Round::kMark ? each->Finish() : each->Enter(next, node.size() == 1);
  }
  return true;
}

void Reset::OnOpenOneEnded() {
  if (is_awaited() && !failure_) failure_ = "is of a radio node that has lost another association amid the Reset";
}

void Reset::Enter(Round round, bool is_alone) {
  progress_.round = round;
  Await(Wait::kOthers);
  if (round == (progress_.leads ? Round::kReset : Round::kResetOthers)) SendReset();
  if (round == Round::kProbe ? !is_alone : round == Round::kMark && !progress_.leads) SendProbe(Wait::kAnswer);
}

void Reset::Await(Wait wait) {
  progress_.wait = wait;
  watch_ = {};
  is_changed_ = true;
}

void Reset::SendReset() {
  ++owed_;
  progress_.has_reached = progress_.is_acknowledged = false;
  due_.push_back({ResetOfAll(protocol_), PayloadProtocolOfRan(protocol_)});
  Await(Wait::kAcknowledgement);
}

void Reset::SendProbe(Wait wait) {
  ++progress_.probes_owed;
  if (wait == Wait::kAnswer) progress_.has_reached = false;
  const bool may_be_deaf = wait == Wait::kAnswerAfterReset && protocol_ == Protocol::kNgap && !is_from_node_;
  due_.push_back({may_be_deaf ? UpdateOfNoAssociation() : UpdateOfNothing(protocol_, is_from_node_),
                  PayloadProtocolOfRan(protocol_)});
  Await(wait);
}

void Reset::Finish() {
  stage_ = progress_.is_deaf ? Stage::kIgnored : Stage::kDone;
  if (!progress_.is_deaf) void_through_ = progress_.old_through;
  Await(Wait::kOthers);
}

std::vector<Letter> Reset::TakeDue() {
  is_changed_ |= !due_.empty();
  return std::exchange(due_, {});
}

bool Reset::holds_replay() const {
  if (!is_awaited()) return false;
  const bool is_last = progress_.round >= (progress_.leads ? Round::kReset : Round::kMark);
  return is_from_node_ || !is_last || (!progress_.has_reached && progress_.wait != Wait::kOthers);
}

// A node that is paused or cut off is silent too. So the probe behind a Reset is overdue only when the node has spoken
// since, and has then had its time.
Instant Reset::Step(Instant now, bool is_held_up, Inspection inspect, Transcript& transcript) {
  if (!is_awaited() || progress_.wait == Wait::kOthers || has_due()) return kNever;
  if (!progress_.has_reached) {
    const Instant next = Inspect(now, inspect);
    if (!progress_.has_reached) return next;
    if (progress_.wait == Wait::kConfirmation) return Await(Wait::kOthers), now;
  }
  if (progress_.wait == Wait::kAnswerAfterReset && !watch_.has_spoken) return kNever;
  const bool is_brief = progress_.wait == Wait::kLateAcknowledgement ||
                        (progress_.wait == Wait::kAcknowledgement && progress_.is_acknowledged);
  const Instant deadline = now + (progress_.wait == Wait::kAnswer ? kProbeAnsweredWithin
                                  : is_brief                      ? kAcknowledgedAfterProbeWithin
                                                                  : kAcknowledgedWithin);
  watch_.deadline = is_held_up ? deadline : std::min(watch_.deadline, deadline);
  if (now < watch_.deadline) return watch_.deadline;
  OnOverdue(transcript);
  return now;
}

// The first answer may be to a question that was left open before the last send.
Instant Reset::Inspect(Instant now, Inspection inspect) {
  constexpr Duration kAnsweredWithin = 1ms, kLongestPause = 50ms;
  if (now < watch_.next_inspection) return watch_.next_inspection;
  const std::optional<bool> is_confirmed = inspect();
  if (!is_confirmed) return watch_.next_inspection = now + kAnsweredWithin * (1 + std::min(watch_.polls++, 50U));
  watch_.polls = 0;
  progress_.has_reached = watch_.inspections != 0 && *is_confirmed;
  is_changed_ |= progress_.has_reached;
  return watch_.next_inspection = now + std::min<Duration>(watch_.inspections++ * 5ms, kLongestPause);
}

void Reset::OnOverdue(Transcript& transcript) {
  switch (progress_.wait) {
    case Wait::kAcknowledgement:
      if (is_from_node_ && !progress_.is_acknowledged) {
        failure_ = "has not acknowledged the Reset";
        return;
      }
      if (!progress_.is_acknowledged) progress_.old_through = progress_.newest;
      return SendProbe(Wait::kAnswerAfterReset);
    case Wait::kLateAcknowledgement:  // The node has read every Reset, and will acknowledge no more of them.
      transcript.ForgetOpenResets();
      progress_.is_deaf = !progress_.is_acknowledged;
      if (progress_.is_acknowledged) owed_ = 0;
      break;
    default:
      failure_ = "has not answered the Configuration Update that goes with a Reset";
      return;
  }
  Await(Wait::kOthers);
}

void Reset::OnArrival(ByteView payload, uint64_t tsn) {
  if (IsFedBack(tsn) || (stage_ == Stage::kDone && owed_ == 0 && progress_.probes_owed == 0)) return;
  if (is_awaited() && tsn > progress_.newest) {
    progress_.newest = tsn;
    watch_.has_spoken = true;
  }
  const Move move = Classify(protocol_, payload);
  if (move.kind == Move::Kind::kResetAcknowledge && tsn > last_acknowledgement_) OnAcknowledgement(tsn);
  if (progress_.probes_owed != 0 && tsn > progress_.last_answer && AnswersUpdate(move)) OnAnswer(tsn);
  if (move.kind != Move::Kind::kRequest || move.effect != Move::Effect::kOpen || stage_ == Stage::kDone) return;
  progress_.set_up_anew_at = std::max(progress_.set_up_anew_at, tsn);
  is_changed_ = true;
  if (is_awaited() || tsn <= progress_.old_through) return;
  stage_ = Stage::kDone;
  void_through_ = tsn;
  ForgetUes();
}

void Reset::OnAcknowledgement(uint64_t tsn) {
  if (owed_ == 0 && !is_awaited()) return;  // It is the program's.
  is_changed_ = true;
  last_acknowledgement_ = tsn;
  owed_ -= owed_ != 0 ? 1 : 0;
  if (stage_ == Stage::kDone) return;
  progress_.is_acknowledged = true;
  progress_.old_through = std::max(progress_.old_through, tsn);
  if (owed_ != 0) return;
  progress_.is_deaf = false;
  if (is_awaited()) {
    if (progress_.wait != Wait::kConfirmation && progress_.wait != Wait::kAnswer) Await(Wait::kOthers);
    return;
  }
  // The node has ended connections that the program still has, and only the association's end tells it so.
  if (!opened_.empty() || !listed_.empty())
    failure_ = "has acknowledged the Reset only after it was taken to ignore it";
  ForgetUes();
  Finish();
}

void Reset::OnAnswer(uint64_t tsn) {
  is_changed_ = true;
  progress_.last_answer = tsn;
  if (--progress_.probes_owed != 0 || !is_awaited()) return;
  const bool is_after_reset = progress_.wait == Wait::kAnswerAfterReset;
  if (!is_after_reset && progress_.wait != Wait::kAnswer) return;
  if (!is_after_reset || !progress_.is_acknowledged) progress_.old_through = std::max(progress_.old_through, tsn);
  Await(is_after_reset ? Wait::kLateAcknowledgement : Wait::kOthers);
}

bool Reset::IsUndecided(ByteView payload, uint64_t tsn) const {
  return tsn > progress_.old_through && IsOfAwaitedUe(payload);
}

bool Reset::IsOfAwaitedUe(ByteView payload) const {
  return is_awaited() && UeConnectionOf(protocol_, payload).role != UeConnection::Role::kNone;
}

bool Reset::IsOurs(ByteView payload, uint64_t tsn) const {
  if (IsFedBack(tsn) || tsn > std::max(last_acknowledgement_, progress_.last_answer)) return false;
  const Move move = Classify(protocol_, payload);
  if (move.kind == Move::Kind::kResetAcknowledge) return tsn <= last_acknowledgement_;
  return tsn <= progress_.last_answer && AnswersUpdate(move);
}

bool Reset::Withholds(ByteView payload, uint64_t tsn) const { return IsOfAwaitedUe(payload) || IsOurs(payload, tsn); }

Reset::Fate Reset::Judge(Bytes& payload, uint16_t stream, uint64_t tsn) {
  if (IsOurs(payload, tsn)) return Fate::kOurs;
  if (tsn > void_through_) return Fate::kDelivered;
  const UeConnection connection = UeConnectionOf(protocol_, payload);
  if (connection.role != UeConnection::Role::kNone) {
    if (IsFedBack(tsn)) return Fate::kRefused;
    return is_ignored() && AdmitsThoughIgnored(connection, stream, tsn) ? Fate::kDelivered : Fate::kVoid;
  }
  // The peer's own Reset needs the program's answer, but may list old identifiers.
  const bool is_old = !is_ignored() && !IsFedBack(tsn);
  if (is_old && Classify(protocol_, payload).kind == Move::Kind::kReset) payload = ResetOfAll(protocol_);
  return Fate::kDelivered;
}

void Reset::ForgetUes() {
  listed_.clear();
  opened_.clear();
}

bool Reset::AdmitsThoughIgnored(const UeConnection& connection, uint16_t stream, uint64_t tsn) {
  using enum UeConnection::Role;
  if (connection.role == kOpens && tsn <= progress_.old_through) return false;
  constexpr size_t kMostUes = 1 << 20, kLongestId = 5;
  if (connection.nodes_id.size() > kLongestId) return false;
  const Bytes id(connection.nodes_id.begin(), connection.nodes_id.end());
  const bool is_listed = std::ranges::binary_search(listed_, id), is_open = is_listed || opened_.contains(id);
  if (connection.role == kEnds && is_listed) {
    listed_.erase(std::ranges::lower_bound(listed_, id));
    is_changed_ = true;
  } else if (connection.role == (is_open ? kEnds : kOpens)) {
    is_open ? void(opened_.erase(id)) : void(opened_.insert(id));
    ue_change_ = {id, !is_open};
    if (opened_.size() > kMostUes) failure_ = "has ignored a Reset, and has too many UEs to be followed";
  }
  if (is_open || connection.role == kOpens) return true;
  if (connection.role != kUses) return false;  // A complaint may be about a release of ours.
  if (std::optional<Bytes> release = ReleaseOf(protocol_, connection)) {
    due_.push_back({*std::move(release), PayloadProtocolOfRan(protocol_), stream});
    is_changed_ = true;
  }
  return false;
}

}  // namespace hitless::exec
