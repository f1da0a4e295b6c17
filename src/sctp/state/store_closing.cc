#include "sctp/state/store.h"

namespace hitless::sctp {

std::vector<Extent> StrandedMessages(const Tcb& tcb) {
  std::vector<std::pair<uint16_t, Extent>> by_turn;
  for (const auto& [tsn, chunk] : tcb.held.chunks()) {
    const auto extent = chunk.beginning ? tcb.held.ExtentAround(tsn) : std::nullopt;
    if (!extent || tcb.held.MessageSize(*extent).value_or(SIZE_MAX) > kMaxMessageSize) continue;
    by_turn.emplace_back(chunk.unordered ? 0 : chunk.ssn - tcb.inbound.next_ssn[chunk.stream], *extent);
  }
  std::stable_sort(by_turn.begin(), by_turn.end(), [](const auto& a, const auto& b) { return a.first < b.first; });
  std::vector<Extent> extents;
  extents.reserve(by_turn.size());
  for (const auto& [turn, extent] : by_turn) extents.push_back(extent);
  return extents;
}

void RecordClose(const Tcb& tcb, Recorder& recorder, CloseReason reason, bool in_doubt, AbortCause cause,
                 bool unconfirmed) {
  const Closed closed{.id = tcb.id,
                      .reason = reason,
                      .inbound_may_be_missing = in_doubt || !tcb.held.empty(),
                      .horizon_unknown = in_doubt,
                      .cause = std::move(cause),
                      .unconfirmed = unconfirmed};
  for (const Extent extent : StrandedMessages(tcb)) recorder.Record(MessageAssembled{tcb.id, extent});
  recorder.Record(closed);
}

}  // namespace hitless::sctp
