#include "application/outbox.h"

#include <algorithm>
#include <utility>

namespace hitless::drill {
namespace {

// A batch ends with the message that passes a limit, and so stays within the library's.
constexpr size_t kMostFromOneQueue = 128;
constexpr size_t kMostInBatch = 2048;
constexpr size_t kMostBytesInBatch = 1 << 20;

constexpr uint16_t kStepToNoHead = UINT16_MAX;

}  // namespace

Outbox::Bookmark Outbox::BookmarkAt(Position cursor) {
  return {static_cast<uint16_t>(cursor), static_cast<uint16_t>(cursor >> 16)};
}

Outbox::Bookmark Outbox::MakeBookmark() const {
  std::vector<Position> heads;
  for (const uint32_t association : ready_) heads.push_back(NextOf(association));
  for (const uint32_t association : blocked_) heads.push_back(NextOf(association));
  std::ranges::sort(heads, std::greater());
  Bookmark bookmark = BookmarkAt(cursor_);
  Position at = cursor_;
  for (const Position head : heads) {
    for (; at - head >= kStepToNoHead; at -= kStepToNoHead) bookmark.push_back(kStepToNoHead);
    bookmark.push_back(static_cast<uint16_t>(std::exchange(at, head) - head));
  }
  return bookmark;
}

void Outbox::Restore(const Bookmark& bookmark) {
  for (Queue& queue : queues_) queue.messages.clear();
  ready_.clear();
  blocked_.clear();
  queued_ = 0;
  const Position end = bookmark.at(0) | Position{bookmark.at(1)} << 16;
  std::set<Position> heads;
  cursor_ = end;
  for (const uint16_t step : std::span(bookmark).subspan(2)) {
    cursor_ -= step;
    if (step != kStepToNoHead) heads.insert(cursor_);
  }
  while (cursor_ < end) {
    const bool was_queued = heads.contains(cursor_) || !queues_[schedule_[cursor_].association].messages.empty();
    was_queued ? QueueNext() : SkipNext();
  }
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
