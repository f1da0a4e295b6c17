#pragma once

#include <chrono>
#include <functional>

#include "judge/capture/digester.h"
#include "judge/capture/vantage.h"

namespace hitless::judge {

// One AF_PACKET ring for all the ports. Frames are put in it by the thread that sends them, so a SACK always comes
// after the DATA that it answers, and the order of two machines' packets is the order in which they left.
class Ring {
 public:
  // How long a frame may stay in a block that the kernel has not handed over.
  static constexpr std::chrono::milliseconds kBlockTimeout{50};

  Ring(Vantage vantage, size_t mebibytes);
  Ring(const Ring&) = delete;
  Ring& operator=(const Ring&) = delete;
  ~Ring();

  // Hands over the frames of the next block. Returns false if none came in twice the timeout, or a signal did.
  bool ReadBlock(const std::function<void(const Frame&)>& take);

  // The frames for which there was no room since the last call.
  uint32_t TakeDropCount();

 private:
  Vantage vantage_;
  size_t blocks_;
  size_t next_block_ = 0;
  int socket_;
  uint8_t* memory_;
};

}  // namespace hitless::judge
