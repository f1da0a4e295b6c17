#include "log/wal.h"

#include <fmt/core.h>

namespace hitless::log {
namespace {

using replication::Position;

constexpr Duration kRetryAfter = 1s;
// While the mate's disk carries the log, tries that fail take at most a tenth of the time, within this limit.
constexpr int kRestPerTry = 10;
constexpr Duration kLongestRest = 30s;
constexpr size_t kLeastSlack = 64 * kKiB;
// A snapshot takes the loop a microsecond for each association, which should be a small part of its time. So a log that
// fills its slack sooner, or a loop that is behind, may have so many times the slack.
constexpr Duration kBetweenSnapshotsPerAssociation = 50us;
constexpr size_t kSlacksUnderLoad = 4;
constexpr Duration kLongestHeadStart = 250ms;
// No back-pressure bounds the queue of a disk that output does not wait for.
constexpr size_t kMostQueued = 128 * kMiB;

}  // namespace

Wal::Wal(Context& context, Log& log, const std::optional<WalEnd>& recovered) : context_(context), log_(log) {
  if (!recovered) {
    BeginChain(context_.environment.Next(), {});
    return;
  }
  BeginChain(recovered->id, recovered->position);
  phase_ = Phase::kWhole;
  held_ = whole_through_ = recovered->index;
}

void Wal::BeginChain(uint64_t id, Position after) {
  follower_.emplace(log_, after, context_.config.snapshot_steps_per_turn, &signposts_);
  phase_ = Phase::kFilling;
  id_ = id;
  first_segment_ = context_.next_segment;
  began_at_ = continues_ = synced_through_ = log_.latest();
  relied_on_ = false;
  tried_at_ = context_.watch.awake();
  earlier_size_ = context_.wal_room - std::min(context_.wal_room, context_.disk_room);
  BeginSegment();
  const mailbox::Releases& releases = log_.replica().mailboxes.releases();
  if (releases.last() != 0) AppendRecord(follower_->feed().open(), ReleasesRestated{releases.Image()});
}

void Wal::BeginSegment() {
  segment_ = context_.next_segment++;
  segment_size_ = 0;
  segment_after_ = follower_->feed().sealed();
  segment_began_at_ = log_.latest();
  segment_opened_at_ = context_.watch.awake();
  stands_alone_ = false;
  estimate_ = follower_->snapshot_size();
  ++context_.counters.wal_segments;
  // The header goes out with the first batch, so that both take one sync.
  header_.clear();
  const Replica& replica = log_.replica();
  AppendEntry(header_, segment_,
              replication::SegmentHeader{.name = {id_, replica.lineage, replica.epoch}, .after = segment_after_});
  signposts_.BeginSegment();
  follower_->BeginSnapshot();
}

// Under a heavy log the shards soon restate most associations as they come to them, and the peers acknowledge what was
// in flight. So the loop waits a little before it restates the rest.
void Wal::Compact() {
  const AwakeTime awake = context_.watch.awake();
  if (context_.load.pace().heavy && !IsLastChanceToCompact())
    follower_->PauseSnapshot(awake + std::min((awake - segment_opened_at_) / 4, kLongestHeadStart));
  earlier_size_ += segment_size_;
  BeginSegment();
}

void Wal::RelyOnFilling() {
  if (phase_ == Phase::kFilling && !std::exchange(relied_on_, true)) follower_->feed().AskForReceipt();
}

// Even an idle gateway must write a new home down.
void Wal::FollowHome() {
  const std::optional<pair::Record>& record = context_.arbiter.record();
  if (!record || std::exchange(home_, record->home()) == record->home()) return;
  follower_->feed().AskForReceipt();
}

std::optional<Permit> Wal::PermitBy(const Relief& relief) const {
  const LogStamp ours = stamps().relied_on;  // An earlier process may have got further than this one.
  const bool is_later = ours.epoch == log_.replica().epoch && ours.index != UINT64_MAX && ours.index > held_.value;
  const uint64_t needed = (is_later ? ours.index : held_.value) + 1;
  return PermitRemoval(proof::WholeWal{relief.on_mates_disk.value_or(replication::LogIndex{}).value, needed});
}

// If both disks are full, neither WAL can overtake the other. But the one with the higher stamp has all that was
// revealed of the other, which may therefore go. At equal stamps the follower's goes, so never both.
std::optional<Permit> Wal::PermitToMakeRoom() const {
  if (const std::optional<Permit> permit = PermitBy(relief_)) return permit;
  const LogStamp ours = stamps().relied_on, mates = relief_.mates_full_wal;
  const bool has_ours = relief_.is_follower ? mates >= ours : mates > ours;
  return PermitRemoval(proof::WholeWal{has_ours ? mates.index : 0});
}

WalStamps Wal::stamps() const {
  const WalStamps none{context_.first_segment, log_.replica().lineage};
  const WalStamps& known = context_.wal_stamps;
  return known.first_segment == none.first_segment && known.lineage == none.lineage ? known : none;
}

// A snapshot that has outrun its estimate is taken to have a little left.
SnapshotRoom Wal::room() const {
  const size_t estimate = estimate_ + underestimate_, written = follower_->restated_in_all();
  const size_t unwritten = std::max(estimate - std::min(estimate, written), written / 32);
  return {.total = context_.wal_room,
          .in_earlier_segments = earlier_size_,
          .in_this_segment = segment_size_,
          .unwritten = follower_->is_restating() ? std::min(unwritten, snapshot_size()) : 0,
          .next_snapshot = snapshot_size()};
}

void Wal::EraseFailed(Permit permit) {
  Erase(context_, permit);
  whole_through_ = {};
  keeps_failed_try_ = false;
}

size_t Wal::EndTurn(const Relief& relief) {
  relief_ = relief;
  FollowHome();
  if (!is_stopped() && IsQuickerToBeginAnew()) {
    Stop(Phase::kBehind);
    context_.environment.Write(Severity::kAlarm, "wal_behind",
                               "This machine's disk has fallen far behind the log. It begins anew when it answers.");
  }
  PaceSnapshot();
  const replication::Batch* batch = follower_->Seal(context_.watch.awake());
  const size_t size = batch ? batch->facts.size() : 0;
  if (is_stopped()) {
    unsaved_->ForgetThrough(relief_.mates_disk_reached);
    if (batch) unsaved_->Add(batch->through, batch->facts);
    HITLESS_ASSERT(follower_->feed().OnAcknowledged(follower_->feed().sealed(), context_.watch.awake()));
    TryAgain();
    return size;
  }
  SubmitQueued();
  if (batch) Write(*batch);
  RemoveReplacedSegments();
  WatchSize();
  if (stands_alone_ && !replacement_ && WorthCompacting()) Compact();
  return size;
}

// A snapshot yields to live writes, unless it is all that anybody waits for. Otherwise a batch waits for the sync that
// is under way before its own, which is no queue. The first snapshot of a chain may also make the syncs half as long
// again, because nothing can be resumed until it has ended.
void Wal::PaceSnapshot() {
  replication::Pacer& pacer = follower_->feed().pacer();
  const Duration slow = context_.config.pair.slow_wal, sync = pacer.least_delay();
  const bool is_all_that_is_awaited = (must_fill_first() && relief_.is_needed()) || needs_all_room() || is_saving_;
  const Duration beside_live_writes = sync + (is_whole() ? 0s : std::min(sync, slow / 20));
  // No file is recycled until the snapshot has ended, and new files are slow to sync. So a snapshot that the log has
  // outgrown would yield to a queue of its own making (journal/cold-wal.md).
  pacer.SetGuaranteed(is_whole() && segment_size_ > snapshot_size() + context_.config.wal_slack / 2);
  pacer.Tolerate(is_all_that_is_awaited ? sync + slow / 4 : beside_live_writes);
  // Each sync waits for the snapshot's bytes too. One that only replaces a whole WAL is in no hurry while there is
  // room, so it takes half of what is written (journal/proxy.md).
  constexpr size_t kUnhurriedWindow = 128 * kKiB;
  const bool has_time = is_whole() && !is_saving_ && context_.disk_room / 8 >= snapshot_size();
  pacer.Limit(has_time ? std::max(kUnhurriedWindow, follower_->feed().backlog() / 2) : SIZE_MAX);
  if (follower_->is_restating()) follower_->Owe(room().DueWith(follower_->unsealed_live()));
}

// While the other disk carries the log, this one is to be whole and current soon, and a long snapshot is no shortcut.
// Once output waits for it, it is to take new facts soon, and may skip what the other has. Either way it stops only
// while it is behind the other, so the two never both do.
bool Wal::IsQuickerToBeginAnew() const {
  // What a snapshot has been made to add would have to be written anew too.
  const size_t of_snapshot = std::min(follower_->feed().backlog() - follower_->feed().live_backlog(), 2 * kMostQueued);
  const size_t queued = queued_bytes_ - std::min(queued_bytes_, of_snapshot);
  if (queued > kMostQueued && (IsOvertaken() || !relief_.is_awaited)) return true;
  if (queued_.empty() || keeps_up()) return false;
  if (!relief_.is_needed()) return IsOvertaken() && queued > follower_->snapshot_size();
  size_t skipped = 0;
  for (size_t i = pending_.size() - queued_.size(); i < pending_.size() && skipped <= window(); ++i) {
    if (pending_[i].index > relief_.mates_disk_reached) break;
    skipped += pending_[i].size;
  }
  return skipped > window() && HasRoomForSnapshot();
}

// A chain that never became whole holds the room that the next one needs. It may go if no output has relied on it, and
// a whole one has all that was revealed.
void Wal::Stop(Phase why) {
  const bool was_filling = std::exchange(phase_, why) == Phase::kFilling;
  std::optional<Permit> permit = PermitBy(relief_);
  if (!permit) permit = PermitRemoval(proof::WholeWal{whole_through_.value, log_.released().value});
  const bool is_needless = !relied_on_ && permit;
  if (was_filling && is_needless) Remove(context_, first_segment_, context_.next_segment, *permit);
  keeps_failed_try_ = was_filling && !is_needless;
  stopped_at_ = context_.watch.awake();
  rest_ = std::clamp<Duration>(was_filling ? kRestPerTry * (stopped_at_ - tried_at_) : 0s, kRetryAfter, kLongestRest);

  replication::Feed& feed = follower_->feed();
  unsaved_.emplace(std::max(synced_through_, relief_.mates_disk_reached));
  for (const replication::Batch& batch : feed.unacknowledged()) unsaved_->Add(batch.through, batch.facts);
  unsaved_->Add(log_.latest(), follower_->Unsealed());
  pending_.resize(pending_.size() - queued_.size());
  queued_bytes_ = 0;
  if (!queued_.empty()) {
    context_.environment.Dispose(std::make_shared<std::deque<Queued>>(std::exchange(queued_, {})));
    context_.environment.Dispose(std::make_shared<replication::Feed>(std::move(feed)));
  }
  follower_.emplace(log_, Position{});  // It only measures the log.
}

// A try that fails and is kept holds its room. So the next waits for over twice the room of the last, or for plenty.
// Together they then take at most a few snapshots' worth, however slowly room is made.
void Wal::TryAgain() {
  const Duration rest = relief_.on_mates_disk ? rest_ : kRetryAfter;
  if (!pending_.empty() || (has_failed() && context_.watch.AwakeSince(stopped_at_) < rest)) return;
  // The old segments may take the room that the new chain needs, and the mate's disk has a whole, later one. But
  // they are a second copy of most of it, so they go only if the new chain then fits.
  const bool would_fit = context_.wal_room / 4 * 3 >= snapshot_size();
  const std::optional<Permit> permit = PermitToMakeRoom();
  const bool erases = (has_failed() || keeps_failed_try_) && permit && !HasRoomForSnapshot() && would_fit;
  if (erases) EraseFailed(*permit);
  if (keeps_failed_try_ && context_.disk_room / 2 <= std::min(room_at_retry_, follower_->snapshot_size())) return;
  room_at_retry_ = context_.disk_room;
  const UnsavedFacts unsaved = *std::exchange(unsaved_, std::nullopt);
  BeginChain(context_.environment.Next(), {});
  if (erases) earlier_size_ = 0;
  // A chain that was relied on, and then failed for want of room, would forbid the resumption of the mate's.
  if (unsaved.after() > relief_.mates_disk_reached || unsaved.after() >= began_at_ || !HasRoomForSnapshot()) return;
  continues_ = unsaved.after();
  follower_->RestateFirst(unsaved.ToRestate());
}

// A snapshot leaves out what has been committed, so the segments before it stay until every possible successor has
// those commits.
void Wal::RemoveReplacedSegments() {
  if (!replacement_) return;
  const auto permit = PermitRemoval(proof::WholeWal{log_.released().value, replacement_->whole_at.value});
  if (!permit) return;
  Remove(context_, context_.first_segment, std::exchange(replacement_, std::nullopt)->segment, *permit);
  earlier_size_ = 0;
}

void Wal::Write(const replication::Batch& batch) {
  if (phase_ == Phase::kFilling) signposts_.SayWhereItWentOn();
  if (relied_on_ && phase_ == Phase::kFilling) signposts_.NameCommitsThrough(batch.through.value);
  // A reader that has lost the header could not tell the end of the segment before from a loss in this one.
  const Position acknowledged = follower_->feed().acknowledged();
  const replication::WalBatch entry{.position = batch.position,
                                    .durable = acknowledged > segment_after_ ? acknowledged : Position{},
                                    .home = home_,
                                    .epoch = log_.replica().epoch,
                                    .index = batch.through,
                                    .relied_on = relied_on_,
                                    .lineage = log_.replica().lineage,
                                    .signposts = signposts_.OfBatch(segment_size_, batch.facts.size()),
                                    .mates_disk_size = context_.mates_disk_size,
                                    .revealed = log_.replica().revealed};
  auto append = replication::WalAppend::OfBatch(std::exchange(header_, {}), entry, batch.facts);
  append.is_sole = is_sole_;
  append.name = {id_, entry.lineage, entry.epoch};
  append.size_at_peak = SizeAtPeak();
  const size_t size = append.size();
  pending_.push_back({.ticket = ++context_.wal_tickets,
                      .position = batch.position,
                      .index = batch.through,
                      .epoch = entry.epoch,
                      .relied_on = relied_on_,
                      .written_at = context_.watch.awake(),
                      .size = size});
  if (queued_.empty() && submitted_bytes_ < window()) {
    Submit(pending_.back(), segment_, std::move(append));
  } else {
    queued_.push_back({segment_, std::move(append)});
    queued_bytes_ += size;
  }
  segment_size_ += size;
  context_.counters.wal_bytes += size;
}

void Wal::Submit(const Pending& pending, uint64_t segment, replication::WalAppend append) {
  context_.environment.AppendWal(segment, std::move(append), pending.ticket);
  submitted_bytes_ += pending.size;
}

void Wal::SubmitQueued() {
  for (; !queued_.empty() && submitted_bytes_ < window(); queued_.pop_front()) {
    Queued& next = queued_.front();
    queued_bytes_ -= next.append.size();
    Submit(pending_[pending_.size() - queued_.size()], next.segment, std::move(next.append));
  }
}

void Wal::WatchSize() {
  if (context_.watch.AwakeSince(sized_at_) < 1s) return;
  sized_at_ = context_.watch.awake();
  size_before_ = std::exchange(size_then_, follower_->snapshot_size());
}

bool Wal::IsDraining() const {
  const sctp::Store& store = log_.replica().associations;
  const size_t slack = context_.config.wal_slack;
  return store.inbound_bytes() + store.outbound_bytes() > slack &&
         std::max(size_before_, size_then_) > follower_->snapshot_size() + slack;
}

// While a backlog drains, a snapshot would slow it down only to copy what is about to go. A segment that filled the
// disk could never be replaced, however little it described, so the slack is only part of the room that spools have
// left.
bool Wal::WorthCompacting() const {
  const Duration least_age = kBetweenSnapshotsPerAssociation * log_.replica().associations.associations();
  const bool is_loaded = context_.watch.AwakeSince(segment_opened_at_) < least_age || context_.load.is_late();
  const size_t wanted = context_.config.wal_slack * (is_loaded ? kSlacksUnderLoad : 1);
  const size_t slack = std::min(wanted, std::max(context_.disk_room / 4, kLeastSlack));
  const bool has_live_facts = log_.latest() > segment_began_at_;  // The size of a snapshot is only an estimate.
  return has_live_facts && (IsLastChanceToCompact() || (segment_size_ > 2 * snapshot_size() + slack && !IsDraining()));
}

// A whole segment, and as much of the next as is written until that replaces it. New files are too slow for a heavy
// log, so they must be made before it. Associations come before their load, and tell its size (journal/early-stock.md).
size_t Wal::SizeAtPeak() const {
  constexpr size_t kPerAssociation = 48 * kKiB;  // 4 s of the rated load
  const size_t most = context_.config.wal_slack * kSlacksUnderLoad / 2 * 3;
  return std::min(log_.replica().associations.associations() * kPerAssociation, most);
}

// The room will soon be too little for a snapshot, and for the live facts that come meanwhile.
bool Wal::IsLastChanceToCompact() const {
  const size_t left = context_.wal_room - std::min(context_.wal_room, segment_size_);
  const size_t snapshot = snapshot_size();
  const bool gains = segment_size_ > snapshot + std::max(left / 8, kLeastSlack);
  return gains && snapshot <= left && left - snapshot < context_.wal_room / 4;
}

void Wal::OnSynced(uint64_t ticket) {
  if (!std::ranges::binary_search(pending_, ticket, {}, &Pending::ticket)) return;
  Pending synced;
  for (; !pending_.empty() && pending_.front().ticket <= ticket; pending_.pop_front()) {
    synced = pending_.front();
    submitted_bytes_ -= synced.size;
  }
  if (is_stopped()) return;

  ++context_.wal_syncs;
  synced_through_ = synced.index;
  HITLESS_ASSERT(follower_->feed().OnAcknowledged(synced.position, context_.watch.awake()));
  longest_segment_ = std::max(longest_segment_, segment_size_);
  if (!stands_alone_ && follower_->has_snapshot()) {
    stands_alone_ = true;
    underestimate_ = follower_->restated_in_all() - std::min(follower_->restated_in_all(), estimate_);
    phase_ = Phase::kWhole;
    whole_from_segment_ = first_segment_;
    replacement_ = {segment_, synced.index};
  }
  const bool counts = is_whole() || (synced.relied_on && !follower_->lacks_unreplicated());
  if (!counts) return;
  held_ = synced.index;
  WalStamps& on_disk = context_.wal_stamps = stamps();
  on_disk.relied_on = {synced.epoch, synced.index.value};
  if (!is_whole()) return;
  whole_through_ = synced.index;
  on_disk.whole = on_disk.relied_on;
}

void Wal::OnLost(uint64_t segment) {
  if (segment < whole_from_segment_) return;
  whole_through_ = {};
  context_.wal_stamps.whole = {};
}

void Wal::OnFailed(uint64_t segment, std::string_view why) {
  if (segment < first_segment_) return;
  if (has_failed()) return;
  if (!is_stopped()) Stop(Phase::kFailed);
  phase_ = Phase::kFailed;
  pending_.clear();
  submitted_bytes_ = 0;
  ++context_.counters.wal_failures;
  context_.environment.Write(Severity::kAlarm, "wal_failed", fmt::format("Cannot write the WAL: {}.", why));
}

WalState Wal::state() const {
  if (is_stopped()) return WalState::kFailed;
  return is_whole() && (stands_alone_ || segment_ != first_segment_) ? WalState::kComplete : WalState::kFilling;
}

}  // namespace hitless::log
