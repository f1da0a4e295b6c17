#include "health/outlook.h"

#include <set>

namespace hitless::health {
namespace {

constexpr Duration kSwapAndPromotion = 20ms;
// For a peer with RFC 9260's timers: its first retransmission, its second, and the last of the six on one path.
constexpr Duration kAdoptionStall = 1200ms;
constexpr Duration kSetPrimaryStall = 2s;
constexpr Duration kFactoryStall = 63s;
constexpr Duration kOutOfScopeStall = 7s;      // one RTO, and RTO.Initial for each of two addresses
constexpr Duration kStallPerDeadAddress = 1s;  // It may try each address in turn with a packet that was lost.

constexpr std::string_view kAddMachine = "add a second machine";
constexpr std::string_view kAwaitProbe =
    "the peer has not reached both addresses: wait for its next heartbeat, or check that it is multihomed to both";
constexpr std::string_view kMendPath =
    "one machine has no working path to the peer: see that it runs, and `hitless associations --exposed` for the paths";
constexpr std::string_view kMendNetwork =
    "the peer would first try addresses that it no longer reaches: mend its way to that network";
constexpr std::string_view kShortenTimers =
    "the peer's declared failover is too slow: shorten its timers, or turn on steering.adoption";
constexpr std::string_view kMakeAlike = "give both machines the same service addresses and ports.sctp_udp";
constexpr std::string_view kNamePublic =
    "the peer was told of private addresses that it has never used: behind a NAT, set each node's `public`; "
    "otherwise mend its way to that network, and have the association opened anew";
constexpr std::string_view kAdoptForInternal = "it joins two of this pair's applications: turn on steering.adoption";
constexpr std::string_view kSteer =
    "turn on steering.adoption or steering.shadowing, enable ASCONF on the peer, or declare its group's "
    "peer_failover_ms";

// That machine has had a path to the peer on each, and has none now, though it has one on another.
int CountLostNetworks(const sctp::AssociationStatus& association, Side side) {
  using enum sctp::PathState;
  std::set<IpAddress> dead;
  for (const sctp::PathStatus& path : association.paths) {
    if (path.side == side && (path.state == kPotentiallyFailed || path.state == kInactive)) dead.insert(path.local);
  }
  bool has_another = false;
  for (const sctp::PathStatus& path : association.paths) {
    if (path.state == kActive) dead.erase(path.local);
    has_another |= path.state == kActive && path.side == side;
  }
  return has_another ? static_cast<int>(dead.size()) : 0;
}

std::string_view RemedyFor(const sctp::AssociationStatus& association, const pair::Config& pair) {
  if (pair.single) return kAddMachine;
  const bool declared = association.peer_failover > 0s;
  const bool probe_would_do = IsSteeredWithoutAdoption(association.offers_set_primary, association.peer_failover);
  if (probe_would_do && !(association.reached[0] && association.reached[1])) return kAwaitProbe;
  return declared ? kShortenTimers : kSteer;
}

// Whether that machine would listen wherever the peers send.
bool CanStandIn(Side survivor, const Verdict& verdict) {
  return !verdict.Fails(verdict.standby(), pair::Check::kUdpPort) && !verdict.Fails(survivor, pair::Check::kAddress);
}

// The survivor's steering is what counts, but it can shadow only a machine that announces the shared MAC too.
pair::Settings AfterLossOf(Side lost, const pair::Config& pair, const pair::Settings& mates, const Verdict& verdict) {
  const pair::Settings ours = pair::Settings::Of(pair);
  pair::Settings settings = ours.SharedWith(mates);
  const pair::SteeringMethod survivors = lost == pair.side && mates.known() ? mates.steering : ours.steering;
  settings.steering = std::max(settings.steering, std::min(survivors, pair::SteeringMethod::kAdoption));
  if (!CanStandIn(Other(lost), verdict)) settings.steering = pair::SteeringMethod::kPlain;
  return settings;
}

// The first heartbeat by its other path may still be under way.
bool HasJustOpened(const sctp::AssociationStatus& association, Duration now) {
  constexpr Duration kFirstAnswerWithin = 250ms;
  const Duration age = now - association.opened_at;
  return std::chrono::abs(age) < kFirstAnswerWithin && std::ranges::all_of(association.paths, [](const auto& path) {
           return path.state == sctp::PathState::kActive || path.state == sctp::PathState::kUnconfirmed;
         });
}

// Each end knows only one address of the other, and a survivor that has both reaches itself without any network.
Outlook OutlookOfInternal(const pair::Settings& settings, Duration takeover) {
  if (settings.steering == pair::SteeringMethod::kPlain)
    return {.probed = true, .stall = kFactoryStall, .remedy = kAdoptForInternal};
  return {.failover_method = FailoverMethod::kAdoption, .probed = true, .stall = takeover + kAdoptionStall};
}

Outlook OutlookUnder(const pair::Settings& settings, Duration now, const sctp::AssociationStatus& association,
                     const pair::Config& pair, std::optional<Side> lost = std::nullopt) {
  Outlook outlook = {.probed = association.reached[0] && association.reached[1], .stall = Duration::max()};
  const Duration takeover = settings.suspect_after + kSwapAndPromotion;
  // No failure of ours would stall it further.
  if (association.is_peer_away) return {.failover_method = FailoverMethod::kNotNeeded, .probed = outlook.probed};
  if (association.is_internal) return OutlookOfInternal(settings, takeover);
  Duration detour{};
  for (const Side survivor : kSides) {
    if (survivor != lost) detour = std::max(detour, CountLostNetworks(association, survivor) * kStallPerDeadAddress);
  }
  const auto consider = [&](bool applies, FailoverMethod failover_method, Duration stall) {
    if (!applies || pair.single || takeover + stall >= outlook.stall) return;
    outlook.failover_method = failover_method;
    outlook.stall = takeover + stall;
  };
  consider(settings.steering == pair::SteeringMethod::kShadowing, FailoverMethod::kShadowing, 0s);
  // A peer that obeys Set-Primary recovers from what it lost in the same way, with adoption or without.
  consider(settings.steering != pair::SteeringMethod::kPlain, FailoverMethod::kAdoption,
           2 * detour + (association.offers_set_primary ? kSetPrimaryStall : kAdoptionStall));
  // These two send the peer to the other address, which it uses only once it has confirmed it (RFC 9260, 5.4).
  consider(outlook.probed && association.offers_set_primary, FailoverMethod::kSetPrimary, detour + kSetPrimaryStall);
  consider(outlook.probed && association.peer_failover > 0s, FailoverMethod::kPeerTimers, association.peer_failover);

  if (outlook.failover_method == FailoverMethod::kNone) outlook.stall = kFactoryStall;
  // Two paths from one machine would be lost together.
  const auto& reaches = association.reaches;
  const bool survivor_has_path = (lost ? reaches[Index(Other(*lost))] : reaches[0] && reaches[1]) ||
                                 (settings.steering != pair::SteeringMethod::kPlain && HasJustOpened(association, now));
  if (!pair.single && !survivor_has_path) {
    outlook = {.probed = outlook.probed, .stall = kFactoryStall, .remedy = kMendPath};
  } else if (outlook.exposed()) {
    outlook.failover_method = FailoverMethod::kNone;
    outlook.remedy = takeover > kPromisedStall - kSetPrimaryStall ? "shorten failover.suspect_after_ms"
                                                                  : RemedyFor(association, pair);
    const bool would_be_steered = association.offers_set_primary || settings.steering != pair::SteeringMethod::kPlain;
    if (detour > 0s && would_be_steered && !pair.single) outlook.remedy = kMendNetwork;
  }
  return outlook;
}

}  // namespace

Outlook OutlookAt(Duration now, const sctp::AssociationStatus& association, const pair::Config& pair,
                  const pair::Settings& mates, const Verdict& verdict) {
  pair::Settings settings = pair::Settings::Of(pair).SharedWith(mates);
  const bool are_alike = CanStandIn(Side::kA, verdict) && CanStandIn(Side::kB, verdict);
  if (!are_alike) settings.steering = pair::SteeringMethod::kPlain;
  Outlook outlook = OutlookUnder(settings, now, association, pair);
  if (outlook.exposed() && !are_alike) outlook.remedy = kMakeAlike;
  // Only a crash costs a timeout, so this does not stand in the way of stopping a machine.
  const bool may_try_useless_addresses = association.may_not_use_private_addresses && !association.is_peer_away &&
                                         !association.is_internal && !HasJustOpened(association, now);
  if (settings.steering == pair::SteeringMethod::kAdoption && may_try_useless_addresses)
    return {.probed = outlook.probed, .stall = kOutOfScopeStall, .remedy = kNamePublic};
  return outlook;
}

Outlook OutlookIfLost(Side lost, Duration now, const sctp::AssociationStatus& association, const pair::Config& pair,
                      const pair::Settings& mates, const Verdict& verdict) {
  return OutlookUnder(AfterLossOf(lost, pair, mates, verdict), now, association, pair, lost);
}

}  // namespace hitless::health
