#include "replay/transcript.h"

#include <algorithm>

#include "replay/ran.h"

namespace hitless::exec {
namespace {

using Keys = std::vector<uint32_t>;

// Beyond so many destinations, one key stands for the rest until the session ends.
constexpr size_t kMostDoubted = 16;
constexpr uint32_t kOtherDestinations = UINT32_MAX;
// Of states, the oldest is forgotten, and one for many keys is not kept. They must leave room for the steps.
constexpr size_t kMostAnnounced = 32, kMostKeysAnnounced = 4;
constexpr size_t kMostBlamed = 4, kMostLapsed = 16;
constexpr size_t kMaxSizeUnmarked = Transcript::kMaxSize - ReadMark::kSpanSize;

bool Covers(const Keys& wide, const Keys& narrow) {
  return wide.empty() || (!narrow.empty() && std::ranges::includes(wide, narrow));
}

bool Overlap(const Keys& one, const Keys& other) {
  return one.empty() || other.empty() || std::ranges::find_first_of(one, other) != one.end();
}

bool Undoes(Move::Effect effect) { return effect == Move::Effect::kClose || effect == Move::Effect::kUnset; }

bool IsOpenRequest(const Step& step) {
  return !step.answered && step.asker == Party::kPeer && step.effect != Move::Effect::kOpen && !step.from_peer.empty();
}

bool IsOpenOpposite(const Step& step, Party asker, const Move& move) {
  return !step.answered && step.asker == asker && step.topic == move.topic &&
         Undoes(step.effect) != Undoes(move.effect) && Overlap(step.keys, move.keys);
}

Step StepOf(Party asker, const Move& move) {
  return {asker, false, move.effect, move.procedure, move.topic, move.keys};
}

Keys RoutingKeysOf(Protocol protocol, const Step& step) {
  if (protocol != Protocol::kM3ua || step.asker != Party::kPeer || step.from_peer.empty()) return {};
  return RoutingKeysIn(step.from_peer.front().payload);
}

}  // namespace

Transcript Transcript::Restore(ByteView saved) {
  Transcript transcript;
  if (saved.empty()) return transcript;
  Decoder decoder(saved);
  decoder(transcript);
  const size_t marked = transcript.read_mark_.spans.size() * ReadMark::kSpanSize;
  if (decoder.ok() && EncodedSize(transcript) - marked <= kMaxSizeUnmarked) return transcript;
  Transcript unreadable;
  unreadable.overflowed_ = true;
  return unreadable;
}

Bytes Transcript::Save() const {
  Bytes saved;
  if (overflowed_ || !steps_.empty() || parting_ != Parting{} || lacks_writes_ || answers_read_through_ != 0 ||
      !blamed_.empty() || !lapsed_.empty() || link_ != Link::kOnly || dialled_ != 0 || read_mark_ != ReadMark{} ||
      !forwarded_.empty() || protocol_ == Protocol::kUnreplayable) {
    Encoder{saved}(*this);
  }
  return saved;
}

bool Transcript::HasSession() const {
  const auto is_being_opened = [](const Step& step) { return step.effect == Move::Effect::kOpen && !step.answered; };
  return std::ranges::any_of(steps_, &Step::answered) && std::ranges::none_of(steps_, is_being_opened);
}

bool Transcript::TakeMarksOf(const Transcript& other) {
  const std::pair before(link_, dialled_);
  link_ = other.link_;
  if (other.dialled_ != 0) dialled_ = other.dialled_;
  return before != std::pair(link_, dialled_);
}

// 3GPP TS 38.413, 8.7.2: the first update on a node's further association names that node.
ByteView Transcript::RadioNode() const {
  for (const Step& step : steps_) {
    if (!IsRan(protocol_) || step.asker != Party::kPeer || !step.answered || step.from_peer.empty()) continue;
    if (const ByteView node = RanNodeOf(protocol_, step.from_peer.front().payload); !node.empty()) return node;
  }
  return {};
}

bool Transcript::TakeSessionOf(const Transcript& opener) {
  if (opens_session() || RadioNode().empty() || !std::ranges::equal(RadioNode(), opener.RadioNode())) return false;
  Transcript joined = *this;
  std::ranges::copy_if(opener.steps_, std::inserter(joined.steps_, joined.steps_.begin()), &Step::answered);
  joined.standing_.Join(opener.standing_);
  if (EncodedSize(joined) > kMaxSizeUnmarked) return false;
  *this = std::move(joined);
  return true;
}

bool Transcript::Heeds(Protocol protocol, ByteView payload) {
  return Classify(protocol, payload).kind != Move::Kind::kOther || IsUpdateOfNothing(protocol, payload) ||
         !ReadinessIn(protocol, payload).empty();
}

Transcript::Observation Transcript::Observe(Protocol protocol, Party from, ByteView payload, uint32_t payload_protocol,
                                            uint16_t stream, uint64_t moment) {
  using enum Move::Kind;
  if (protocol == Protocol::kUnreplayable && protocol_ == Protocol::kNone) {
    protocol_ = protocol;
    return {.has_changed = true};
  }
  const Move move = Classify(protocol, payload);
  if (move.kind == kReset && from == Party::kProgram) {
    ++open_resets_;
    if (std::ranges::equal(payload, ResetOfAll(protocol))) later_.counts_on_reset = false;
    return {.has_changed = true};
  }
  if (from == Party::kProgram && IsUpdateOfNothing(protocol, payload)) {
    ++later_.open_probes;
    Fit();
    return {.has_changed = true};
  }
  const bool tells_readiness = from == Party::kProgram && OnReadiness(protocol, payload);
  if (tells_readiness) Fit();
  if (move.kind == kOther || move.kind == kReset || move.kind == kResetAcknowledge)
    return {.has_changed = tells_readiness};
  if (from == Party::kPeer && move.kind == kDoubt) return {.has_changed = ForgetOverridden(steps_, move)};
  protocol_ = protocol;
  const bool tells_standing = from == Party::kProgram && standing_.OnTold(protocol, move, payload);
  const bool has_taken = Take(from, move, {{payload.begin(), payload.end()}, payload_protocol, stream}, moment);
  if (has_taken || tells_standing) Fit();
  // An error may have been about something else than the request that it is taken to reject.
  const bool is_whole = move.kind == kAnnouncement ? Holds(payload) : move.procedure != Move::kAnyProcedure;
  return {.has_changed = has_taken || tells_standing || tells_readiness,
          .is_taken = has_taken && is_whole && !overflowed_};
}

bool Transcript::Take(Party from, const Move& move, Letter letter, uint64_t moment) {
  const Party other = from == Party::kPeer ? Party::kProgram : Party::kPeer;
  return move.kind == Move::Kind::kRequest      ? OnRequest(from, move, std::move(letter))
         : move.kind == Move::Kind::kAcceptance ? OnAcceptance(other, move, std::move(letter), moment)
         : move.kind == Move::Kind::kRejection  ? OnRejection(other, move)
         : from == Party::kPeer                 ? OnAnnouncement(move, std::move(letter))
         : move.state != 0                      ? OnState({move.keys, move.state})
                                                : OnDestinations(move);
}

void Transcript::NoteTsn(ByteView payload, uint64_t tsn) {
  if (steps_.empty() || !IsOpenRequest(steps_.back())) return;
  if (!std::ranges::equal(steps_.back().from_peer.front().payload, payload)) return;
  steps_.back().mark = tsn;
  if (EncodedSize(*this) > kMaxSizeUnmarked) steps_.back().mark = 0;
}

std::vector<OpenRequest> Transcript::OpenRequests() const {
  std::vector<OpenRequest> requests;
  for (const Step& step : steps_) {
    if (IsOpenRequest(step) && step.mark != 0) requests.push_back({step.mark, step.from_peer.front()});
  }
  return requests;
}

std::vector<Transcript::Mark> Transcript::Marks() const {
  std::vector<Mark> marks;
  for (size_t index = 0; index < steps_.size(); ++index) {
    if (steps_[index].mark != 0) marks.push_back({static_cast<uint16_t>(index), steps_[index].mark});
  }
  return marks;
}

void Transcript::SetMarks(std::span<const Mark> marks) {
  for (const Mark& mark : marks) {
    if (mark.step < steps_.size()) steps_[mark.step].mark = mark.value;
  }
}

bool Transcript::OnWithheld(ByteView payload, bool keeps_state) {
  if (!standing_.OnWithheld(protocol_, payload, keeps_state)) return false;
  Fit();
  return true;
}

bool Transcript::Holds(ByteView payload) const {
  const auto is_it = [&](const Letter& letter) { return std::ranges::equal(letter.payload, payload); };
  return !overflowed_ &&
         std::ranges::any_of(steps_, [&](const Step& step) { return std::ranges::any_of(step.from_peer, is_it); });
}

// What only improves a replay goes first. Next goes what the latest request will replace, unless it is rejected.
void Transcript::Fit() {
  const auto is_too_large = [&] { return EncodedSize(*this) > kMaxSizeUnmarked; };
  if (!is_too_large()) return;
  blamed_.clear();
  if (is_too_large()) lapsed_.clear();
  if (is_too_large()) seniorities_.clear();
  if (is_too_large() && IsRan(protocol_) && !steps_.empty() && !steps_.back().answered) {
    const Step open = steps_.back();
    later_.lacks_replaced |= std::erase_if(steps_, [&](const Step& each) {
                               const bool is_amended = each.effect == open.effect && each.asker == open.asker &&
                                                       Covers(open.keys, each.keys);
                               return each.answered && (open.effect == Move::Effect::kOpen || is_amended);
                             }) != 0;
  }
  if (is_too_large()) Overflow();
}

void Transcript::Overflow() {
  steps_.clear();
  grants_.clear();
  later_.lacks_replaced = false;
  overflowed_ = true;
}

bool Transcript::CountOnReset() {
  if (std::exchange(later_.counts_on_reset, true)) return false;
  Fit();
  return true;
}

bool Transcript::OnArrival(ByteView payload, uint64_t tsn) {
  if (later_.open_probes != 0 && tsn > later_.last_probes_answer && AnswersUpdate(Classify(protocol_, payload))) {
    --later_.open_probes;
    later_.last_probes_answer = tsn;
    return true;
  }
  if (open_resets_ == 0 || tsn <= last_reset_acknowledgement_) return false;
  if (Classify(protocol_, payload).kind != Move::Kind::kResetAcknowledge) return false;
  --open_resets_;
  last_reset_acknowledgement_ = tsn;
  return true;
}

bool Transcript::OnRequest(Party asker, const Move& move, Letter letter) {
  Step step = StepOf(asker, move);
  if (asker == Party::kProgram && !move.habitual) return false;
  // A successor would not ask for this again, so it counts from now on, whatever the answer.
  if (asker == Party::kProgram && Undoes(move.effect)) {
    Apply(std::move(step));
    return true;
  }
  if (asker == Party::kProgram) step.mark = GistOf(protocol_, letter.payload);
  const auto is_repeated = [&](const Step& earlier) {
    return !earlier.answered && earlier.asker == asker && earlier.procedure == step.procedure &&
           earlier.keys == step.keys &&
           (asker == Party::kProgram ? earlier.mark == step.mark || earlier.mark == 0
                                     : earlier.from_peer.front() == letter);
  };
  // A request that follows its opposite is no repeat of the one before that.
  const auto opposite =
      std::find_if(steps_.rbegin(), steps_.rend(), [&](const Step& each) { return IsOpenOpposite(each, asker, move); });
  steps_.erase(std::remove_if(opposite.base(), steps_.end(), is_repeated), steps_.end());
  std::erase_if(blamed_, is_repeated);
  if (asker == Party::kPeer) step.from_peer.push_back(std::move(letter));
  steps_.push_back(std::move(step));
  return true;
}

bool Transcript::OnAcceptance(Party asker, const Move& move, Letter letter, uint64_t moment) {
  // Requests are answered in their order. So this answers a repeat, and not the request behind the opposite.
  const auto is_asked = [&](const Step& each) {
    return !each.answered && each.asker == asker && each.procedure == move.procedure;
  };
  const auto asked = std::ranges::find_if(steps_, is_asked);
  if (asked != steps_.end() &&
      std::any_of(steps_.begin(), asked, [&](const Step& each) { return IsOpenOpposite(each, asker, move); }))
    return false;
  // A Setup replaces all configuration (TS 38.413, 8.7.1.1), also that of an earlier update which has had no answer.
  if (asked != steps_.end() && IsRan(protocol_) && move.effect == Move::Effect::kOpen)
    steps_.erase(std::remove_if(steps_.begin(), asked, IsOpenRequest), asked);
  std::optional<Step> step = TakeUnanswered(asker, move);
  if (!step && !Undoes(move.effect)) return false;
  if (!step) step = StepOf(asker, move);  // RFC 4666, 4.3.4: the other side may end a state unasked.
  if (step->keys.empty() || move.refuses_others) step->keys = move.keys;
  KeepGrants(*step, letter.payload);
  KeepSeniorities(*step, moment);
  if (asker == Party::kProgram && !Undoes(move.effect)) step->from_peer.push_back(std::move(letter));
  step->answered = true;
  if (asker == Party::kPeer) step->mark = 0;
  if (asker == Party::kPeer) step->effect == Move::Effect::kSet ? ReviveLapsed(*step) : KeepLapsed(*step);
  if (asker == Party::kPeer && step->effect == Move::Effect::kUnset) ForgetDeregistered(*step);
  Apply(*std::move(step));
  later_.lacks_replaced &= !std::ranges::all_of(steps_, &Step::answered);
  return true;
}

// Another ASP may be given such a context next, so no replay may name it any more.
void Transcript::ForgetDeregistered(const Step& next) {
  Keys contexts;
  for (const Step& each : steps_) {
    for (const Grant& grant : each.topic == next.topic && each.answered ? GrantsOf(each) : std::vector<Grant>()) {
      if (std::ranges::binary_search(next.keys, grant.context)) contexts.push_back(grant.context);
    }
  }
  const auto is_gone = [&](uint32_t context) { return std::ranges::count(contexts, context) != 0; };
  for (Step& each : std::exchange(steps_, {})) {
    Keys identifiers;
    for (const Grant& grant : GrantsOf(each)) {
      if (is_gone(grant.context)) identifiers.push_back(grant.key);
    }
    if (each.answered && each.asker == Party::kPeer && std::erase_if(each.keys, is_gone) != 0) {
      if (each.keys.empty()) continue;
      for (Letter& request : each.from_peer) request.payload = RequestWithout(contexts, identifiers, request.payload);
    }
    steps_.push_back(std::move(each));
  }
}

// By RFC 4666, 4.3.4, the end of an ASP's session ends its registrations. But osmo-stp keeps them.
void Transcript::KeepLapsed(const Step& next) {
  if (next.effect == Move::Effect::kUnset) {
    std::erase_if(lapsed_, [&](const Step& each) { return each.topic == next.topic && Overlap(each.keys, next.keys); });
    return;
  }
  for (const Step& each : steps_) {
    if (each.answered && !RoutingKeysOf(protocol_, each).empty()) lapsed_.push_back(each);
    if (lapsed_.size() > kMostLapsed) lapsed_.erase(lapsed_.begin());
  }
}

// A program shows that it has kept one by letting the ASP become active for it, unregistered.
void Transcript::ReviveLapsed(const Step& next) {
  if (lapsed_.empty()) return;
  const uint8_t registration = lapsed_.front().topic;
  if (next.keys.empty() && std::ranges::count(steps_, registration, &Step::topic) != 0) return;
  for (Step& each : std::exchange(lapsed_, {})) {
    if (!Overlap(each.keys, next.keys)) {
      lapsed_.push_back(std::move(each));
    } else if (next.topic != registration) {
      Apply(std::move(each));
    }
  }
}

void Transcript::KeepSeniorities(const Step& step, uint64_t moment) {
  const std::vector<Grant> grants = GrantsOf(step);
  if (grants.empty()) return;
  std::erase_if(seniorities_, [&](const Seniority& earlier) {
    const auto has_it = [&](const Step& each) {
      return each.topic == step.topic && std::ranges::binary_search(each.keys, earlier.context);
    };
    return std::ranges::none_of(steps_, has_it) && std::ranges::none_of(lapsed_, has_it);
  });
  for (const Grant& grant : grants) {
    if (std::ranges::count(seniorities_, grant.context, &Seniority::context) == 0)
      seniorities_.push_back({grant.context, PointCodeOf(grant.key, step.from_peer.front().payload), moment});
  }
}

void Transcript::KeepGrants(const Step& step, ByteView answer) {
  if (RoutingKeysOf(protocol_, step).size() < 2) return;
  std::erase_if(grants_, [&](const Grant& earlier) {
    const auto has_it = [&](const Step& each) { return std::ranges::binary_search(each.keys, earlier.context); };
    return has_it(step) || (std::ranges::none_of(steps_, has_it) && std::ranges::none_of(lapsed_, has_it));
  });
  std::ranges::copy(GrantsIn(answer), std::back_inserter(grants_));
}

std::vector<Grant> Transcript::GrantsOf(const Step& step) const {
  const Keys asked = RoutingKeysOf(protocol_, step);
  if (asked.size() == 1 && step.keys.size() == 1) return {{asked.front(), step.keys.front()}};
  std::vector<Grant> grants;
  std::ranges::copy_if(grants_, std::back_inserter(grants), [&](const Grant& grant) {
    return std::ranges::count(asked, grant.key) != 0 && std::ranges::binary_search(step.keys, grant.context);
  });
  return grants;
}

// M3UA's Error may be about any message (RFC 4666, 3.8.1). An acceptance that undoes something needs no request.
// So may an Error Indication. A Setup that it has met is made again, but an update would be lost, and has a Failure of
// its own (TS 38.413, 10.3.4).
bool Transcript::OnRejection(Party asker, const Move& move) {
  if (IsRan(protocol_) && move.procedure == Move::kAnyProcedure) {
    const auto is_open_setup = [&](const Step& each) {
      return !each.answered && each.asker == asker && each.effect == Move::Effect::kOpen;
    };
    const auto setup = std::ranges::find_if(steps_, is_open_setup);
    if (setup == steps_.end()) return false;
    std::rotate(std::ranges::find(steps_, false, &Step::answered), setup, setup + 1);
  }
  std::optional<Step> step = TakeUnanswered(asker, move);
  if (!step) return false;
  if (later_.lacks_replaced) Overflow();
  if (move.procedure == Move::kAnyProcedure && !Undoes(step->effect)) blamed_.insert(blamed_.begin(), *std::move(step));
  if (blamed_.size() > kMostBlamed) blamed_.pop_back();
  return true;
}

// A program that has asked for a state may wait to be told that it is in it.
bool Transcript::OnAnnouncement(const Move& move, Letter letter) {
  const auto is_programs = [](const Step& each) { return each.answered && each.asker == Party::kProgram; };
  const auto step = std::find_if(steps_.rbegin(), steps_.rend(), is_programs);
  if (step == steps_.rend()) return false;
  ForgetOverridden({&*step, 1}, move);
  if (step->from_peer.size() > 2) return false;
  step->from_peer.push_back(std::move(letter));
  return true;
}

bool Transcript::ForgetOverridden(std::span<Step> steps, const Move& news) const {
  const auto is_overridden = [&](const Letter& letter) {
    const Move kept = Classify(protocol_, letter.payload);
    const bool is_alike = kept.procedure == news.procedure || (kept.reassures && news.kind == Move::Kind::kDoubt);
    return kept.kind == Move::Kind::kAnnouncement && is_alike && Overlap(kept.keys, news.keys);
  };
  size_t forgotten = 0;
  for (Step& step : steps) forgotten += std::erase_if(step.from_peer, is_overridden);
  return forgotten != 0;
}

bool Transcript::OnDestinations(const Move& move) {
  const size_t before = doubted_.size();
  for (const uint32_t destination : move.keys.empty() && !move.reassures ? Keys{kOtherDestinations} : move.keys) {
    const auto has = [&](uint32_t key) { return std::ranges::count(doubted_, key) != 0; };
    if (move.reassures) {
      std::erase(doubted_, destination);
    } else if (!has(destination) && !has(kOtherDestinations)) {
      doubted_.push_back(doubted_.size() < kMostDoubted ? destination : kOtherDestinations);
    }
  }
  return doubted_.size() != before;
}

bool Transcript::OnState(Announced state) {
  if (state.keys.size() > kMostKeysAnnounced) return false;
  std::erase_if(announced_, [&](const Announced& each) { return each.keys == state.keys; });
  if (announced_.size() >= kMostAnnounced) announced_.erase(announced_.begin());
  announced_.push_back(std::move(state));
  return true;
}

bool Transcript::OnReadiness(Protocol protocol, ByteView payload) {
  bool has_any = false;
  for (Announced& state : ReadinessIn(protocol, payload)) has_any |= OnState(std::move(state));
  return has_any;
}

// The oldest with any of the answer's keys, or else the oldest.
std::optional<Step> Transcript::TakeUnanswered(Party asker, const Move& answer) {
  const auto take = [&](std::vector<Step>& steps, const Keys& keys) -> std::optional<Step> {
    const auto found = std::ranges::find_if(steps, [&](const Step& step) {
      return !step.answered && step.asker == asker && Overlap(step.keys, keys) &&
             (step.procedure == answer.procedure || answer.procedure == Move::kAnyProcedure);
    });
    if (found == steps.end()) return std::nullopt;
    Step step = std::move(*found);
    steps.erase(found);
    return step;
  };
  std::optional<Step> step = take(steps_, answer.keys);
  if (!step && answer.kind == Move::Kind::kAcceptance) step = take(blamed_, answer.keys);
  return step ? step : take(steps_, {});
}

void Transcript::Apply(Step step) {
  const bool whole_session = step.effect == Move::Effect::kOpen || step.effect == Move::Effect::kClose;
  // A party that has opened no session of its own takes part in the other's.
  const bool is_shared = std::ranges::none_of(
      steps_, [&](const Step& each) { return each.asker != step.asker && each.effect == Move::Effect::kOpen; });
  const auto is_touched = [&](const Step& earlier) {
    if (!earlier.answered) return false;
    if (whole_session) return is_shared || earlier.asker == step.asker;
    const bool amends =
        earlier.asker == step.asker && earlier.effect != Move::Effect::kOpen && earlier.topic == step.topic;
    return amends && Overlap(step.keys, earlier.keys);
  };
  // A step that repeats the last word on its keys takes its place, since later ones may rest on that.
  const auto last = std::find_if(steps_.rbegin(), steps_.rend(), is_touched);
  if (last != steps_.rend() && step.effect == Move::Effect::kSet && last->effect == step.effect && !step.keys.empty() &&
      last->keys == step.keys) {
    *last = std::move(step);
    return;
  }
  // If only a part of an earlier step is undone, both are replayed. Without the peer's words that cannot be done.
  const bool replayable = !step.from_peer.empty();
  std::erase_if(steps_, [&](const Step& earlier) {
    return is_touched(earlier) && (whole_session || !replayable || Covers(step.keys, earlier.keys));
  });
  if (whole_session) overflowed_ = false;
  if (whole_session) open_resets_ = 0;
  if (step.effect == Move::Effect::kClose) {
    doubted_.clear();
    blamed_.clear();
    announced_.clear();
  }
  if (Undoes(step.effect) && std::ranges::none_of(steps_, is_touched)) return;
  steps_.insert(std::ranges::find(steps_, false, &Step::answered), std::move(step));
}

}  // namespace hitless::exec
