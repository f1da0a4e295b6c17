// A WAL may have forgotten sends. The peer would take new ones under their TSNs for duplicates, and acknowledge
// them. So the horizon stands still until the peer has shown that it has everything before it, and nothing more.

#include "sctp/sending/sender.h"

namespace hitless::sctp {
namespace {

// So far back that no packet under this TSN can still be about, and so it never has two contents.
constexpr uint32_t kQuestionBehind = 1 << 24;
constexpr uint8_t kBareShutdownsToBelieve = 16;

}  // namespace

// Only DATA draws a SACK, and a duplicate draws one at once and is thrown away (RFC 9260, 6.2). It is timed like any
// DATA.
void Sender::AskPosition(Bundler& bundler) {
  const Path& path = paths_.Best();
  Destination& destination = paths_.DestinationOf(path);
  if (tcb_.has_said_goodbye() || !paths_.IsConfirmed(path)) return;
  if (!std::exchange(question_due_, false) && deadline() != kNever) return;

  const wire::Data duplicate{.tsn = {Wrap(outstanding_.horizon()).value - kQuestionBehind},
                             .unordered = true,
                             .immediate = true,
                             .payload = AsBytes("?")};
  duplicate.Write(bundler.Add(paths_.RouteOf(path), wire::ChunkType::kData,
                              wire::Padded(wire::Data::kHeaderSize + duplicate.payload.size())));
  destination.data_from = path.local;
  if (destination.retransmit_at == kNever) destination.retransmit_at = context_.now + destination.rto.value();
}

// Returns false if the peer has more than the WAL knows to have been sent.
bool Sender::HearTestimony(Tsn cumulative, const wire::Sack* sack) {
  const Tsn horizon = outstanding_.horizon();
  const auto is_forgotten = [&](const wire::GapBlock& gap) { return cumulative + gap.end >= horizon; };
  if (cumulative >= horizon || (sack && std::any_of(sack->gaps.begin(), sack->gaps.end(), is_forgotten))) {
    return false;
  }
  if (cumulative.next() == horizon && (sack || IsShutdownWholeAnswer())) {
    context_.recorder.Record(HorizonMoved{tcb_.id, horizon});
  }
  return true;
}

// A peer that is shutting down may answer DATA with nothing but SHUTDOWN, unless it has gaps to report (RFC 9260, 9.2).
// But the SACK that reports them can be lost by itself. So before any new TSN is used, we ask many times.
bool Sender::IsShutdownWholeAnswer() {
  if (tcb_.state < State::kShutdownReceived) return false;
  if (!has_unsent() || ++bare_shutdowns_ >= kBareShutdownsToBelieve) return true;
  question_due_ = true;
  return false;
}

}  // namespace hitless::sctp
