#pragma once

#include <absl/container/inlined_vector.h>

#include <bit>
#include <memory>

#include "sctp/types/packet_sink.h"
#include "sctp/types/shard_key.h"

namespace hitless::sctp {

// Packets that have arrived together, each marked for its shard. Sorting reads nothing but the packets, so any thread
// can do it, and the loop passes the whole on by reference.
class SortedPackets {
 public:
  // Some of the packets, with a bit for each.
  using Set = ShardKeys::Set;
  static constexpr size_t kMostPackets = ShardKeys::kPlaces;

  explicit SortedPackets(size_t room) : room_(room), bytes_(std::make_unique_for_overwrite<uint8_t[]>(room)) {}
  // Copies up to kMostPackets, and verifies their checksums.
  static std::unique_ptr<SortedPackets> Read(std::span<const Datagram> datagrams);
  // The same for any number, in as many batches as that takes.
  static void ReadAll(std::span<const Datagram> datagrams, auto&& take) {
    for (size_t at = 0; at < datagrams.size(); at += kMostPackets)
      take(Read(datagrams.subspan(at, std::min(kMostPackets, datagrams.size() - at))));
  }

  bool HasRoomFor(const Datagram& datagram) const {
    return datagrams_.size() < kMostPackets && used_ + datagram.packet.size() <= room_;
  }
  void Add(const Datagram& datagram, Arrival arrival);
  void SetArrival(size_t index, Arrival arrival) { arrivals_[index] = arrival; }
  // No shard will have it.
  void Drop(size_t index) { keys_.Clear(index); }

  Set OfShard(size_t shard, size_t shards) const { return keys_.OfShard(shard, shards); }
  // Those that are not plain DATA and SACKs, and so may concern more than SCTP.
  Set unusual() const { return unusual_; }
  std::span<const Datagram> datagrams() const { return datagrams_; }
  Arrival arrival(size_t index) const { return arrivals_[index]; }
  size_t bytes() const { return used_; }

  static Set Only(size_t index) { return Set{1} << index; }
  // In the order of their arrival.
  static void ForEach(Set set, auto&& visit) {
    for (; set != 0; set &= set - 1) visit(static_cast<size_t>(std::countr_zero(set)));
  }
  // These ask the cache for what the loop will read, and for what OfShard and arrival will.
  void PrefetchSums() const { PrefetchLine(&room_); }
  void PrefetchMarks() const {
    PrefetchLine(&keys_);
    PrefetchLine(&arrivals_);
    PrefetchSums();
  }

 private:
  alignas(kCacheLine) ShardKeys keys_;
  std::array<Arrival, kMostPackets> arrivals_{};
  const size_t room_;
  size_t used_ = 0;
  Set unusual_ = 0;
  std::unique_ptr<uint8_t[]> bytes_;
  absl::InlinedVector<Datagram, kMostPackets> datagrams_;
};

}  // namespace hitless::sctp
