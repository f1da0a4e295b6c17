#include "judge/capture/rings.h"

#include <poll.h>

#include <algorithm>

namespace hitless::judge {
namespace {

constexpr size_t kMebibytesOfOneRing = 32;
constexpr size_t kMostRings = 16;
constexpr size_t kMostFramesAtOnce = 4096;

}  // namespace

int64_t NowNs() { return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count(); }

Rings::Rings(Vantage vantage, size_t mebibytes) : vantage_(std::move(vantage)) {
  const size_t count = std::clamp<size_t>(mebibytes / kMebibytesOfOneRing, 1, kMostRings);
  rings_.emplace_back(vantage_, mebibytes / count, std::nullopt);
  while (rings_.size() < count) rings_.emplace_back(vantage_, mebibytes / count, rings_.front().group());
  next_ns_.resize(count);
}

void Rings::Read(const std::function<void(const Frame&)>& take) {
  const int64_t began_ns = NowNs();
  for (size_t frames = 0; frames < kMostFramesAtOnce;) {
    const auto earliest = std::min_element(next_ns_.begin(), next_ns_.end());
    read_until_ns_ = *earliest;
    Ring& ring = rings_[earliest - next_ns_.begin()];
    if (const std::optional<Frame>& frame = ring.Peek(); frame && frame->time_ns > *earliest) {
      *earliest = frame->time_ns;
    } else if (frame) {
      take(*frame);
      ring.Pop();
      ++frames;
    } else if (*earliest < began_ns && !ring.HasHiddenFrames()) {
      *earliest = began_ns;
    } else {
      pollfd readable{.fd = ring.descriptor(), .events = POLLIN};
      if (frames == 0) poll(&readable, 1, Ring::kBlockTimeout.count());
      return;
    }
  }
}

uint32_t Rings::TakeDropCount() {
  uint32_t dropped = 0;
  for (Ring& ring : rings_) dropped += ring.TakeDropCount();
  return dropped;
}

}  // namespace hitless::judge
