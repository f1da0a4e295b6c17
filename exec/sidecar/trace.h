#pragma once

#include "sidecar/association.h"

namespace hitless::exec {

// Enough of a write to tell whether it may stem from a message of which the program has had only a part: it goes back
// to that association, or it forwards the message's first bytes, perhaps without a header. Any other write proves
// nothing, and is no reason to keep the message from a successor.
class Trace {
 public:
  explicit Trace(const Write& write)
      : id_(write.info.sinfo_assoc_id), size_(std::min(write.payload.size(), beginning_.size())) {
    std::copy_n(write.payload.begin(), size_, beginning_.begin());
  }

  bool MayStemFrom(const Association& association, ByteView part) const {
    constexpr size_t kSearched = 256;
    if (size_ == 0) return false;
    const ByteView searched = part.first(std::min(part.size(), kSearched));
    return id_ == association.id || !std::ranges::search(searched, std::span(beginning_).first(size_)).empty();
  }

 private:
  std::array<uint8_t, 16> beginning_{};
  sctp_assoc_t id_;
  size_t size_;
};

}  // namespace hitless::exec
