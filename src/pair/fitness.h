#pragma once

#include <cstdint>
#include <optional>

#include "pair/application_set.h"
#include "pair/checks.h"

// What a node measures that means something only beside its mate's. The primary compares the two.
namespace hitless::pair {

enum class Reach : uint8_t {
  kUntested,
  kAnswered,
  kNobodyAnswers,  // or there is no peer to ask
  kCutOff,         // The peers answer the mate, and not this machine. That is a conclusion: see health::PeerTable.
};

// What the probes show against one machine.
struct PeerReach {
  Reach reach = Reach::kUntested;
  bool misses_peers = false;    // The mate reaches a peer, or an address of one, that this machine does not.
  bool half_works = false;      // It loses many packets, or the large ones to most peers, and the mate does not.
  bool loses_some = false;      // It loses fewer, but more than the mate.
  uint32_t missed = 0;          // how many ways it is blamed for
  uint32_t lost = 0;            // probes of peers that live, ever
  Duration unproven_for{};      // at most, of the peers that it must reach
  bool is_in_doubt = false;     // It has done worse with some peer, and there are no more rounds to settle that.
  bool may_be_ignored = false;  // Every peer may take only its mate's address.
  uint64_t failed_paths = 0;    // of any association, ever, with each rejection of the standby's packets
};

// Of the settings in which a standby must be like its primary.
struct Digests {
  uint32_t listeners = 0;          // and dials
  uint32_t keys = 0;               // of applications
  uint32_t limits = 0;             // and named peers and permits
  uint16_t udp_port = 0;           // of SCTP over UDP
  bool adopts = false;             // It would listen on its mate's address too, and on that port.
  std::optional<uint32_t> others;  // the rest that a reload can change

  friend bool operator==(const Digests&, const Digests&) = default;
};

// NodeStatus::Fields says where each of these travels.
struct Fitness {
  bool inquiring = false;  // Its probes are overdue, so the mate should send some too.
  uint32_t answers = 0;    // counts its rounds of probes that were answered
  HeardApplications applications;
  Digests digests;
  bool lacks_disk = false;
  // A bit for each address that an association names and this machine's file lacks. Two may share a bit.
  uint64_t unknown_addresses = 0;
  bool awaits_confirmations = false;  // see health::Confirmations
  bool diverts = false;               // It draws the mate's address for a moment, to try its route.
  bool blames_holder = false;         // see health::HolderTrial

  friend bool operator==(const Fitness&, const Fitness&) = default;
};

// The checks that need both machines' settings.
void CompareSettings(const Fitness& primary, const Fitness& standby, Findings& of_primary, Findings& of_standby);

}  // namespace hitless::pair
