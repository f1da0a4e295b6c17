#include "host/packets/intake.h"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>

#include "node/load_controller.h"
#include "wire/data.h"
#include "wire/packet.h"

namespace hitless::host {
namespace {

constexpr size_t kMaxUnreadBytes = 8 * kMiB;
constexpr int kReadsInPoll = 4;

// The kernel stamps packets by a clock that may be set.
constexpr Duration kOldestBelieved = 10s;

bool HasInput(int descriptor) {
  pollfd watched = {.fd = descriptor, .events = POLLIN};
  return poll(&watched, 1, 0) > 0;
}

// Another core wrote it. The payloads are left to whoever will copy them, which may be a shard on a third.
void Prefetch(const PacketBatch<sctp::Datagram>& batch) {
  for (const sctp::Datagram& datagram : batch.entries) PrefetchLine(&datagram);
  const ByteView bytes = batch.bytes();
  for (size_t line = 0; line * kCacheLine < bytes.size() && line < batch.has_header.size(); ++line) {
    if (batch.has_header[line]) PrefetchLine(&bytes[line * kCacheLine]);
  }
}

void NoteHeaders(PacketBatch<sctp::Datagram>& batch, ByteView packet) {
  const auto note = [&](ByteView header) {
    for (const uint8_t* const byte : {&header.front(), &header.back()}) {
      const size_t line = (byte - batch.bytes().data()) / kCacheLine;
      if (line < batch.has_header.size()) batch.has_header[line] = true;
    }
  };
  const auto parsed = wire::Packet::Parse(packet);
  if (!parsed) return;
  note(packet.first(wire::CommonHeader::kSize));
  for (const wire::Chunk chunk : parsed->chunks)
    note(chunk.whole.first(std::min(chunk.whole.size(), wire::Data::kHeaderSize)));
}

}  // namespace

Intake::Intake(int descriptor, Read read, Duration between_reads, EventLoop& loop, ReceiveSpace& space,
               const PacketHandler& handler)
    : descriptor_(descriptor),
      read_(std::move(read)),
      between_reads_(between_reads),
      loop_(loop),
      space_(space),
      handler_(handler),
      batches_watch_(loop, batches_.descriptor(), Urgency::kLoad, [this] { ReadBatches(); }) {
  SetMode(Mode::kWatched);
  ArrivalOfLatest(Now());  // The kernel notes arrivals only once it has been asked.
}

void Intake::SetMode(Mode mode) {
  const bool is_behind = mode_ != Mode::kOffloaded && left_since_ != kNever;
  if (mode == Mode::kPolled && is_behind) mode = Mode::kWatched;
  if (std::exchange(mode_, mode) == mode) return;
  left_since_ = kNever;
  socket_watch_.reset();
  if (mode == Mode::kWatched) socket_watch_.emplace(loop_, descriptor_, Urgency::kLoad, [this] { ReadSocket(); });
  if (mode != Mode::kOffloaded) return;
  helper_read_at_ = Now();
  behind_since_ = kNever;
}

void Intake::Poll(Instant now) {
  if (mode_ != Mode::kPolled || now < polled_at_ + between_reads_) return;
  polled_at_ = now;
  ReadSocket();
}

void Intake::OnTurnEnded() {
  for (auto& batch : in_this_turn_) spares_.Give(std::move(batch));
  in_this_turn_.clear();
}

// A ring does not tell, so there it is when the ring was last seen empty.
Instant Intake::ArrivalOfLatest(Instant now) const {
  const Instant earliest = std::min(behind_since_.load(), now);
  timespec stamp;
  if (ioctl(descriptor_, SIOCGSTAMPNS, &stamp) != 0) return earliest;
  const Duration age = std::chrono::system_clock::now().time_since_epoch() - (stamp.tv_sec * 1s + stamp.tv_nsec * 1ns);
  return now - std::clamp<Duration>(age, 0s, kOldestBelieved);
}

void Intake::ReadSocket() {
  if (claimed_.exchange(true)) return;
  // What a helper has read came earlier.
  if (unread_bytes_ == 0) {
    bool more = false;
    int reads = 0;
    do {
      more = read_(space_, handler_) == ReceiveSpace::kSlots;
    } while (more && (mode_ == Mode::kPolled ? ++reads < kReadsInPoll : loop_.has_time(node::TurnShares::kPackets)));
    const Instant now = Now();
    // A socket that the last read has just emptied would never be reported ready, to say so.
    more = more && HasInput(descriptor_);
    behind_since_ = more ? std::min(now, behind_since_.load()) : kNever;
    left_since_ = more ? ArrivalOfLatest(now) : kNever;
  }
  claimed_ = false;
}

void Intake::ReadBatches() {
  batches_.Take(arrived_);
  std::move(arrived_.begin(), arrived_.end(), std::back_inserter(taken_));
  if (!taken_.empty()) Prefetch(*taken_.front().packets);
  while (!taken_.empty()) {
    auto batch = std::move(taken_.front().packets);
    taken_.pop_front();
    if (!taken_.empty()) Prefetch(*taken_.front().packets);
    handler_(batch->entries);
    unread_bytes_ -= batch->room();
    in_this_turn_.push_back(std::move(batch));
    if (!loop_.has_time(node::TurnShares::kPackets)) break;
  }
  left_since_ = taken_.empty() ? kNever : taken_.front().arrived_at;
  if (!taken_.empty()) batches_.Ring();
}

bool Intake::ReadForLoop(ReceiveSpace& space) {
  const Instant now = Now();
  if ((behind_since_.load() == kNever && now < helper_read_at_.load() + between_reads_) || claimed_.exchange(true))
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
  auto batch = spares_.Take(size);
  for (const sctp::Datagram& datagram : datagrams) {
    sctp::Datagram& entry = batch->entries.emplace_back(datagram);
    entry.packet = batch->Keep(datagram.packet);
    entry.checksum_verified = wire::HasValidChecksum(datagram.packet);
    entry.lasts = true;
    NoteHeaders(*batch, entry.packet);
  }
  unread_bytes_ += batch->room();
  const bool may_have_waited = datagrams.size() == ReceiveSpace::kSlots;
  batches_.Push({std::move(batch), may_have_waited ? ArrivalOfLatest(Now()) : Now()});
}

}  // namespace hitless::host
