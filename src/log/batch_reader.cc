#include "log/batch_reader.h"

#include "sctp/containers/prefetch.h"
#include "sctp/shards/shard_host.h"

namespace hitless::log {

bool BatchReader::Follow(ByteView facts, replication::LogIndex index, EarlierCopies earlier) {
  log_.BeginFollowing(index);
  // A batch's commits come before its parts, and the last batch is the best guess whether there will be any.
  sctp::Store& store = log_.replica().associations;
  store.DeferTo(std::exchange(latest_count_, 0));
  const bool fits = FollowAll(facts, earlier) && log_.replica().IsConsistent();
  store.DeferTo(0);
  log_.EndTurn();
  return fits;
}

bool BatchReader::FollowAll(ByteView facts, EarlierCopies earlier) {
  for (size_t count = 0; !facts.empty(); ++count) {
    if (const size_t parts = TakeParts(facts); parts > 0) {
      if (!FollowParts(parts, earlier)) return false;
      continue;
    }
    if (count % sctp::kLookAhead == 0) log_.replica().ExpectNext(facts);
    if (!log_.Follow(facts, earlier)) return false;
  }
  return true;
}

size_t BatchReader::TakeParts(ByteView& facts) {
  size_t count = 0;
  for (size_t least = 0;;) {
    ByteView rest = facts;
    const std::optional<RawRecord> raw = TakeRecord(rest);
    const auto begun = raw ? DecodeRecordAs<PartBegun>(*raw) : std::nullopt;
    if (!begun || begun->number < least || begun->number >= begun->of || begun->size > rest.size()) return count;
    if (begun->of > sctp::ShardHost::kMostShards || (count > 0 && count != begun->of)) return count;
    count = begun->of;
    if (parts_.size() < count) parts_.resize(count);
    parts_[begun->number].rest = rest.first(begun->size);
    least = begun->number + 1;
    facts = rest.subspan(begun->size);
  }
}

bool BatchReader::FollowParts(size_t count, EarlierCopies earlier) {
  log_.replica().associations.DeferTo(latest_count_ = count);
  log_.BeginFork(count, /*marks_parts=*/false);
  run_together_(count, [this](size_t number) { Apply(number); });
  log_.EndFork();
  bool fits = true;
  for (size_t number = 0; number < count; ++number) {
    Part& part = parts_[number];
    log_.RecordPart(number, part.applied.Take());
    log_.replica().associations.Join(part.effects);
    for (ByteView rest = std::exchange(part.rest, {}); fits && !rest.empty();) fits = log_.Follow(rest, earlier);
  }
  return fits;
}

void BatchReader::Apply(size_t number) {
  Part& part = parts_[number];
  sctp::Store& store = log_.replica().associations;
  store.Fork(number, part.effects);
  const ByteView all = part.rest;
  const bool restates = log_.is_restating();
  for (size_t count = 0; !part.rest.empty(); ++count) {
    if (count % sctp::kLookAhead == 0) log_.replica().ExpectNext(part.rest);
    ByteView rest = part.rest;
    const std::optional<RawRecord> raw = TakeRecord(rest);
    if (!raw) break;
    if (restates) {
      const sctp::Tcb* const tcb = store.table().Find(SubjectOf(*raw));
      if (!tcb || !log_.Prepare(number, *tcb)) break;
    }
    const auto apply = [&]<typename T>(T&& fact) { return store.Apply(std::forward<T>(fact), part.effects); };
    if (!VisitRecord<sctp::Fact>(*raw, apply)) break;
    part.rest = rest;
  }
  if (log_.has_followers()) Append(part.applied, all.first(all.size() - part.rest.size()));
}

}  // namespace hitless::log
