// A WAL may have forgotten sends. The peer would take new ones under their TSNs for duplicates, and acknowledge
// them. So the horizon stands still until the peer has shown that it has everything before it, and nothing more.
// A forgotten send may still be on its way, so that counts only if the peer was asked after the quiet time.

#include "sctp/sending/sender.h"

namespace hitless::sctp {
namespace {

// So far back that no packet under this TSN can still be about, and so it never has two contents.
constexpr uint32_t kQuestionBehind = 1 << 24;
constexpr uint8_t kMostQuestions = 16;

}  // namespace

// Each epoch has its own, and another for its quiet time, so that no answer to an earlier one passes.
wire::Tsn Sender::Question() const {
  const uint32_t behind = context_.now < context_.quiet_until() ? 2 * kQuestionBehind : kQuestionBehind;
  return {Wrap(outstanding_.horizon()).value - behind - context_.epoch.value % kQuestionBehind};
}

// Only DATA draws a SACK, and a duplicate draws one at once and is thrown away (RFC 9260, 6.2). It is timed like any
// DATA.
void Sender::AskPosition(Bundler& bundler) {
  const Path& path = paths_.Best();
  Destination& destination = paths_.DestinationOf(path);
  if (tcb_.has_said_goodbye() || !paths_.IsConfirmed(path)) return;
  if (next_question_ != NextQuestion::kNow && deadline() != kNever) return;
  next_question_ = NextQuestion::kAtTimeout;

  const wire::Data duplicate{.tsn = Question(), .unordered = true, .immediate = true, .payload = AsBytes("?")};
  duplicate.Write(bundler.Add(paths_.RouteOf(path), wire::ChunkType::kData,
                              wire::Padded(wire::Data::kHeaderSize + duplicate.payload.size())));
  destination.data_from = path.local;
  if (destination.retransmit_at == kNever) destination.retransmit_at = context_.now + destination.rto.value();
}

// Every copy can tell this, and it holds for as long as it matters. So a successor that finds it goes one at a time
// too.
bool Sender::MayGoOneAtATime() const {
  const bool was_resumed = tcb_.probation.gaps_until != Tsn{};
  return was_resumed && tcb_.state == State::kShutdownReceived && has_unsent() && outstanding_.size() <= 1;
}

Outcome Sender::HearTestimony(Tsn cumulative, const wire::Sack* sack) {
  const Tsn horizon = outstanding_.horizon();
  const auto is_forgotten = [&](const wire::GapBlock& gap) { return cumulative + gap.end >= horizon; };
  if (cumulative >= horizon || (sack && std::any_of(sack->gaps.begin(), sack->gaps.end(), is_forgotten))) {
    return context_.Accuse(tcb_, "has acknowledged sends that we do not remember");
  }
  if (cumulative.next() != horizon || (!sack && tcb_.state < State::kShutdownReceived)) return std::nullopt;
  const bool answers = sack && std::ranges::count(sack->duplicates, Question()) > 0;
  const bool may_use_new_tsn = has_unsent() || tcb_.state == State::kEstablished;
  if (may_use_new_tsn && context_.now < context_.quiet_until()) {
    answered_in_quiet_time_ |= answers;
    next_question_ = NextQuestion::kAfterQuietTime;
    return std::nullopt;
  }

  // Any other SACK may be from before the failure. But not every stack lists duplicates, and so many cannot all be
  // late.
  const bool enough = ++vague_answers_ >= kMostQuestions;
  // A peer that is shutting down may answer with nothing but SHUTDOWN, unless it has gaps to report (RFC 9260, 9.2).
  // The SACK that reports them can be lost by itself, any number of times. So that word holds only for the next TSN.
  // It says nothing of forgotten SSNs, so it is taken only from a peer that has shown its gaps before it began to
  // close.
  one_at_a_time_ = !sack && enough && answered_in_quiet_time_ && MayGoOneAtATime();
  if (sack ? answers || enough : !has_unsent() || one_at_a_time_) {
    context_.recorder.Record(HorizonMoved{tcb_.id, horizon});
    return std::nullopt;
  }
  next_question_ = NextQuestion::kNow;
  if (!enough) return std::nullopt;
  constexpr std::string_view kWhy = "the peer does not show which TSNs it has";
  return Ending{CloseReason::kGatewayFailed, kWhy, Objection{wire::CauseCode::kProtocolViolation, AsBytes(kWhy)}};
}

}  // namespace hitless::sctp
