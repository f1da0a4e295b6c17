// A WAL may have forgotten sends. The peer would take new ones under their TSNs for duplicates, and acknowledge
// them. So the horizon stands still until the peer has shown that it has everything before it, and nothing more.

#include "sctp/sending/sender.h"

namespace hitless::sctp {
namespace {

// So far back that no packet under this TSN can still be about, and so it never has two contents.
constexpr uint32_t kQuestionBehind = 1 << 24;
constexpr uint8_t kMostQuestions = 16;

}  // namespace

// Each epoch has its own, so that no answer to an earlier one passes.
wire::Tsn Sender::Question() const {
  return {Wrap(outstanding_.horizon()).value - kQuestionBehind - context_.epoch.value % kQuestionBehind};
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

Outcome Sender::HearTestimony(Tsn cumulative, const wire::Sack* sack) {
  const Tsn horizon = outstanding_.horizon();
  const auto is_forgotten = [&](const wire::GapBlock& gap) { return cumulative + gap.end >= horizon; };
  if (cumulative >= horizon || (sack && std::any_of(sack->gaps.begin(), sack->gaps.end(), is_forgotten))) {
    return context_.Accuse(tcb_, "has acknowledged sends that we do not remember");
  }
  if (cumulative.next() != horizon) return std::nullopt;
  if (!sack) return tcb_.state < State::kShutdownReceived ? std::nullopt : HearBareShutdown();
  bare_shutdowns_ = 0;

  // Any other SACK may be from before the failure. But not every stack lists duplicates, and so many cannot all be
  // late.
  const bool answers = std::ranges::count(sack->duplicates, Question()) > 0;
  if (answers || ++vague_answers_ >= kMostQuestions) {
    context_.recorder.Record(HorizonMoved{tcb_.id, horizon});
  } else {
    next_question_ = NextQuestion::kNow;
  }
  return std::nullopt;
}

// A peer that is shutting down may answer with nothing but SHUTDOWN, unless it has gaps to report (RFC 9260, 9.2). The
// SACK that reports them can be lost by itself, any number of times. So the peer may hold a forgotten send, with the
// TSN or the SSN of one that waits. It has all that we have sent, so its close is let go, and the rest comes back.
Outcome Sender::HearBareShutdown() {
  if (!has_unsent()) {
    context_.recorder.Record(HorizonMoved{tcb_.id, outstanding_.horizon()});
    return std::nullopt;
  }
  next_question_ = NextQuestion::kNow;
  if (++bare_shutdowns_ < kMostQuestions) return std::nullopt;
  return Ending{.reason = CloseReason::kGatewayFailed,
                .why = "the peer closes, and does not show which TSNs it has",
                .lets_peer_close = true};
}

}  // namespace hitless::sctp
