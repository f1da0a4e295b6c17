#pragma once

#include "core/fifo.h"
#include "core/inbox.h"
#include "mailbox/names.h"

namespace hitless::client {

using mailbox::DeliveryNumber;

// How far one lineage's deliveries have got: received by the library, taken by the application, and committed.
class Cursor {
 public:
  // The next delivery has come. It counts as taken, and as committed, once the event at `place` does.
  void Advance(DeliveryNumber number, Place place, size_t frame_size) {
    received_ = number;
    waiting_.push_back({place, received_, frame_size});
    waiting_bytes_ += frame_size;
  }

  void Follow(const Inbox& inbox) {
    for (; !waiting_.empty() && waiting_.front().place <= inbox.taken(); waiting_.pop_front()) {
      waiting_bytes_ -= waiting_.front().frame_size;
      taken_ = waiting_.front().number;
      uncommitted_.push_back(waiting_.front());
    }
    for (; !uncommitted_.empty() && uncommitted_.front().place <= inbox.committed(); uncommitted_.pop_front()) {
      committed_ = uncommitted_.front().number;
    }
  }

  // Past what earlier owners have committed. They may have left some aside, from `first_aside` on.
  void StartAfter(DeliveryNumber number, DeliveryNumber first_aside) {
    gaps_through_ = number;
    received_ = taken_ = committed_ = first_aside == DeliveryNumber{} ? number : DeliveryNumber{first_aside.value - 1};
  }
  void AllowGaps() { gaps_through_ = {UINT64_MAX - 1}; }  // for a worker
  bool IsNext(DeliveryNumber number) const {
    return number > received_ && number <= std::max(received_, gaps_through_).next();
  }

  DeliveryNumber received() const { return received_; }
  DeliveryNumber taken() const { return taken_; }
  DeliveryNumber committed() const { return committed_; }
  size_t waiting_bytes() const { return waiting_bytes_; }

 private:
  struct Mark {
    Place place;
    DeliveryNumber number;
    size_t frame_size;
  };

  DeliveryNumber gaps_through_;
  DeliveryNumber received_;
  DeliveryNumber taken_;
  DeliveryNumber committed_;
  Fifo<Mark> waiting_;
  Fifo<Mark> uncommitted_;  // the gateway lets no more than frame::kMaxUncommitted build up
  size_t waiting_bytes_ = 0;
};

}  // namespace hitless::client
