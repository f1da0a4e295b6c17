#pragma once

#include "base/bytes.h"
#include "base/format_level.h"
#include "pair/adaptive_timeout.h"
#include "pair/arbiter.h"
#include "pair/config.h"
#include "pair/distance.h"
#include "pair/heartbeat.h"
#include "pair/stutter.h"
#include "pair/watch.h"

namespace hitless::pair {

// What heartbeats tell of the other machine: whether it runs, over which networks, and the leases between us.
//
// Heartbeats are made by the thread that serves traffic, so they stop when it does. While that thread is late, others
// repeat its last one. A repeat shows that the machine and the process are still there, and is believed for
// Config::max_timeout: by then the loop is hung. It renews no lease.
class Mate {
 public:
  Mate(const Config& config, const Watch& watch, uint64_t process, FormatLevel own_format = kLatestFormat);

  // Returns false if it is malformed, or not from the other side. One from a machine that no longer holds that side, by
  // `arbiter`'s record or by its own, is ignored.
  bool OnHeartbeat(Network network, ByteView bytes, const Arbiter* arbiter = nullptr);
  // The mate's host has closed a connection. So a silence from now on is not the network's, and gets no extra timeout.
  void OnHungUp() { hung_up_ = true; }
  // The heartbeat to send on every network, if one is due or `node_status` is news. Call it when the mate's have been
  // read.
  std::optional<ByteView> PollHeartbeat(NodeStatus node_status);
  Instant deadline() const;
  // What the host is to send in place of our heartbeats when this process has died.
  Bytes OurDeathNotice(Incarnation waited_for = {}) const;

  // The last that it said, however long ago. Only a process that has once answered us is listened to.
  const NodeStatus& node_status() const { return latest_.node_status; }
  // It will never promote on this record.
  bool HasPromisedOn(const Record& record) const;
  // Of its loop.
  Duration silence() const { return std::min(Silence(Network::kLink), Silence(Network::kManagement)); }
  // Since it last showed that it has heard something new of us. That grows whichever direction has failed.
  Duration since_round_trip() const { return watch_.AwakeSince(round_trip_at_); }
  // For how long it has been saying that it hears us on no network.
  Duration deaf_for() const { return deaf_since_ ? watch_.AwakeSince(*deaf_since_) : 0s; }
  // In the last heartbeat, but that it lives and how its probes have fared.
  bool said_nothing_new() const { return said_nothing_new_; }
  bool alive() const { return Hears(Network::kLink) || Hears(Network::kManagement); }
  // The latest level that it knows, as it last said.
  FormatLevel format() const { return node_status().format; }
  // A primary needs its mate to know the level that is in force in its log.
  void SetNeededFormat(FormatLevel level) { needed_format_ = level; }
  // It is heard, and knows less. Neither node follows the other, and neither gives the other up.
  FormatLevel needed_format() const { return needed_format_; }
  bool is_too_old() const { return alive() && format() < needed_format_; }
  static constexpr char kTooOld[] =
      "one machine's version is too old for the other: 3.1.0 pairs with nothing before 3.0.0, and with 3.0.0 only "
      "until both machines have run 3.1.0";
  // Its host has said so. Otherwise a mate that is not alive is only suspected.
  bool has_died() const { return has_died_; }
  // And it revealed nothing that this standby lacks.
  bool DiedWaitingFor(Incarnation standby) const { return has_died_ && waited_for_ == standby; }
  // It is heard, but is paused so often that it cannot serve.
  bool stutters() const { return stutter_.found(); }
  // It asks to be replaced. If a pause of ours may be the reason, it is first given time to find that we are back. But
  // not while it has the arbiter, since it may then be about to drop us.
  bool pleads() const {
    return node_status().stuck && (!node_status().arbiter_lost || watch_.awake() >= plea_counts_at_);
  }
  // The silence after which it counts as gone.
  Duration suspected_after() const;
  // The mate hears a new process of ours only once it has given up the last one, which it has done by then.
  Duration deaf_to_successor_for() const { return 2 * std::max(config_.longest_silence(), claimed_timeout_); }
  // The silence after which its lineage is given up. Our own setting may be too short for the mate's timers.
  Duration cold_start_after() const { return std::max(config_.cold_start_after, deaf_to_successor_for()); }
  // To be added to every limit on how long something may take to cross the network.
  Duration extra_timeout() const { return adaptive_timeout_.At(watch_.now()); }
  // The round trip to it, where that is long enough to matter.
  Duration distance() const { return distance_.lease_margin(); }
  // The settings that both nodes go by.
  Settings shared() const { return Settings::Of(config_).SharedWith(node_status().settings); }
  // How long a lease should be, if we grant one.
  Duration lease_to_grant() const;
  bool IsAliveAs(Incarnation incarnation) const { return alive() && node_status().member.incarnation == incarnation; }
  // Its latest word answers a heartbeat that we sent at `instant` or later.
  bool HasAnsweredSince(Instant instant) const { return AnswersUs(latest_) && latest_.echo.at >= instant; }
  // It has been heard under another name, so whatever `incarnation` held in memory is gone.
  bool HasOutlived(Incarnation incarnation) const { return alive() && node_status().member.incarnation != incarnation; }

