#include "node/mate_feed.h"

namespace hitless::node {

MateFeed::MateFeed(Context& context, Log& log, pair::Incarnation incarnation, Session session, bool in_sync)
    : context_(context),
      follower_(log, {}),
      incarnation_(incarnation),
      epoch_(context.membership.term().epoch),
      session_(session) {
  if (in_sync) return;
  follower_.BeginSnapshot();
  ++context_.counters.catch_ups;
}

bool MateFeed::Resume(Session session, replication::Position position) {
  if (position < follower_.feed().acknowledged() || !OnAcknowledged(position)) return false;
  session_ = session;
  for (const replication::Batch& batch : follower_.feed().unacknowledged()) Send(batch);
  ++context_.counters.link_resumptions;
  return true;
}

bool MateFeed::OnAcknowledged(replication::Position position) {
  return follower_.feed().OnAcknowledged(position, context_.watch.awake());
}

void MateFeed::EndTurn() {
  if (const replication::Batch* batch = follower_.Seal(context_.watch.awake())) Send(*batch);
}

void MateFeed::Send(const replication::Batch& batch) {
  if (!session()) return;
  context_.link.SendFacts(session_.connection, link::Facts{epoch_, batch.position, batch.facts});
  ++context_.counters.link_batches;
  context_.counters.link_bytes += batch.facts.size();
}

void MateFeed::HandOver() {
  EndTurn();
  if (!session()) return;
  context_.link.Send(session_.connection, link::HandOver{follower_.feed().sealed(), context_.arbiter.reading()});
}

std::optional<Session> MateFeed::session() const {
  return context_.link.IsOpen(session_.connection) ? std::optional(session_) : std::nullopt;
}

pair::FollowerProgress MateFeed::progress(replication::LogIndex released) const {
  return {.incarnation = incarnation_,
          .linked = session() && context_.mate.WorksBothWays(session_.network),
          .has_snapshot = follower_.has_snapshot(),
          .holds_released = follower_.Holds() >= released,
          .delay = follower_.feed().Delay(context_.watch.awake()),
          .backlog = follower_.feed().backlog(),
          .snapshot_size = follower_.snapshot_size()};
}

}  // namespace hitless::node
