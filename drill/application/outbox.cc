#include "application/outbox.h"

#include <algorithm>
#include <utility>

namespace hitless::drill {
namespace {

// A batch ends with the message that passes a limit, and so stays within the library's.
constexpr size_t kMostFromOneQueue = 128;
constexpr size_t kMostInBatch = 2048;
constexpr size_t kMostBytesInBatch = 1 << 20;

}  // namespace

void Outbox::WriteBookmark(std::vector<Position>& bookmark) const {
  bookmark.assign(1, cursor_);
  for (const uint32_t association : ready_) bookmark.push_back(queues_[association].messages.front());
  for (const uint32_t association : blocked_) bookmark.push_back(queues_[association].messages.front());
}

void Outbox::Restore(std::span<const Position> bookmark) {
  while (has_blocked()) Drop(*blocked_.begin());
  while (has_ready()) Drop(ready_.front());
  const std::set<Position> heads(bookmark.begin(), bookmark.end());
  for (cursor_ = *heads.begin(); cursor_ < bookmark.front();) {
    const bool was_queued = heads.contains(cursor_) || !queues_[schedule_[cursor_].association].messages.empty();
    was_queued ? QueueNext() : SkipNext();
  }
}

const peer::Entry* Outbox::Next() const {
  return at_end() || ready_.size() + blocked_.size() >= kMostQueues ? nullptr : &schedule_[cursor_];
}

void Outbox::QueueNext() {
  const uint32_t association = schedule_[cursor_].association;
  std::deque<Position>& messages = queues_[association].messages;
  if (messages.empty()) ready_.push_back(association);
  messages.push_back(cursor_++);
  ++queued_;
}

size_t Outbox::Take(size_t width, std::vector<Position>& batch) {
  batch.clear();
  size_t bytes = 0;
  const auto has_room = [&] { return batch.size() < kMostInBatch && bytes < kMostBytesInBatch; };
  size_t taken = 0;
  for (width = std::min(width, ready_.size()); taken < width && has_room(); ++taken) {
    std::deque<Position>& messages = queues_[ready_.front()].messages;
    // Its part of one batch. So each queue's turn comes once in a few batches, however many are waiting.
    const size_t turn = std::clamp<size_t>(kMostInBatch * messages.size() / queued_, 1, kMostFromOneQueue);
    for (size_t count = 0; count < turn && !messages.empty() && has_room(); ++count) {
      bytes += schedule_[messages.front()].size;
      batch.push_back(messages.front());
      messages.pop_front();
    }
    if (!messages.empty()) ready_.push_back(ready_.front());
    ready_.pop_front();
  }
  queued_ -= batch.size();
  return taken;
}

void Outbox::PutBack(std::span<const Position> batch) {
  for (auto position = batch.rbegin(); position != batch.rend(); ++position) {
    const uint32_t association = schedule_[*position].association;
    std::deque<Position>& messages = queues_[association].messages;
    if (ready_.empty() || ready_.front() != association) {
      if (!messages.empty()) ready_.pop_back();  // Where Take put it.
      ready_.push_front(association);
    }
    messages.push_front(*position);
  }
  queued_ += batch.size();
}

void Outbox::BlockFirst() {
  blocked_.insert(ready_.front());
  ready_.pop_front();
}

void Outbox::Unblock(uint32_t association) {
  if (blocked_.erase(association) == 0) return;
  ready_.push_back(association);
  queues_[association].blocked_until = cursor_;
}

void Outbox::UnblockAll() {
  while (has_blocked()) Unblock(*blocked_.begin());
}

std::deque<Outbox::Position> Outbox::Drop(uint32_t association) {
  blocked_.erase(association);
  std::erase(ready_, association);
  queued_ -= queues_[association].messages.size();
  return std::exchange(queues_[association].messages, {});
}

}  // namespace hitless::drill
