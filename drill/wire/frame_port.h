#pragma once

#include <chrono>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace hitless::drill {

using Frame = std::vector<std::uint8_t>;
using Clock = std::chrono::system_clock;  // The kernel stamps frames with it, and the run's records are on it.

struct TimedFrame {
  Clock::time_point time;
  Frame frame;
};

// Whole Ethernet frames in and out of one interface, in batches. Throws std::system_error if it cannot be opened.
class FramePort {
 public:
  // The ports of one interface share its frames. Each flow stays with one of them, and so keeps its order.
  explicit FramePort(const std::string& interface);
  FramePort(const FramePort&) = delete;
  FramePort& operator=(const FramePort&) = delete;
  ~FramePort();

  int descriptor() const { return descriptor_; }

  // The frames that are waiting, up to one batch, each with the time of its arrival. Never blocks.
  std::vector<TimedFrame> Receive();
  void Send(std::span<TimedFrame> frames) const;

  // Frames that the kernel dropped since the last call, because nobody read them in time.
  std::uint64_t TakeOverflows() const;

 private:
  int descriptor_;
  std::vector<std::uint8_t> buffers_;
};

}  // namespace hitless::drill
