#pragma once

#include "mailbox/server.h"
#include "node/adoption_check.h"
#include "node/application_check.h"
#include "node/association_needs.h"
#include "node/confirmations.h"
#include "node/context.h"
#include "node/disk_trial.h"
#include "node/exposure_count.h"
#include "node/own_route.h"
#include "node/peer_probes.h"
#include "node/port_check.h"
#include "node/replica.h"
#include "node/way_in_check.h"
#include "pair/giving_way.h"
#include "sctp/engine.h"
#include "sctp/prober.h"

namespace hitless::node {

// What only the host can know to be wrong with it.
struct HostFaults {
  bool fence = false;    // or its rules: something has removed them, and they cannot be put back
  bool socket = false;   // for associations directly over IP
  bool bfd = false;      // with some router
  bool route = false;    // to the mate's address, in some router
  bool diverts = false;  // the packets for that address, while it tries the route
  // It has yet to move an address or to probe the segment, as it was asked to. Any program can hold the kernel's locks.
  bool steers_late = false;
  bool hook = false;         // Its last run, or its last check, has failed.
  bool awaits_hook = false;  // to bring this machine's own address here
  Instant hook_checked_at = kLongAgo;
  Duration between_hook_checks{};  // zero if it has none
  Instant route_proven_at = kLongAgo;
  Duration between_route_trials{};  // zero if it needs no such route
};

// Keeps measuring whether this machine could serve, for as long as the record names both nodes, and follows what the
// mate measures. Probes take the way that traffic would: the same sockets, address and fence.
class SelfTest {
 public:
  // `relay` has a primary send a peer's packet over the link. A standby does that with all of them.
  SelfTest(Context& context, mailbox::Server& server, std::function<void(const sctp::Datagram&)> relay)
      : context_(context), server_(server), relay_(std::move(relay)) {}

  // With every packet from the peers' network. Returns whether nobody else is to see it.
  bool Takes(const sctp::Store& store, const sctp::Datagram& datagram);
  // Otherwise Takes does nothing for a packet of plain DATA and SACKs.
  bool may_drive_away() const;
  void OnRelayed(const sctp::Store& store, const sctp::Datagram& datagram);
  void OnHeartbeat() { probes_.OnMatesSamples(); }
  // At the end of a turn, once the fence has been set. The host may not be taking every kind of input.
  void Step(const Replica& replica, bool reads_packets, bool reads_requests);

  void OnHostFaults(HostFaults faults) { host_ = faults; }
  void OnShutWindows(sctp::ShutWindows::Peers peers) { probes_.OnShutWindows(peers); }
  void AskPeers() { probes_.AskNow(); }
  void TryRoute(Instant now) {
    route_doubted_at_ = now;
    way_in_.Doubt();
    adoption_.AskForTrial();
  }
  bool WantsRouteTrial() const;
  const AssociationNeeds& needs() const { return needs_; }
  ExposureCount& exposure() { return exposure_; }
  DiskTrial& disk() { return disk_; }
  const DiskTrial& disk() const { return disk_; }

  pair::Testimony testimony() const;
  void FillIn(pair::NodeStatus& status) const;
  bool IsPaired() const;  // The record names both nodes.
  void Measure(pair::Findings& findings) const;
  // Adds the checks that compare the two machines. `findings` are by Side.
  void Compare(std::array<pair::Findings, 2>& findings) const;
  bool GivesWay();
  // Shows in each association what the probes have found of its peer.
  void Amend(std::span<sctp::AssociationStatus> associations) const;
  pair::Steering::Probed probed() const;

 private:
  bool DrivesAway(const sctp::Store& store, const sctp::Datagram& datagram) const;
  void FollowRecord();
  PeerProbes::State StateOfProbes() const;
  bool PrimaryDoesBetter() const;
  bool OutlastsBorrowing(Side side) const;
  bool HasLentAddress(Side side) const;  // to us, a moment ago, for the test of a Wall
  bool CanProbe() const;
  bool MayTryRoute() const;
  pair::Finding FindingOfHook() const;
  bool has_sound_routers() const { return !host_.bfd && (host_.route || host_.between_route_trials > 0s); }
  bool tests_peers() const { return paired_as_ && reads_packets_ && !context_.load.is_late(); }
  bool tests_applications() const {
    return reads_requests_ && context_.load.input_wait() < context_.config.pair.application_silence() / 2;
  }
  pair::Fitness mate_fitness() const;
  bool MateListensElsewhere() const;
  pair::PeerReach ReachOf(Side side) const;
  Side self() const { return context_.config.pair.side; }

  Context& context_;
  mailbox::Server& server_;
  std::function<void(const sctp::Datagram&)> relay_;
  sctp::Prober prober_{context_.config.sctp, context_.environment, [this](const sctp::Datagram& probe) {
                         context_.environment.SendPacket(probe);
                         ++context_.counters.probes_sent;
                       }};
  PeerProbes probes_{context_, prober_};
  PortCheck port_{context_};
  OwnRoute own_route_{context_};
  WayInCheck way_in_{context_};
  AdoptionCheck adoption_{context_, context_.peers, prober_};
  DiskTrial disk_{context_};
  AssociationNeeds needs_{context_};
  Confirmations confirmations_{context_};
  ExposureCount exposure_{context_};
  HostFaults host_;
  ApplicationCheck applications_{context_, server_};
  pair::Fitness fitness_;

  std::optional<pair::Role> paired_as_;
  Instant route_doubted_at_ = kLongAgo;
  bool reads_packets_ = true;
  bool reads_requests_ = true;
  AwakeTime borrowed_at_ = kLongAgoAwake;  // the mate's address
  AwakeTime unwalled_at_ = kLongAgoAwake;  // when there was last no sign that every peer takes only that
  AwakeTime mate_heard_segment_at_ = kLongAgoAwake;
  bool mate_heard_segment_ = false;
  Instant witnesses_called_at_ = kLongAgo;
  bool gave_way_ = false;
  pair::GivingWay giving_way_{context_.watch};
};

}  // namespace hitless::node
