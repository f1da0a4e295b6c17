#pragma once

#include "peer/peer.h"
#include "site/machine.h"

namespace hitless::sim {

// The network between the peers and the two machines, and its idea of which machine has which service address.
class Segment {
 public:
  Segment(Run& run, Fabric& fabric) : run_(run), fabric_(fabric) {}

  void Attach(Machine& machine) { machines_.push_back(&machine); }
  void Attach(Peer& peer) { peers_.push_back(&peer); }

  void FromPeer(const PeerProfile& peer, const IpAddress& to, const Packet& packet);
  void FromMachine(Machine& machine, const sctp::Datagram& datagram);
  void Announce(Machine& machine, Side addresses);
  // Whether the machine's kernel would answer ARP for these addresses.
  bool Answers(const Machine& machine, Side addresses) const;

  // The chance that DATA is lost the first time that it is sent. That makes gaps, but no long run of timeouts.
  void SetFirstLoss(unsigned percent) { first_loss_ = percent; }

 private:
  struct Neighbour {
    Machine* machine = nullptr;
    Instant confirmed = kLongAgo;
  };

  Side SideOf(const IpAddress& address) const;
  Machine* Resolve(Side addresses);
  bool LosesFirst(const Packet& packet);

  Run& run_;
  Fabric& fabric_;
  std::vector<Machine*> machines_;
  std::vector<Peer*> peers_;
  std::array<Neighbour, 2> neighbours_;  // by Side
  unsigned first_loss_ = 0;
  std::map<uint32_t, PeerTsn> highest_tsn_;  // by tag
};

}  // namespace hitless::sim
