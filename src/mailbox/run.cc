#include "mailbox/run.h"

#include "base/byte_marks.h"
#include "base/overloaded.h"
#include "mailbox/protocol.h"

namespace hitless::mailbox {
namespace {

static_assert(kMaxWorkers <= 256, "a seat takes one byte");

size_t FrameSizeOf(const auto& content) {
  const frame::Delivered<decltype(content)> frame{{}, content};
  return kRecordLengthSize + EncodedSize(frame.kType, frame);
}

uint8_t SeatOf(const Received& message, uint32_t seats) { return seats > 1 ? message.association.value % seats : 0; }

constexpr RequestNumber kNumberOfBlank{UINT64_MAX};

}  // namespace

bool IsBlank(const Delivery& delivery) {
  bool is_blank = false;
  delivery.Visit(Overloaded{[&](const SendFailed& failed) { is_blank = failed.send.number == kNumberOfBlank; },
                            [](const auto&) {}});
  return is_blank && delivery.size() == 0;
}

std::shared_ptr<Run> Run::OfBlanks() {
  const auto run = std::make_shared<Run>(kMostPlaces, Maker{}, 0);
  const Delivery blank(SendFailed{.send = {.number = kNumberOfBlank}});
  for (size_t place = 0; place < kMostPlaces; ++place) run->Put(place, Delivery(blank));
  return run;
}

// The payloads have left the cache by now.
Run::~Run() {
  for (const Delivery& delivery : deliveries_) delivery.PrefetchCount();
}

void Run::Put(size_t place, Delivery&& delivery) {
  if (const Received* const message = delivery.received()) {
    seat_of_[place] = SeatOf(*message, seats_);
    frame_sizes_[place] = FrameSizeOf(Received{}) + delivery.size();
  } else {
    notices_ |= Marks{1} << place;
    delivery.Visit([&](const auto& content) { frame_sizes_[place] = FrameSizeOf(content); });
  }
  deliveries_[place] = std::move(delivery);
  PrefetchForWriting(&deliveries_[std::min(place + 2, places() - 1)]);
}

uint32_t Run::FrameSizeOfReturned(size_t place) const { return FrameSizeOf(SendFailed{}) + (*queue_)[place].size(); }

Marks Run::MessagesOf(Share share, size_t first, size_t count) {
  if (queue_) return 0;
  if (seats_ != share.seats) {
    seats_ = share.seats;
    for (size_t place = 0; place < places(); ++place) {
      if (const Received* const message = deliveries_[place].received()) seat_of_[place] = SeatOf(*message, seats_);
    }
  }
  return (MarksOfRange(seat_of_, share.seat, 1) & ~notices_) >> first & MarksBelow(count);
}

void RunWriter::MakeRoom(const Delivery& delivery, uint32_t seats) {
  if (run_ && bytes_ + delivery.charge() <= Run::kMostBytes) return;
  const size_t places = std::clamp<size_t>(Run::kMostBytes / delivery.charge(), 1, Run::kMostPlaces);
  run_ = std::make_shared<Run>(places, maker_, seats);
  used_ = bytes_ = 0;
}

const Delivery& RunWriter::Put(size_t place, Delivery&& delivery) {
  Run& run = *run_;
  bytes_ += delivery.charge();
  run.Put(place, std::move(delivery));
  if (used_ == run.places()) run_.reset();
  return run[place];
}

}  // namespace hitless::mailbox
