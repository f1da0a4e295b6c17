#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <memory>

#include "pair/membership.h"

// Two nodes' rules and an arbiter, with no data behind them.
namespace hitless::pair {

inline const Duration kUnansweredKnock = Config().arbiter_poll + 2 * Config().arbiter_timeout;

class World : public Random, public EventLog {
 public:
  uint64_t Next() override { return ++drawn_; }
  void Write(Severity, std::string_view, std::string_view) override {}

  void Apply(const ArbiterRequest& request) { Apply(request, store); }
  static void Apply(const ArbiterRequest& request, Reading& store) {
    if (request.replacement && request.expected.arbiter == store.arbiter &&
        request.expected.revision == store.revision) {
      store = {store.arbiter, store.revision + 1, request.replacement};
    }
  }

  Instant now{1000s};
  Reading store{.arbiter = 1};
  Reading other_store{.arbiter = 99};

 private:
  uint64_t drawn_ = 0;
};

struct Machine {
  Machine(World& world, Side side)
      : config{.side = side, .wal_always = std::getenv("HITLESS_TEST_IN_MEMORY") == nullptr},
        watch(world.now, config.heartbeat_interval),
        mate(config, watch, world.Next()),
        arbiter(config, watch, world),
        membership({config, watch, mate, arbiter, world, world}) {}

  Config config;
  Watch watch;
  Mate mate;
  Arbiter arbiter;
  Membership membership;

  bool running = true;
  bool vouched_for = false;  // while not running: its backup heartbeat threads repeat its last heartbeat
  bool held_up = false;      // the network keeps its heartbeats for later
  bool heard = true;
  bool heard_on_link = true;
  bool reaches_arbiter = true;
  bool asks_other_store = false;
  bool swaps_reach_arbiter = true;  // or else only its reads do
  bool hears_arbiter = true;
  std::optional<bool> peers_answer;  // if it has any
  Duration peers_round_trip = 1ms;
  bool answers_take_time = false;  // that round trip
  bool knows_no_peer = false;
  std::optional<Instant> application_answers_until;
  bool reads_applications = true;
  std::optional<Instant> probes_until;  // after that it has no lease, or no address
  bool disk_full = false;
  Duration disk_delay{};
  FollowerProgress lag;  // only its delays, backlog, snapshot size and network
  bool holds_released = true;
  Revealed revealed;
  bool proven_stale = false;
  Epoch later_lineage_began;
  std::optional<LineageEnd> spooled;
  int requests = 0;
  std::vector<ArbiterRequest> delayed;  // those that did not reach it
  Bytes last_heartbeat;
  std::deque<Bytes> on_their_way;
};

class Pair : public testing::Test {
 protected:
  Pair() { Run(200ms); }

  void Run(Duration duration) {
    for (const Instant end = world_.now + duration; world_.now < end; world_.now += 1ms) {
      Turn(*a_, *b_);
      Turn(*b_, *a_);
    }
  }

  void Turn(Machine& self, Machine& other) {
    if (self.running) {
      RunLoop(self, other);
    } else if (self.vouched_for) {
      self.on_their_way.push_back(self.last_heartbeat);
    }
    if (self.held_up) return;
    for (const Bytes& heartbeat : std::exchange(self.on_their_way, {})) {
      if (!self.heard || !other.running) return;
      other.watch.Advance(world_.now);
      if (self.heard_on_link) other.mate.OnHeartbeat(Network::kLink, heartbeat);
      other.mate.OnHeartbeat(Network::kManagement, heartbeat);
    }
  }

