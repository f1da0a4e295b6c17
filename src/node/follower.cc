#include "node/follower.h"

#include "base/codec.h"

namespace hitless::node {

Follower::Snapshot::Snapshot(Follower& follower, const Replica& replica)
    : associations(replica.associations, follower, &follower), mailboxes(replica.mailboxes, follower, &follower) {}

Follower::Follower(Log& log, replication::Position after) : log_(log), feed_(after) { log_.followers_.push_back(this); }

Follower::~Follower() { std::erase(log_.followers_, this); }

void Follower::BeginSnapshot(std::unique_ptr<Holdings> holdings) {
  holdings_ = std::move(holdings);
  const bool first = snapshot_end_ == replication::Position{};
  if (first) lacks_ = Log::kInherited;
  snapshot_.emplace(*this, log_.replica());
}

size_t Follower::snapshot_size() const {
  constexpr size_t kImageSize = 256;
  const sctp::Store& store = log_.replica().associations;
  return store.inbound_bytes() + store.outbound_bytes() + store.associations() * kImageSize;
}

void Follower::Add(const sctp::Fact& fact) {
  if (snapshot_) snapshot_->associations.Before(fact);
  if (!lacks_) lacks_ = log_.latest();
  AppendRecord(feed_.open(), fact);
}

void Follower::Add(const mailbox::Fact& fact) {
  if (!lacks_) lacks_ = log_.latest();
  AppendRecord(feed_.open(), fact);
}

void Follower::Restate(const auto& fact) {
  const size_t before = feed_.open().size();
  AppendRecord(feed_.open(), fact);
  restated_ += feed_.open().size() - before;
}

void Follower::Record(const sctp::Fact& fact) { Restate(fact); }
void Follower::Record(const mailbox::Fact& fact) { Restate(fact); }

std::optional<uint64_t> Follower::Reuse(const QueueName& queue, uint64_t last) {
  if (!holdings_) return std::nullopt;
  const std::optional<Range> range = holdings_->Match(queue, last);
  restated_ += holdings_->TakeEffort();
  if (!range) return std::nullopt;
  Restate(RangeReused{queue, *range});
  return range->first;
}

void Follower::AdvanceSnapshot() {
  // Steps are counted as well as bytes, because one that finds nothing to restate still takes time.
  constexpr int kStepsPerTurn = 8192;
  for (int step = 0; step < kStepsPerTurn && restated_ < feed_.snapshot_allowance(); ++step) {
    if (snapshot_->associations.StepControl()) continue;
    if (awaits_holdings()) return;
    if (snapshot_->mailboxes.StepPayloads() || snapshot_->associations.StepPayloads()) continue;
    Restate(SnapshotEnded{});
    snapshot_.reset();
    holdings_.reset();
    snapshot_end_ = feed_.sealed().next();
    return;
  }
}

const replication::Batch* Follower::Seal(Instant awake) {
  if (snapshot_) AdvanceSnapshot();
  const replication::LogIndex lacks = std::exchange(lacks_, std::nullopt).value_or(log_.latest().next());
  return feed_.Seal(lacks, std::exchange(restated_, 0), awake);
}

}  // namespace hitless::node
