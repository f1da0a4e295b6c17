#pragma once

#include "base/bytes.h"

namespace hitless::client {

// The byte streams to the gateways: sockets in the library, a model in the simulator. An endpoint is an index into
// Options::endpoints, and has one connection at a time. No call blocks or calls back into the core.
class Transport {
 public:
  virtual ~Transport() = default;
  virtual void Dial(size_t endpoint) = 0;  // Core::OnConnected or OnClosed follows
  virtual void Write(size_t endpoint, ByteView bytes) = 0;
  virtual void HangUp(size_t endpoint) = 0;  // also ends a dial; the core hears no more of that connection
};

}  // namespace hitless::client
