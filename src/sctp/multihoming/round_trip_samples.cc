#include "sctp/multihoming/round_trip_samples.h"

#include "sctp/packets/bundler.h"
#include "sctp/types/addresses.h"

namespace hitless::sctp {
namespace {

// The parameter's header, a time, a nonce, the address's family and size, and the address itself.
constexpr size_t kUsrsctpInfoSize = 40;
constexpr size_t kUsrsctpAddressAt = 24;
// They fill two packets, and leave a three-hundredth of the handshake in the estimate.
constexpr int kRoundTripSamples = 60;

bool HasUsrsctpLayout(ByteView info, const IpAddress& sent_to) {
  return info.size() == kUsrsctpInfoSize &&
         std::ranges::equal(info.subspan(kUsrsctpAddressAt, sent_to.bytes().size()), sent_to.bytes());
}

}  // namespace

void GiveRoundTripSamples(Context& context, const Tcb& tcb, const Incoming& incoming) {
  const IpAddress& dialled = tcb.local_addresses.front();
  const IpAddress& asked = incoming.route.local;
  const auto side = SideOf(context.config, asked);
  const auto source = tcb.addresses.IndexOf(incoming.route.remote);
  if (!side || tcb.steering.HasReached(*side) || !source || !tcb.addresses.list[*source].confirmed) return;
  const ByteView info = incoming.chunks.front().value();
  if (incoming.replayed() || asked.family() != dialled.family() || !HasUsrsctpLayout(info, asked)) return;
  // The answers also say that the dialled address works.
  const bool dialled_us = SideOf(context.config, dialled) == context.config.side;
  if (!dialled_us && context.mate_serves_since == kNever) return;

  Bytes answer(info.begin(), info.end());
  std::ranges::copy(dialled.bytes(), answer.begin() + kUsrsctpAddressAt);
  Route route = incoming.route;
  if (dialled_us) route.local = dialled;
  Bundler bundler(context, tcb);
  // If the standby's own answer is lost, the peer leaves that address unconfirmed for a second, or for good if it
  // closes.
  if (dialled_us) bundler.AddChunk(route, wire::ChunkType::kHeartbeatAck, info);
  for (int count = 0; count < kRoundTripSamples; ++count)
    bundler.AddChunk(route, wire::ChunkType::kHeartbeatAck, answer);
}

}  // namespace hitless::sctp
