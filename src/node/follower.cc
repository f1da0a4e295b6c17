#include "node/follower.h"

#include "base/codec.h"

namespace hitless::node {

Follower::Snapshot::Snapshot(Follower& follower, const Replica& replica)
    : associations(replica.associations, follower, &follower), mailboxes(replica.mailboxes, follower, &follower) {}

Follower::Follower(Log& log, replication::Position after, int steps_per_turn)
    : log_(log), steps_per_turn_(steps_per_turn), feed_(after) {
  log_.HandOut();
  log_.followers_.push_back(this);
}

Follower::~Follower() { std::erase(log_.followers_, this); }

void Follower::BeginSnapshot(std::unique_ptr<Holdings> holdings) {
  holdings_ = std::move(holdings);
  const bool first = snapshot_end_ == replication::Position{};
  if (first) lacks_ = Log::kInherited;
  snapshot_ = std::make_unique<Snapshot>(*this, log_.replica());
}

// Images and checkpoints are about twice as large as the estimate has them.
void Follower::SpreadSnapshot(AwakeTime from, Duration length) {
  snapshot_->spread = Spread{from, length, 2 * snapshot_size()};
}

void Follower::ShardsImages::Record(const sctp::Fact& fact) { AppendRecord(encoded, fact); }

void Follower::JoinImages() {
  if (!snapshot_) return;
  for (ShardsImages& images : snapshot_->shards) {
    if (images.encoded.empty()) continue;
    log_.HandOut();
    restated_ += images.encoded.size();
    Append(feed_.open(), images.encoded.Take());
    snapshot_->associations.Join(images.part);
  }
}

void Follower::RestateFirst(Unreplicated unreplicated) {
  for (const mailbox::CheckpointRestated& checkpoint : unreplicated.checkpoints) Restate(checkpoint);
  for (const mailbox::TableChanged& changes : unreplicated.table_changes) Restate(changes);
  urgent_ = std::move(unreplicated);
}

size_t Follower::snapshot_size() const {
  constexpr size_t kImageSize = 256;
  const sctp::Store& store = log_.replica().associations;
  return store.inbound_bytes() + store.outbound_bytes() + store.associations() * kImageSize +
         log_.replica().mailboxes.table_bytes();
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
}

void Follower::Record(const sctp::Fact& fact) { Restate(fact); }

void Follower::Record(const mailbox::Fact& fact) {
  const auto* const message = urgent_ ? std::get_if<mailbox::Restated<mailbox::Received>>(&fact) : nullptr;
  if (message) snapshot_->associations.HurryImage(message->content.association);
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

// The bytes that the snapshot should have beyond those of earlier turns. A small one is not worth spreading.
size_t Follower::DueBy(AwakeTime awake) const {
  constexpr size_t kAtOnce = 32 * kKiB;
  const std::optional<Spread>& spread = snapshot_->spread;
  if (!spread || awake >= spread->from + spread->length) return SIZE_MAX;
  const double share = Milliseconds(awake - spread->from) / Milliseconds(spread->length);
  const size_t due = kAtOnce + static_cast<size_t>(share * static_cast<double>(spread->size));
  return due - std::min(due, snapshot_->sealed_bytes);
}

void Follower::AdvanceSnapshot(size_t due) {
  for (int step = 0; step < steps_per_turn_ && restated_ < feed_.pacer().allowance_for_images(); ++step) {
    snapshot_->is_on_time = restated_ >= due;
    if (snapshot_->is_on_time) return;
    if (snapshot_->associations.StepControl()) continue;
    if (awaits_holdings() || restated_ >= feed_.snapshot_allowance()) return;
    if (snapshot_->mailboxes.StepPayloads() || snapshot_->associations.StepPayloads()) continue;
    Restate(SnapshotEnded{{},
                          log_.replica().associations.orphans(),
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
  if (snapshot_ && !urgent_ && !paused_until_) AdvanceSnapshot(DueBy(awake));
  if (snapshot_) snapshot_->sealed_bytes += restated_;
  const replication::LogIndex lacks = std::exchange(lacks_, std::nullopt).value_or(log_.latest().next());
  return feed_.Seal(lacks, std::exchange(restated_, 0), awake, log_.latest());
}

}  // namespace hitless::node
