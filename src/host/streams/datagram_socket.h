#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <memory>

#include "base/bytes.h"
#include "base/time.h"
#include "host/system/file_descriptor.h"

namespace hitless::host {

// A UDP socket between the same addresses and ports as a TCP connection. It sends and receives in batches, and has the
// kernel's word for when each datagram arrived.
class DatagramSocket {
 public:
  static absl::StatusOr<DatagramSocket> Beside(int connection);

  size_t datagram_size() const { return datagram_size_; }
  // The most that one call of Send takes.
  size_t batch_size() const;
  // Whole datagrams, of which the last may be short. What the kernel refuses is lost. Returns false if the path can no
  // longer take datagrams of this size.
  bool Send(ByteView batch);
  // Returns whether the socket is drained.
  bool Receive(absl::FunctionRef<void(Instant arrived_at, ByteView datagram)> handle);
  size_t Unread() const;  // roughly
  int descriptor() const { return socket_.get(); }

 private:
  DatagramSocket(FileDescriptor socket, size_t datagram_size);

  FileDescriptor socket_;
  size_t datagram_size_;
  bool kernel_cuts_;  // a batch into datagrams
  std::unique_ptr<uint8_t[]> slots_;
};

}  // namespace hitless::host
