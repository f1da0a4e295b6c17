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
  void HangUp(size_t endpoint) override { streams_[endpoint].reset(); }

  using Streams = absl::InlinedVector<std::shared_ptr<Stream>, 2>;  // by endpoint
  Streams streams() const { return streams_; }
  // Writes what the core has queued.
  static void Push(const Streams& streams);

  // For the library's thread. Wait sleeps until a socket is ready, Wake is called or the time is up, and then reads.
  // Serve tells the core what it found.
  void Wait(const Streams& streams, Duration timeout);
  void Serve(Instant now, Core& core);
  void Wake();

 private:
  struct Reading {
    std::shared_ptr<Stream> stream;  // the core may have hung up on it since
    bool just_connected = false;
    ByteView bytes;
    Bytes buffer = Bytes(64 * kKiB);
    Bytes plain;
  };

  std::vector<Endpoint> endpoints_;
  std::unique_ptr<Credential> credential_;
  Descriptor epoll_;
  Descriptor alarm_;
  bool woken_ = false;
  Streams streams_;
  std::vector<Reading> readings_;
};

}  // namespace hitless::client
