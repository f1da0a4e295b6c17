#pragma once

#include "peer/paths.h"
#include "site/application.h"
#include "site/machine.h"
#include "site/signaling.h"

namespace hitless::sim {

enum class Class : uint8_t {
  kSingle,     // one fault at a time: nothing may be lost, end or stall for 3 s
  kNoisy,      // the same on a peers' network that loses and delays, so without the 3 s
  kMultiple,   // anything at once: associations may end, if the application is told
  kRollback,   // drawn as kMultiple, with a WAL put back by a moment among the faults; only on request
  kHitch,      // drawn as kSingle, with the log held up as by TCP's timeout just before each fault; only on request
  kRaces,      // drawn as kMultiple, with more faults, each aimed at the moments after the one before; only on request
  kRejoin,     // drawn as kMultiple, with much held and faults that send a node to catch up; only on request
  kBare,       // drawn as kSingle, kNoisy or kMultiple, with peers without quick failover; only on request
  kWalls,      // drawn as kSingle, with adoption, and NATs and firewalls at either end; only on request
  kCuts,       // drawn as kSingle, with the cuts that the seed numbers, and impatient peers; only on request
  kSplits,     // drawn as kCuts, where only witnesses can tell the sound node, amid churn; only on request
  kPorts,      // drawn as kCuts, with a port to the peers that half works; only on request
  kVerdicts,   // drawn as kSingle or kWalls, with a lasting fault, and a crash if the pair says protected; on request
  kChurn,      // drawn as kPorts, with associations that last for under a second; only on request
  kSpares,     // drawn as kSingle or kMultiple, with a third machine as a spare, and long faults; only on request
  kWorkers,    // drawn as kSingle or kNoisy, with workers for an application; only on request
  kCrews,      // drawn as kMultiple or kRaces, with workers; only on request
  kRelays,     // drawn as one of several others, with a table and sends on any association; only on request
  kSwarm,      // drawn as kRaces, kRejoin or kRollback, with many faults of a few kinds; only on request
  kMedley,     // a swarm, with any timers, spares, stops and workers
  kTimers,     // drawn as kNoisy, kMultiple or kSpares, with timers from their whole legal range; only on request
  kStops,      // drawn as one of several others, with SIGTERM to either node or both among the faults; only on request
  kOutage,     // drawn as one of several others, with disks that fail while the arbiter is away; only on request
  kFailsafe,   // drawn as kMultiple or kRaces, with a primary that crashes in failsafe mode; only on request
  kResets,     // drawn as kMultiple or kRaces, with an arbiter that changes again while it is restored; only on request
  kSpools,     // drawn as kMultiple, with faults while spools are copied, read and released; only on request
  kDisks,      // drawn as one of several others, with bad disks and the death of both machines; only on request
  kSurges,     // drawn as kSingle, with more load than the link carries; a flood is drawn as kNoisy; only on request
  kStorms,     // drawn as kSingle, with many impatient peers and more load than the processor carries; only on request
  kSlowCores,  // drawn as kStorms, with processors that are three times slower; only on request
  kChokes,     // drawn as kSingle, with a link that for a while carries less than the peers send; only on request
  kUnasked,    // drawn as kVerdicts, but no operator asks for a trial; only on request
  kGuards,     // drawn as kVerdicts, with faults that other applications or a lax check could hide; only on request
  kPutBack,    // drawn as kRollback, with an arbiter that is put back whoever runs; only on request
  kSites,      // drawn as kSingle, with any listeners, addresses, NATs and firewalls: see drawn_site.h; only on request
  kProxy,      // drawn as kSingle, kNoisy or kMultiple, with a proxy for the application; only on request
};

// What the application now and then writes to a link of 1 MB/s. A message has about 2.8 KB.
struct Surge {
  int writes = 50;
  int messages = 5;  // in each, which is one commit
  Duration between_writes = 2ms;
  Duration every = 3s;
  Duration not_before{};
};

// More messages than the gateways' processors or their link can carry, from the first second until the faults are over.
struct Storm {
  Duration per_packet{};
  Duration between_writes{};  // of each peer, and of the application
};

// All that a seed decides before its run begins.
struct Plan {
  static Plan Draw(Dice& dice, std::optional<Class> kind);
  // Gives the pair the settings that `hitless init` writes, unless the run is about a single gateway, about other
  // timers, or about a site whose addresses cannot move. Sizes stay as drawn, since the load is scaled down too.
  void TakeShippedSettings();
  std::string ToString() const;
  // A disk takes one window of the log at a time, so with a narrow one it falls behind though no fault has struck it.
  bool has_narrow_disks() const { return config.wal_window < correspondence.largest; }

  Class kind = Class::kSingle;
  Style style = Style::kSurvivor;
  std::optional<pair::Config> pair_of_b;  // if that machine's file differs
  node::Config config;                    // of machine A
  Signaling signaling = Signaling::kOne;
  bool is_as_shipped = false;
  bool fenced = true;
  bool has_firewalls = false;
  std::array<LocalClock, 2> clocks;
  std::array<Weather, kWires> weather;
  unsigned first_loss = 0;
  Duration disk_latency{};

  std::vector<PeerProfile> peers;
  std::vector<PeerProfile> callers;  // of a proxy, in place of those
  std::vector<PeerProfile> backends;
  Correspondence correspondence;
  Duration between_bursts{};
  Duration between_upsets{};  // closes, restarts and readers that stop; zero for none
  bool hoards = false;        // readers mostly do not, so that a snapshot takes many batches
  std::optional<Surge> surge;
  std::optional<Storm> storm;
  Duration before_fault = 700ms;  // at most, of single ones
  size_t faults = 0;
  std::vector<Duration> timeouts;  // if there are any, most faults last about as long as one of them
  bool loses_a_machine = false;    // until the other has been seen to serve alone
  bool rolls_back = false;
  bool puts_arbiter_back_at_any_time = false;
  bool hitches = false;
  bool rejoins = false;
  bool half_cuts = false;
  bool has_latent_fault = false;
  bool has_drawn_site = false;
  bool asks_for_trials = true;  // just after that fault
  bool chokes_link = false;
  bool hides_fault = false;
  bool races = false;
  bool medley = false;  // The kinds of fault are about equally likely.
  bool stops = false;
  bool outages = false;
  bool crashes_in_failsafe_mode = false;
  bool resets = false;
  bool leaves_spools = false;
  bool troubles_disks = false;
  std::optional<size_t> kinds_of_fault;  // at most
  std::optional<uint64_t> cuts;          // for Faults::CutAsNumbered
};

}  // namespace hitless::sim
