#pragma once

#include "base/event_log.h"
#include "sctp/context/ending.h"
#include "sctp/context/lateness.h"
#include "sctp/context/path_mtus.h"
#include "sctp/context/receive_memory.h"
#include "sctp/context/recent_shutdowns.h"
#include "sctp/context/shut_windows.h"
#include "sctp/context/throttle.h"
#include "sctp/context/unread_limits.h"
#include "sctp/context/work.h"
#include "sctp/state/store.h"
#include "sctp/types/counters.h"
#include "sctp/types/evidence.h"
#include "sctp/types/packet_sink.h"
#include "sctp/types/startup.h"
#include "wire/packet.h"

namespace hitless::sctp {

// A packet whose checksum and lengths are right.
struct Incoming {
  Route route;
  wire::CommonHeader header;
  wire::Chunks chunks;  // those not yet dealt with
  Arrival arrival = Arrival::kDirect;

  bool replayed() const { return arrival == Arrival::kReplayed; }
  // We may have had this very packet already.
  bool may_be_a_copy() const { return replayed() || arrival == Arrival::kOverheard; }
  bool through_mate() const { return arrival == Arrival::kRelayed || arrival == Arrival::kOverheard; }
  PeerEndpoint endpoint() const { return {route.remote, header.source_port, header.destination_port, route.transport}; }
  Identity identity() const { return {route.transport, header.destination_port, header.source_port, header.tag}; }
};

// What all parts of the engine share. They read the store, and change it only by recording facts.
struct Context {
  const Config& config;
  const Store& store;
  Recorder& recorder;
  PacketSink& sink;
  Random& random;
  EventLog& log;
  Counters& counters;
  Epoch epoch;
  Startup startup;
  Instant started;
  Instant now;
  Instant mate_serves_since = kNever;  // while what is sent to the mate's address reaches us through the mate
  Instant mate_left_at = started;
  bool holds_mates_address = false;           // this machine has adopted it, or shadows it
  Instant mates_address_moved_at = kLongAgo;  // when it last came into use on either machine
  AssociationId first_id_since_move{};
  Instant unrivalled_until = kNever;  // see Engine::SetUnrivalledUntil
  uint32_t changes = 0;               // to the configuration and to the mate's service, which concern every association
  Bytes packet;                       // the one being built
  size_t narrow_windows = 0;          // receive windows last advertised as less than half open
  Throttle throttle;
  Lateness lateness;
  Duration extra_sack_delay{};
  absl::InlinedVector<std::pair<std::string_view, Instant>, 16> last_complaints;
  std::optional<std::string> accuser;  // the first peer to say that the WAL was not the latest
  bool condemned = false;
  bool has_standby = false;
  bool followers_are_current = false;  // They can read the facts that version 1 lacks.
  PathMtus path_mtus{};
  bool may_be_revived = false;                   // see Engine::SetMayBeRevived
  bool has_irrevocable_end = false;              // see Engine::PollIrrevocableEnd
  AssociationId first_own_id = store.next_id();  // The associations before it are inherited.
  RecentShutdowns shutdowns{started};
  ShutWindows shut_windows{};
  ReceiveMemory memory{config, store, startup.limits_may_have_fallen};
  UnreadLimits unread_limits;
  Duration work{};                      // in all; see work.h
  Evidence evidence = Evidence::kNone;  // of the packet that is being read

  bool MatesAddressIsUsable() const { return mate_serves_since != kNever || holds_mates_address; }
  // If no peer is waiting to hear from us, whatever can wait lets the messages go first that piled up in the takeover.
  bool YieldsToBacklog() const { return startup.missed_no_packets && now < started + 30ms; }
  CookieStamp stamp() const { return {epoch, now - started}; }

  void Send(const Route& route, ByteView sealed_packet, bool may_wait = false, uint8_t dscp = 0, GateMark with = {},
            bool perishable = false, uint16_t mtu = 0) {
    ++counters.packets_sent;
    work += work::kPacketSent;
    const AssertionsThrow never(false);
    const Datagram datagram{.route = route,
                            .packet = sealed_packet,
                            .may_wait = may_wait,
                            .dscp = dscp,
                            .perishable = perishable,
                            .mtu = mtu};
    with != GateMark{} ? sink.SendWith(with, datagram) : sink.Send(datagram);
  }

  // Answers from the address that was written to. `write_chunks` is handed a wire::Writer.
  void Reply(const Incoming& incoming, VerificationTag tag, auto&& write_chunks, uint8_t dscp = 0) {
    Send(incoming.route, BuildReply(incoming, tag, write_chunks), /*may_wait=*/false, dscp);
  }
  void ReplyAfterBarrier(const Incoming& incoming, VerificationTag tag, auto&& write_chunks) {
    ++counters.packets_sent;
    work += work::kPacketSent;
    const ByteView reply = BuildReply(incoming, tag, write_chunks);
    const AssertionsThrow never(false);
    sink.SendAfterBarrier({incoming.route, reply});
  }
  ByteView BuildReply(const Incoming& incoming, VerificationTag tag, auto&& write_chunks) {
    wire::Writer writer = wire::BeginPacket(packet, incoming.header.Reply(tag));
    write_chunks(writer);
    return wire::SealPacket(packet);
  }

  // Logs bad input, but for each `event` only now and then, so that a flood does not even cost the formatting.
  void Complain(std::string_view event, std::string_view what, const Route& route);
  void NoteMalformed(std::string_view what, const Route& route) {
    ++counters.malformed_packets;
    Complain("malformed_packet", what, route);
  }
  // The peer of an association on probation has shown that the WAL was not the latest. It may be lying, so that ends
  // only its association. The whole state is condemned once a second peer agrees, or if there is no other.
  [[nodiscard]] Outcome Accuse(const Tcb& witness, std::string_view testimony);
};

// Such as "association 7 (192.0.2.1 port 2905)", with the peer's name before the address if it has one.
std::string NameOf(const Tcb& tcb);

}  // namespace hitless::sctp
