#include "sidecar/relayed_reads.h"

namespace hitless::exec {

void RelayedReads::OnRead(uint64_t content) {
  if (content != 0) unrelayed_.emplace(content, first_ + reads_.size());
  reads_.push_back({content});
}

// Of several reads with one content any will do, and the older are likelier to have been dropped.
void RelayedReads::Close(Ordinal oldest) {
  constexpr size_t kMostReads = 1 << 17;
  for (const uint64_t content : written_) {
    auto newest = unrelayed_.upper_bound({content, UINT64_MAX});
    if (newest == unrelayed_.begin() || (--newest)->first != content) continue;
    reads_[newest->second - first_].is_relayed = true;
    unrelayed_.erase(newest);
  }
  written_.clear();
  for (; !reads_.empty() && (first_ < oldest || reads_.size() > kMostReads); reads_.pop_front())
    unrelayed_.erase({reads_.front().content, first_++});
}

}  // namespace hitless::exec
