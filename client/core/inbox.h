#pragma once

#include <deque>

#include "base/strong.h"
#include "hitless/types.h"

namespace hitless::client {

// Numbers the events in the order in which the application gets them, whichever lineage they come from.
using Place = Strong<struct PlaceTag, uint64_t>;

// What the application has yet to receive, and how far it has got. The gateway's credit bounds it.
class Inbox {
 public:
  explicit Inbox(bool report_acceptance) : report_acceptance_(report_acceptance) {}

  void Push(Event event);
  // For a notice from the library's own records. No other instance can be given it, so it outlasts a deposition.
  void PushOwn(Event event);
  // These four have no place, need no commit and jump the queue.
  void NoteWritable(Association association) { writable_.push_back(association); }
  void NoteRefused(Refused refused);
  void NoteAccepted(Ticket ticket) { accepted_ = std::max(accepted_, ticket); }
  // No gateway has these requests, but the notices that follow Lost account for them.
  void NoteWrittenOff(Ticket ticket) { written_off_ = std::max(written_off_, ticket); }

  void Take(std::vector<Event>& events, size_t limit);
  void Commit(Place through) { committed_ = std::max(committed_, through); }
  void Depose();

  bool readable() const;
  // The application has yet to take some of the library's own notices, which would die with it.
  bool has_own_waiting() const { return taken_ < last_own_; }
  bool owner() const { return owner_; }  // the application has received Resumed, and it still holds
  Ticket accepted() const { return accepted_; }
  Ticket settled() const { return std::max(accepted_, written_off_); }
  Place pushed() const { return pushed_; }
  Place taken() const { return taken_; }
  Place committed() const { return committed_; }

 private:
  struct Entry {
    Event event;
    Place place;
    bool own = false;
  };

  bool report_acceptance_;
  std::deque<Entry> entries_;
  std::deque<Association> writable_;  // each stands for a refused request
  std::deque<Refused> refused_;
  Place pushed_;
  Place taken_;
  Place last_own_;
  Place committed_;
  Ticket accepted_ = 0;
  Ticket written_off_ = 0;
  Ticket settled_reported_ = 0;
  bool owner_ = false;
};

}  // namespace hitless::client
