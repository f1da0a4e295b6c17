#include "sidecar/socket.h"

namespace hitless::exec {
namespace {

Record RecordFor(const Socket& socket, Association& association, Inbound::Kind kind) {
  return {.header = {.kind = kind,
                     .info = {.sinfo_assoc_id = association.id},
                     .from = socket.Name(association.peers.front(), association.up.peer_port)},
          .association = association.shared_from_this()};
}

// Every notification begins with its type, its flags and its length.
Record Notification(const Socket& socket, Association& association, sctp_sn_type type, ByteView fixed,
                    ByteView more = {}) {
  Record record = RecordFor(socket, association, Inbound::Kind::kNotification);
  if (!socket.slot.Wants(type)) {
    record.role = Record::Role::kSilent;
    return record;
  }
  Append(record.payload, fixed);
  Append(record.payload, more);
  const auto type_field = static_cast<uint16_t>(type);
  const auto length = static_cast<uint32_t>(record.payload.size());
  std::memcpy(&record.payload[offsetof(sctp_shutdown_event, sse_type)], &type_field, sizeof type_field);
  std::memcpy(&record.payload[offsetof(sctp_shutdown_event, sse_length)], &length, sizeof length);
  return record;
}

}  // namespace

SocketAddress Socket::OwnName() const {
  const Association* const association = style == Style::kOneToMany ? nullptr : only();
  for (const IpAddress& local : association ? association->locals : std::vector<IpAddress>()) {
    if (local.family() == association->peers.front().family()) return Name(local, port_in_use);
  }
  const SocketAddress any{.v6 = {.sin6_family = static_cast<sa_family_t>(family)}};
  return Name(bound.empty() ? IpOf(Endpoint::Of(any)) : bound.front(), port_in_use);
}

void Socket::Publish() {
  const bool has_names = style != Style::kOneToMany && last_peer && only() && !only()->locals.empty();
  slot.names.Store(has_names ? SocketNames::Both{OwnName(), PeersName()} : SocketNames::Both{});
  slot.one_to_many = style == Style::kOneToMany;
  slot.accepting = style == Style::kOneToOne && state == State::kListening;
  slot.only = style != Style::kOneToMany && only() ? only()->id : 0;
  slot.unfragmented = options.unfragmented;
  slot.wants_rcvinfo = options.wants_rcvinfo;
  slot.wants_nxtinfo = options.wants_nxtinfo;
  if (state == State::kListening || !associations.empty()) slot.idle = false;
}

Record AssociationChange(const Socket& socket, Association& association, sctp_sac_state state) {
  sctp_assoc_change change{};
  change.sac_state = state;
  change.sac_assoc_id = association.id;
  if (state == SCTP_COMM_UP || state == SCTP_RESTART) {
    change.sac_outbound_streams = association.up.outbound_streams;
    change.sac_inbound_streams = association.up.inbound_streams;
  }
  Record record = Notification(socket, association, SCTP_ASSOC_CHANGE, ViewOf(change));
  record.header.ends_gracefully = state == SCTP_SHUTDOWN_COMP;
  return record;
}

// As on Linux, the error is the cause of the peer's ABORT in network order, and the whole cause follows.
Record AssociationLost(const Socket& socket, Association& association, const client::Down& down) {
  sctp_assoc_change change{};
  change.sac_state = SCTP_COMM_LOST;
  change.sac_error = htons(down.abort_cause);
  change.sac_assoc_id = association.id;
  Bytes cause;
  if (down.abort_cause != 0) {
    Append(cause, ViewOf(std::array{change.sac_error, htons(sizeof(uint32_t) + down.abort_information.size())}));
    Append(cause, down.abort_information);
  }
  return Notification(socket, association, SCTP_ASSOC_CHANGE, ViewOf(change), cause);
}

Record ShutdownEvent(const Socket& socket, Association& association) {
  const sctp_shutdown_event event{.sse_assoc_id = association.id};
  Record record = Notification(socket, association, SCTP_SHUTDOWN_EVENT, ViewOf(event));
  record.header.ends_gracefully = true;
  return record;
}

Record AddressChange(const Socket& socket, Association& association, const IpAddress& address, sctp_spc_state state) {
  sctp_paddr_change change{.spc_state = state, .spc_assoc_id = association.id};
  const SocketAddress name = socket.Name(address, association.up.peer_port);
  std::memcpy(static_cast<void*>(&change.spc_aaddr), &name, name.size());
  return Notification(socket, association, SCTP_PEER_ADDR_CHANGE, ViewOf(change));
}

Record SendFailure(const Socket& socket, Association& association, sctp_sn_type form, const client::SendFailed& send) {
  const client::Message& write = send.message;
  const uint16_t flags = send.outcome == client::SendOutcome::kNeverSent ? SCTP_DATA_UNSENT : SCTP_DATA_SENT;
  const sctp_sndrcvinfo info{.sinfo_stream = write.stream,
                             .sinfo_flags = static_cast<uint16_t>(write.unordered ? SCTP_UNORDERED : 0),
                             .sinfo_ppid = htonl(write.payload_protocol),
                             .sinfo_context = static_cast<uint32_t>(send.context),
                             .sinfo_assoc_id = association.id};
  if (form == SCTP_SEND_FAILED) {
    sctp_send_failed failed{};
    failed.ssf_flags = flags;
    failed.ssf_info = info;
    failed.ssf_assoc_id = association.id;
    return Notification(socket, association, form, ViewOf(failed), write.payload);
  }
  sctp_send_failed_event failed{};
  failed.ssf_flags = flags;
  failed.ssfe_info = {info.sinfo_stream, info.sinfo_flags, info.sinfo_ppid, info.sinfo_context, association.id};
  failed.ssf_assoc_id = association.id;
  return Notification(socket, association, form, ViewOf(failed), write.payload);
}

Record MessageRecord(const Socket& socket, Association& association, Letter letter, bool unordered) {
  Record record = RecordFor(socket, association, Inbound::Kind::kMessage);
  sctp_sndrcvinfo& info = record.header.info;
  info.sinfo_stream = letter.stream;
  info.sinfo_flags = unordered ? SCTP_UNORDERED : 0;
  info.sinfo_ppid = htonl(letter.payload_protocol);  // The socket interface passes it as it is on the wire.
  info.sinfo_context = association.context;
  record.payload = std::move(letter.payload);
  return record;
}

}  // namespace hitless::exec
