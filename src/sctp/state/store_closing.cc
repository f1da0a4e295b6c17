#include "sctp/state/store.h"

namespace hitless::sctp {
namespace {

// The messages that are held whole, each stream's in its order.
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

}  // namespace

void RecordClose(const Tcb& tcb, Recorder& recorder, CloseReason reason, bool salvaged) {
  const Closed closed{.id = tcb.id,
                      .reason = reason,
                      .inbound_may_be_missing = salvaged || tcb.probation.inbound || !tcb.held.empty(),
                      .horizon_unknown = salvaged || tcb.probation.outbound};
  for (const Extent extent : StrandedMessages(tcb)) recorder.Record(MessageAssembled{tcb.id, extent});
  recorder.Record(closed);
}

bool CloseSome(Store& store, Recorder& recorder, size_t limit, bool salvaged) {
  constexpr size_t kMessagesPerCall = 8192;  // about two milliseconds' worth
  size_t messages = 0;
  for (size_t closed = 0; closed < limit && messages < kMessagesPerCall; ++closed) {
    const Tcb* const tcb = store.table().After({});
    if (!tcb) break;
    messages += tcb->held.chunks().size() + tcb->outbound.sends().size();
    RecordClose(*tcb, recorder, CloseReason::kGatewayFailed, salvaged);
  }
  return store.table().size() == 0;
}

}  // namespace hitless::sctp
