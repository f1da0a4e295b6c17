#include "host/packets/packet_threads.h"

#include <bit>
#include <utility>

#include "host/kernel/lapse.h"
#include "host/system/clock.h"

namespace hitless::host {
namespace {

// So that a thread that has finished one finds another that nobody is serving.
constexpr unsigned kQueuesPerThread = 2;
// A packet costs from 1 to 20 µs, by the card and the peer. So work is measured in time, and not counted.
constexpr Duration kWorthWakingFor = 50us;
constexpr Duration kWorthWakingForIfIdle = 300us;
constexpr Duration kWorkPerThread = 100us;
// The helper's own work waits meanwhile, so it is spared what the threads will soon have done anyway.
constexpr Duration kWorthHelpingWith = 1ms;
constexpr Duration kCallersLongestWork = 1ms;
// Reading goes first: a packet that is not read is lost, whereas a backlog of output makes the engine bundle more.
constexpr int kReadsPerSend = 8;
// Between reads. A thread that waited on the sockets instead would have to be woken for every packet.
constexpr Duration kNap = 150us;

constexpr uint64_t Bit(unsigned number) { return uint64_t{1} << number; }

}  // namespace

PacketThreads::PacketThreads(unsigned threads, std::function<void(const SendOutcome&)> on_sent, Receive receive,
                             FenceClock fence_clock)
    : on_sent_(std::move(on_sent)),
      receive_(std::move(receive)),
      fence_clock_(fence_clock),
      queues_(std::max(1u, kQueuesPerThread * threads)),
      served_at_last_look_(queues_.size()),
      threads_("packets", threads, std::bind_front(&PacketThreads::Run, this)) {}

size_t PacketThreads::backlog() const {
  size_t packets = 0;
  for (const SendQueue& queue : queues_) packets += queue.backlog();
  return packets;
}

bool PacketThreads::Dispatch() {
  if (has_threads() && (awake_ != 0 || UnclaimedWork() > (caller_is_idle_ ? kWorthWakingForIfIdle : kWorthWakingFor))) {
    WakeOneIfNeeded();
    if (!lagging_) return true;
  }
  // Nobody else can serve the queue of a thread that has lost its core.
  for (SendQueue& queue : queues_) {
    if (lagging_ || !in_use_) queue.HurryClaimant();
  }
  for (const Instant until = Now() + kCallersLongestWork; SendSome(callers_next_queue_);) {
    if (Now() >= until) return backlog() == 0;
  }
  return true;
}

bool PacketThreads::Help() {
  const bool all_awake = std::cmp_equal(std::popcount(awake_.load()), threads_.size());
  return all_awake && in_use_ && UnclaimedWork() > kWorthHelpingWith && SendSome(helpers_next_queue_);
}

// The count changes first, so that no packet of the last opening sees the new deadline.
void PacketThreads::set_fence(Instant deadline) {
  if (IsLeaseLost() && fence_clock_() - kernel::kBriefLapse < deadline) ++opening_;
  fence_ = deadline;
}

void PacketThreads::SetReceiving(bool receiving) {
  if (receiving_ == receiving) return;
  receiving_ = receiving;
  if (receiving && (awake_.fetch_or(Bit(0)) & Bit(0)) == 0) threads_.Wake(0);
}

bool PacketThreads::IsStuck() {
  // The queues alone would not show it, since the loop sends what lags.
  const uint64_t steps = steps_;
  if (steps == steps_at_last_look_) return true;
  for (size_t number = 0; number < queues_.size(); ++number) {
    if (queues_[number].backlog() > 0 && queues_[number].times_served() == served_at_last_look_[number]) return true;
  }
  for (size_t number = 0; number < queues_.size(); ++number) {
    const uint64_t served = queues_[number].times_served();
    served_at_last_look_[number] = queues_[number].backlog() > 0 ? std::optional(served) : std::nullopt;
  }
  steps_at_last_look_ = awake_ != 0 ? std::optional(steps) : std::nullopt;
  return false;
}

void PacketThreads::Run(unsigned number) {
  thread_local ReceiveSpace space;
  Work(number, space);
  awake_ &= ~Bit(number);
  ++steps_;
  WakeOneIfNeeded();  // for work that came while this thread still counted as awake
}

void PacketThreads::Work(unsigned number, ReceiveSpace& space) {
  for (unsigned next_queue = number * kQueuesPerThread; !threads_.stopping() && in_use_; ++steps_) {
    WakeOneIfNeeded();
    bool more_to_read = receiving_;
    for (int reads = 0; more_to_read && reads < kReadsPerSend; ++reads) more_to_read = receive_(space);
    if (SendSome(next_queue) || more_to_read) continue;
    if (number != 0 || !receiving_) return;
    std::this_thread::sleep_for(kNap);
  }
}

// One system call, for the next queue that needs one.
bool PacketThreads::SendSome(unsigned& next_queue) {
  for (size_t tries = IsLeaseInDoubt() ? 0 : queues_.size(); tries > 0; --tries) {
    SendQueue& queue = queues_[next_queue++ % queues_.size()];
    if (queue.backlog() == 0) continue;
    const Instant began_at = Now();
    const std::optional<SendOutcome> outcome =
        queue.Serve(in_gso_batches_, [this](uint32_t opening) { return IsLeaseLost() || opening != opening_; });
    if (!outcome) continue;
    on_sent_(*outcome);
    // The limit is for a thread that was preempted.
    const Duration cost = cost_of_packet_, took = (Now() - began_at) / std::max<ssize_t>(outcome->taken, 1);
    cost_of_packet_.store(cost + (std::clamp<Duration>(took, 100ns, 4 * cost) - cost) / 16, std::memory_order_relaxed);
    return true;
  }
  return false;
}

// Always the first that sleeps, whose caches are the warmest.
void PacketThreads::WakeOneIfNeeded() {
  uint64_t awake = awake_;
  const auto sleeper = static_cast<unsigned>(std::countr_one(awake));
  if (sleeper >= threads_.size() || !in_use_) return;
  const bool needed = (sleeper == 0 && receiving_) || UnclaimedWork() > std::popcount(awake) * kWorkPerThread;
  // If the set has just changed, whoever changed it will look for work after this.
  if (needed && awake_.compare_exchange_strong(awake, awake | Bit(sleeper))) threads_.Wake(sleeper);
}

Duration PacketThreads::UnclaimedWork() const {
  ssize_t packets = 0;
  for (const SendQueue& queue : queues_) packets += queue.is_being_served() ? 0 : queue.backlog();
  return packets == 0 || IsLeaseInDoubt() ? Duration{} : packets * cost_of_packet_.load();
}

// A loop that is a few milliseconds late lets its lease lapse, and the fence would drop what is being sent. That is no
// ordinary loss: usrsctp whose INIT ACK, or first HEARTBEAT ACK, went missing is slow at a failover long afterwards.
bool PacketThreads::IsLeaseInDoubt() const {
  const Instant now = fence_clock_(), fence = fence_;
  return now + kernel::kLeaseMargin >= fence && now - kernel::kBriefLapse < fence;
}

// The kernel's fence would drop them, but a host need not have one.
bool PacketThreads::IsLeaseLost() const { return fence_clock_() - kernel::kBriefLapse >= fence_.load(); }

}  // namespace hitless::host
