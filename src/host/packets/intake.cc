#include "host/packets/intake.h"

#include <poll.h>

#include "node/load_controller.h"

namespace hitless::host {
namespace {

constexpr size_t kMaxUnreadBytes = 8 * kMiB;
constexpr int kReadsInPoll = 4;

bool HasInput(int descriptor) {
  pollfd watched = {.fd = descriptor, .events = POLLIN};
  return poll(&watched, 1, 0) > 0;
}

size_t MemoryOf(const sctp::SortedPackets& packets) { return sizeof packets + packets.bytes(); }

}  // namespace

Intake::Intake(PacketSource source, Duration between_reads, EventLoop& loop, ReceiveSpace& space,
               const BatchHandler& handler)
    : source_(std::move(source)),
      between_reads_(between_reads),
      loop_(loop),
      space_(space),
      handler_(handler),
      batches_watch_(loop, batches_.descriptor(), Urgency::kLoad, [this] { ReadBatches(); }) {
  SetMode(Mode::kWatched);
  source_.age_of_latest();  // A socket notes arrivals only once it has been asked.
}

void Intake::SetMode(Mode mode) {
  const bool is_behind = mode_ != Mode::kOffloaded && left_since_ != kNever;
  if (mode == Mode::kPolled && is_behind) mode = Mode::kWatched;
  if (std::exchange(mode_, mode) == mode) return;
  left_since_ = kNever;
  socket_watch_.reset();
  if (mode == Mode::kWatched)
    socket_watch_.emplace(loop_, source_.descriptor, Urgency::kLoad, [this] { ReadSocket(); });
  if (mode != Mode::kOffloaded) return;
  helper_read_at_ = Now();
  behind_since_ = kNever;
}

void Intake::Poll(Instant now) {
  if (mode_ != Mode::kPolled || now < polled_at_ + between_reads_) return;
  polled_at_ = now;
  ReadSocket();
}

void Intake::ReadSocket() {
  if (claimed_.exchange(true)) return;
  // What a helper has read came earlier.
  if (unread_bytes_ == 0) {
    bool more = false;
    int reads = 0;
    do {
      more = source_.read(space_, [this](auto datagrams) { sctp::SortedPackets::ReadAll(datagrams, handler_); }) ==
             ReceiveSpace::kSlots;
    } while (more && (mode_ == Mode::kPolled ? ++reads < kReadsInPoll : loop_.has_time(node::TurnShares::kPackets)));
    const Instant now = Now();
    // A socket that the last read has just emptied would never be reported ready, to say so.
    more = more && HasInput(source_.descriptor);
    behind_since_ = more ? std::min(now, behind_since_.load()) : kNever;
    left_since_ = more ? now - source_.age_of_latest() : kNever;
  }
  claimed_ = false;
}

void Intake::ReadBatches() {
  batches_.Take(arrived_);
  for (const Batch& batch : arrived_) batch.packets->PrefetchSums();
  std::move(arrived_.begin(), arrived_.end(), std::back_inserter(taken_));
  while (!taken_.empty()) {
    auto batch = std::move(taken_.front().packets);
    taken_.pop_front();
    unread_bytes_ -= MemoryOf(*batch);
    if (!handler_(std::move(batch)) || !loop_.has_time(node::TurnShares::kPackets)) break;
  }
  left_since_ = taken_.empty() ? kNever : taken_.front().arrived_at;
  if (!taken_.empty()) batches_.Ring();
}

bool Intake::ReadForLoop(ReceiveSpace& space) {
  const Instant now = Now();
  if ((behind_since_.load() == kNever && now < helper_read_at_.load() + between_reads_) || claimed_.exchange(true))
    return false;
  const bool has_room = unread_bytes_ < kMaxUnreadBytes;
  const bool more =
      has_room && source_.read(space, [this](auto datagrams) { HandOver(datagrams); }) == ReceiveSpace::kSlots;
  if (has_room) behind_since_ = more ? std::min(now, behind_since_.load()) : kNever;
  helper_read_at_ = now;
  claimed_ = false;
  return more;
}

void Intake::HandOver(std::span<const sctp::Datagram> datagrams) {
  const Instant arrived_at = Now() - (datagrams.size() >= ReceiveSpace::kSlots ? source_.age_of_latest() : 0s);
  sctp::SortedPackets::ReadAll(datagrams, [&](auto batch) {
    unread_bytes_ += MemoryOf(*batch);
    batches_.Push({std::move(batch), arrived_at});
  });
}

}  // namespace hitless::host
