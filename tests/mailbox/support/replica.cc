#include "replica.h"

#include "base/assert.h"

namespace hitless::mailbox::testing {

void Replica::Record(const Fact& fact) {
  HITLESS_ASSERT(!(rejects_commits && std::holds_alternative<Committed>(fact)) && mailboxes.Apply(fact));
  AppendRecord(log, fact);
  HITLESS_ASSERT(may_miscount || !mailboxes.RecountIfWrong());
}

void Replica::Record(const sctp::Fact& fact) {
  AppendRecord(log, fact);
  HITLESS_ASSERT(associations.Apply(fact));
}

void Replica::Replay(ByteView facts) {
  while (const std::optional<RawRecord> record = TakeRecord(facts)) {
    const std::optional<Fact> ours = DecodeRecord<Fact>(*record);
    ours ? Record(*ours) : Record(DecodeRecord<sctp::Fact>(*record).value());
  }
}

AssociationId Replica::Open(const std::string& application, uint32_t send_buffer, std::string_view peer,
                            uint16_t peer_port, uint16_t local_port) {
  const AssociationId id = associations.next_id();
  const sctp::Tsn first = sctp::FirstLap({1});
  const sctp::SsnByStream streams(kStreams);
  const auto port = static_cast<uint16_t>(id.value);
  sctp::Control control{.group = {.send_buffer = send_buffer},
                        .identity = {.local_port = local_port,
                                     .peer_port = peer_port != 0 ? peer_port : port,
                                     .local_tag = local_tag,
                                     .peer_tag = {port}},
                        .addresses = {.list = {{*IpAddress::Parse(peer), 9899, true}}},
                        .local_addresses = {*IpAddress::Parse("192.0.2.1")},
                        .state = sctp::State::kEstablished,
                        .id = id,
                        .application = application};
  control.peer.origin = control.addresses.list[0].ip;
  Record(sctp::Opened{{control, {sctp::ReceivedTsns(first), streams}, {Previous(first), first, first, streams}}});
  return id;
}

void Replica::Arrive(AssociationId id, std::string_view text) {
  const sctp::Tsn tsn = associations.table().Find(id)->inbound.received.cumulative().next();
  Record(sctp::MessageReceived{id, tsn, {Payload(AsBytes(text))}});
}

void Replica::ArriveBehindHole(AssociationId id, std::string_view text) {
  const sctp::InboundPosition& inbound = associations.table().Find(id)->inbound;
  const sctp::HeldChunk chunk{
      .payload = Payload(AsBytes(text)), .ssn = inbound.next_ssn[0].next(), .beginning = true, .ending = true};
  Record(sctp::ChunkHeld{id, inbound.received.cumulative() + 2, chunk});
}

void Replica::Transmit(AssociationId id) {
  const sctp::OutboundPosition& position = associations.table().Find(id)->outbound.position();
  if (position.horizon < position.next) Record(sctp::HorizonMoved{id, position.next});
}

std::vector<std::string> Replica::Confirm(AssociationId id) {
  const sctp::SendQueue& queue = associations.table().Find(id)->outbound;
  std::vector<std::string> texts;
  for (size_t i = 0; i < queue.sends().size(); ++i)
    texts.push_back(Text(queue.sends()[i].send.message.payload.Flat().view()));
  if (texts.empty()) return texts;
  Transmit(id);
  const sctp::Tsn last = Previous(queue.position().next);
  Record(sctp::SendsAcknowledged{id, last, queue.LastConfirmedBy(last)});
  return texts;
}

}  // namespace hitless::mailbox::testing
