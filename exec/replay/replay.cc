#include "replay/replay.h"

#include <algorithm>
#include <set>

#include "replay/ran.h"

namespace hitless::exec {

Replay::Replay(const Transcript& transcript, uint64_t first_owed)
    : protocol_(transcript.protocol()),
      introduction_(transcript.standing().checksum()),
      peer_doubts_(transcript.leaves_doubts()),
      told_(transcript.announced()) {
  for (const Step& step : transcript.steps()) {
    Pending& pending = left_.emplace_back(Pending{step});
    if (step.asker == Party::kPeer && step.mark > first_owed) {
      pending.from_peer.clear();
      continue;
    }
    if (const std::vector<Grant> grants = transcript.GrantsOf(step); !grants.empty()) {
      pending.registers = true;
      Bytes& request = pending.from_peer.front().payload;
      pending.as_asked = std::exchange(request, RequestFor(grants, request));
    }
  }
  // Not even a Reset ends an overload, and the new program would never do so.
  if (IsRan(protocol_) && std::ranges::count(told_, Move::kOverloaded, &Announced::state) != 0)
    news_.push_back({{}, {OverloadStop(protocol_), PayloadProtocolOfRan(protocol_)}});
  PutRegistrationsFirst();
  Advance();
}

// osmo-stp activates a context only when its ASP turns active, or if it has kept that context from an earlier session.
// The order stays unless the ASP has only registered and activated, and has activated all that it has registered.
void Replay::PutRegistrationsFirst() {
  const auto sets = [](const Pending& each) {
    return each.asker == Party::kPeer && each.answered && each.effect == Move::Effect::kSet && !each.keys.empty();
  };
  const auto first = std::ranges::find_if(left_, sets);
  const std::span steps(first, std::find_if_not(first, left_.end(), sets));
  std::set<uint32_t> registered, activated;
  for (const Pending& each : steps)
    (each.registers ? registered : activated).insert(each.keys.begin(), each.keys.end());
  if (std::ranges::includes(activated, registered))
    std::stable_partition(steps.begin(), steps.end(), [](const Pending& each) { return each.registers; });
}

std::vector<uint32_t> Replay::ContextsDue() const {
  return awaits_answer_ && !due_.empty() && left_.front().registers ? left_.front().keys : std::vector<uint32_t>();
}

bool Replay::HasYetToRegister(uint32_t context) const {
  return std::ranges::any_of(
      left_, [&](const Pending& each) { return each.registers && std::ranges::binary_search(each.keys, context); });
}

bool Replay::HasYetToUnset(uint8_t topic, uint32_t key) const {
  return std::ranges::any_of(left_, [&](const Step& each) {
    return each.effect == Move::Effect::kUnset && each.topic == topic && std::ranges::binary_search(each.keys, key);
  });
}

bool Replay::MustFollow(const Replay& other) const {
  if (!awaits_answer_ || due_.empty() || left_.front().effect != Move::Effect::kSet) return false;
  const Step& due = left_.front();
  const auto stays_set = [&](uint32_t key) {
    return (due.keys.empty() || std::ranges::binary_search(due.keys, key)) && !HasYetToUnset(due.topic, key);
  };
  return std::ranges::any_of(other.left_, [&](const Step& each) {
    return each.effect == Move::Effect::kUnset && each.topic == due.topic && std::ranges::any_of(each.keys, stays_set);
  });
}

void Replay::Advance() {
  while (!awaits_answer_ && !left_.empty() && left_.front().asker == Party::kPeer) {
    const Step& step = left_.front();
    due_.insert(due_.end(), step.from_peer.begin(), step.from_peer.end());
    // If the predecessor died before it had answered, the peer still waits, and must get this program's answer.
    awaits_answer_ = step.answered;
    if (!awaits_answer_) left_.erase(left_.begin());
    if (!awaits_answer_) quiet_ = false;
  }
}

Replay::Treatment Replay::OnWritten(ByteView payload, uint32_t payload_protocol, uint16_t stream) {
  if (done() && !quiet_ && news_.empty()) return Treatment::kPass;
  if (quiet_ && watchdog_answer_ && IsWatchdogRequest(payload)) return OnWatchdog(payload);
  const Move move = Classify(protocol_, payload);
  peer_doubts_ |= move.kind == Move::Kind::kDoubt;
  if (move.kind == Move::Kind::kAnnouncement)
    return OnAnnouncement(move, {{payload.begin(), payload.end()}, payload_protocol, stream});
  const bool is_answer = move.kind == Move::Kind::kAcceptance || move.kind == Move::Kind::kRejection;
  if ((move.kind != Move::Kind::kRequest && !is_answer) || done()) return Treatment::kPass;
  is_of_relay_ |= protocol_ == Protocol::kDiameter && IsOfRelay(payload);
  const Treatment treatment = move.kind == Move::Kind::kRequest ? OnRequest(move, payload) : OnAnswer(move);
  Advance();
  const uint32_t introduction = ChecksumOf(NamesIn(protocol_, payload));
  const bool has_changed = introduction != 0 && introduction_ != 0 && introduction != introduction_;
  if (treatment != Treatment::kSwallow) return treatment;
  if (is_answer) CorrectReadiness(payload);
  return has_changed ? Treatment::kChanged : treatment;
}

// A core that is about to go may tell its radio nodes to send it no more UEs, and that outlives it.
void Replay::CorrectReadiness(ByteView setup_response) {
  std::vector<uint32_t> elements;
  for (const Announced& state : ReadinessIn(protocol_, setup_response)) {
    const auto told = std::ranges::find(told_, state.keys, &Announced::keys);
    if (told != told_.end() && *told != state) elements.push_back(state.keys.front());
  }
  if (elements.empty()) return;
  const Bytes& update = asked_again_.emplace_back(UpdateFrom(protocol_, setup_response, elements));
  news_.push_back({std::move(elements), {update, PayloadProtocolOfRan(protocol_)}});
}

bool Replay::TakeAnswerToNews(ByteView payload) {
  if (!IsRan(protocol_) || asked_again_.empty() || !AnswersUpdate(Classify(protocol_, payload))) return false;
  return std::erase_if(asked_again_,
                       [&](const Bytes& each) { return Classify(protocol_, each).effect == Move::Effect::kSet; }) != 0;
}

Replay::Treatment Replay::OnAnnouncement(const Move& move, Letter letter) {
  if (move.reassures) return quiet_ && !peer_doubts_ ? Treatment::kSwallow : Treatment::kPass;
  std::erase_if(news_, [&](const auto& each) { return each.keys == move.keys; });
  if (!quiet_ || IsRan(protocol_)) return Treatment::kPass;
  const auto told = std::ranges::find(told_, move.keys, &Announced::keys);
  if (told == told_.end() || told->state != move.state) news_.push_back({move.keys, std::move(letter)});
  return Treatment::kSwallow;
}

std::vector<Letter> Replay::TakeNews() {
  std::vector<Letter> news;
  if (!IsRan(protocol_) && (quiet_ || !done())) return news;
  for (auto& [keys, letter] : std::exchange(news_, {})) news.push_back(std::move(letter));
  return news;
}

Replay::Treatment Replay::OnRequest(const Move& move, ByteView payload) {
  const auto is_alike = [&](const Step& each) {
    return each.asker == Party::kProgram && each.procedure == move.procedure &&
           (move.keys.empty() || move.keys == each.keys);
  };
  // Only its gist shows which routing key an answer's context is for, and version 3.0.0 has recorded none.
  const uint64_t gist = GistOf(protocol_, payload);
  const bool registers = protocol_ == Protocol::kM3ua && !RoutingKeysIn(payload).empty();
  const auto step = std::ranges::find_if(
      left_, [&](const Step& each) { return is_alike(each) && (each.mark == gist || (each.mark == 0 && !registers)); });
  if (step == left_.end()) return std::ranges::any_of(left_, is_alike) ? Treatment::kFailed : Treatment::kPass;
  // The answers that are still to come are matched by their order.
  const auto is_open = [&](const Step& each) { return is_alike(each) && each.from_peer.empty(); };
  if (registers && is_open(*step) && std::any_of(left_.begin(), step, is_open)) return Treatment::kFailed;
  if (step->from_peer.empty()) {
    asked_again_.emplace_back(payload.begin(), payload.end());
  } else {
    Readdress(protocol_, payload, step->from_peer.front().payload);
    due_.insert(due_.end(), step->from_peer.begin(), step->from_peer.end());
  }
  left_.erase(step);
  return Treatment::kSwallow;
}

Replay::Treatment Replay::OnAnswer(const Move& move) {
  Pending& step = left_.front();
  if (!awaits_answer_ || (move.procedure != step.procedure && move.procedure != Move::kAnyProcedure)) {
    return Treatment::kPass;
  }
  if (move.kind == Move::Kind::kRejection && step.as_asked) {
    due_.emplace_back(step.from_peer.front()).payload = *std::exchange(step.as_asked, std::nullopt);
    return Treatment::kSwallow;
  }
  // The keys may be the program's own choice, as with M3UA's registration. The peer goes on using the old ones.
  const bool same_keys = move.keys.empty() || step.keys.empty() || std::ranges::includes(step.keys, move.keys);
  if (move.kind == Move::Kind::kRejection || !same_keys) return Treatment::kFailed;
  if (protocol_ == Protocol::kDiameter && step.effect == Move::Effect::kOpen && !step.from_peer.empty()) {
    watchdog_answer_ = step.from_peer.front();
    watchdog_answer_->payload = WatchdogAnswerOf(step.from_peer.front().payload);
  }
  left_.erase(left_.begin());
  awaits_answer_ = false;
  return Treatment::kSwallow;
}

// Over SCTP, a request could overtake the capabilities answer on another stream. So a node that has accepted a peer
// sends it a watchdog, and routes nothing to it until it hears from it. That watchdog is part of the opening exchange.
// So are the three of a node that has seen this peer's link fail (RFC 3539, 3.4.1).
// The peer's own answer would come only behind the data that has waited for this replay.
Replay::Treatment Replay::OnWatchdog(ByteView request) {
  due_.push_back(*watchdog_answer_);
  ReaddressDiameter(request, due_.back().payload);
  return Treatment::kSwallow;
}

void Replay::OnArriving(Bytes& payload) {
  watchdog_answer_.reset();
  if (!quiet_ && asked_again_.empty()) return;
  const Move move = Classify(protocol_, payload);
  if (move.kind == Move::Kind::kRequest) quiet_ = false;
  peer_doubts_ |= move.kind == Move::Kind::kDoubt;
  if (move.kind != Move::Kind::kAcceptance && move.kind != Move::Kind::kRejection) return;
  const auto request = std::ranges::find_if(
      asked_again_, [&](const Bytes& each) { return Classify(protocol_, each).procedure == move.procedure; });
  if (request == asked_again_.end()) return;
  Readdress(protocol_, *request, payload);
  asked_again_.erase(request);
}

}  // namespace hitless::exec
