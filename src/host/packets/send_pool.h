#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "host/packets/packet_list.h"
#include "host/system/mutex.h"
#include "host/system/semaphore.h"

namespace hitless::host {

// Threads that send packets for the loop.
//
// Packets wait in lanes, by peer. Any thread takes any lane that no other is serving, so each peer's packets stay in
// order, and a few busy peers do not leave one thread with most of the work. Waking a thread costs as much as sending a
// packet, so the loop wakes at most one, and that one calls for help if it needs it.
class SendPool {
 public:
  // `on_sent` is called on the pool's threads.
  SendPool(unsigned threads, std::function<void(const PacketList::Outcome&)> on_sent);
  ~SendPool();

  // Takes all the packets.
  void Submit(PacketList& packets);

  size_t backlog() const { return backlog_; }
  bool has_threads() const { return !threads_.empty(); }

 private:
  using LaneSet = uint64_t;
  static constexpr unsigned kLanes = 64;

  struct alignas(64) Lane {
    Mutex mutex;
    PacketList packets;
  };

  void WakeOneIfNeeded();
  void Run();
  std::optional<unsigned> Claim();
  void Serve(unsigned lane, PacketList& spare);

  const std::function<void(const PacketList::Outcome&)> on_sent_;
  std::array<Lane, kLanes> lanes_;
  std::atomic<LaneSet> waiting_ = 0;
  std::atomic<LaneSet> claimed_ = 0;
  std::atomic<unsigned> next_lane_ = 0;
  std::atomic<size_t> backlog_ = 0;
  std::atomic<size_t> awake_ = 0;  // or about to be
  std::atomic<bool> stopping_ = false;
  Semaphore wake_;
  std::vector<std::thread> threads_;
};

}  // namespace hitless::host
