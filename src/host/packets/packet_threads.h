#pragma once

#include "host/packets/peer_socket.h"
#include "host/packets/send_queue.h"
#include "host/system/clock.h"
#include "host/system/sleeping_threads.h"

namespace hitless::host {

// The threads that make the system calls for the peers' packets, which cost several times what the protocol does.
//
// All are alike. Each serves any send queue that no other is serving, so a few busy peers do not leave one thread with
// most of the work, and under heavy load each reads the sockets between its sends. Waking a thread costs as much as
// sending a few packets, so the loop wakes at most one, and that one calls for help if it needs it.
class PacketThreads {
 public:
  // Reads what has arrived, and returns whether more may be waiting.
  using Receive = std::function<bool(ReceiveSpace&)>;

  using FenceClock = Instant (*)();

  // The functions are called on whichever thread does the work.
  PacketThreads(unsigned threads, std::function<void(const SendOutcome&)> on_sent, Receive receive,
                FenceClock fence_clock = Now);

  unsigned queue_count() const { return static_cast<unsigned>(queues_.size()); }
  SendQueue& queue(unsigned number) { return queues_[number]; }
  size_t backlog() const;

  // Has what was submitted sent: by the caller if that is quicker than waking a thread. The caller works for a
  // millisecond at most, and must call again at once if this returns false.
  bool Dispatch();

  // For one other thread, which has a moment to spare. It sends some packets if these threads are all behind.
  bool Help();

  // When the kernel will begin to drop our packets, unless the lease is renewed first. Around that time they are kept
  // back, and then wait for Dispatch again. After more than a brief lapse they are thrown away.
  void set_fence(Instant deadline);
  // Counts how often the fence has opened after more than that. A packet of an earlier opening is thrown away.
  uint32_t opening() const { return opening_; }
  void set_in_gso_batches(bool in_gso_batches) { in_gso_batches_ = in_gso_batches; }
  // A loop that runs in real time can keep these threads from their cores. So while packets lag, Dispatch sends too.
  void set_lagging(bool lagging) { lagging_ = lagging; }
  // A loop with little else to do sends more by itself before it wakes a thread.
  void set_caller_is_idle(bool is_idle) { caller_is_idle_ = is_idle; }
  // While they read the sockets, the first thread only naps.
  void SetReceiving(bool receiving);
  // While they are not, the caller sends everything.
  void set_in_use(bool in_use) { in_use_ = in_use; }
  bool has_threads() const { return threads_.size() > 0 && in_use_; }

  // Whether, since the last call that returned false, some queue has had packets and has sent none, or a thread has
  // been awake and none has run.
  bool IsStuck();

 private:
  void Run(unsigned number);
  void Work(unsigned number, ReceiveSpace& space);
  bool SendSome(unsigned& next_queue);
  void WakeOneIfNeeded();
  Duration UnclaimedWork() const;
  bool IsLeaseInDoubt() const;
  bool IsLeaseLost() const;

  const std::function<void(const SendOutcome&)> on_sent_;
  const Receive receive_;
  const FenceClock fence_clock_;
  std::deque<SendQueue> queues_;
  std::vector<std::optional<uint64_t>> served_at_last_look_;
  std::optional<uint64_t> steps_at_last_look_;
  std::atomic<bool> in_use_ = true;
  bool lagging_ = false;
  bool caller_is_idle_ = false;
  unsigned callers_next_queue_ = 0;
  unsigned helpers_next_queue_ = 0;
  std::atomic<Instant> fence_ = kNever;
  std::atomic<uint32_t> opening_ = 0;
  std::atomic<bool> in_gso_batches_ = false;
  std::atomic<bool> receiving_ = false;
  alignas(kCacheLine) std::atomic<uint64_t> awake_ = 0;  // a bit for each thread that is, or is about to be
  std::atomic<Duration> cost_of_packet_{10us};           // of late
  std::atomic<uint64_t> steps_ = 0;                      // that the threads have made
  SleepingThreads threads_;
};

}  // namespace hitless::host
