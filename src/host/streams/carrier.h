#pragma once

#include <atomic>
#include <optional>

#include "base/bytes.h"
#include "host/system/guarded_socket.h"
#include "transport/quality.h"

namespace hitless::host {

// What takes a Stream's bytes to the other end, as a socket that never blocks does.
class Carrier {
 public:
  struct Received {
    ByteView bytes;  // valid until the next call
    bool drained = true;
    bool ended = false;
  };

  virtual ~Carrier() = default;

  // At most as much as `space` holds, though it may lie elsewhere.
  virtual Received Receive(std::span<uint8_t> space) = 0;
  virtual size_t Unread() const = 0;
  // Returns how much it took, or nothing if it has failed. `bytes` may be empty.
  virtual std::optional<size_t> Send(ByteView bytes) = 0;
  // Makes Receive report the end, after whatever the other end said last.
  virtual void ShutDown() = 0;
  // Readable when there is something to receive.
  virtual int descriptor() const = 0;

  // It has ended without a word from the other end, which may only be paused or cut off.
  virtual bool has_timed_out() const { return false; }

  // The rest is for a carrier that does in this process what TCP does in the kernel.

  // If so, its descriptor is always writable, and it must be told to Send after each Receive and at its deadline.
  virtual bool needs_tending() const { return false; }
  virtual Instant deadline() const { return kNever; }
  // Receive has more to give, though the descriptor may not be readable.
  virtual bool holds_unread() const { return false; }
  // A second descriptor, which becomes readable when the other end goes.
  virtual std::optional<int> lifeline() const { return std::nullopt; }
  virtual void OnLifelineReadable() {}
  virtual transport::Quality quality() const { return {}; }
};

// TCP, or a Unix socket.
class SocketCarrier final : public Carrier {
 public:
  explicit SocketCarrier(FileDescriptor socket) : socket_(std::move(socket)) {}

  Received Receive(std::span<uint8_t> space) override;
  size_t Unread() const override;
  std::optional<size_t> Send(ByteView bytes) override;
  void ShutDown() override;
  int descriptor() const override { return socket_.get(); }
  bool has_timed_out() const override { return has_timed_out_; }

 private:
  bool HasFailed();  // after a call that has set errno

  std::atomic<bool> has_timed_out_ = false;
  GuardedSocket socket_;
};

}  // namespace hitless::host
