#pragma once

#include "health/address_trials.h"
#include "health/application_check.h"
#include "health/association_needs.h"
#include "health/confirmations.h"
#include "health/context.h"
#include "health/exposure_count.h"
#include "health/giving_way.h"
#include "health/holder_trial.h"
#include "health/own_route.h"
#include "health/peer_probes.h"
#include "health/port_check.h"
#include "mailbox/server.h"
#include "sctp/engine.h"
#include "sctp/prober.h"

namespace hitless::health {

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
  using Send = std::function<void(const sctp::Datagram&)>;
  // What only the node can know.
  struct NodeSamples {
    Findings findings;
    std::optional<std::string> why_out_of_sync;
    bool is_primary = false;
    size_t associations = 0;
  };

  // `relay` has a primary send a peer's packet over the link. A standby does that with all of them.
  SelfTest(const Context& context, mailbox::Server& server, Send send_probe, Send relay)
      : context_(context),
        server_(server),
        relay_(std::move(relay)),
        prober_(context.config.sctp, context.random, std::move(send_probe)) {}

  // With every packet from the peers' network. Returns whether nobody else is to see it.
  bool Takes(const sctp::Store& store, const sctp::Datagram& datagram);
  // Otherwise Takes does nothing for a packet of plain DATA and SACKs.
  bool may_drive_away() const;
  void OnRelayed(const sctp::Store& store, const sctp::Datagram& datagram);
  void OnHeartbeat() { probes_.OnMatesSamples(); }
  // At the end of a turn, once the fence has been set. The host may not be taking every kind of input.
  void Step(const sctp::Store& store, const mailbox::Store& mailboxes, bool reads_packets, bool reads_requests);
  void Conclude(NodeSamples samples, ExposureCount::Describe describe);  // renews the context's verdict

  void OnHostFaults(HostFaults faults) { host_ = faults; }
  void OnShutWindows(sctp::ShutWindows::Peers peers) { probes_.OnShutWindows(peers); }
  void OnDisk(bool fails) { fitness_.lacks_disk = fails; }
  void AskPeers() { probes_.AskNow(); }
  void TryRoute(Instant now) {
    route_doubted_at_ = now;
    way_in_.Doubt();
    adoption_.AskForTrial();
  }
  bool WantsRouteTrial() const;
  const AssociationNeeds& needs() const { return needs_; }

  pair::Testimony testimony() const;
  void FillIn(pair::NodeStatus& status, bool is_primary);
  bool IsPaired() const;  // The record names both nodes.
  // Shows in each association what the probes have found of its peer.
  void Amend(const sctp::Store& store, std::span<sctp::AssociationStatus> associations) const;
  pair::Steering::Probed probed() const;

 private:
  void Measure(pair::Findings& findings) const;
  // Adds the checks that compare the two machines. `findings` are by Side.
  void Compare(std::array<pair::Findings, 2>& findings) const;
  bool GivesWay();
  void LogVerdict();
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

  Context context_;
  mailbox::Server& server_;
  Send relay_;
  sctp::Prober prober_;
  PeerProbes probes_{context_, prober_};
  PortCheck port_{context_};
  OwnRoute own_route_{context_};
  WayInCheck way_in_{context_};
  AdoptionCheck adoption_{context_, prober_};
  HolderTrial holder_{context_, prober_};
  AssociationNeeds needs_{context_};
  Confirmations confirmations_{context_};
  ExposureCount exposure_{context_};
  HostFaults host_;
  ApplicationCheck applications_{context_, server_};
  pair::Fitness fitness_;
  Findings findings_;
  std::string flaws_seen_, flaws_logged_;
  AwakeTime verdict_seen_at_ = kLongAgoAwake;

  std::optional<pair::Role> paired_as_;
  Instant route_doubted_at_ = kLongAgo;
  bool reads_packets_ = true;
  bool reads_requests_ = true;
  AwakeTime borrowed_at_ = kLongAgoAwake;  // the mate's address
  AwakeTime unwalled_at_ = kLongAgoAwake;  // when there was last no sign that every peer takes only that
  AwakeTime mate_heard_segment_at_ = kLongAgoAwake;
  bool mate_heard_segment_ = false;
  Instant witnesses_called_at_ = kLongAgo;
  uint64_t relayed_aborts_ = 0;
  bool gave_way_ = false;
  GivingWay giving_way_{context_.watch};
};

}  // namespace hitless::health
