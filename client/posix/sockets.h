#pragma once

#include "core/core.h"
#include "posix/stream.h"

namespace hitless::client {

// The core's transport on Linux. Only Wait may be called without the client's lock.
class Sockets : public Transport {
 public:
  static std::unique_ptr<Sockets> Open(const Options& options, std::string& error);

  void Dial(size_t endpoint) override;
  void Write(size_t endpoint, ByteView bytes) override;
  void HangUp(size_t endpoint) override { streams_[endpoint].reset(); }

  // Sleeps until a socket is ready, Wake is called or the time is up.
  void Wait(Duration timeout);
  void Wake();
  // Tells the core what Wait has found.
  void Serve(Instant now, Core& core);

 private:
  std::vector<Endpoint> endpoints_;
  std::unique_ptr<Credential> credential_;
  Descriptor epoll_;
  Descriptor alarm_;
  bool woken_ = false;
  std::vector<std::optional<Stream>> streams_;
  std::vector<bool> ready_;  // by endpoint, and last the alarm
  Bytes buffer_ = Bytes(256 * kKiB);
  Bytes plain_;
};

}  // namespace hitless::client