  bool Hears(Network network) const { return UntilSilent(network) > 0s; }
  bool WorksBothWays(Network network) const { return Hears(network) && node_status().hears[Index(network)]; }
  // The network that can carry the log now, the link for choice.
  std::optional<Network> LogNetwork() const;
  // The primary, whichever of us that is, has found that the log stands still there.
  bool LogAvoids(Network network) const {
    return ours_.node_status.log_avoids == network || node_status().log_avoids == network;
  }

  struct Lease {
    Incarnation grantor;
    Epoch epoch;
    Instant from = kLongAgo;  // when we sent the heartbeat that it answers
    Instant until = kLongAgo;
  };
  const Lease& lease_held() const { return lease_held_; }
  // By then, on our clock, every lease that we have granted has run out on the mate's.
  Instant lease_granted_until() const { return lease_granted_until_; }

 private:
  Duration Silence(Network network) const { return watch_.AwakeSince(heard_at_[Index(network)]); }
  Duration UntilSilent(Network network) const;
  void OnDeath(const DeathNotice& notice);
  void NoteOwnPause();
  void Echo(const Stamp& stamp);
  void ForgetProcess();
  void Believe(const Heartbeat& heartbeat);
  bool AnswersUs(const Heartbeat& heartbeat) const;

  const Config& config_;
  const Watch& watch_;
  const FormatLevel own_format_;
  FormatLevel needed_format_ = kOldestFormat;

  Heartbeat latest_{};
  Stamp to_echo_{};  // the latest's, or that of a process which has yet to show that it is no recording
  Instant to_echo_arrived_at_ = kLongAgo;
  std::array<uint64_t, 2> sequences_{};
  std::array<AwakeTime, 2> heard_at_{kLongAgoAwake, kLongAgoAwake};
  std::array<AwakeTime, 2> repeated_at_{kLongAgoAwake, kLongAgoAwake};
  Instant echoed_ = kLongAgo;  // our latest stamp that it has echoed
  AwakeTime round_trip_at_ = kLongAgoAwake;
  std::optional<AwakeTime> deaf_since_;
  AwakeTime woke_at_ = kLongAgoAwake;  // from the last pause in which our heartbeats were missed
  AwakeTime plea_counts_at_ = kLongAgoAwake;
  AdaptiveTimeout adaptive_timeout_;
  Distance distance_{config_};
  Stutter stutter_;
  Duration claimed_timeout_{};  // also by a process that has not answered us: a recording can only make us wait
  bool hung_up_ = false;
  bool said_nothing_new_ = false;
  bool has_died_ = false;
  Incarnation waited_for_;
  Lease lease_held_;
  Instant lease_granted_until_ = kLongAgo;
  Instant granted_to_others_until_ = kLongAgo;

  Heartbeat ours_{};
  Bytes encoded_;
};

}  // namespace hitless::pair
