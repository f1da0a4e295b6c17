#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace hitless::drill {

using Frame = std::vector<std::uint8_t>;

// Whole Ethernet frames in and out of one interface, in batches. Throws std::system_error if it cannot be opened.
class FramePort {
 public:
  explicit FramePort(const std::string& interface);
  FramePort(const FramePort&) = delete;
  FramePort& operator=(const FramePort&) = delete;
  ~FramePort();

  int descriptor() const { return descriptor_; }

  // The frames that are waiting, up to one batch. Never blocks.
  std::vector<Frame> Receive();
  void Send(std::span<Frame> frames) const;

  // Frames that the kernel dropped since the last call, because nobody read them in time.
  std::uint64_t TakeOverflows() const;

 private:
  int descriptor_;
  std::vector<std::uint8_t> buffers_;
};

}  // namespace hitless::drill
