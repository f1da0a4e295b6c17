#include "log/follower.h"

#include "base/codec.h"
#include "log/disk_budget.h"

namespace hitless::log {

Follower::Snapshot::Snapshot(Follower& follower, const Replica& replica)
    : associations(replica.associations, follower, &follower), mailboxes(replica.mailboxes, follower, &follower) {}

Follower::Follower(Log& log, replication::Position after, int steps_per_turn, Signposts* signposts)
    : log_(log), steps_per_turn_(steps_per_turn), signposts_(signposts), feed_(after) {
  log_.HandOut();
  log_.followers_.push_back(this);
}

Follower::~Follower() { std::erase(log_.followers_, this); }

void Follower::BeginSnapshot(std::unique_ptr<Holdings> holdings) {
  holdings_ = std::move(holdings);
  const bool first = snapshot_end_ == replication::Position{};
  if (first) lacks_ = Log::kInherited;
  had_snapshot_ = !first && has_snapshot();
  restated_in_all_ = 0;
  owed_ = 0;
  snapshot_.emplace(*this, log_.replica());
}

void Follower::RestateFirst(Unreplicated unreplicated) {
  for (const mailbox::CheckpointRestated& checkpoint : unreplicated.checkpoints) Restate(checkpoint);
  for (const mailbox::TableChanged& changes : unreplicated.table_changes) Restate(changes);
  urgent_ = std::move(unreplicated);
}

// All output would wait behind the send queue of an association that ends, so that follows at the snapshot's pace. But
// while urgent facts are left, the queue may have sends that no other copy has.
void Follower::RestateBefore(const sctp::Fact& live) {
  const auto* const closed = std::get_if<sctp::Closed>(&live);
  const sctp::Tcb* const tcb = closed ? log_.replica().associations.table().Find(closed->id) : nullptr;
  if (tcb && !urgent_ && format() >= FormatLevel::k3_1) {
    if (const size_t count = snapshot_->associations.LeaveOutSends(*tcb))
      snapshot_->mailboxes.LeaveOutSends(*tcb, count);
  }
  snapshot_->associations.Before(live);
}

void Follower::BeginFork(size_t parts) {
  if (snapshot_ && snapshot_->pieces.size() < parts) snapshot_->pieces.resize(parts);
}

bool Follower::Prepare(size_t part, const sctp::Tcb& tcb) {
  if (!snapshot_) return true;
  Piece& piece = snapshot_->pieces[part];
  const size_t before = piece.facts.size();
  const bool is_ready = snapshot_->associations.Prepare(tcb, piece.part, piece);
  if (signposts_ && piece.facts.size() > before) signposts_->Name(tcb, piece.names);
  return is_ready;
}

void Follower::EndFork() {
  if (!snapshot_) return;
  for (Piece& piece : snapshot_->pieces) {
    if (piece.facts.empty()) continue;
    log_.HandOut();
    restated_ += piece.facts.size();
    restated_in_all_ += piece.facts.size();
    Append(feed_.open(), piece.facts.Take());
    if (signposts_) signposts_->Add(piece.names);
    piece.names.clear();
    snapshot_->associations.Join(piece.part);
  }
}

size_t Follower::snapshot_size() const {
  constexpr size_t kImageSize = 256;
  const sctp::Store& store = log_.replica().associations;
  return store.inbound_bytes() + store.outbound_bytes() + store.associations() * kImageSize +
         UnchargedBytesOf(log_.replica());
}

const SharedBytes& Follower::Unsealed() const {
  log_.HandOut();
  return feed_.open();
}

Unreplicated Follower::Unacknowledged() const {
  log_.HandOut();
  return Unreplicated::In(feed_);
}

void Follower::Restate(const auto& fact) {
  log_.HandOut();
  const size_t before = feed_.open().size();
  AppendRecord(feed_.open(), fact);
  restated_ += feed_.open().size() - before;
  restated_in_all_ += feed_.open().size() - before;
}

void Follower::Record(const sctp::Fact& fact) {
  if (signposts_) signposts_->OnRestated(fact);
  Restate(fact);
}

void Follower::Record(const mailbox::Fact& fact) {
  const auto* const message = urgent_ ? std::get_if<mailbox::Restated<mailbox::Received>>(&fact) : nullptr;
  if (message) snapshot_->associations.HurryImage(message->content.association);
  if (signposts_) signposts_->OnRestated(fact);
  Restate(fact);
}

std::optional<uint64_t> Follower::Reuse(const QueueName& queue, uint64_t entry) {
  if (!holdings_) return std::nullopt;
  const std::optional<Holdings::Match> match = holdings_->Find(queue, entry);
  restated_ += holdings_->TakeEffort();
  if (!match) return std::nullopt;
  if (match->is_new) Restate(RangeReused{queue, match->range});
  return match->range.first;
}

// All output waits for this, so the pacer has no say in it. Back-pressure has bounded how much there is.
void Follower::AdvanceUrgent() {
  constexpr size_t kBytesPerTurn = kMiB;
  bool more = true;
  for (int step = 0; more && step < steps_per_turn_ && restated_ < kBytesPerTurn; ++step) more = StepUrgent();
  restated_ = 0;
  if (more) return;
  urgent_.reset();
  urgent_end_ = !feed_.open().empty() ? feed_.sealed().next() : feed_.sealed();
}

bool Follower::StepUrgent() {
  if (!urgent_->chunks.empty()) {
    const auto [id, tsn] = urgent_->chunks.back();
    urgent_->chunks.pop_back();
    snapshot_->associations.HurryChunk(id, tsn);
  } else if (!urgent_->send_bytes.empty()) {
    const auto sends = urgent_->send_bytes.extract(urgent_->send_bytes.begin());
    snapshot_->associations.HurryNewestSends(sends.key(), sends.mapped());
  } else {
    return snapshot_->mailboxes.StepNewest(urgent_->deliveries);
  }
  return true;
}

size_t Follower::allowance() const {
  constexpr int64_t kMostOwedInTurn = kMiB;
  return std::max<size_t>(feed_.snapshot_allowance(), std::clamp<int64_t>(owed_, 0, kMostOwedInTurn));
}

void Follower::AdvanceSnapshot() {
  for (int step = 0; step < steps_per_turn_ && restated_ < allowance(); ++step) {
    if (snapshot_->associations.StepControl()) continue;
    if (awaits_holdings()) return;
    if (snapshot_->mailboxes.StepPayloads() || snapshot_->associations.StepPayloads()) continue;
    Restate(FormatRaised{log_.format()});
    Restate(SnapshotEnded{{},
                          {},
                          log_.replica().mailboxes.releases().Image(),
                          {},
                          {log_.replica().associations.accounts().ReplicatedCounters()}});
    snapshot_.reset();
    holdings_.reset();
    snapshot_end_ = feed_.sealed().next();
    return;
  }
}

const replication::Batch* Follower::Seal(AwakeTime awake) {
  log_.HandOut();
  if (urgent_) AdvanceUrgent();
  if (snapshot_) snapshot_->associations.CompleteMessages();
  if (paused_until_ <= awake) paused_until_.reset();
  if (snapshot_ && !urgent_ && !paused_until_) AdvanceSnapshot();
  constexpr int64_t kMostOverdrawn = 2 * kMiB;
  owed_ = std::max(owed_ - static_cast<int64_t>(restated_), -kMostOverdrawn);
  const replication::LogIndex lacks = std::exchange(lacks_, std::nullopt).value_or(log_.latest().next());
  return feed_.Seal(lacks, std::exchange(restated_, 0), awake, log_.latest());
}

}  // namespace hitless::log
