#pragma once

#include <array>

#include "base/codec.h"
#include "base/format_level.h"
#include "base/time.h"
#include "pair/config.h"
#include "pair/fitness.h"
#include "pair/processor.h"
#include "pair/revealed.h"
#include "pair/samples.h"
#include "pair/settings.h"

namespace hitless::pair {

enum class Role : uint8_t {
  kJoining,     // has no say yet
  kCatchingUp,  // follows the primary, but is not in the record
  kStandby,
  kPrimary,
};

inline constexpr std::array kRoleNames = {"joining", "catching-up", "standby", "primary"};

// A mate of another version may name a role that we do not know.
constexpr const char* ToString(Role role) {
  const auto index = static_cast<size_t>(role);
  return index < kRoleNames.size() ? kRoleNames[index] : "unknown";
}

// What a node has of ended lineages: see node::Spooler.
struct SpoolsHeld {
  uint64_t digest = 0;               // the same for two nodes that have the same spools; zero for none
  bool in_memory = false;            // some of those is not on its disk
  bool more_to_come = false;         // the digest does not cover all of them yet
  std::optional<Lineage> unspooled;  // of the copy that it keeps in its memory or its WAL

  friend bool operator==(const SpoolsHeld&, const SpoolsHeld&) = default;
  static void Fields(auto& self, auto&& visit) {
    visit(self.digest, self.in_memory, self.more_to_come, self.unspooled);
  }
};

// Bytes of a heartbeat that mean nothing, and that a mate of version 2.0.1 expects. They are sent as zeros.
template <size_t N>
using Unused = std::array<uint8_t, N>;

// All that a node has to tell its mate. It is state and not a series of events, so any heartbeat may be lost.
struct NodeStatus {
  Member member;
  MachineName machine;
  Role role = Role::kJoining;
  Reading reading;                 // the latest that the sender trusts
  std::array<uint8_t, 2> hears;    // by Network: whether the mate's heartbeats arrive there
  Duration lease{};                // granted from the echoed stamp; zero for none
  bool arbiter_lost = false;       // from a primary, this asks for failsafe mode
  bool arbiter_was_reset = false;  // it has found a store that does not continue `reading`
  uint64_t failsafe_on = 0;        // the sender will never promote on this edition of the record
  bool stuck = false;              // a primary that can neither commit nor drop its follower: it asks to be replaced
  bool lacks_peers = false;        // and one reason is that no peer answers it
  bool gives_way = false;          // a primary that is less fit than its standby: it asks that to swap the roles

  Processor processor = Processor::kBusy;
  bool overdrawn = false;      // a primary that holds more than a limit which has been lowered
  bool keeps_up = false;       // It has no packets waiting. A primary must also be getting the peers'.
  bool speaks = false;         // its fence is open
  bool lends_address = false;  // a primary that could adopt the standby's address leaves it to the standby
  bool holds_own_address = false;
  bool holds_mate_address = false;
  bool hears_segment = false;
  Fitness fitness;
  Duration extra_timeout{};           // so that what the pair has learnt of its network outlives either process
  std::optional<Network> log_avoids;  // from a primary: see Detour

  bool in_maintenance = false;
  uint64_t failsafe_through = 0;  // nor on this edition, which a renewal that is under way may yet make
  bool stopping = false;          // so it is to be given nothing to keep
  Settings settings;
  bool doubts_standby = false;  // a primary that is in trouble with its standby, or has no connection to it
  bool has_whole_wal = false;   // a primary whose disk has all that it has revealed
  uint64_t other_store = 0;     // see ArbiterMove
  SpoolsHeld spools;
  FormatLevel format{};              // the latest that the sender knows
  Findings findings;                 // from a follower, of the checks that a machine makes alone
  std::optional<Judgement> verdict;  // from a primary
  std::optional<Vote> vote;          // from a joining node; it holds for `reading`
  Samples samples;
  bool asks_for_loan = false;  // see Loan
  bool grants_loan = false;
  uint32_t exposed_associations = 0;  // belongs to `verdict`
  Epoch latest_epoch;                 // of which the sender knows: see lineage_names.h

  friend bool operator==(const NodeStatus&, const NodeStatus&) = default;
  static void Fields(auto& self, auto&& visit) {
    auto& fitness = self.fitness;
    const auto append = [&](auto&&... fields) { (visit(Appended(fields)), ...); };
    visit(self.member, self.machine, self.role, self.reading, self.hears, self.lease, self.arbiter_lost,
          self.arbiter_was_reset, self.failsafe_on, self.stuck, self.speaks, self.lends_address, self.holds_own_address,
          self.holds_mate_address, self.hears_segment, self.lacks_peers, self.gives_way, Unused<1>(), fitness.inquiring,
          fitness.answers, Unused<4>(), fitness.applications.filter, Unused<1>(), fitness.digests.listeners,
          fitness.digests.keys, self.keeps_up, self.extra_timeout, self.log_avoids, self.in_maintenance);
    // A version that lacks these is refused, but is understood well enough to say so.
    append(Unused<44>(), self.failsafe_through, self.stopping, self.settings, self.doubts_standby, fitness.lacks_disk,
           Unused<3>(), self.has_whole_wal, fitness.digests.limits, self.other_store, Unused<5>(),
           fitness.awaits_confirmations, fitness.diverts, fitness.digests.udp_port, fitness.digests.adopts,
           fitness.unknown_addresses, Unused<2>(), self.format, self.spools, self.findings, self.verdict, self.vote,
           self.samples, self.processor, self.overdrawn, self.asks_for_loan, self.grants_loan, self.latest_epoch,
           fitness.applications.roster, fitness.applications.listed, self.exposed_associations, fitness.digests.others);
    // Version 2.0.1 ends here.
    if (self.reading.record) append(self.reading.record->lineage.id);
    // Version 3.0.0 ends here.
    append(fitness.blames_holder);
  }
};

// A moment in the life of one process, by its own clock.
struct Stamp {
  uint64_t process = 0;
  Instant at;

  static void Fields(auto& self, auto&& visit) { visit(self.process, self.at); }
};

struct Heartbeat {
  static constexpr uint8_t kType = 2;  // also the version: an incompatible heartbeat would take another

  uint64_t sequence = 0;
  Stamp sent;
  Stamp echo;  // of the latest heartbeat that the sender has heard
  NodeStatus node_status;

  static void Fields(auto& self, auto&& visit) { visit(self.sequence, self.sent, self.echo, self.node_status); }
};

// Sent like a heartbeat, by the host of a process that has died, once it has closed that process's fence.
struct DeathNotice {
  static constexpr uint8_t kType = 3;

  uint64_t process = 0;
  Incarnation waited_for;  // the standby that a primary's output waited for to the end; zero for none

  static void Fields(auto& self, auto&& visit) { visit(self.process, Appended(self.waited_for)); }
};

}  // namespace hitless::pair
