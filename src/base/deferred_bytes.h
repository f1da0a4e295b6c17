#pragma once

#include "base/bytes.h"

namespace hitless {

// Bytes that are not made until they are to be sent, so that a thread other than the loop can do the copying.
class DeferredBytes {
 public:
  virtual ~DeferredBytes() = default;
  virtual size_t size() const = 0;
  virtual void WriteTo(uint8_t* to) const = 0;  // on any thread

  Bytes Make() const {
    Bytes bytes(size());
    WriteTo(bytes.data());
    return bytes;
  }
};

}  // namespace hitless
