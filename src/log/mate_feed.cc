#include "log/mate_feed.h"

namespace hitless::log {
namespace {

// More than a standby may ever lack. A mate that is catching up can be much further behind, and the rest then waits in
// the feed alone, and not in the connection as well.
constexpr size_t kConnectionBacklog = 16 * kMiB;

// A link that carries this much is moving, though it may take long over one batch.
constexpr size_t kPiece = 32 * kKiB;

// A snapshot has so much in flight that even then most of its batches wait for some loss.
constexpr double kNoticeableLoss = 0.0002;
constexpr int kRoundTripsToMendLoss = 2;

constexpr Duration kNewsOfDiskWaits = 4ms;

}  // namespace

MateFeed::MateFeed(Context& context, Log& log, pair::Incarnation incarnation, Session session, bool in_sync)
    : context_(context),

      follower_(log, {}, context.config.snapshot_steps_per_turn),
      incarnation_(incarnation),
      epoch_(context.membership.term().epoch),
      session_(session) {
  if (in_sync) return;
  follower_.BeginSnapshot(std::make_unique<Holdings>(log.replica(), context_.counters));
  ++context_.counters.catch_ups;
}

bool MateFeed::Resume(Session session, const link::Hello& hello) {
  const replication::Position acknowledged = follower_.feed().acknowledged();
  const replication::Position position = hello.moves ? std::max(hello.position, acknowledged) : hello.position;
  if (position < acknowledged || !OnAcknowledged(position)) return false;
  session_ = session;
  sent_ = position;
  told_report_.reset();
  MeasureLink();  // at once, or a long link would be judged by the round trip of a short one
  SendUpTo(kConnectionBacklog);
  ++context_.counters.link_resumptions;
  return true;
}

bool MateFeed::OnAcknowledged(replication::Position position) {
  const size_t before = backlog();
  if (!follower_.feed().OnAcknowledged(position, context_.watch.awake())) return false;
  link_gauge_.OnAcknowledged(context_.watch.awake(), before - backlog());
  return true;
}

void MateFeed::OnHoldings(const link::Holdings& piece) {
  if (Holdings* const holdings = follower_.holdings()) holdings->Add(piece.queues, piece.last);
}

void MateFeed::NoteStanding(bool gating) {
  if (gating && standing_ == Standing::kDemoted) {
    ++context_.counters.catch_ups;
    ++context_.counters.catch_ups_from_log;
  }
  if (gating || standing_ == Standing::kGating) standing_ = gating ? Standing::kGating : Standing::kDemoted;
}

void MateFeed::EndTurn(bool gating) {
  NoteStanding(gating);
  const AwakeTime awake = context_.watch.awake();
  if (!follower_.has_snapshot()) lacked_snapshot_at_ = awake;
  follower_.Seal(awake);
  SendUpTo(kConnectionBacklog);
  if (session()) MeasureLink();
  context_.counters.back_pressure += link_gauge_.Note(awake, {.backlog = gating ? backlog() : 0,
                                                              .delay = Delay(),
                                                              .round_trip = round_trip_,
                                                              .awaits_admission = !gating && follower_.has_snapshot()});
}

// An acknowledgement may be among what this node has yet to read.
Duration MateFeed::Delay() const {
  return std::max<Duration>(follower_.feed().Delay(context_.watch.awake()) - context_.load.link_lateness(), 0s);
}

void MateFeed::MeasureLink() {
  const transport::Quality link = context_.environment.Measure(session_.connection);
  round_trip_ = link.least_round_trip;
  if (std::exchange(carried_, link.carried_at_limit) / kPiece < link.carried_at_limit / kPiece)
    piece_carried_at_ = context_.watch.awake();
  follower_.feed().pacer().Tolerate(link.loss > kNoticeableLoss ? kRoundTripsToMendLoss * round_trip_ : 0s);
}

bool MateFeed::HasRoomForPackets() const {
  const size_t queued = context_.environment.Backlog(session_.connection);
  return link_gauge_.HasRoomForPacket(queued - std::min(queued, backlog()));
}

void MateFeed::TellOfDisk() {
  told_at_ = context_.watch.awake();
  if (std::exchange(told_report_, report_) != report_) context_.link.Send(session_.connection, report_);
}

void MateFeed::SendUpTo(size_t backlog) {
  const replication::Feed& feed = follower_.feed();
  sent_ = std::max(sent_, feed.acknowledged());
  // Such news goes with a batch if it can, which saves the mate a turn for each sync.
  if (session() && (sent_ < feed.sealed() || context_.watch.AwakeSince(told_at_) >= kNewsOfDiskWaits)) TellOfDisk();
  while (sent_ < feed.sealed() && session() && context_.environment.Backlog(session_.connection) < backlog) {
    const replication::Batch& batch = feed.unacknowledged()[sent_.value - feed.acknowledged().value];
    context_.link.SendFacts(session_.connection, epoch_, batch);
    sent_ = batch.position;
    ++context_.counters.link_batches;
    context_.counters.link_bytes += batch.facts.size();
  }
}

void MateFeed::HandOver() {
  EndTurn(/*gating=*/true);
  SendUpTo(SIZE_MAX);
  if (!session()) return;
  context_.link.Send(session_.connection, link::HandOver{follower_.feed().sealed(), context_.arbiter.reading()});
}

std::optional<Session> MateFeed::session() const {
  return context_.link.IsOpen(session_.connection) ? std::optional(session_) : std::nullopt;
}

pair::FollowerProgress MateFeed::progress(replication::LogIndex released, Duration packets_wait) const {
  const Duration delay = Delay();
  return {.incarnation = incarnation_,
          .linked = session() && context_.mate.WorksBothWays(session_.network),
          .has_snapshot = follower_.has_snapshot(),
          .holds_released = follower_.Holds() >= released,
          .delay = delay,
          .backlog = follower_.feed().live_backlog(),
          .snapshot_size = follower_.snapshot_size(),
          .network = session() ? std::optional(session_.network) : std::nullopt,
          .round_trip = round_trip_,
          .pressed_for = link_gauge_.pressed_for(),
          .overfull = link_gauge_.FillByBytes(backlog()) >= 1,
          .in_transit = delay - std::min(delay, context_.watch.AwakeSince(piece_carried_at_)),
          .packets_wait = link_gauge_.Blame(packets_wait),
          .carries_usual_load = link_gauge_.carries_usual_load()};
}

}  // namespace hitless::log
