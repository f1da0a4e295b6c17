#pragma once

#include "hitless/types.h"
#include "mailbox/protocol.h"
#include "mailbox/spool_releases.h"

// Between the protocol's types and the application's, which depend on nothing but the standard library.
namespace hitless::client {

namespace frame = mailbox::frame;

static_assert(kMaxAssociationCheckpointSize == mailbox::kMaxAssociationCheckpointSize);
static_assert(kMaxCheckpointSize == mailbox::kMaxCheckpointSize && kMaxSendsInCommit == frame::kMaxSendsInCommit &&
              kMaxUncommittedEvents == frame::kMaxUncommitted);

inline frame::Outgoing ToFrame(const Outgoing& outgoing) {
  const auto& [association, payload, stream, payload_protocol, unordered, context] = outgoing;
  return {AssociationId{association}, context, payload, payload_protocol, stream, unordered};
}

mailbox::TableEntry ToTableEntry(const Entry& entry);

inline MessageName NameOf(const Lineage& lineage, uint64_t tags, sctp::Extent tsns) {
  return {lineage.number(), static_cast<uint32_t>(tags >> 32), static_cast<uint32_t>(tags), tsns.first.value};
}

// `room` is an empty buffer to reuse.
inline Message ToMessage(AssociationId id, const sctp::Message& message, const MessageName& name = {},
                         Bytes room = {}) {
  Append(room, message.payload.view());
  return {id.value, std::move(room), message.stream, message.payload_protocol, message.unordered, name};
}

inline Message ToMessage(AssociationId id, const Outgoing& send) {
  return {id.value, {send.payload.begin(), send.payload.end()}, send.stream, send.payload_protocol, send.unordered};
}

inline Message ToMessage(const frame::Outgoing& send) {
  return {send.association.value,
          {send.payload.begin(), send.payload.end()},
          send.stream,
          send.payload_protocol,
          send.unordered};
}

inline SendFailed ToSendFailed(Message message, RequestNumber number, uint64_t context, SendOutcome outcome) {
  const uint64_t name = mailbox::DigestOfSend({message.association}, number, context, message.payload).value;
  return {std::move(message), context, outcome, name};
}

inline Up ToUp(const sctp::AssociationInfo& info) {
  Up up{
      info.id.value,         {},          info.peer_port, info.local_port, info.inbound_streams, info.outbound_streams,
      info.restart_of.value, info.context};
  for (const IpAddress& address : info.peer_addresses) up.peer_addresses.push_back(address.ToString());
  for (const IpAddress& address : info.local_addresses) up.local_addresses.push_back(address.ToString());
  return up;
}

// It is not valid if an address is not.
inline sctp::Order ToOrder(sctp::Order::Kind kind, uint64_t context, uint16_t local_port, const Peer& peer = {},
                           const Tuning& tuning = {}) {
  sctp::Order order{kind, context, local_port, {}, peer.port, std::bit_cast<sctp::Tuning>(tuning)};
  for (const std::string& text : peer.addresses) {
    const std::optional<IpAddress> address = IpAddress::Parse(text);
    if (!address) return {};
    order.addresses.push_back(*address);
  }
  return order;
}

inline Answered ToAnswered(const mailbox::Answered& answered) {
  static_assert(static_cast<int>(sctp::Answer::kCancelled) == static_cast<int>(Answer::kCancelled));
  return {answered.context, std::min(static_cast<Answer>(answered.answer), Answer::kCancelled)};
}

// A reason from a later version is still a failure.
inline CloseReason ToReason(sctp::CloseReason reason) {
  static_assert(static_cast<int>(sctp::CloseReason::kOperatorAborted) ==
                static_cast<int>(CloseReason::kOperatorAborted));
  return reason <= sctp::CloseReason::kOperatorAborted ? static_cast<CloseReason>(reason) : CloseReason::kGatewayFailed;
}

inline SendOutcome ToOutcome(sctp::SendOutcome outcome) {
  return outcome == sctp::SendOutcome::kNeverSent ? SendOutcome::kNeverSent : SendOutcome::kUnknown;
}

}  // namespace hitless::client
