#pragma once

#include <cstdint>

#include "pair/checks.h"
#include "pair/coverage.h"

// Whether each machine could serve. Both nodes test themselves all the time, and tell each other what they find.
namespace hitless::pair {

enum class Reach : uint8_t {
  kUntested,
  kAnswered,
  kNobodyAnswers,  // this machine or its mate, so the fault is the peers'; or there is no peer to ask
  kCutOff,         // the peers answer the mate, and not this machine
};

// Bits that stand for applications, as mailbox::Server::HeardSince makes them.
using ApplicationSet = uint64_t;

// Of the settings in which a standby must be like its primary.
struct Digests {
  uint32_t listeners = 0;  // and dials
  uint32_t keys = 0;       // of applications
  uint32_t limits = 0;     // and named peers and permits; not among the Fields, and zero from an older version
  uint16_t udp_port = 0;   // of SCTP over UDP; likewise
  bool adopts = false;     // likewise: it would listen on its mate's address too, and on that port

  friend bool operator==(const Digests&, const Digests&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.listeners, self.keys); }
};

// What a machine would lack if it had to serve alone, besides a way to the peers and the applications.
struct Equipment {
  bool lacks_disk = false;     // its disk has not lately synced a write, or has no room for a WAL
  bool lacks_fence = false;    // something has removed its fence or its rules, and it cannot put them back
  bool lacks_address = false;  // it has no address or no socket for some association
  bool lacks_proof = false;    // some peer has yet to answer it, since its admission or since it fell into doubt
  bool lacks_bfd = false;      // a router would be slow to give it up; not among the Fields
  bool lacks_route = false;    // a router may not let it adopt its mate's address; nor is this
  // Nor this: a bit for each address that an association names and this machine's file lacks. Two may share a bit.
  uint64_t unknown_addresses = 0;

  friend bool operator==(const Equipment&, const Equipment&) = default;
  static void Fields(auto& self, auto&& visit) {
    visit(self.lacks_disk, self.lacks_fence, self.lacks_address, self.lacks_proof);
  }
};

// What a node has found out about itself.
struct Fitness {
  Reach reach = Reach::kUntested;
  bool inquiring = false;           // its probes are overdue, so the mate should send some too
  uint32_t answers = 0;             // counts its rounds of probes that were answered
  uint32_t spells = 0;              // counts the spells of time in which peers' packets have reached it
  ApplicationSet applications = 0;  // those that it hears
  bool misses_application = true;   // one that the mate hears
  Digests digests;
  Coverage coverage;         // not among the Fields: an older version has none, so it travels last in the Node status
  Equipment equipment;       // likewise
  bool keeps_quiet = false;  // likewise: as primary it would hold back new sends, for the quiet time after a WAL
  bool awaits_confirmations = false;  // likewise: see node::Confirmations
  bool diverts = false;               // likewise: it draws the mate's address for a moment, to try its route

  bool reaches_all_peers() const { return reach != Reach::kCutOff && !coverage.has_fault(); }

  friend bool operator==(const Fitness&, const Fitness&) = default;
  static void Fields(auto& self, auto&& visit) {
    visit(self.reach, self.inquiring, self.answers, self.spells, self.applications, self.misses_application,
          self.digests);
  }
};

void NoteReach(const Fitness& fitness, bool is_standby, Findings& findings);
// The checks that need both machines' settings.
void CompareSettings(const Fitness& primary, const Fitness& standby, Findings& of_primary, Findings& of_standby);

}  // namespace hitless::pair
