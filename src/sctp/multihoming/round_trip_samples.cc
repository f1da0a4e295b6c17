#include "sctp/multihoming/round_trip_samples.h"

#include "sctp/multihoming/routes.h"
#include "sctp/packets/bundler.h"
#include "sctp/types/addresses.h"
#include "wire/packet.h"

namespace hitless::sctp {
namespace {

// The parameter's header, a time, a nonce, the address's family and size, and the address itself.
constexpr size_t kUsrsctpInfoSize = 40;
constexpr size_t kUsrsctpTimeAt = 4;  // seconds and microseconds, in the byte order of the peer's host
constexpr size_t kUsrsctpAddressSizeAt = 21;
constexpr size_t kUsrsctpAddressAt = 24;
// They fill two packets, and leave a three-hundredth of the handshake in the estimate.
constexpr int kRoundTripSamples = 60;
// The answers clear the errors that the peer has counted on that path, so they can set its failover back by this much.
constexpr Duration kLately = 1s;
// Samples that are this late can take a peer's RTO to three times as much.
constexpr Duration kHarmlessWait = 100ms;
// The wait is counted from the start of a turn, and a sample must not seem to come from the future.
constexpr Duration kWaitLeftIn = 20ms;

bool NamesAsUsrsctpDoes(ByteView info, const IpAddress& sent_to) {
  return HasUsrsctpLayout(info, sent_to) &&
         std::ranges::equal(info.subspan(kUsrsctpAddressAt, sent_to.bytes().size()), sent_to.bytes());
}

// A predecessor's clock may have stamped it, and may have been ahead of ours.
Instant OpenedAt(const Context& context, const Tcb& tcb) {
  const Instant opened_at(tcb.opened_at - context.config.clock_origin);
  if (opened_at >= context.now + kLately) return kLongAgo;
  return tcb.id < context.common.first_own_id ? std::min(opened_at, context.started) : opened_at;
}

// Returns false unless the microseconds make sense in just one byte order.
bool Postdate(std::span<uint8_t> time, Duration by) {
  const auto swap_bytes = [&] {
    std::ranges::reverse(time.first(4));
    std::ranges::reverse(time.subspan(4, 4));
  };
  const auto makes_sense = [&] { return wire::Load32(time, 4) < 1s / 1us; };
  const bool is_big_endian = makes_sense();
  swap_bytes();
  if (makes_sense() == is_big_endian) return false;
  if (is_big_endian) swap_bytes();
  const auto later = wire::Load32(time, 4) * 1us + by;
  wire::Store32(time, 0, wire::Load32(time, 0) + static_cast<uint32_t>(later / 1s));
  wire::Store32(time, 4, static_cast<uint32_t>(later % 1s / 1us));
  if (!is_big_endian) swap_bytes();
  return true;
}

// One time in 4,000 would make sense in both. If the seconds are those of our own clock, they show the order, and a
// microsecond more settles it.
void MakeByteOrderPlain(const Context& context, std::span<uint8_t> time) {
  const auto seconds = static_cast<uint32_t>((context.config.clock_origin + context.now.time_since_epoch()) / 1s);
  const bool is_big_endian = wire::Load16(time, 0) == seconds >> 16;
  const bool is_little_endian = (uint32_t{time[3]} << 8 | time[2]) == seconds >> 16;
  if (is_big_endian != is_little_endian && time[4] == 0 && time[7] == 0) time[is_big_endian ? 7 : 4] = 1;
}

}  // namespace

bool HasUsrsctpLayout(ByteView info, const IpAddress& sent_to) {
  const uint8_t socket_address_size = sent_to.bytes().size() == 4 ? 16 : 28;
  return info.size() == kUsrsctpInfoSize && info[kUsrsctpAddressSizeAt] == socket_address_size;
}

void GiveRoundTripSamples(Context& context, const Tcb& tcb, const Incoming& incoming, Instant data_at_dialled,
                          GateMark cookie_ack_turn) {
  const IpAddress& dialled = tcb.local_addresses.front();
  const IpAddress& asked = incoming.route.local;
  const auto side = SideOf(context.config, asked);
  const auto source = tcb.addresses.IndexOf(incoming.route.remote);
  if (!side || tcb.steering.HasReached(*side) || !source) return;
  const ByteView info = incoming.chunks.front().value();
  if (incoming.replayed() || asked.family() != dialled.family() ||
      !NamesAsUsrsctpDoes(info, AsPeersSee(context.config, asked)))
    return;
  const bool dialled_us = SideOf(context.config, dialled) == context.config.side;
  Route route = incoming.route;
  if (dialled_us) route.local = dialled;
  // An address that is only named may be a victim's (RFC 9260, 5.4). But there is no later chance.
  if (!tcb.addresses.list[*source].confirmed) {
    const std::optional<Route> of_handshake = RouteLike(tcb, {dialled, tcb.peer.origin});
    if (!of_handshake) return;
    route = *of_handshake;
  }
  Bundler bundler(context, tcb);
  // The peer counts each wait for a commit as part of the round trip. They tell it nothing beyond the COOKIE ACK, and
  // must only not overtake that, which is a sample too. See journal/bug-late-samples-lengthen-the-timeout.md.
  bundler.SendWith(cookie_ack_turn != GateMark{} ? cookie_ack_turn : context.sink.MarkTurn());
  // If the standby's own answer is lost, the peer leaves that address unconfirmed for a second, or for good if it
  // closes.
  if (dialled_us) bundler.AddChunk(route, wire::ChunkType::kHeartbeatAck, info);

  // The samples also say that the dialled address works, so this very peer must just have shown that. If it has left
  // with the mate since, the peer needs them all the more, or it would not resend what it has lost there.
  if (std::max(OpenedAt(context, tcb), data_at_dialled) <= context.now - kLately) return;
  Bytes answer(info.begin(), info.end());
  std::ranges::copy(AsPeersSee(context.config, dialled).bytes(), answer.begin() + kUsrsctpAddressAt);
  MakeByteOrderPlain(context, std::span(answer).subspan(kUsrsctpTimeAt));
  bundler.BeginPerishable();
  for (int count = 0; count < kRoundTripSamples; ++count)
    bundler.AddChunk(route, wire::ChunkType::kHeartbeatAck, answer);
}

bool DiscountWait(std::span<uint8_t> packet, Duration waited) {
  if (waited <= kHarmlessWait) return true;
  const auto parsed = wire::Packet::Parse(packet);
  if (!parsed || waited >= kLately) return false;
  for (const wire::Chunk chunk : wire::Chunks(parsed->chunks)) {
    // An AUTH chunk would no longer match.
    if (chunk.type() != wire::ChunkType::kHeartbeatAck || chunk.value().size() != kUsrsctpInfoSize) return false;
    const auto info_at = static_cast<size_t>(chunk.value().data() - packet.data());
    if (!Postdate(packet.subspan(info_at + kUsrsctpTimeAt), waited - kWaitLeftIn)) return false;
  }
  wire::FillInChecksum(packet);
  return true;
}

}  // namespace hitless::sctp
