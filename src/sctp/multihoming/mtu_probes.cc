#include "sctp/multihoming/mtu_probes.h"

#include <fmt/core.h>

#include "sctp/multihoming/routes.h"
#include "sctp/packets/bundler.h"

namespace hitless::sctp {
namespace {

// The first step stands for `path_mtu`. The others are Ethernet's MTU, and what is left of it in common tunnels.
constexpr std::array<uint16_t, 9> kMtuSteps = {UINT16_MAX, 1500, 1476, 1440, 1400, 1360, 1280, 1000, kMinPathMtu};
constexpr size_t kLastStep = kMtuSteps.size() - 1;
constexpr uint8_t kRoundsOfSearch = 4;         // RFC 8899, 5.1.2: one more than MAX_PROBES
constexpr Duration kSearchAgainAfter = 10min;  // RFC 8899, 5.1.1: PMTU_RAISE_TIMER
constexpr Duration kShortestBetweenSearches = 500ms;
constexpr Duration kAfterTakeover = 1s;  // The messages that have piled up go first.

// A probe's answer does not bring the PAD chunk back, so the length of the heartbeat's own padding names the step.
constexpr size_t kPaddingPerStep = 4;

}  // namespace

uint16_t MtuProbes::MtuOf(size_t step) const { return std::min(kMtuSteps[step], tcb_.group.path_mtu); }

void MtuProbes::KeepFresh(const Route& route) {
  FitFragments(SIZE_MAX);  // A successor knows no limits, and may have to cut a message before it has searched.
  if (tcb_.id >= context_.common.first_own_id || context_.now >= context_.started + kAfterTakeover) {
    SearchIfOlderThan(kSearchAgainAfter, route);
  }
}

void MtuProbes::OnTimeout(const Route& route) {
  if (tcb_.outbound.bytes() > kMinPathMtu) SearchIfOlderThan(kShortestBetweenSearches, route);
}

bool MtuProbes::OnRepeatedTimeout(const Route& route) {
  const SendQueue& queue = tcb_.outbound;
  if (queue.bytes() <= kMinPathMtu) return true;
  OnTimeout(route);
  const uint16_t limit = context_.common.path_mtus.LimitOf(route);
  const size_t size = queue.PayloadSizeAt(queue.position().acknowledged.next());
  if (limit == 0 || size <= tcb_.FragmentSizeFor(limit)) return true;
  context_.log.Write(Severity::kWarning, "message_cannot_pass",
                     fmt::format("A message to {} was cut for an MTU of {}, and its path now passes only {}. The "
                                 "association will fail if that path drops IP fragments too.",
                                 NameOf(tcb_), tcb_.path_mtu(), limit));
  return false;
}

void MtuProbes::SearchIfOlderThan(Duration age, const Route& route) {
  if (!context_.config.probes_path_mtu || tcb_.state != State::kEstablished || tcb_.group.path_mtu <= kMinPathMtu)
    return;
  if (context_.common.path_mtus.SearchedAt(route) + age > context_.now) return;
  if (context_.is_forked())
    return context_.referrals.Add(tcb_.id,
                                  [probes = *this, age, route]() mutable { probes.SearchIfOlderThan(age, route); });
  PathMtus::Search& search = context_.exclusive().path_mtus.SearchOf(route);
  search = {.began_at = context_.now, .limit = search.limit, .has_found = search.has_found};
  SendRound(route, search);
}

void MtuProbes::SendRound(const Route& route, PathMtus::Search& search) {
  const bool tries_every_size = ++search.rounds > 1;
  Send(route, 0);
  for (size_t step = 1; tries_every_size && step < kLastStep; ++step) {
    if (MtuOf(step) < MtuOf(0) && MtuOf(step) > search.largest_answered) Send(route, step);
  }
  Send(route, kLastStep);
}

void MtuProbes::Send(const Route& route, size_t step) {
  PacketBuilder packet(tcb_, context_.packet);
  HeartbeatInfo{context_.epoch, route.local, route.remote, context_.now, (step + 1) * kPaddingPerStep}.WriteChunk(
      packet.WriterFor(wire::ChunkType::kHeartbeat), context_.store.secret(), tcb_.identity);
  wire::Writer& writer = packet.WriterFor(wire::ChunkType::kPad);
  writer.PutChunk(wire::ChunkType::kPad, Bytes(PacketSizeFor(MtuOf(step)) - writer.size() - wire::kTlvHeaderSize));
  context_.Send(route, packet.Seal(), /*may_wait=*/false, tcb_.group.dscp);
}

bool MtuProbes::OnAnswer(const Route& route, const HeartbeatInfo& info) {
  const size_t step = info.padding / kPaddingPerStep - 1;
  PathMtus::Search& search = context_.exclusive().path_mtus.SearchOf(route);
  if (step > kLastStep || info.sent_at < search.began_at) return false;
  search.largest_answered = std::max(search.largest_answered, MtuOf(step));
  if (step == 0) {
    // Another association may have a larger `path_mtu`, of which this says nothing.
    if (search.limit < MtuOf(0)) context_.exclusive().path_mtus.SetLimit(search, 0);
    search.rounds = 0;
  } else if (step == kLastStep && search.rounds == kRoundsOfSearch) {
    return Conclude(route, search);
  } else if (step == kLastStep && search.rounds != 0) {
    SendRound(route, search);
  }
  return false;
}

bool MtuProbes::Conclude(const Route& route, PathMtus::Search& search) {
  const bool has_fallen = search.limit == 0 || search.largest_answered < search.limit;
  search.rounds = 0;
  context_.exclusive().path_mtus.SetLimit(search, search.largest_answered);
  if (!has_fallen) return false;
  ++context_.counters.narrow_paths;
  context_.log.Write(Severity::kWarning, "path_is_narrow",
                     fmt::format("Packets of {} bytes from {} to {} vanish, and those of {} pass.", MtuOf(0),
                                 route.local.ToString(), route.remote.ToString(), search.limit));
  return true;
}

void MtuProbes::FitFragments(size_t send_size) {
  if (!context_.common.path_mtus.has_limits()) return;
  if (send_size <= tcb_.FragmentSizeFor(kMinPathMtu)) return;
  uint16_t narrowest = tcb_.path_mtu();
  for (const PathEnds& path : PathsOf(context_.config, tcb_)) {
    const uint16_t limit = context_.common.path_mtus.LimitOf(RouteOf(tcb_, path));
    if (limit != 0) narrowest = std::min(narrowest, limit);
  }
  if (narrowest < tcb_.path_mtu() && tcb_.outbound.HasNoneLargerThan(tcb_.FragmentSizeFor(narrowest))) {
    context_.recorder.Record(PathMtuLowered{tcb_.id, narrowest});
  }
}

}  // namespace hitless::sctp
