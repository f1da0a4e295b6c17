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
  constexpr Duration kMargin = 2ms;
  const Instant now = Now(), fence = fence_;
  return now + kMargin >= fence && now - kernel::kBriefLapse < fence;
}

LaneSet SendPool::ready_lanes() const {
  const LaneSet free = waiting_ & ~claimed_;
  return free == 0 || IsLeaseInDoubt() ? 0 : free;
}

unsigned SendPool::lanes_unserved() const { return static_cast<unsigned>(std::popcount(ready_lanes())); }

// Always the first that sleeps, whose caches are the warmest.
void SendPool::WakeOneIfNeeded() {
  uint64_t awake = awake_;
  const auto sleeper = static_cast<unsigned>(std::countr_one(awake));
  // A chore may take a millisecond, so a thread that has one counts for no lanes.
  const unsigned work = lanes_unserved() + chores_unfinished() * kLanesPerThread;
  const bool idle = lanes_unserved() == 0 && chores_begun_ == chores_offered_;
  const bool needed = sleeper < helpers_.size() && !idle && work > std::popcount(awake) * kLanesPerThread;
  // If the set has just changed, whoever changed it will look for work after this.
  if (needed && awake_.compare_exchange_strong(awake, awake | Bit(sleeper))) helpers_[sleeper].wake.Release();
}

void SendPool::Run(unsigned number) {
  Semaphore& wake = helpers_[number].wake;
  for (wake.Acquire(); !stopping_; wake.Acquire()) {
    do {
      WakeOneIfNeeded();
    } while (DoChore(helpers_[number]) || ServeOne());
    awake_ &= ~Bit(number);
    WakeOneIfNeeded();  // for packets that came while this thread still counted as awake
  }
}

SendPool::Progress SendPool::progress() const {
  Progress progress;
  for (unsigned lane = 0; lane < kLanes; ++lane) {
    if (waiting_ & Bit(lane)) progress[lane] = lanes_[lane].served;
  }
  for (size_t number = 0; number < helpers_.size(); ++number) {
    if (const uint32_t edges = helpers_[number].chore_edges; edges % 2 != 0) progress[kLanes + number] = edges;
  }
  if (const uint32_t begun = chores_begun_; begun != chores_offered_) progress.back() = begun;
  return progress;
}

bool SendPool::Offer(std::function<void()> chore) {
  if (!has_threads()) return false;
  {
    const std::lock_guard lock(chores_mutex_);
    chores_.push_back(std::move(chore));
    ++chores_offered_;
  }
  WakeOneIfNeeded();
  return true;
}

bool SendPool::DoChore(Helper& helper) {
  if (chores_begun_ == chores_offered_) return false;
  std::unique_lock lock(chores_mutex_);
  if (chores_.empty()) return false;
  const std::function<void()> chore = std::move(chores_.front());
  chores_.pop_front();
  ++chores_begun_;
  lock.unlock();
  ++helper.chore_edges;
  chore();
  ++helper.chore_edges;
  ++chores_done_;
  // Or one chore after another could keep packets waiting for ever.
  for (unsigned lanes = lanes_unserved(); lanes > 0 && ServeOne();) --lanes;
  return true;
}

unsigned SendPool::chores_unfinished() const {
  const uint32_t done = chores_done_;  // first, so that it cannot be ahead
  return chores_offered_ - done;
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
    const SendOutcome outcome = SendSome(lane.under_way, in_trains_);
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
