#pragma once

#include "mailbox/server.h"
#include "node/association_needs.h"
#include "node/confirmations.h"
#include "node/context.h"
#include "node/disk_trial.h"
#include "node/route_monitor.h"
#include "pair/audience.h"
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
};

// Keeps testing whether this machine could serve, for as long as the record names both nodes, and compares what it
// finds with what the mate does. Probes take the way that traffic would: the same sockets, address and fence.
class SelfTest {
 public:
  SelfTest(Context& context, mailbox::Server& server)
      : context_(context), server_(server), prober_(context.config.sctp, context.environment) {}

  void OnPacket(const sctp::Store& store, const sctp::Datagram& datagram);
  // Whether to ignore the packet, so that its peer turns to the mate's address.
  bool DrivesAway(const sctp::Store& store, const sctp::Datagram& datagram) const;
  // At the end of a turn, once the fence has been set. The host may not be taking every kind of input.
  void Step(const sctp::Store& store, bool reads_packets, bool reads_requests);

  void OnHostFaults(HostFaults faults) { host_ = faults; }
  const AssociationNeeds& needs() const { return needs_; }
  DiskTrial& disk() { return disk_; }
  const DiskTrial& disk() const { return disk_; }

  pair::Testimony testimony() const;
  pair::Fitness fitness() const;
  bool IsPaired() const;  // The record names both nodes.
  void Measure(pair::Findings& findings) const;
  // Adds the checks that compare the two machines. `findings` are by Side.
  void Compare(std::array<pair::Findings, 2>& findings) const;
  bool GivesWay();
  // Strikes from each association's `reaches` a machine that is known to miss its peer.
  void Amend(std::span<sctp::AssociationStatus> associations) const;
  bool has_flaw() const { return context_.coverage.has_fault() || audience_.misses_application(); }
  bool may_do_better() const { return routes_.may_do_better(); }
  // For steering. A primary that does not probe has no reason to doubt itself.
  bool hears_peers() const { return !tests_peers() || context_.reachability.just_answered(); }

 private:
  void FollowRecord();
  void CallWitnesses();
  void TestPeers(const sctp::Store& store);
  void TestApplications();
  bool CanProbe() const;
  bool IsDiverted() const;
  bool tests_peers() const { return paired_as_ && reads_packets_ && !context_.load.is_late(); }
  bool tests_applications() const {
    return reads_requests_ && context_.load.input_wait() < context_.config.pair.application_silence() / 2;
  }
  pair::Fitness mate_fitness() const;

  Context& context_;
  mailbox::Server& server_;
  sctp::Prober prober_;
  RouteMonitor routes_{context_, prober_};
  DiskTrial disk_{context_};
  AssociationNeeds needs_{context_};
  Confirmations confirmations_{context_};
  HostFaults host_;
  pair::Audience audience_{context_.watch};

  std::optional<pair::Role> paired_as_;
  Instant paired_at_ = kLongAgo;
  bool reads_packets_ = true;
  bool reads_requests_ = true;
  bool could_probe_ = false;
  bool was_diverted_ = false;
  AwakeTime had_established_at_ = kLongAgoAwake;
  bool has_established_ = false;
  bool mate_heard_segment_ = false;
  Instant witnesses_called_at_ = kLongAgo;
  uint64_t packets_sent_ = 0;
  bool gave_way_ = false;
  pair::GivingWay giving_way_{context_.watch};
};

}  // namespace hitless::node
