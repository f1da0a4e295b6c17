#include "sidecar/expiry.h"

#include <algorithm>

#include "base/bytes.h"

namespace hitless::exec {
namespace {

constexpr size_t kLeastBytesInDoubt = 128 * kMiB, kInDoubtForEachByte = 2;
// Without a least share, one ignored message and one new page would pass for a queue.
constexpr size_t kMostReadsForEachQueued = 16;
// A queue first fills the memory that the program had freed.
constexpr size_t kMostQueuedForEachNewByte = 2;

}  // namespace

void Expiry::OnCopied(uint32_t second, Copies copies) {
  if (copies.reads == 0) return;
  if (seconds_.empty() || seconds_.back().number != second) seconds_.push_back({second, signs_});
  for (Copies* const sum : {&seconds_.back().copies, &all_}) {
    sum->reads += copies.reads;
    sum->bytes += copies.bytes;
  }
}

bool Expiry::HasQueueSince(const Second& oldest) const {
  const auto queued = static_cast<size_t>(std::max<int64_t>(signs_.unanswered - oldest.at_start.unanswered, 0));
  const size_t growth = signs_.memory - std::min(signs_.memory, oldest.at_start.memory);
  return queued * kMostReadsForEachQueued >= all_.reads &&
         growth * kMostQueuedForEachNewByte >= queued * (all_.bytes / all_.reads);
}

bool Expiry::IsInDoubt(const Second& oldest) const {
  return oldest.number >= undoubted_before_ &&
         all_.bytes - oldest.copies.bytes <= kLeastBytesInDoubt + kInDoubtForEachByte * signs_.memory;
}

uint32_t Expiry::Review(Duration awake, Signs signs) {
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
