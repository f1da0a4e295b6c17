#pragma once

#include <list>

#include "peer/peer.h"
#include "site/machine.h"
#include "site/signaling.h"

namespace hitless::sim {

// The networks between the peers and the two machines, and their idea of which machine has which service address.
class Segment {
 public:
  Segment(Run& run, Fabric& fabric, Signaling signaling) : run_(run), fabric_(fabric), signaling_(signaling) {}

  void Attach(Machine& machine) { machines_.push_back(&machine); }
  void Attach(Remote& peer) { peers_.push_back(&peer); }

  void FromPeer(const PeerProfile& peer, const IpAddress& to, const Packet& packet);
  void FromMachine(Machine& machine, const sctp::Datagram& datagram);
  void Announce(Machine& machine, Side addresses);
  // Whether the machine's kernel would answer ARP for these addresses, on any network.
  bool Answers(const Machine& machine, Side addresses) const;
  const std::vector<Machine*>& machines() const { return machines_; }
  bool CarriesBroadcast(const Machine& from, const Machine& to) const;

  // The chance that DATA is lost the first time that it is sent. That makes gaps, but no long run of timeouts.
  void SetFirstLoss(unsigned percent) { first_loss_ = percent; }

  // A cut of some of the ways between the machines and the peers. What it does not name, it cuts all of.
  struct Cut {
    std::optional<Side> side;
    std::optional<size_t> network;
    std::vector<const Remote*> peers;
    bool inbound = true;
    bool outbound = true;
    // One that only half cuts lets neighbour discovery through.
    size_t spares_up_to = 0;  // bytes
    unsigned spares_percent = 0;
  };
  // Returns what mends it.
  Action Begin(Cut cut);

  // A packet as a machine's own firewall sees it.
  struct Passage {
    const Machine& machine;
    bool inbound;
    sctp::Route route;
    uint16_t local_port;
    uint16_t remote_port;
  };
  std::function<bool(const Passage&)> firewall_drops;
  // For how long a packet that this machine sends now is held up, behind its fence.
  std::function<Duration(const Machine&)> holds_up;

 private:
  struct Neighbour {
    Machine* machine = nullptr;
    Instant confirmed = kLongAgo;
  };

  Side SideOf(const IpAddress& address) const;
  // Without a peer: whether the machine is on that network at all.
  bool Passes(const Machine& machine, size_t network, const PeerProfile* peer, bool inbound, size_t size = 0) const;
  bool Answers(const Machine& machine, Side addresses, size_t network) const;
  bool FirewallDrops(const Machine& machine, bool inbound, const sctp::Route& route, ByteView packet) const;
  void Deliver(const PeerProfile& peer, const IpAddress& to, const Packet& packet);
  void ToPeer(Remote& peer, const IpAddress& from, const Bytes& bytes);
  void ToMate(Machine& from, const sctp::Datagram& datagram);
  Machine* Resolve(Side addresses, size_t network);
  bool LosesFirst(const Packet& packet);

  Run& run_;
  Fabric& fabric_;
  const Signaling signaling_;
  std::vector<Machine*> machines_;
  std::vector<Remote*> peers_;
  std::map<uint16_t, PeersWall> walls_;  // by the peer's port
  std::list<Cut> cuts_;
  std::array<std::array<Neighbour, kMostNetworks>, 2> neighbours_;  // by Side
  unsigned first_loss_ = 0;
  std::map<uint32_t, PeerTsn> highest_tsn_;  // by tag
};

}  // namespace hitless::sim
