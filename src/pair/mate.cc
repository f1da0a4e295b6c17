#include "pair/mate.h"

#include "base/codec.h"
#include "pair/timers.h"

namespace hitless::pair {
namespace {

// While the arbiter has been reset, nobody knows.
bool MayHoldItsSide(const NodeStatus& said, const Arbiter& arbiter) {
  if (arbiter.after_reset()) return true;
  const std::optional<Record>& known = arbiter.record();
  const std::optional<Record>& theirs = said.reading.record;
  const bool ours_is_later =
      known &&
      (!theirs || (theirs->lineage.cluster_id == known->lineage.cluster_id && theirs->sequence <= known->sequence));
  const std::optional<Record>& latest = ours_is_later ? known : theirs;
  return !latest || latest->holders.of(said.member.side) == said.machine;
}

// After so long a silence its sender gives us up. No legal setting makes that longer than the limit.
Duration TimeoutOf(const NodeStatus& said) {
  const Duration limit = TimerOf(&Config::max_timeout).most;
  const Duration extra = std::clamp<Duration>(said.extra_timeout, 0s, limit);
  return std::min(std::max(said.settings.suspect_after + extra, said.lease), limit);
}

}  // namespace

Mate::Mate(const Config& config, const Watch& watch, uint64_t process, FormatLevel own_format)
    : config_(config), watch_(watch), own_format_(own_format), adaptive_timeout_(config) {
  ours_.sent = {process, kLongAgo};
}

bool Mate::OnHeartbeat(Network network, ByteView bytes, const Arbiter* arbiter) {
  said_nothing_new_ = false;
  const auto raw = TakeRecord(bytes);
  if (const auto notice = raw ? DecodeRecordAs<DeathNotice>(*raw) : std::nullopt) {
    OnDeath(*notice);
    return true;
  }
  const auto decoded = raw ? DecodeRecordAs<Heartbeat>(*raw) : std::nullopt;
  if (!decoded) return false;
  const Heartbeat& heartbeat = *decoded;
  const NodeStatus& said = heartbeat.node_status;
  if (said.member.side != Other(config_.side) || said.lease < 0s || said.lease > 1h) return false;
  if (heartbeat.sent.at <= kLongAgo || !said.settings.plausible()) return false;
  if (arbiter && !MayHoldItsSide(said, *arbiter)) return true;

  const bool answers_us = AnswersUs(heartbeat);
  if (heartbeat.sent.process != latest_.sent.process) {
    // It may be a straggler from before a restart, or a second machine with the same name. A successor can wait.
    if (alive()) return true;
    // Or it is a recording, of any age and from any cluster, unless it answers something that no other process has.
    if (!answers_us || heartbeat.echo.at <= echoed_) {
      Echo(heartbeat.sent);
      claimed_timeout_ = std::max(claimed_timeout_, TimeoutOf(said));
      return true;
    }
    ForgetProcess();
  }

  const auto index = Index(network);
  if (heartbeat.sequence == sequences_[index]) repeated_at_[index] = watch_.awake();
  if (heartbeat.sequence <= sequences_[index]) return true;
  said_nothing_new_ = answers_us && Hears(network);
  sequences_[index] = heartbeat.sequence;
  if (answers_us) heard_at_[index] = watch_.awake();

  if (heartbeat.sequence <= latest_.sequence) return true;
  NoteOwnPause();
  if (said.stuck && !node_status().stuck) plea_counts_at_ = woke_at_ + kOrdinaryLateness;
  NodeStatus former = std::exchange(latest_, heartbeat).node_status;
  former.samples = said.samples;
  former.fitness.answers = said.fitness.answers;
  said_nothing_new_ &= said == former;
  Echo(heartbeat.sent);
  if (answers_us) Believe(heartbeat);
  return true;
}

void Mate::NoteOwnPause() {
  const bool was_missed = ours_.sequence > 0 && watch_.now() - ours_.sent.at > shared().suspect_after;
  if (was_missed) woke_at_ = watch_.awake();
}

void Mate::Echo(const Stamp& stamp) {
  if (stamp.process == to_echo_.process && stamp.at < to_echo_.at) return;
  to_echo_ = stamp;
  to_echo_arrived_at_ = watch_.now();
}

// Editions begin again in each cluster.
bool Mate::HasPromisedOn(const Record& record) const {
  const std::optional<Record>& theirs = node_status().reading.record;
  return node_status().failsafe_on == record.edition() && theirs &&
         theirs->lineage.cluster_id == record.lineage.cluster_id;
}

// Its fence is closed, so the lease that we granted it is over.
void Mate::OnDeath(const DeathNotice& notice) {
  if (notice.process != latest_.sent.process) return;
  has_died_ = true;
  waited_for_ = notice.waited_for;
  lease_granted_until_ = granted_to_others_until_;
}

Bytes Mate::OurDeathNotice(Incarnation waited_for) const {
  Bytes encoded;
  AppendRecord(encoded, DeathNotice{ours_.sent.process, waited_for});
  return encoded;
}

void Mate::ForgetProcess() {
  has_died_ = false;
  granted_to_others_until_ = lease_granted_until_;
  latest_ = {};
  sequences_ = {};
  heard_at_ = repeated_at_ = {kLongAgoAwake, kLongAgoAwake};
  adaptive_timeout_.ForgetStamps();
  stutter_ = {};
}

// It is the latest, and a sign of life.
void Mate::Believe(const Heartbeat& heartbeat) {
  const NodeStatus& said = heartbeat.node_status;
  hung_up_ = false;
  claimed_timeout_ = TimeoutOf(said);
  if (heartbeat.echo.at > echoed_) {
    echoed_ = heartbeat.echo.at;
    round_trip_at_ = watch_.awake();
  }
  const bool deaf = !said.hears[Index(Network::kLink)] && !said.hears[Index(Network::kManagement)];
  deaf_since_ = deaf ? std::optional(deaf_since_.value_or(watch_.awake())) : std::nullopt;
  distance_.OnEcho(watch_.now() - heartbeat.echo.at);
  adaptive_timeout_.OnHeartbeat(watch_.now(), heartbeat.sent.at);
  stutter_.OnHeartbeat(watch_.awake(), heartbeat.sequence, heartbeat.sent.at,
                       std::max(shared().suspect_after, said.lease));
  adaptive_timeout_.RaiseTo(watch_.now(), said.extra_timeout);
  if (said.lease > 0s && said.reading.record) {
    lease_held_ = {said.member.incarnation, said.reading.record->epoch, heartbeat.echo.at,
                   heartbeat.echo.at + said.lease};
  }
}

// Only a heartbeat that echoes a recent one of ours is a sign of life. Any other may be a recording.
bool Mate::AnswersUs(const Heartbeat& heartbeat) const {
  const Duration recent = std::max<Duration>(1s, 2 * std::max(config_.longest_silence(), shared().suspect_after));
  return heartbeat.echo.process == ours_.sent.process && heartbeat.echo.at <= watch_.now() &&
         heartbeat.echo.at > watch_.now() - recent;
}

std::optional<ByteView> Mate::PollHeartbeat(NodeStatus node_status) {
  NoteOwnPause();
  const Duration since_repeat = watch_.AwakeSince(std::max(repeated_at_[0], repeated_at_[1]));
  // A silence that ends as soon as we wake was our own pause, and no near miss.
  const bool just_woke = watch_.AwakeSince(woke_at_) <= config_.heartbeat_interval;
  adaptive_timeout_.OnSilence(watch_.now(), silence(), just_woke ? 0s : std::min(silence(), since_repeat));
  node_status.extra_timeout = extra_timeout();
  node_status.settings = Settings::Of(config_);
  node_status.format = own_format_;
  if (watch_.now() < ours_.sent.at + config_.heartbeat_interval && node_status == ours_.node_status)
    return std::nullopt;
  ours_ = {ours_.sequence + 1, {ours_.sent.process, watch_.now()}, to_echo_, node_status};
  distance_.OnHeartbeatSent();
  if (node_status.lease > 0s) {
    // The mate counts from when it sent the echoed heartbeat, which was before that arrived; 1% covers drift.
    lease_granted_until_ =
        std::max(lease_granted_until_, to_echo_arrived_at_ + node_status.lease + node_status.lease / 100);
    if (to_echo_.process != latest_.sent.process) granted_to_others_until_ = lease_granted_until_;
  }
  encoded_.clear();
  AppendRecord(encoded_, ours_);
  return encoded_;
}

Instant Mate::deadline() const {
  const Instant next_heartbeat = ours_.sent.at + config_.heartbeat_interval;
  const Duration until_silent = std::max(UntilSilent(Network::kLink), UntilSilent(Network::kManagement));
  return until_silent > 0s ? std::min(next_heartbeat, watch_.now() + until_silent) : next_heartbeat;
}

Duration Mate::lease_to_grant() const { return shared().suspect_after + distance_.lease_margin(); }

// The lease that a mate grants is its own limit. During an upgrade or a change of settings, the longer one holds.
Duration Mate::suspected_after() const {
  return std::max(
      {config_.suspect_after + (hung_up_ ? 0s : extra_timeout()), shared().suspect_after, node_status().lease});
}

Duration Mate::UntilSilent(Network network) const {
  if (has_died_) return 0s;
  const Duration limit = suspected_after();
  const Duration until_repeat_fades = limit - watch_.AwakeSince(repeated_at_[Index(network)]);
  return std::max(limit - Silence(network), std::min(until_repeat_fades, config_.max_timeout - Silence(network)));
}

std::optional<Network> Mate::LogNetwork() const {
  const bool has_fallback = config_.link_fallback && WorksBothWays(Network::kManagement);
  if (WorksBothWays(Network::kLink) && !(has_fallback && LogAvoids(Network::kLink))) return Network::kLink;
  return has_fallback ? std::optional(Network::kManagement) : std::nullopt;
}

}  // namespace hitless::pair
