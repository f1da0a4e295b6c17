#pragma once

#include "posix/descriptor.h"
#include "posix/endpoint.h"
#include "posix/tls.h"

namespace hitless::client {

// One connection to a gateway, which never blocks. A failure shows only in ended(), so that the caller can report it
// at a time of its own choosing.
class Stream {
 public:
  // Starts to connect, and has `epoll` watch the socket under `tag`. Only TCP needs the credential.
  Stream(const Endpoint& endpoint, const Credential* credential, int epoll, uint64_t tag);

  bool FinishConnecting();  // true just once
  // Returns what has arrived, in one of the two buffers.
  ByteView Read(std::span<uint8_t> buffer, Bytes& plain);
  void Write(ByteView bytes);
  void Push();  // what could not be written before

  bool ended() const { return ended_; }
  const std::string& refusal() const { return refusal_; }  // why it ended, if that needs an operator

 private:
  void Fail(int error);
  void Watch(int operation, bool writable);

  Descriptor socket_;
  int epoll_;
  uint64_t tag_;
  std::optional<Tls> tls_;
  Bytes unsent_;  // the core's backlog bounds it
  size_t sent_ = 0;
  bool watching_writable_ = false;
  bool connected_ = false;
  bool ended_ = false;
  std::string refusal_;
};

}  // namespace hitless::client
