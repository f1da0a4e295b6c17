#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <numeric>
#include <thread>

#include "base/time.h"
#include "host/packets/trains.h"
#include "host/system/mutex.h"
#include "host/system/semaphore.h"

namespace hitless::host {

inline constexpr unsigned kLanes = 64;
using LaneSet = uint64_t;

// Neighbouring addresses never share one.
inline unsigned LaneOf(const IpAddress& peer) {
  return std::accumulate(peer.octets.begin(), peer.octets.end(), 0u) % kLanes;
}

// Threads that send packets for the loop.
//
// Packets wait in lanes, by peer. Any thread takes any lane that no other is serving, so each peer's packets stay in
// order, and a few busy peers do not leave one thread with most of the work. Waking a thread costs as much as sending a
// packet, so the loop wakes at most one, and that one calls for help if it needs it.
class SendPool {
 public:
  // `on_sent` is called on the thread that sent.
  SendPool(unsigned threads, std::function<void(const SendOutcome&)> on_sent);
  ~SendPool();

  // Takes all the packets. They wait for one of the two calls below.
  void Submit(unsigned lane, PacketList& packets);
  void WakeOneIfNeeded();
  // Sends some on the caller's thread. Returns false if there were none that may leave and nobody else is sending.
  bool ServeOne();
  // The same for any thread with a moment to spare, if the pool is behind.
  bool HelpOut();

  // When the kernel will begin to drop our packets, unless the lease is renewed first. Around that time they are kept
  // back, and then wait for one of the calls above again. After more than a brief lapse they are thrown away.
  void set_fence(Instant deadline) { fence_ = deadline; }
  void set_in_trains(bool in_trains) { in_trains_ = in_trains; }

  // For each lane with packets waiting, a number that changes whenever any are sent.
  using Progress = std::array<std::optional<uint32_t>, kLanes>;
  Progress progress() const;

  size_t backlog() const { return backlog_; }
  unsigned lanes_unserved() const;
  bool has_threads() const { return !helpers_.empty(); }
  bool asleep() const { return awake_ == 0; }

 private:
  struct alignas(64) Lane {
    Mutex mutex;
    PacketList submitted;
    PacketList under_way;  // for whoever has claimed the lane
    std::atomic<uint32_t> served = 0;
  };
  struct Helper {
    Semaphore wake;
    std::thread thread;
  };

  void Run(unsigned number);
  bool IsLeaseInDoubt() const;
  bool IsLeaseLost() const;
  LaneSet ready_lanes() const;
  std::optional<unsigned> Claim();

  const std::function<void(const SendOutcome&)> on_sent_;
  std::array<Lane, kLanes> lanes_;
  std::atomic<LaneSet> waiting_ = 0;
  std::atomic<LaneSet> claimed_ = 0;
  std::atomic<unsigned> next_lane_ = 0;
  std::atomic<size_t> backlog_ = 0;
  std::atomic<uint64_t> awake_ = 0;  // a bit for each helper that is, or is about to be
  std::atomic<Instant> fence_ = kNever;
  std::atomic<bool> in_trains_ = false;
  std::atomic<bool> stopping_ = false;
  std::deque<Helper> helpers_;
};

}  // namespace hitless::host
