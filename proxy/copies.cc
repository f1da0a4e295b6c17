#include "proxy/copies.h"

namespace hitless::proxy {

Copies::Copies(client::Core& core, Random& random, const FormatLevel& format, Clock& clock, Readers& readers,
               Position position)
    : core_(core),
      random_(random),
      format_(format),
      clock_(clock),
      readers_(readers),
      run_(position.run != 0 ? position.run : static_cast<uint32_t>(random.Next() | 1)),
      reads_(position.reads),
      last_copied_in_(position.second) {}

bool Copies::HasRoomFor(const std::string& backend) const {
  constexpr size_t kMostUnanswered = 32 * kMiB;
  const auto share = shares_.find(backend);
  return unanswered_bytes_ < kMostUnanswered && (share == shares_.end() || share->second.spent < kShareBeyondRoom);
}

void Copies::Add(const mailbox::RetainedMessage& message, const Readers::Reader& reader, int64_t time) {
  constexpr size_t kBytesInBlock = 256 * kKiB;
  if (block_.size() >= kBytesInBlock) Send(time, {});
  ++reads_;
  last_copied_in_ = clock_.second();
  mailbox::AddToBlock(block_, time, message);
  notes_.readers.push_back(reader.record.leg);
  if (!is_pair_full_) return;
  Share& share = shares_[reader.record.backend];
  share.spent += EncodedSize(message);
  share.in_ring[clock_.second()] += EncodedSize(message);
}

void Copies::Send(int64_t time, mailbox::Retention change) {
  if (!block_.empty()) {
    notes_.run = run_;
    notes_.reads = reads_;
    mailbox::AddToBlock(block_, time, notes_);
    notes_.readers.clear();
  }
  change.run = run_;
  change.second = clock_.second();
  change.block = std::move(block_);
  mailbox::AsideChange request{.retention = std::move(change)};
  Ask(request);
  block_ = std::move(request.retention.block);
  block_.clear();
}

void Copies::Ask(const mailbox::AsideChange& request) {
  Bytes encoded;
  Encoder{encoded}(request);
  unanswered_bytes_ += unanswered_.emplace_back(Request{core_.SetAside(encoded), encoded.size()}).bytes;
}

// A successor of version 3.0.0 knows no holds, and would release a lost reader's copies. An ended run stays whole.
void Copies::EndRun(int64_t time) {
  run_ = static_cast<uint32_t>(random_.Next() | 1);
  reads_ = 0;
  Send(time, {.holds = readers_.holds()});
}

void Copies::PollRoom() {
  for (; !unanswered_.empty(); unanswered_.pop_front()) {
    const client::Status status = core_.SetAsideOutcome(unanswered_.front().number);
    if (status == client::Status::kTimedOut) break;
    unanswered_bytes_ -= unanswered_.front().bytes;
    SetPairFull(status == client::Status::kQueueFull);
  }
}

void Copies::SetPairFull(bool is_full) {
  is_pair_full_ = is_full;
  if (!is_full) shares_.clear();
}

// Copies that may have been spared still take their room.
void Copies::ReturnShares(Second released_before) {
  for (auto& [backend, share] : shares_) {
    const bool is_held = readers_.HoldsCopiesOf(backend);
    for (; !share.in_ring.empty() && share.in_ring.begin()->first < released_before;
         share.in_ring.erase(share.in_ring.begin()))
      share.spent -= is_held ? 0 : share.in_ring.begin()->second;
  }
}

// While the ring has copies, the pair hears each second how far they are released, and which are held.
bool Copies::Save(bool is_new_second, int64_t time) {
  PollRoom();
  const Second now = clock_.second(), ring = readers_.ring_seconds();
  const bool is_in_use = is_pair_full_ || (reads_ != 0 && now <= last_copied_in_ + ring + 2);
  if (is_in_use) clock_.RunThrough(now);
  mailbox::Retention change;
  const std::optional<mailbox::BlockNotes> verdicts = readers_.TakeVerdicts();
  if (verdicts) mailbox::AddToBlock(change.lasting_block, time, *verdicts);
  const bool has_loss = verdicts && !verdicts->lost_readers.empty();
  const bool is_first = !std::exchange(has_spoken_, true);  // A new primary knows no holds.
  if (((is_new_second || is_first) && is_in_use) || has_loss) {
    change.released_before = now - std::min(now, ring);
    change.holds = readers_.holds();
    ReturnShares(change.released_before);
  }
  const bool has_news = !block_.empty() || change.holds || verdicts;
  if (has_news) Send(time, std::move(change));
  if (is_first && !has_news) Ask({});
  if (has_loss && format_ < FormatLevel::k3_1) EndRun(time);
  return has_news || is_new_second;
}

}  // namespace hitless::proxy
