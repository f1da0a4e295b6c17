#include "proxy/copies.h"

namespace hitless::proxy {

Copies::Copies(client::Core& core, Random& random, const Duration& retain_for, Instant now, Position position)
    : core_(core),
      random_(random),
      retain_for_(retain_for),
      position_(position),
      second_began_(now),
      last_copied_in_(position.second) {
  if (position_.run == 0) position_.run = static_cast<uint32_t>(random_.Next() | 1);
}

bool Copies::has_room() const {
  constexpr size_t kMostUnanswered = 32 * kMiB;
  return unanswered_bytes_ < kMostUnanswered;
}

void Copies::Add(const mailbox::RetainedMessage& message, Association reader, int64_t time) {
  constexpr size_t kBytesInBlock = 256 * kKiB;
  if (retain_for_ == 0s) return;
  if (block_.size() >= kBytesInBlock || (is_pair_full_ && !block_.empty())) Send(time);
  ++position_.reads;
  last_copied_in_ = position_.second;
  if (is_pair_full_) return;
  mailbox::AddToBlock(block_, time, message);
  notes_.readers.push_back(reader);
}

void Copies::NoteLost(Association reader) {
  if (retain_for_ > 0s) notes_.lost_readers.push_back(reader);
}

void Copies::Send(int64_t time) {
  if (!block_.empty() || !notes_.lost_readers.empty()) {
    notes_.run = position_.run;
    notes_.reads = position_.reads;
    notes_.ring = {seconds_kept(), 0};
    mailbox::AddToBlock(block_, time, notes_);
    notes_.readers.clear();
  }
  mailbox::AsideChange change{
      .retention = {.run = position_.run,
                    .second = position_.second,
                    .released_before = position_.second - std::min(position_.second, seconds_kept() + 1),
                    .block = std::move(block_),
                    .ring_seconds = seconds_kept()}};
  Bytes encoded;
  Encoder{encoded}(change);
  block_ = std::move(change.retention.block);
  block_.clear();
  unanswered_bytes_ += unanswered_.emplace_back(Request{core_.SetAside(encoded), encoded.size()}).bytes;
}

void Copies::PollRoom() {
  for (; !unanswered_.empty(); unanswered_.pop_front()) {
    const client::Status status = core_.SetAsideOutcome(unanswered_.front().number);
    if (status == client::Status::kTimedOut) break;
    unanswered_bytes_ -= unanswered_.front().bytes;
    is_pair_full_ = status == client::Status::kQueueFull;
  }
}

// While the run has copies, the pair hears each second how far they are released.
bool Copies::Save(Instant now, int64_t time) {
  PollRoom();
  const bool is_new_second = now >= second_began_ + 1s;
  if (is_new_second) second_began_ = now;
  const bool has_copies = position_.reads != 0 && position_.second <= last_copied_in_ + seconds_kept() + 2;
  const bool ticks = is_new_second && (has_copies || is_pair_full_);
  if (ticks) ++position_.second;
  const bool ends_run = !notes_.lost_readers.empty();
  if (!ticks && block_.empty() && !ends_run) return false;
  Send(time);
  if (ends_run) {
    notes_.lost_readers.clear();
    position_ = {static_cast<uint32_t>(random_.Next() | 1), position_.second};
    Send(time);  // The pair must hear that the last run is no longer at work.
  }
  return true;
}

}  // namespace hitless::proxy
