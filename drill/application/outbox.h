#pragma once

#include <deque>
#include <set>
#include <vector>

#include "formats.h"

namespace hitless::drill {

// The place in the schedule, and the messages before it that have not been committed yet. Each association has its own
// queue, so that one whose peer does not read holds up no other.
class Outbox {
 public:
  using Position = uint32_t;  // In the schedule.

  // The cursor, and then the steps back from it to the head of each queue: enough to rebuild the queues from the
  // schedule.
  using Bookmark = std::vector<uint16_t>;
  // So that it fits in a checkpoint, with a backlog of 170 million.
  static constexpr size_t kMostQueuesInBookmark = 30000;

  Outbox(std::span<const peer::Entry> schedule, size_t associations) : schedule_(schedule), queues_(associations) {}

  static Bookmark BookmarkAt(Position cursor);  // with nothing queued
  Bookmark MakeBookmark() const;
  void Restore(const Bookmark& bookmark);
  bool bookmark_is_full() const { return ready_.size() + blocked_.size() >= kMostQueuesInBookmark; }

  // The message at the cursor; null at the end.
  const peer::Entry* Next() const { return at_end() ? nullptr : &schedule_[cursor_]; }
  void QueueNext();
  void SkipNext() { ++cursor_; }

  // Moves a fair share of each of the first `width` ready queues to `batch`, and returns how many queues that was.
  size_t Take(size_t width, std::vector<Position>& batch);
  void PutBack(std::span<const Position> batch);
  // The first ready queue is full at the gateway, and is passed over until it is unblocked.
  void BlockFirst();
  void Unblock(uint32_t association);
  void UnblockAll();
  std::deque<Position> Drop(uint32_t association);

  const peer::Entry& operator[](Position position) const { return schedule_[position]; }
  // The first message of that association that may not have been taken yet.
  Position NextOf(uint32_t association) const {
    return queues_[association].messages.empty() ? cursor_ : queues_[association].messages.front();
  }
  Position cursor() const { return cursor_; }
  // Whether the message was in its queue while that was blocked.
  bool WasBlocked(Position position) const { return position < queues_[schedule_[position].association].blocked_until; }
  bool has_ready() const { return !ready_.empty(); }
  bool has_blocked() const { return !blocked_.empty(); }
  bool at_end() const { return cursor_ == schedule_.size(); }
  size_t queued() const { return queued_; }

 private:
  struct Queue {
    std::deque<Position> messages;
    Position blocked_until = 0;
  };

  std::span<const peer::Entry> schedule_;
  Position cursor_ = 0;
  std::vector<Queue> queues_;
  std::deque<uint32_t> ready_;  // Each queue that is not empty is in one of these two.
  std::set<uint32_t> blocked_;
  size_t queued_ = 0;
};

}  // namespace hitless::drill
