#include "log/inventory.h"

namespace hitless::log {
namespace {

// A shorter range would save too little more than it costs to list.
constexpr size_t kLeastRangeBytes = kKiB;
// A longer one would hold up a turn of either node, or waste too much when its first entry is consumed.
constexpr size_t kMostRangeEntries = 2048;
constexpr size_t kMostRangeBytes = kMiB;

constexpr size_t kEffortPerTurn = 16 * kMostRangeEntries;
constexpr size_t kEffortOfARange = 16;  // in entries

}  // namespace

std::vector<QueueRanges> Inventory::TakePiece() {
  std::vector<QueueRanges> piece;
  for (size_t effort = 0; effort < kEffortPerTurn && !done(); effort += kEffortOfARange) {
    if (left_ > 0) {
      const Summary summary = CutRange();
      if (piece.empty() || piece.back().queue != *queue_) piece.push_back({*queue_});
      piece.back().ranges.push_back(summary.range);
      effort += summary.entries;
    } else if (!OpenNextQueue()) {
      ++copy_;
      queue_.reset();
    }
  }
  return piece;
}

// The two queues of every mailbox, and then the two of every association.
bool Inventory::OpenNextQueue() {
  using Kind = QueueName::Kind;
  const mailbox::Store::Mailboxes& mailboxes = copy().mailboxes.mailboxes();
  const auto mailbox = !queue_                        ? mailboxes.begin()
                       : queue_->kind == Kind::kAside ? mailboxes.upper_bound(queue_->application)
                                                      : mailboxes.end();
  if (mailbox != mailboxes.end()) {
    queue_ = {.kind = Kind::kDeliveries, .application = mailbox->first};
  } else if (queue_ && queue_->kind == Kind::kDeliveries) {
    queue_->kind = Kind::kAside;
  } else if (queue_ && queue_->kind == Kind::kSends) {
    queue_->kind = Kind::kChunks;
  } else if (const sctp::Tcb* tcb = copy().associations.table().After(queue_ ? queue_->association : AssociationId{})) {
    queue_ = {.kind = Kind::kSends, .association = tcb->id};
  } else {
    return false;
  }
  left_ = CountEntries(copy(), *queue_);
  listed_ = next_ = 0;
  return true;
}

Summary Inventory::CutRange() {
  const size_t entries = std::clamp<size_t>(std::min(listed_, left_ / 2), 1, kMostRangeEntries);
  Summary summary = Summarise(copy(), *queue_, next_,
                              {.entries = entries, .least_bytes = kLeastRangeBytes, .most_bytes = kMostRangeBytes});
  HITLESS_ASSERT(summary.entries > 0 && summary.entries <= left_);
  summary.range.copy = static_cast<uint8_t>(copy_);
  listed_ += summary.entries;
  left_ -= summary.entries;
  next_ = summary.range.last + 1;
  return summary;
}

}  // namespace hitless::log
