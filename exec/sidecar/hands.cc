#include "sidecar/hands.h"

#include <algorithm>
#include <span>

namespace hitless::exec {
namespace {

// A helper is not seen while it runs.
constexpr Duration kHelperRunsFor = 500ms;

}  // namespace

void Hands::OnEffect(Instant now, size_t waiters) {
  has_effects_ = true;
  const auto is_taken = [](const std::atomic<Work>& entry) { return entry.load().thread != 0; };
  const size_t at_work = std::ranges::count_if(std::span(commons_.at_work).first(commons_.at_work_used), is_taken);
  if (waiters <= at_work) return;
  has_helpers_ = true;
  helper_acted_at_ = now;
  helpers_busy_until_ = now + kHelperRunsFor;
}

bool Hands::HasHelperJustActed(Instant now) const { return now < helper_acted_at_ + kHelperRunsFor; }

void Hands::OnStillWaiting(Instant now) {
  if (are_helpers_busy_) helpers_busy_until_ = std::max(helpers_busy_until_, now + kHelperRunsFor);
}

void Hands::OnSleeper(Instant now) {
  if (has_helpers_) helpers_busy_until_ = now + kHelperRunsFor;
}

bool Hands::OnIdle() {
  const bool had_any = are_helpers_busy();
  idle_through_ = reads_;
  return had_any;
}

void Hands::Look(Instant now) {
  are_helpers_busy_ = now < helpers_busy_until_;
  batches_.clear();
  for (uint32_t index = 0, used = commons_.at_work_used; index < used; ++index) {
    if (commons_.at_work[index].load().thread == 0) continue;
    if (const uint64_t batch = commons_.batches[index]; batch != 0) batches_.push_back(batch);
  }
  std::ranges::sort(batches_);
}

bool Hands::Has(Read read, uint32_t socket) const {
  if (read.number <= forgotten_through_) return false;
  const SocketSlot& slot = commons_.sockets[socket];
  const bool is_being_read = std::ranges::binary_search(batches_, slot.batch.load());
  if (!has_effects_) return is_being_read && read.serial >= slot.last_read;
  if (std::ranges::binary_search(batches_, read.serial)) return true;
  if (reads_ - read.number >= kMostInHand) return false;
  if (are_helpers_busy_ && read.number > idle_through_) return true;
  return is_being_read && read.serial >= slot.batch_from;
}

}  // namespace hitless::exec
