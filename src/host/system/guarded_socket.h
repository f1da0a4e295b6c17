#pragma once

#include "host/system/file_descriptor.h"

namespace hitless::host {

// A connected stream socket, whose other end cannot make a thread wait by enclosing descriptors: see Impatience.
class GuardedSocket {
 public:
  explicit GuardedSocket(FileDescriptor socket);
  GuardedSocket(GuardedSocket&&) = default;
  ~GuardedSocket();

  int get() const { return socket_.get(); }
  // As recv() does. It fails with EPROTO if anything is enclosed.
  ssize_t Receive(void* space, size_t size);

 private:
  FileDescriptor socket_;
  bool local_ = false;
};

}  // namespace hitless::host
