#include "host/packets/send_pool.h"

#include <bit>
#include <mutex>

#include "host/kernel/lapse.h"
#include "host/system/clock.h"

namespace hitless::host {
namespace {

// What costs is the first packet to a peer. This many take under half a millisecond.
constexpr unsigned kLanesPerThread = 20;
constexpr unsigned kLanesWorthHelp = 4;
// Enough that the busiest peer keeps up, though it is served only once in a round.
constexpr size_t kPacketsPerClaim = 128;

constexpr uint64_t Bit(unsigned number) { return uint64_t{1} << number; }

}  // namespace

SendPool::SendPool(unsigned threads, std::function<void(const SendOutcome&)> on_sent)
    : on_sent_(std::move(on_sent)), helpers_(std::min(threads, kLanes - 1)) {
  for (unsigned number = 0; Helper & helper : helpers_) {
    helper.thread = std::thread([this, number] { Run(number); });
    pthread_setname_np(helper.thread.native_handle(), "send");
    ++number;
  }
}

SendPool::~SendPool() {
  stopping_ = true;
  for (Helper& helper : helpers_) helper.wake.Release();
  for (Helper& helper : helpers_) helper.thread.join();
}

void SendPool::Submit(unsigned lane, PacketList& packets) {
  backlog_ += packets.size();
  {
    const std::lock_guard lock(lanes_[lane].mutex);
    lanes_[lane].submitted.TakeAll(packets);
  }
  waiting_ |= Bit(lane);
}

// A loop that is a few milliseconds late lets its lease lapse, and the fence would drop what is being sent. That is no
// ordinary loss: usrsctp whose INIT ACK, or first HEARTBEAT ACK, went missing is slow at a failover long afterwards.
bool SendPool::IsLeaseInDoubt() const {
  const Instant now = Now(), fence = fence_;
  return now + kernel::kLeaseMargin >= fence && now - kernel::kBriefLapse < fence;
}

// The kernel's fence would drop them, but a host need not have one.
bool SendPool::IsLeaseLost() const { return Now() - kernel::kBriefLapse >= fence_.load(); }

LaneSet SendPool::ready_lanes() const {
  const LaneSet free = waiting_ & ~claimed_;
  return free == 0 || IsLeaseInDoubt() ? 0 : free;
}

unsigned SendPool::lanes_unserved() const { return static_cast<unsigned>(std::popcount(ready_lanes())); }

// Always the first that sleeps, whose caches are the warmest.
void SendPool::WakeOneIfNeeded() {
  uint64_t awake = awake_;
  const auto sleeper = static_cast<unsigned>(std::countr_one(awake));
  const bool needed = sleeper < helpers_.size() && lanes_unserved() > std::popcount(awake) * kLanesPerThread;
  // If the set has just changed, whoever changed it will look for work after this.
  if (needed && awake_.compare_exchange_strong(awake, awake | Bit(sleeper))) helpers_[sleeper].wake.Release();
}

void SendPool::Run(unsigned number) {
  Semaphore& wake = helpers_[number].wake;
  for (wake.Acquire(); !stopping_; wake.Acquire()) {
    do {
      WakeOneIfNeeded();
    } while (ServeOne());
    awake_ &= ~Bit(number);
    WakeOneIfNeeded();  // for packets that came while this thread still counted as awake
  }
}

SendPool::Progress SendPool::progress() const {
  Progress progress;
  for (unsigned lane = 0; lane < kLanes; ++lane) {
    if (waiting_ & Bit(lane)) progress[lane] = lanes_[lane].served;
  }
  return progress;
}

// Goes round the lanes, so that none waits for long.
std::optional<unsigned> SendPool::Claim() {
  while (const LaneSet free = ready_lanes()) {
    const unsigned first = next_lane_;
    const unsigned lane = (first + std::countr_zero(std::rotr(free, static_cast<int>(first)))) % kLanes;
    if (claimed_.fetch_or(Bit(lane)) & Bit(lane)) continue;
    next_lane_ = (lane + 1) % kLanes;
    return lane;
  }
  return std::nullopt;
}

bool SendPool::HelpOut() {
  if (lanes_unserved() < kLanesWorthHelp || !ServeOne()) return false;
  WakeOneIfNeeded();  // for what came to that lane meanwhile
  return true;
}

bool SendPool::ServeOne() {
  const std::optional<unsigned> number = Claim();
  if (!number) return false;
  Lane& lane = lanes_[*number];
  if (lane.under_way.empty()) {
    const std::lock_guard lock(lane.mutex);
    lane.under_way.TakeAll(lane.submitted);
  }
  for (size_t sent = 0; sent < kPacketsPerClaim && !lane.under_way.empty() && !IsLeaseInDoubt();) {
    const SendOutcome outcome = SendSome(lane.under_way, in_trains_, [this] { return IsLeaseLost(); });
    on_sent_(outcome);
    sent += outcome.taken;
    ++lane.served;
    backlog_ -= outcome.taken;
  }
  if (lane.under_way.empty()) {
    const std::lock_guard lock(lane.mutex);
    if (lane.submitted.empty()) waiting_ &= ~Bit(*number);
  }
  claimed_ &= ~Bit(*number);
  return true;
}

}  // namespace hitless::host
