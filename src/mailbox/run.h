#pragma once

#include <bit>
#include <memory>

#include "mailbox/failed_sends.h"

namespace hitless::mailbox {

// A bit for each of up to 64 deliveries.
using Marks = uint64_t;

constexpr Marks MarksBelow(uint64_t end) { return end >= 64 ? ~Marks{0} : (Marks{1} << end) - 1; }

// Calls `visit` with the index of each bit, from the lowest.
void EachMark(Marks marks, auto&& visit) {
  for (; marks != 0; marks &= marks - 1) visit(static_cast<size_t>(std::countr_zero(marks)));
}

// Keeps the place of a notice in a copy that has yet to be restated it: see SendsLeftOut.
bool IsBlank(const Delivery& delivery);

// The shard that all of a run's associations belong to. A run of the loop's has no `shards`.
struct Maker {
  uint16_t shard = 0;
  uint16_t shards = 0;
};

// Deliveries that lie together in memory, and are freed together. They stay in their places from their arrival until
// then, so any thread that has a reference may read those that have been offered. See journal/runs.md.
//
// What the loop needs to know of each is kept apart, in five bytes, so that it never fetches a delivery's own line.
//
// A ReturnedQueue is one run, however long it is.
class Run {
 public:
  static constexpr size_t kMostPlaces = 64;
  // In Charge() units, unless it has only one delivery. One that is not consumed keeps no more than this from being
  // freed.
  static constexpr size_t kMostBytes = 24 * kKiB;

  Run(size_t places, Maker made_by, uint32_t seats) : maker(made_by), seats_(seats), deliveries_(places) {}
  explicit Run(std::shared_ptr<const ReturnedQueue> queue) : seats_(0), queue_(std::move(queue)) {}
  ~Run();

  static std::shared_ptr<Run> OfBlanks();

  size_t places() const { return deliveries_.size(); }  // that can be put
  const Delivery& operator[](size_t place) const { return queue_ ? (*queue_)[place] : deliveries_[place]; }
  const ReturnedQueue* returned_queue() const { return queue_.get(); }
  void Put(size_t place, Delivery&& delivery);

  uint32_t FrameSizeAt(size_t place) const { return queue_ ? FrameSizeOfReturned(place) : frame_sizes_[place]; }
  Marks NoticesFrom(size_t place) const { return queue_ ? ~Marks{0} : notices_ >> place; }
  // The messages of a worker's share, among the `count` places from `first` on, which has the lowest bit.
  Marks MessagesOf(Share share, size_t first, size_t count);
  // Asks the cache for what those three will read about that place.
  void Prefetch(size_t place) const {
    PrefetchLine(this);
    PrefetchLine(&seat_of_.front());
    PrefetchLine(&seat_of_.back());
    PrefetchLine(&frame_sizes_[place % kMostPlaces]);
  }

  Maker maker;

 private:
  uint32_t FrameSizeOfReturned(size_t place) const;

  uint32_t seats_;                    // that `seat_of_` is for
  std::vector<Delivery> deliveries_;  // Its size never changes.
  std::shared_ptr<const ReturnedQueue> queue_;
  Marks notices_ = 0;
  std::array<uint8_t, kMostPlaces> seat_of_{};
  std::array<uint32_t, kMostPlaces> frame_sizes_{};
};

// Some of the deliveries that have consecutive numbers and consecutive places in one run.
struct Stretch {
  DeliveryNumber last() const { return first + (count - 1); }
  size_t size() const { return std::popcount(marks); }
  const Delivery& operator[](size_t index) const { return (*run)[place + index]; }
  void Prefetch() const {
    if (run) run->Prefetch(place);
  }
  Marks notices() const { return marks & run->NoticesFrom(place); }
  Marks MarksThrough(DeliveryNumber number) const { return number < first ? 0 : MarksBelow(number - first + 1); }
  Stretch Only(Marks some) const { return {run, first, marks & some, place, count}; }
  void Each(auto&& visit) const {
    EachMark(marks, [&](size_t index) { visit(first + index, (*this)[index]); });
  }

  std::shared_ptr<Run> run;  // may be null if it has no marks
  DeliveryNumber first;
  Marks marks = 0;     // those that it has; the lowest bit is for `first`
  uint32_t place = 0;  // of `first`
  uint8_t count = 0;   // of numbers
};

// Fills one run after another.
class RunWriter {
 public:
  explicit RunWriter(Maker maker = {}) : maker_(maker) {}

  // These lengthen the stretch at that end of the queue if they can, and add one otherwise. A writer does only one of
  // the two. `seats` is how many workers the mailbox has.
  const Delivery& PushBack(auto& stretches, DeliveryNumber number, Delivery&& delivery, uint32_t seats) {
    MakeRoom(delivery, seats);
    const auto place = static_cast<uint32_t>(used_++);
    if (stretches.empty() || stretches.back().run != run_ || stretches.back().place + stretches.back().count != place)
      stretches.push_back({.run = run_, .first = number, .place = place});
    Stretch& stretch = stretches.back();
    stretch.marks |= Marks{1} << stretch.count++;
    return Put(place, std::move(delivery));
  }
  const Delivery& PushFront(auto& stretches, DeliveryNumber number, Delivery&& delivery) {
    MakeRoom(delivery, 0);
    const auto place = static_cast<uint32_t>(run_->places() - ++used_);
    if (stretches.empty() || stretches.front().run != run_ || stretches.front().place != place + 1)
      stretches.push_front({.run = run_});
    Stretch& stretch = stretches.front();
    stretch.first = number;
    stretch.marks = stretch.marks << 1 | 1;
    stretch.place = place;
    ++stretch.count;
    return Put(place, std::move(delivery));
  }

 private:
  void MakeRoom(const Delivery& delivery, uint32_t seats);
  const Delivery& Put(size_t place, Delivery&& delivery);

  Maker maker_;
  std::shared_ptr<Run> run_;  // It has a free place.
  size_t used_ = 0;
  size_t bytes_ = 0;
};

}  // namespace hitless::mailbox
