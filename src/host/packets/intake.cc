#include "host/packets/intake.h"

#include "node/load_controller.h"
#include "wire/packet.h"

namespace hitless::host {
namespace {

constexpr size_t kMaxUnreadBytes = 8 * kMiB;
// A read of a socket that was empty a moment ago would bring the loop a batch of one or two.
constexpr Duration kReadAgainAfter = 100us;

// Another core wrote it.
void Prefetch(const PacketBatch<sctp::Datagram>& batch) {
  for (const sctp::Datagram& datagram : batch.entries) __builtin_prefetch(&datagram, 0, 2);
  const ByteView bytes = batch.bytes();
  for (size_t at = 0; at < bytes.size(); at += kCacheLine) __builtin_prefetch(&bytes[at], 0, 2);
}

}  // namespace

Intake::Intake(int descriptor, Read read, EventLoop& loop, ReceiveSpace& space, const PacketHandler& handler)
    : descriptor_(descriptor),
      read_(std::move(read)),
      loop_(loop),
      space_(space),
      handler_(handler),
      batches_watch_(loop, batches_.descriptor(), Urgency::kLoad, [this] { ReadBatches(); }) {
  SetOffloaded(false);
}

void Intake::SetOffloaded(bool offloaded) {
  if (offloaded != socket_watch_.has_value()) return;
  queue_delay_ = {};  // It counts packets or batches.
  if (!offloaded) return void(socket_watch_.emplace(loop_, descriptor_, Urgency::kLoad, [this] { ReadSocket(); }));
  socket_watch_.reset();
  helper_read_at_ = Now();
  behind_since_ = kNever;
}

Duration Intake::wait(Instant now) const {
  const Duration in_socket = socket_watch_ ? Duration{} : QueueDelay::WaitInQueueNotEmptySince(behind_since_, now);
  return std::max(queue_delay_.wait(now), in_socket);
}

void Intake::ReadSocket() {
  if (claimed_.exchange(true)) return;
  // What a helper has read came earlier.
  if (unread_bytes_ == 0) {
    size_t total = 0, count = 0;
    do {
      count = read_(space_, handler_);
      total += count;
    } while (count == ReceiveSpace::kSlots && loop_.has_time(node::TurnShares::kPackets));
    queue_delay_.Note(Now(), total, count < ReceiveSpace::kSlots ? 0 : SIZE_MAX);  // A socket does not say how many.
  }
  claimed_ = false;
}

void Intake::ReadBatches() {
  batches_.Take(arrived_);
  std::move(arrived_.begin(), arrived_.end(), std::back_inserter(taken_));
  const size_t waiting = taken_.size();
  if (!taken_.empty()) Prefetch(*taken_.front());
  while (!taken_.empty()) {
    Batch batch = std::move(taken_.front());
    taken_.pop_front();
    if (!taken_.empty()) Prefetch(*taken_.front());
    handler_(batch->entries);
    unread_bytes_ -= batch->room();
    spares_.Give(std::move(batch));
    if (!loop_.has_time(node::TurnShares::kPackets)) break;
  }
  queue_delay_.Note(Now(), waiting - taken_.size(), taken_.size());
  if (!taken_.empty()) batches_.Ring();
}

bool Intake::ReadForLoop(ReceiveSpace& space) {
  const Instant now = Now();
  if ((behind_since_.load() == kNever && now < helper_read_at_.load() + kReadAgainAfter) || claimed_.exchange(true))
    return false;
  const bool has_room = unread_bytes_ < kMaxUnreadBytes;
  const bool more = has_room && read_(space, [this](auto datagrams) { HandOver(datagrams); }) == ReceiveSpace::kSlots;
  if (has_room) behind_since_ = more ? std::min(now, behind_since_.load()) : kNever;
  helper_read_at_ = now;
  claimed_ = false;
  return more;
}

void Intake::HandOver(std::span<const sctp::Datagram> datagrams) {
  size_t size = 0;
  for (const sctp::Datagram& datagram : datagrams) size += datagram.packet.size();
  Batch batch = spares_.Take(size);
  for (const sctp::Datagram& datagram : datagrams) {
    sctp::Datagram& entry = batch->entries.emplace_back(datagram);
    entry.packet = batch->Keep(datagram.packet);
    entry.checksum_verified = wire::HasValidChecksum(datagram.packet);
  }
  unread_bytes_ += batch->room();
  batches_.Push(std::move(batch));
}

}  // namespace hitless::host
