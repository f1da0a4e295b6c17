#include "host/packets/intake.h"

#include <poll.h>

#include "flow/pace.h"

namespace hitless::host {
namespace {

constexpr size_t kMaxUnreadBytes = 8 * kMiB;
constexpr int kReadsInPoll = 4;
constexpr int kReadsInStep = 4;
constexpr Duration kPatienceOfReading = 100us;

bool HasInput(int descriptor) {
  pollfd watched = {.fd = descriptor, .events = POLLIN};
  return poll(&watched, 1, 0) > 0;
}

size_t MemoryOf(const sctp::SortedPackets& packets) { return sizeof packets + packets.bytes(); }

}  // namespace

Intake::Intake(PacketSource source, Duration between_reads, Pool& pool, EventLoop& loop, ReceiveSpace& space,
               const BatchHandler& handler)
    : source_(std::move(source)),
      between_reads_(between_reads),
      pool_(pool),
      loop_(loop),
      space_(space),
      handler_(handler),
      bell_(loop, Urgency::kLoad, [this] { ReadBatches(); }) {
  SetMode(Mode::kWatched);
  source_.age_of_latest();  // A socket notes arrivals only once it has been asked.
}

void Intake::SetMode(Mode mode) {
  if (reader_ && (mode != Mode::kOffloaded || reader_->is_stopped())) {
    if (!reader_->Stop()) return;
    reader_.reset();
    source_.set_watched(true);
  }
  if (mode == Mode::kOffloaded && !reader_) {
    source_.set_watched(false);
    reader_.emplace(pool_, kPatienceOfReading, [this] { return ReadForLoop(); }).Wake();
  }
  const bool is_behind = mode_ != Mode::kOffloaded && left_since_ != kNever;
  if (mode == Mode::kPolled && is_behind) mode = Mode::kWatched;
  if (std::exchange(mode_, mode) == mode) return;
  socket_watch_.reset();
  if (mode == Mode::kWatched)
    socket_watch_.emplace(loop_, source_.descriptor, Urgency::kLoad, [this] { ReadSocket(); });
}

void Intake::Poll(Instant now) {
  if (mode_ != Mode::kPolled || now < polled_at_ + between_reads_) return;
  polled_at_ = now;
  ReadSocket();
}

void Intake::ReadSocket() {
  if (unread_bytes_ > 0) return;  // What the pool has read came earlier.
  bool more = false;
  int reads = 0;
  do {
    more = source_.read(space_, [this](auto datagrams) { sctp::SortedPackets::ReadAll(datagrams, handler_); }) ==
           ReceiveSpace::kSlots;
  } while (more && (mode_ == Mode::kPolled ? ++reads < kReadsInPoll : loop_.has_time(flow::TurnShares::kPackets)));
  // A socket that the last read has just emptied would never be reported ready, to say so.
  left_since_ = more && HasInput(source_.descriptor) ? Now() - source_.age_of_latest() : kNever;
}

void Intake::ReadBatches() {
  std::unique_lock lock(mutex_);
  std::vector<Batch> arrived = std::exchange(arrived_, {});
  lock.unlock();
  for (const Batch& batch : arrived) batch.packets->PrefetchSums();
  std::ranges::move(arrived, std::back_inserter(taken_));
  while (!taken_.empty()) {
    auto batch = std::move(taken_.front().packets);
    taken_.pop_front();
    unread_bytes_ -= MemoryOf(*batch);
    if (!handler_(std::move(batch)) || !loop_.has_time(flow::TurnShares::kPackets)) break;
  }
  left_since_ = taken_.empty() ? kNever : taken_.front().arrived_at;
  if (!taken_.empty()) bell_.Ring();
}

Instant Intake::ReadForLoop() {
  thread_local ReceiveSpace space;
  for (int reads = 0; reads < kReadsInStep; ++reads) {
    if (unread_bytes_ >= kMaxUnreadBytes ||
        source_.read(space, [this](auto datagrams) { HandOver(datagrams); }) < ReceiveSpace::kSlots)
      return Pool::TickAfter(Now() + between_reads_);
  }
  return kLongAgo;
}

void Intake::HandOver(std::span<const sctp::Datagram> datagrams) {
  const Instant arrived_at = Now() - (datagrams.size() >= ReceiveSpace::kSlots ? source_.age_of_latest() : 0s);
  sctp::SortedPackets::ReadAll(datagrams, [&](auto batch) {
    unread_bytes_ += MemoryOf(*batch);
    const std::lock_guard lock(mutex_);
    arrived_.push_back({std::move(batch), arrived_at});
  });
  bell_.Ring();
}

}  // namespace hitless::host
