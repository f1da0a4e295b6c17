#include "sctp/receiving/reassembler.h"

namespace hitless::sctp {

Outcome Reassembler::Accept(Tsn tsn, const wire::Data& data) {
  const Ssn expected = tcb_.inbound.next_ssn[data.stream];
  if (!data.unordered) {
    const bool already_begun = data.beginning && !tcb_.held.empty() && tcb_.held.BeginningOf(data.stream, data.ssn);
    if (data.ssn < expected || already_begun) return Ending::Violation("a stream sequence number was used twice");
  }

  const bool its_turn = data.unordered || data.ssn == expected;
  const bool releases_nothing_held = data.unordered && data.beginning && data.ending;
  const bool waits = its_turn && !releases_nothing_held && MustWaitForPace(tsn);
  if (its_turn && data.beginning && data.ending && !waits) {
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
    if (waits) {
      context_.exclusive().owed_deliveries.Add(tcb_, tsn);
      return std::nullopt;
    }
    if (data.unordered) return TryToAssemble(tsn);
  }
  if (!its_turn || data.unordered || tcb_.held.empty()) return std::nullopt;
  return DeliverWhatWaited(data.stream);
}

// A successor of an earlier version would not look for what is owed. A forked shard gets no long queue.
bool Reassembler::MustWaitForPace(Tsn tsn) const {
  return tcb_.held.bytes() > WorkPace::kLongQueue && tsn < tcb_.inbound.received.highest() && !context_.is_forked() &&
         context_.recorder.format() >= FormatLevel::k3_1;
}

Outcome Reassembler::Deliver(const OwedDeliveries::Owed& owed) {
  constexpr size_t kSlice = 256 * kKiB;
  const size_t held = tcb_.held.bytes();
  for (const Tsn tsn : owed.is_inherited ? ReadyBeginnings() : owed.chunks) {
    if (held - tcb_.held.bytes() >= kSlice) {
      if (tcb_.held.chunks().contains(tsn)) context_.exclusive().owed_deliveries.Add(tcb_, tsn);
    } else if (Outcome outcome = DeliverFrom(tsn)) {
      return outcome;
    }
  }
  return std::nullopt;
}

Outcome Reassembler::DeliverAllThatIsReady() {
  for (const Tsn tsn : ReadyBeginnings()) {
    if (Outcome outcome = DeliverFrom(tsn)) return outcome;
  }
  return std::nullopt;
}

Outcome Reassembler::DeliverFrom(Tsn tsn) {
  const auto held = tcb_.held.chunks().find(tsn);
  if (held == tcb_.held.chunks().end()) return std::nullopt;
  return held->second.unordered ? TryToAssemble(tsn) : DeliverWhatWaited(held->second.stream);
}

std::vector<Tsn> Reassembler::ReadyBeginnings() const {
  std::vector<Tsn> beginnings;
  for (const auto& [tsn, chunk] : tcb_.held.chunks()) {
    if (chunk.beginning && (chunk.unordered || chunk.ssn == tcb_.inbound.next_ssn[chunk.stream]))
      beginnings.push_back(tsn);
  }
  return beginnings;
}

// To find out which are ready takes a walk, which waits for the pace too.
void Reassembler::InheritOwed() {
  if (tcb_.held.empty()) return;
  context_.DoOnLoop(tcb_.id, [&context = context_, &tcb = tcb_] { context.exclusive().owed_deliveries.AddAll(tcb); });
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
