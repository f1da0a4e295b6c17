#pragma once

#include <chrono>
#include <optional>

#include "judge/capture/digester.h"
#include "judge/capture/vantage.h"

namespace hitless::judge {

// An AF_PACKET ring for all the ports. A frame is put in it by the thread that sends it, before it is delivered.
class Ring {
 public:
  // How long a frame may stay in a block that the kernel has not handed over.
  static constexpr std::chrono::milliseconds kBlockTimeout{50};

  // Rings of one group divide the frames by the sender's core. The first is given no group, and begins one.
  Ring(const Vantage& vantage, size_t mebibytes, std::optional<uint16_t> group);
  Ring(const Ring&) = delete;
  Ring& operator=(const Ring&) = delete;
  ~Ring();

  uint16_t group() const;
  int descriptor() const { return socket_; }

  // The next frame that the kernel has handed over, which lasts until Pop.
  const std::optional<Frame>& Peek();
  void Pop();
  // When Peek has none: whether the kernel holds frames that it has yet to hand over.
  bool HasHiddenFrames() const;

  // The frames for which there was no room since the last call.
  uint32_t TakeDropCount();

 private:
  uint8_t* block() const;

  const Vantage& vantage_;
  size_t blocks_;
  size_t next_block_ = 0;
  int socket_;
  uint8_t* memory_;
  const uint8_t* next_frame_ = nullptr;  // in the block that is being read, if any
  uint32_t frames_left_ = 0;
  std::optional<Frame> frame_;
};

}  // namespace hitless::judge
