#include "sctp/receiving/reassembler.h"

namespace hitless::sctp {

Outcome Reassembler::Accept(Tsn tsn, const wire::Data& data) {
  const Ssn expected = tcb_.inbound.next_ssn[data.stream];
  if (!data.unordered) {
    const bool already_begun = data.beginning && !tcb_.held.empty() && tcb_.held.BeginningOf(data.stream, data.ssn);
    if (data.ssn < expected || already_begun) return Ending::Violation("a stream sequence number was used twice");
  }

  const bool its_turn = data.unordered || data.ssn == expected;
  if (its_turn && data.beginning && data.ending) {
    AcceptMessage(tsn, data);
  } else {
    context_.recorder.Record(ChunkHeld{tcb_.id,
                                       tsn,
                                       {.payload = Payload(data.payload),
                                        .payload_protocol = data.payload_protocol,
                                        .stream = data.stream,
                                        .ssn = data.ssn,
                                        .unordered = data.unordered,
                                        .beginning = data.beginning,
                                        .ending = data.ending}});
    if (data.unordered) return TryToAssemble(tsn);
  }
  if (!its_turn || data.unordered || tcb_.held.empty()) return std::nullopt;
  return DeliverWhatWaited(data.stream);
}

void Reassembler::AcceptMessage(Tsn tsn, const wire::Data& data) {
  ++context_.counters.messages_received;
  context_.work += work::kMessage;
  context_.recorder.RecordFresh(
      MessageReceived{tcb_.id, tsn, {Payload(data.payload), data.payload_protocol, data.stream, data.unordered}});
}

Outcome Reassembler::TryToAssemble(Tsn tsn) {
  const auto extent = tcb_.held.ExtentAround(tsn);
  if (!extent || !tcb_.inbound.received.ContainsAll(extent->first, extent->last)) return std::nullopt;
  const auto size = tcb_.held.MessageSize(*extent);
  if (!size) return Ending::Violation("the fragments of a message disagree");
  if (*size > kMaxMessageSize) {
    return Ending{CloseReason::kProtocolViolation, "a message is larger than 1 MiB",
                  Objection{wire::CauseCode::kOutOfResource}};
  }
  ++context_.counters.messages_received;
  context_.work += work::kMessage;
  context_.recorder.Record(MessageAssembled{tcb_.id, *extent});
  return std::nullopt;
}

Outcome Reassembler::DeliverWhatWaited(uint16_t stream) {
  while (true) {
    const Ssn expected = tcb_.inbound.next_ssn[stream];
    const auto beginning = tcb_.held.BeginningOf(stream, expected);
    if (!beginning) return std::nullopt;
    if (const Outcome outcome = TryToAssemble(*beginning); outcome || tcb_.inbound.next_ssn[stream] == expected) {
      return outcome;
    }
  }
}

}  // namespace hitless::sctp
