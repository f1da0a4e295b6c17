#include "pair/successors.h"

#include "pair/lineage_names.h"

namespace hitless::pair {

Record RaisedAbove(Epoch began, Record end) {
  if (end.epoch > began) return end;
  end.lineage.first_epoch = end.epoch = {static_cast<uint32_t>(began.value + kEpochsLeftToLostStore)};
  end.skipped.before_lineage = 0;
  return end;
}

Record Successors::Next(const Member& self, Reason reason, const std::optional<LogStamp>& end) {
  Record next = record().value_or(Record{.lineage = {.cluster_id = static_cast<uint32_t>(context_.random.Next())}});
  const bool founds = reason == Reason::kFirstStart || reason == Reason::kColdStart || reason == Reason::kEnded;
  const bool follows_end = next.reason == Reason::kEnded;  // which has named the next lineage already
  if (end) next.epoch_ends.Add(*end, next.standby.has_value());
  next.epoch = next.epoch.next();
  if (founds && !follows_end && record()) {
    next.epoch.value += static_cast<uint32_t>(kEpochsLeftToLostStore * next.restorations());
    next.former = {next.lineage, next.wal};
  }
  next.primary = reason == Reason::kEnded ? Member{context_.config.side} : self;
  next.standby.reset();
  next.holders.vacant = false;
  if (!record()) next.holders = FirstHolders();
  next.reason = reason;
  // A successor inherits what no disk has.
  const uint64_t position = !founds && next.wal.is_waived() ? WalMark::kWaived : 0;
  next.wal = {context_.random.Next(), position};
  if (founds) NameLineage(next, follows_end);
  if (founds) next.lineage.id = {self.incarnation.value, next.wal.id};  // Both are random.
  return next;
}

// The name in a record that merely ends a lineage is never served. A new cluster's id is new enough by itself.
void Successors::NameLineage(Record& next, bool follows_end) {
  const Epoch mates = context_.mate.node_status().latest_epoch, latest = std::max(furthest_.latest_epoch(), mates);
  const bool begins_cluster = !record() || context_.config.single;
  if (begins_cluster) next.epoch = std::max(next.epoch, latest.next());
  if (!follows_end) {
    next.lineage.first_epoch = next.epoch;
    next.skipped.before_lineage = 0;
  }
  if (!begins_cluster && (follows_end || next.reason != Reason::kEnded))
    GiveUnusedName(next, latest, clock_origin_ + context_.watch.now().time_since_epoch(), mates != Epoch{});
  // A single gateway's epoch is only its WAL's word, so it may be one that an earlier lineage began with.
  if (context_.config.single) next.lineage.cluster_id = static_cast<uint32_t>(context_.random.Next());
}

Holders Successors::FirstHolders() const {
  Holders holders;
  holders.names[Index(context_.config.side)] = context_.config.machine;
  if (context_.mate.alive()) holders.names[Index(Other(context_.config.side))] = context_.mate.node_status().machine;
  return holders;
}

// The pair has gone on beyond the record, so the primary that it names lacks what was acknowledged or released since.
// A founder that finds no record begins another cluster, above every epoch that it knows. Such a copy may also be far
// older than ours, so it counts only against a record that the arbiter no longer has.
bool Successors::IsRecordOutdated() const {
  if (context_.config.single || !record() || record()->reason == Reason::kEnded) return false;
  if (record()->is_void()) return furthest_.EpochIn(record()->lineage.cluster_id) > record()->epoch;
  if (furthest_.AreBeyond(*record())) return true;
  const NodeStatus& mate = context_.mate.node_status();
  const std::optional<Lineage>& held = mate.spools.unspooled;
  if (!held || !context_.mate.alive() || mate.role != Role::kJoining) return false;
  if (held->cluster_id == record()->lineage.cluster_id) return held->first_epoch > record()->lineage.first_epoch;
  return context_.arbiter.after_reset() && held->first_epoch > record()->epoch;
}

Record Successors::Void() {
  Record next = *record();
  next.epoch = std::max(next.epoch.next(), furthest_.EpochIn(next.lineage.cluster_id));
  next.primary = {context_.config.side};
  next.standby.reset();
  next.wal = {context_.random.Next()};
  next.reason = Reason::kTakeover;
  next.holders.vacant = false;
  return next;
}

}  // namespace hitless::pair
