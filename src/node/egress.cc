#include "node/egress.h"

#include "sctp/multihoming/round_trip_samples.h"
#include "sctp/standby.h"
#include "sctp/types/addresses.h"

namespace hitless::node {

void Egress::TransmitSamples(sctp::Datagram datagram, Duration waited) {
  constexpr size_t kMostKept = 128;
  const Instant now = context_.watch.now();
  if (last_samples_.size() == kMostKept) last_samples_.pop_front();
  last_samples_.push_back({datagram, {datagram.packet.begin(), datagram.packet.end()}, now - waited, now});
  Send(last_samples_.back());
}

void Egress::RepeatSamplesSentSince(Instant time) {
  for (Samples& samples : std::exchange(last_samples_, {})) {
    if (samples.sent_at >= time) Send(std::move(samples));
  }
}

void Egress::Send(Samples samples) {
  samples.datagram.packet = samples.packet;
  if (sctp::DiscountWait(samples.packet, context_.watch.now() - samples.made_at)) Transmit(samples.datagram);
}

// A packet leaves by the machine that has its source address. If the mate cannot take it after all, it leaves from
// here. Where addresses do not move, it then needs an address of ours. That will do only if there is just one: the
// association may not have named another, and its peer would abort.
void Egress::Transmit(sctp::Datagram datagram) {
  if (HasDetours() && TakesDetour(datagram)) return;
  if (IsOwn(datagram.route.local)) return context_.environment.SendPacket(datagram);
  const Side side = context_.config.pair.side;
  const IpAddress* const own = sctp::OnlyAddress(context_.config.sctp, side, datagram.route.remote.family());
  const bool may_send_as_mate = MaySendAsMate();
  // A mate that seems cut off may only be waiting for us to confirm the one address that it can reach.
  const bool hopeless = (own || may_send_as_mate) && IsMateCutOff() && !sctp::IsLoneHeartbeat(datagram);
  const bool spares_link = SparesLink() && !sctp::IsLoneHeartbeat(datagram);
  const bool by_mate = MateServes() && !hopeless && !spares_link && mate_->HasRoomForPackets();
  if (by_mate && SendByMate(datagram)) return;
  if (may_send_as_mate) {
    context_.environment.SendPacket(datagram);
  } else if (own) {
    datagram.route.local = *own;
    context_.environment.SendPacket(datagram);
  }
}

// Only a heavy load makes lists. They would add half to the log's one stream, so they leave from here wherever they
// may. That takes evidence that this machine reaches their peers: an answer from each, and no probe to the contrary.
void Egress::TransmitAll(const sctp::SharedPackets& packets) {
  if (packets->may_wait && !IsOwn(packets->local) && MateSendsSacks() && SendSacksByMate(*packets)) return;
  const bool reaches_peers = !packets->is_untried && ReachesPeers();
  const bool needs_mate = !MaySendAsMate() || (MateServes() && !reaches_peers);
  if (IsOwn(packets->local) ? !HasDetours() : !needs_mate) return context_.environment.SendPackets(packets);
  for (const sctp::Datagram& datagram : packets->datagrams) Transmit(datagram);
}

// With shadowing a primary keeps its role though it misses some peers, since they can turn to the mate's address. One
// that takes only ours cannot, so the mate sends to it from that.
bool Egress::HasDetours() const {
  return !context_.peers.found().broken_only_ways.empty() && context_.steering.shadows() && MateServes();
}

bool Egress::TakesDetour(const sctp::Datagram& datagram) {
  if (!context_.peers.found().broken_only_ways.contains({datagram.route.local, datagram.route.remote})) return false;
  return mate_->HasRoomForPackets() && SendByMate(datagram);
}

bool Egress::SendByMate(const sctp::Datagram& datagram) {
  if (!context_.link.Offer(mate_->session()->connection, link::Emit{epoch_, datagram})) return false;
  ++context_.counters.packets_sent_through_mate;
  mate_->link_gauge().OnPacketSent(datagram.packet.size());
  return true;
}

bool Egress::SendSacksByMate(const sctp::PacketList& sacks) {
  constexpr size_t kBesideLog = 2 * kMiB;  // The log's backlog grows in a hiccup, which is when the mate helps most.
  const link::Sacks message{epoch_, sacks.datagrams};
  if (!context_.link.Offer(mate_->session()->connection, message, mate_->backlog() + kBesideLog)) return false;
  context_.counters.packets_sent_through_mate += sacks.datagrams.size();
  mate_->link_gauge().OnPacketSent(sacks.size);
  return true;
}

// They are a third of the packets and a twentieth of their bytes, and no message waits for one that is lost. With
// shadowing the standby has every packet to read, and takes a SACK for a sign that we cannot hear its peer.
bool Egress::MateSendsSacks() const {
  if (!MateServes() || context_.mate.format() < FormatLevel::k3_1 || context_.steering.shadows()) return false;
  const bool link_has_room = context_.load.bottleneck() != flow::Bottleneck::kLink && mate_->HasRoomForPackets();
  return link_has_room && context_.mate.node_status().keeps_up && context_.verdict.in_sync() &&
         context_.verdict.ReachesAllPeers(Other(context_.config.pair.side));
}

bool Egress::ReachesPeers() const {
  return context_.verdict.ReachesAllPeers(context_.config.pair.side) && !context_.peers.MayMissWalledPeers();
}

bool Egress::MaySendAsMate() const {
  return context_.config.pair.adoption || context_.steering.Holds(Other(context_.config.pair.side));
}

// The log needs all of a link that has lately been the limit, and with adoption the packets can do without it.
bool Egress::SparesLink() const {
  constexpr Duration kLately = 10s;
  if (!context_.config.pair.adoption || !mate_ || !ReachesPeers()) return false;
  const flow::LinkGauge& link = mate_->link_gauge();
  return link.pressed_for() > 0s || context_.watch.AwakeSince(link.lasted_until()) < kLately;
}

bool Egress::MateServes() const {
  const pair::NodeStatus& mate = context_.mate.node_status();
  const std::optional<Session> session = mate_ ? mate_->session() : std::nullopt;
  return session && context_.mate.WorksBothWays(session->network) && mate.speaks && mate.holds_own_address;
}

bool Egress::IsMateCutOff() const {
  const Side self = context_.config.pair.side;
  const auto fails = [&](pair::Check check) { return context_.verdict.Fails(Other(self), check); };
  return fails(pair::Check::kPeers) ||
         ((fails(pair::Check::kLoss) || fails(pair::Check::kSomePeers)) && context_.verdict.ReachesAllPeers(self));
}

bool Egress::IsOwn(const IpAddress& address) const {
  return sctp::SideOf(context_.config.sctp, address) == context_.config.pair.side;
}

}  // namespace hitless::node