  void RunLoop(Machine& self, const Machine& other) {
    self.watch.Advance(world_.now);
    // A follower that can be heard has everything.
    Progress progress{.whole = true};
    if (other.membership.role() == Role::kCatchingUp || other.membership.role() == Role::kStandby) {
      progress.follower = {other.membership.self().incarnation,
                           other.heard_on_link,
                           true,
                           other.holds_released,
                           other.lag.delay,
                           other.lag.backlog,
                           other.lag.snapshot_size};
      progress.follower->network = other.lag.network.value_or(Network::kLink);
      progress.follower->round_trip = other.lag.round_trip;
      progress.follower->pressed_for = other.lag.pressed_for;
      progress.follower->in_transit = other.lag.in_transit;
      progress.follower->packets_wait = other.lag.packets_wait;
      progress.follower->is_starved = other.lag.is_starved;
      progress.follower->carries_usual_load = other.lag.carries_usual_load;
      progress.follower->overfull = other.lag.overfull;
    }
    progress.revealed = self.revealed;
    progress.proven_stale = self.proven_stale;
    progress.later_lineage_began = self.later_lineage_began;
    if (self.peers_answer) {
      progress.testimony = {.peers_answer_in = self.peers_round_trip,
                            .peers_proven_at = *self.peers_answer ? world_.now : kLongAgo};
      progress.testimony.can_probe = !self.probes_until;
      progress.testimony.peers_proven_at =
          std::min(progress.testimony.peers_proven_at, self.probes_until.value_or(kNever));
    }
    if (self.answers_take_time && *self.peers_answer) progress.testimony.peers_proven_at -= self.peers_round_trip;
    progress.testimony.knows_no_peer = self.knows_no_peer;
    if (self.application_answers_until) {
      progress.testimony.reads_applications = self.reads_applications;
      progress.testimony.application_proven_at = std::min(world_.now, *self.application_answers_until);
    }
    progress.linked = progress.follower.has_value();
    if (const PrimaryRules* rules = self.membership.primary(); rules && rules->wal()) {
      progress.wal = {
          .failed = self.disk_full, .delay = self.disk_delay, .is_sound = !self.disk_full && self.disk_delay == 0s};
    }
    while (self.membership.Step(progress)) {
      if (const auto end = self.membership.PollEnd()) self.spooled = end;
      progress.proven_stale = self.proven_stale = false;
    }
    if (self.membership.arbiter_move().PollSwitch()) self.asks_other_store = true;
    while (const auto request = self.arbiter.PollRequest()) {
      ++self.requests;
      if (!self.reaches_arbiter || (request->replacement && !self.swaps_reach_arbiter)) {
        self.delayed.push_back(*request);
        continue;
      }
      Reading& store = self.asks_other_store ? world_.other_store : world_.store;
      World::Apply(*request, store);
      if (self.hears_arbiter) self.arbiter.OnReply({request->id, store});
    }
    const auto heartbeat = self.mate.PollHeartbeat(self.membership.node_status());
    if (!heartbeat) return;
    self.last_heartbeat.assign(heartbeat->begin(), heartbeat->end());
    self.on_their_way.push_back(self.last_heartbeat);
  }

  // Flips `condition` for `duration`, and lets the pair settle.
  void Flip(bool& condition, Duration duration) {
    condition = !condition;
    Run(duration);
    condition = !condition;
    Run(100ms);
  }

  // A's heartbeats wait for it, as they do in a socket.
  void PauseB(Duration duration) {
    b_->running = false;
    a_->held_up = true;
    Run(duration);
    b_->running = true;
    a_->held_up = false;
  }

  // Stops A's loop, and returns how long B takes to become primary.
  Duration TimeTakeover() {
    a_->running = false;
    const Instant failed_at = world_.now;
    while (RoleOf(b_) != Role::kPrimary && world_.now < failed_at + 1s) Run(1ms);
    return world_.now - failed_at;
  }

  static Role RoleOf(const std::unique_ptr<Machine>& machine) { return machine->membership.role(); }
  bool AWaitsForB() const { return a_->membership.primary()->gating_mate().has_value(); }

  World world_;
  std::unique_ptr<Machine> a_ = std::make_unique<Machine>(world_, Side::kA);
  std::unique_ptr<Machine> b_ = std::make_unique<Machine>(world_, Side::kB);
};

}  // namespace hitless::pair
