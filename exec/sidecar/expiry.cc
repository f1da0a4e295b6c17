#include "sidecar/expiry.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"

namespace hitless::exec {
namespace {

constexpr size_t kLeastBytesInDoubt = 128 * kMiB, kInDoubtForEachByte = 2;
// Without a least share, one ignored message and one new page would pass for a queue.
constexpr int64_t kMostReadsForEachQueued = 16;
// A queue first fills the memory that the program had freed.
constexpr size_t kMostQueuedForEachNewByte = 2;
constexpr size_t kLeastSizeInQueue = 64;

}  // namespace

void Expiry::OnCopied(uint32_t second, Copies copies) {
  if (copies.reads == 0) return;
  if (seconds_.empty() || seconds_.back().number != second) seconds_.push_back({second, queued_});
  smallest_ = std::min(smallest_, copies.smallest);
  for (Copies* const sum : {&seconds_.back().copies, &all_}) {
    sum->reads += copies.reads;
    sum->bytes += copies.bytes;
  }
}

// Growth accounts only for the reads that came before it, so a table that is made once passes for no long queue.
void Expiry::CountQueued(Signs signs) {
  unanswered_ = std::min(unanswered_ + signs.unanswered - signs_.unanswered, static_cast<int64_t>(all_.reads));
  if (unanswered_ < 0) queued_ += std::exchange(unanswered_, 0);
  if (signs.memory <= most_memory_) return;
  const size_t growth = signs.memory - std::exchange(most_memory_, signs.memory);
  const size_t size = std::max(std::exchange(smallest_, SIZE_MAX), kLeastSizeInQueue);
  queued_ += std::min(std::exchange(unanswered_, 0), static_cast<int64_t>(growth * kMostQueuedForEachNewByte / size));
}

bool Expiry::HasQueueSince(const Second& oldest) const {
  return !signs_.lacks_room && std::cmp_greater_equal((queued_ - oldest.queued_before) * kMostReadsForEachQueued, all_.reads);
}

bool Expiry::IsInDoubt(const Second& oldest) const {
  return oldest.number >= undoubted_before_ &&
         all_.bytes - oldest.copies.bytes <= kLeastBytesInDoubt + kInDoubtForEachByte * signs_.memory;
}

uint32_t Expiry::Review(Duration awake, Signs signs) {
  CountQueued(signs);
  signs_ = signs;
  for (; !seconds_.empty(); seconds_.pop_front()) {
    const Second& oldest = seconds_.front();
    if (awake < (oldest.number + 1) * 1s + retain_for_ || IsInDoubt(oldest) || HasQueueSince(oldest)) break;
    released_before_ = oldest.number + 1;
    all_.reads -= oldest.copies.reads;
    all_.bytes -= oldest.copies.bytes;
  }
  return released_before_;
}

void Expiry::KeepAll() {
  seconds_.clear();
  all_ = {};
  released_before_ = 0;
}

}  // namespace hitless::exec
