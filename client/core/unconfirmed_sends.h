#pragma once

#include <absl/functional/function_ref.h>

#include "base/names.h"
#include "core/fifo.h"
#include "hitless/types.h"

namespace hitless::client {

// One association's sends that its peer has not confirmed, in the order of their numbers. They are read
// again only if the gateway loses its state.
class UnconfirmedSends {
 public:
  void Add(RequestNumber number, const Outgoing& outgoing);
  void RemoveThrough(RequestNumber through);
  bool Remove(RequestNumber number);  // whether it was here
  // Leaves out the association.
  void ForEach(absl::FunctionRef<void(RequestNumber, const Outgoing&)> visit);

  // Asks the cache for what the next change will touch, if that adds this many bytes.
  void Prefetch(size_t bytes) const;

  size_t charge() const { return charge_; }  // in units of sctp::Charge
  size_t ChargeThrough(RequestNumber through);
  bool empty() const { return charge_ == 0; }

 private:
  struct Header {
    RequestNumber number;
    uint64_t context;
    uint32_t size;
    uint32_t payload_protocol;
    uint16_t stream;
    bool unordered;
    bool removed;
  };

  // These are apart, so that a confirmation reads a cache line or two, and not one for each send.
  Fifo<Header, 64> headers_;
  Fifo<uint8_t> payloads_;
  size_t charge_ = 0;
};

}  // namespace hitless::client
