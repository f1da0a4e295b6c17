#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "base/names.h"
#include "hitless/types.h"

namespace hitless::client {

// The failure notices of ended lineages that the application has taken amid an ownership.
//
// If it commits by itself, it discards its uncommitted work at Deposed and at Lost, so it is done with such a notice
// only once a commit has consumed that. No mailbox has them, so its next commit consumes them all, whatever its
// progress names. With auto_commit it discards nothing, and is done with one at its next Receive or commit.
class LateNotices {
 public:
  struct Notice {
    Lineage lineage;
    Event event;
    Ticket commit = 0;  // that consumes it
  };

  void OnTaken(const Lineage& lineage, Event event) {
    associations_.insert(event.association());
    notices_.push_back({lineage, std::move(event)});
  }
  void OnTakenWithAutoCommit(const Lineage& lineage, Event event) { in_hand_.push_back({lineage, std::move(event)}); }
  void OnAutoCommit() { in_hand_.clear(); }
  bool awaits_auto_commit() const { return !in_hand_.empty(); }
  void OnCommit(Ticket ticket) {
    in_hand_.clear();
    for (auto each = notices_.rbegin(); each != notices_.rend() && each->commit == 0; ++each) each->commit = ticket;
  }
  // The application keeps the commits up to that one.
  void OnKept(Ticket ticket) {
    while (!notices_.empty() && notices_.front().commit != 0 && notices_.front().commit <= ticket) notices_.pop_front();
  }
  // When the ownership ends. They must come again, and then need no commit.
  std::vector<Event> TakeBack() {
    std::vector<Event> events;
    for (Notice& notice : std::exchange(notices_, {})) {
      events.push_back({notice.event.what, /*maybe_seen=*/true});
      coming_again_.push_back(std::move(notice));
    }
    associations_.clear();
    return events;
  }
  void OnGiven(std::span<const Event> events) {
    for (auto event = events.begin(); event != events.end() && !coming_again_.empty(); ++event) {
      const auto* const failed = event->As<SendFailed>();
      if (failed != nullptr && failed->name == coming_again_.front().event.As<SendFailed>()->name)
        coming_again_.pop_front();
    }
  }

  // Of all that the application is not done with, the oldest first.
  size_t size() const { return coming_again_.size() + notices_.size() + in_hand_.size(); }
  const Notice& at(size_t index) const {
    if (awaits_auto_commit()) return in_hand_.at(index);
    return index < coming_again_.size() ? coming_again_[index] : notices_.at(index - coming_again_.size());
  }
  bool Has(const Event& event) const {
    const auto* const failed = event.As<SendFailed>();
    const auto same =
        std::ranges::lower_bound(notices_, event.sequence, {}, [](const Notice& each) { return each.event.sequence; });
    return failed != nullptr && same != notices_.end() && same->event.As<SendFailed>()->name == failed->name;
  }
  // Whether this ownership has had one of that association, which no gateway knows.
  bool Concern(Association association) const { return associations_.contains(association); }
  bool concern_any() const { return !associations_.empty(); }

 private:
  std::deque<Notice> coming_again_;
  std::deque<Notice> notices_;
  std::deque<Notice> in_hand_;  // With auto_commit, it stands in place of those two.
  absl::flat_hash_set<Association> associations_;
};

}  // namespace hitless::client
