#include "host/packets/send_pool.h"

#include <bit>
#include <mutex>

namespace hitless::host {
namespace {

constexpr size_t kBacklogPerThread = 16;

}  // namespace

SendPool::SendPool(unsigned threads, std::function<void(const PacketList::Outcome&)> on_sent)
    : on_sent_(std::move(on_sent)) {
  while (threads_.size() < threads)
    pthread_setname_np(threads_.emplace_back([this] { Run(); }).native_handle(), "send");
}

SendPool::~SendPool() {
  stopping_ = true;
  for (size_t i = 0; i < threads_.size(); ++i) wake_.Release();
  for (std::thread& thread : threads_) thread.join();
}

void SendPool::Submit(PacketList& packets) {
  backlog_ += packets.size();
  LaneSet filled = 0;
  for (size_t i = 0; i < packets.size(); ++i) {
    const OutgoingPacket packet = packets[i];
    const unsigned lane = Crc32c(packet.destination.address().octets) % kLanes;
    const std::lock_guard lock(lanes_[lane].mutex);
    lanes_[lane].packets.Add(packet);
    filled |= LaneSet{1} << lane;
  }
  packets.Clear();
  waiting_ |= filled;
  WakeOneIfNeeded();
}

void SendPool::WakeOneIfNeeded() {
  size_t awake = awake_;
  const bool needed = awake < threads_.size() && backlog_ > awake * kBacklogPerThread && (waiting_ & ~claimed_) != 0;
  // If the count has just changed, whoever changed it will look for work after this.
  if (needed && awake_.compare_exchange_strong(awake, awake + 1)) wake_.Release();
}

void SendPool::Run() {
  PacketList spare;
  for (wake_.Acquire(); !stopping_; wake_.Acquire()) {
    while (const std::optional<unsigned> lane = Claim()) {
      WakeOneIfNeeded();
      Serve(*lane, spare);
    }
    --awake_;
    WakeOneIfNeeded();  // for packets that came while this thread still counted as awake
  }
}

// Goes round the lanes, so that none waits for long.
std::optional<unsigned> SendPool::Claim() {
  while (const LaneSet free = waiting_ & ~claimed_) {
    const unsigned first = next_lane_;
    const unsigned lane = (first + std::countr_zero(std::rotr(free, static_cast<int>(first)))) % kLanes;
    const LaneSet just_it = LaneSet{1} << lane;
    if (claimed_.fetch_or(just_it) & just_it) continue;
    waiting_ &= ~just_it;
    next_lane_ = (lane + 1) % kLanes;
    return lane;
  }
  return std::nullopt;
}

void SendPool::Serve(unsigned lane, PacketList& spare) {
  {
    const std::lock_guard lock(lanes_[lane].mutex);
    std::swap(spare, lanes_[lane].packets);
  }
  while (!spare.empty()) {
    const PacketList::Outcome outcome = spare.SendSlice();
    on_sent_(outcome);
    backlog_ -= outcome.taken;
  }
  claimed_ &= ~(LaneSet{1} << lane);
}

}  // namespace hitless::host
