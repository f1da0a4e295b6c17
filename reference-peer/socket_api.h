// The part of RFC 6458 that both stacks spell alike. Their headers give these names different values and layouts, so
// each back end includes this file after its stack's header and gets a private copy.
#pragma once

#include <arpa/inet.h>

#include "require.h"
#include "stack.h"

namespace hitless::peer {
namespace {

// usrsctp gives a failed send back whole, behind the notification's own fields.
constexpr size_t kReadBufferBytes = kLargestMessage + 4096;
constexpr int kReadsPerTurn = 64;
constexpr int kListenBacklog = 4096;

int ErrorOf(ssize_t result) { return result < 0 ? errno : 0; }

int FamilyOf(std::span<const Address> addresses) {
  for (const Address& address : addresses) {
    if (address.is_ipv6()) return AF_INET6;
  }
  return AF_INET;
}

// `set_option(name, value, length)` sets an option at the SCTP level.
template <typename SetOption>
void ConfigureSocket(const Options& options, SetOption set_option) {
  const auto set = [&](int name, const auto& value) {
    Require(set_option(name, &value, sizeof value), "SCTP option " + std::to_string(name));
  };
  set(SCTP_NODELAY, int{!options.nagle});
  set(SCTP_RECVRCVINFO, 1);
  set(SCTP_FRAGMENT_INTERLEAVE, 1);  // Half a message holds up only its own association (8.1.20).
  set(SCTP_INITMSG, sctp_initmsg{options.streams, options.streams, options.init_max_retrans, options.init_rto_max_ms});
  for (const int type : {SCTP_ASSOC_CHANGE, SCTP_PEER_ADDR_CHANGE, SCTP_REMOTE_ERROR, SCTP_SEND_FAILED_EVENT,
                         SCTP_SHUTDOWN_EVENT, SCTP_PARTIAL_DELIVERY_EVENT, SCTP_ADAPTATION_INDICATION,
                         SCTP_STREAM_RESET_EVENT, SCTP_ASSOC_RESET_EVENT, SCTP_STREAM_CHANGE_EVENT}) {
    set(SCTP_EVENT, sctp_event{SCTP_FUTURE_ASSOC, static_cast<uint16_t>(type), 1});
  }
  for (const auto& [name, bytes] : options.sctp_options) {
    Require(set_option(name, bytes.data(), bytes.size()), "SCTP option " + std::to_string(name));
  }
}

sctp_sndinfo SendInfo(Handle handle, int flags, const Entry& message = {}) {
  if (message.flags & kUnordered) flags |= SCTP_UNORDERED;
  return {message.stream, static_cast<uint16_t>(flags), htonl(message.protocol), static_cast<uint32_t>(message.id),
          static_cast<sctp_assoc_t>(handle.id)};
}

sctp_setpeerprim PrimaryRequest(Handle handle, const Address& local) {
  sctp_setpeerprim request{};
  request.sspp_assoc_id = static_cast<sctp_assoc_t>(handle.id);
  request.sspp_addr = local.ToSocketAddress();
  return request;
}

Kind KindOf(const sctp_assoc_change& change) {
  switch (change.sac_state) {
    case SCTP_COMM_UP:
      return Kind::kUp;
    case SCTP_RESTART:
      return Kind::kRestarted;
    case SCTP_SHUTDOWN_COMP:
      return Kind::kClosed;
    case SCTP_CANT_STR_ASSOC:
      return Kind::kDialFailed;
    default:
      return Kind::kLost;
  }
}

// Fills in what a notification says, and returns the association that it is about (6.1).
sctp_assoc_t Decode(const sctp_notification& notification, Entry& entry, Address& path) {
  switch (notification.sn_header.sn_type) {
    case SCTP_ASSOC_CHANGE:
      entry.kind = KindOf(notification.sn_assoc_change);
      entry.protocol = notification.sn_assoc_change.sac_error;
      entry.stream = notification.sn_assoc_change.sac_outbound_streams;
      entry.size = notification.sn_assoc_change.sac_inbound_streams;
      return notification.sn_assoc_change.sac_assoc_id;
    case SCTP_PEER_ADDR_CHANGE: {
      const sockaddr_storage address = notification.sn_paddr_change.spc_aaddr;
      path = Address::From(&address);
      entry.kind = Kind::kPathChanged;
      entry.size = notification.sn_paddr_change.spc_state - SCTP_ADDR_AVAILABLE;
      return notification.sn_paddr_change.spc_assoc_id;
    }
    case SCTP_SEND_FAILED_EVENT: {
      const auto& [type, flags, length, error, info, association, data] = notification.sn_send_failed_event;
      entry.kind = Kind::kSendFailed;
      entry.id = info.snd_context;
      entry.stream = info.snd_sid;
      entry.flags = flags & SCTP_DATA_SENT ? kTransmitted : 0;
      return association;
    }
    case SCTP_REMOTE_ERROR:
      entry.kind = Kind::kRemoteError;
      entry.protocol = notification.sn_remote_error.sre_error;
      return notification.sn_remote_error.sre_assoc_id;
    case SCTP_SHUTDOWN_EVENT:
      entry.kind = Kind::kShutdownReceived;
      return notification.sn_shutdown_event.sse_assoc_id;
    case SCTP_PARTIAL_DELIVERY_EVENT:
      entry.kind = Kind::kPartialDeliveryAborted;
      // usrsctp 0.9.5 writes the stream and the sequence number in 16 bits each, though its header says 32.
      if (notification.sn_header.sn_length < sizeof(sctp_pdapi_event)) return notification.sn_pdapi_event.pdapi_seq;
      return notification.sn_pdapi_event.pdapi_assoc_id;
    default:
      entry.kind = Kind::kOtherEvent;
      entry.protocol = notification.sn_header.sn_type;
      return 0;
  }
}

// Hands the listener what one read returned.
void Deliver(Stack::Listener& listener, SocketNumber socket, std::span<const uint8_t> bytes, int flags,
             const sctp_rcvinfo& info, const sockaddr_storage& from) {
  if (flags & MSG_NOTIFICATION) {
    Event event{.remote = Address::From(&from)};
    const auto& notification = *reinterpret_cast<const sctp_notification*>(bytes.data());
    event.handle = {socket, static_cast<uint32_t>(Decode(notification, event.entry, event.path))};
    listener.OnEvent(event);
  } else {
    listener.OnPiece({{socket, static_cast<uint32_t>(info.rcv_assoc_id)},
                      bytes,
                      ntohl(info.rcv_ppid),
                      info.rcv_sid,
                      (info.rcv_flags & SCTP_UNORDERED) != 0,
                      (flags & MSG_EOR) != 0});
  }
}

}  // namespace
}  // namespace hitless::peer
