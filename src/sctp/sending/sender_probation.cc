// A WAL may have forgotten sends. The peer would take new ones under their TSNs for duplicates, and acknowledge
// them. So the horizon stands still until the peer has shown that it has everything before it, and nothing more.

#include "sctp/sending/sender.h"

namespace hitless::sctp {
namespace {

// So far back that no packet under this TSN can still be about, and so it never has two contents.
constexpr uint32_t kQuestionBehind = 1 << 24;
constexpr uint8_t kMostQuestions = 16;
constexpr Duration kMaximumSegmentLifetime = 120s;  // RFC 9293, 3.4.2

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

// A packet may outlive a boot. If the peer has had twice what we sent once, the other may have been a forgotten send.
// A network that duplicates looks the same, so this accuses no WAL, and no successor does it: a change of roles must
// show the peer no ABORT.
Outcome Sender::CheckDuplicates(const wire::Sack& sack) const {
  const bool was_resumed = context_.startup.from_wal && tcb_.id < context_.store.first_since_wal();
  if (!was_resumed || context_.now >= context_.started + kMaximumSegmentLifetime) return std::nullopt;
  const auto was_sent_once = [&](wire::Tsn wrapped) {
    const Tsn tsn = Unwrap(wrapped, outstanding_.horizon());
    return tsn < outstanding_.horizon() && outstanding_.horizon() <= tsn + sent_once_;
  };
  if (std::ranges::none_of(sack.duplicates, was_sent_once)) return std::nullopt;
  constexpr std::string_view kWhy = "a forgotten send may have taken the TSN of a new one";
  return Ending{.reason = CloseReason::kGatewayFailed,
                .why = kWhy,
                .objection = Objection{wire::CauseCode::kProtocolViolation, AsBytes(kWhy)},
                .state_in_doubt = true};
}

}  // namespace hitless::sctp
