#pragma once

#include "base/event_log.h"
#include "sctp/context/common.h"
#include "sctp/context/ending.h"
#include "sctp/context/referrals.h"
#include "sctp/context/shut_windows.h"
#include "sctp/context/unannounced_data.h"
#include "sctp/context/unread_limits.h"
#include "sctp/context/work.h"
#include "sctp/state/store.h"
#include "sctp/types/counters.h"
#include "sctp/types/evidence.h"
#include "sctp/types/packet_sink.h"
#include "sctp/types/startup.h"
#include "wire/packet.h"

namespace hitless::sctp {

inline constexpr Duration kBacklogLasts = 30ms;  // after a takeover at the rated load
inline constexpr size_t kMostSavedForCloses = 128 * kKiB;

// A packet whose checksum and lengths are right.
struct Incoming {
  Route route;
  wire::CommonHeader header;
  wire::Chunks chunks;  // those not yet dealt with
  Arrival arrival = Arrival::kDirect;

  bool is_lone_heartbeat() const {
    return chunks.has_just_one() && chunks.front().type() == wire::ChunkType::kHeartbeat;
  }
  bool replayed() const { return arrival == Arrival::kReplayed; }
  // We may have had this very packet already.
  bool may_be_a_copy() const { return replayed() || arrival == Arrival::kOverheard; }
  bool through_mate() const { return arrival == Arrival::kRelayed || arrival == Arrival::kOverheard; }
  PeerEndpoint endpoint() const { return {route.remote, header.source_port, header.destination_port, route.transport}; }
  Identity identity() const { return {route.transport, header.destination_port, header.source_port, header.tag}; }
};

// What the associations of one shard share. They read the store, and change it only by recording facts.
struct Context {
  Context(Common& shared, auto& output, Counters& own_counters)
      : common(shared),
        recorder(output),
        sink(output),
        random(output),
        log(output),
        counters(own_counters),
        common_(shared) {}

  const Common& common;
  const Config& config = common.config;
  const Store& store = common.store;
  const Instant& now = common.now;
  const Epoch epoch = common.epoch;
  const Startup& startup = common.startup;
  const Instant started = common.started;
  Recorder& recorder;
  PacketSink& sink;
  Random& random;
  EventLog& log;
  Counters& counters;
  StorePart* part = nullptr;  // while the shard is forked
  Referrals referrals;
  Bytes packet;                                   // the one being built
  size_t narrow_windows = 0;                      // receive windows last advertised as less than half open
  Duration work{};                                // in all; see work.h
  size_t saved_for_closes = kMostSavedForCloses;  // on top of the allowance
  absl::InlinedVector<std::pair<std::string_view, Instant>, 16> last_complaints;
  ShutWindows shut_windows;
  UnreadLimits unread_limits;
  UnannouncedData unannounced;

  bool is_forked() const { return part != nullptr; }
  // The only way to change what is common.
  Common& exclusive() const {
    HITLESS_ASSERT(!is_forked());
    return common_;
  }
  // Does `task` now, or else on the loop after the join, unless the association has ended by then.
  void DoOnLoop(AssociationId id, auto task) { is_forked() ? referrals.Add(id, std::move(task)) : task(); }
  PeerCounters& CountersOf(const Tcb& tcb) const { return part ? part->CountersOf(tcb) : tcb.account->counters; }

  bool MatesAddressIsUsable() const {
    return startup.addresses_move || common.mate_serves_since != kNever || common.holds_mates_address;
  }
  // If no peer is waiting to hear from us, whatever can wait lets the messages go first that piled up in the takeover.
  bool YieldsToBacklog() const { return startup.missed_no_packets && now < started + kBacklogLasts; }
  CookieStamp stamp() const { return {epoch, now - started}; }

  void Send(const Route& route, ByteView sealed_packet, bool may_wait = false, uint8_t dscp = 0, GateMark with = {},
            bool perishable = false, bool is_untried = false, uint16_t mtu = 0) {
    ++counters.packets_sent;
    work += work::kPacketSent;
    const AssertionsThrow never(false);
    const Datagram datagram{.route = route,
                            .packet = sealed_packet,
                            .may_wait = may_wait,
                            .dscp = dscp,
                            .perishable = perishable,
                            .is_untried = is_untried,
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

 private:
  Common& common_;
};

// Such as "association 7 (192.0.2.1 port 2905)", with the peer's name before the address if it has one.
std::string NameOf(const Tcb& tcb);

}  // namespace hitless::sctp
