#pragma once

#include <absl/container/inlined_vector.h>

#include "core/core.h"
#include "posix/stream.h"

namespace hitless::client {

// The core's transport on Linux. The slow parts, Push and Wait, are called without the client's lock.
class Sockets : public Transport {
 public:
  static std::unique_ptr<Sockets> Open(const Options& options, std::string& error);

  void Dial(size_t endpoint) override;
  void Write(size_t endpoint, ByteView bytes) override { streams_[endpoint]->Queue(bytes); }
  void HangUp(size_t endpoint) override;

  using Streams = absl::InlinedVector<std::shared_ptr<Stream>, 2>;  // by endpoint
  Streams streams() const { return streams_; }
  // Writes what the core has queued.
  static void Push(const Streams& streams);

  struct Found {
    bool woken = false;
    bool news = false;  // for Serve
  };
  // For the library's thread. It sleeps until a socket is ready, Wake is called or the time is up, and then reads.
  Found Wait(const Streams& streams, Duration timeout);
  void Wake();
  // Tells the core what has been read.
  void Serve(Instant now, Core& core);

 private:
  std::vector<Endpoint> endpoints_;
  std::shared_ptr<const Credential> credential_;
  Descriptor epoll_;
  Descriptor alarm_;
  std::atomic<bool> woken_ = false;
  Streams streams_;
  Bytes buffer_ = Bytes(64 * kKiB);  // Wait's
  Bytes incoming_;                   // Serve's
};

}  // namespace hitless::client
