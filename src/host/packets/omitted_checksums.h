#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/status/statusor.h>

#include <mutex>

#include "base/address.h"
#include "base/bytes.h"
#include "host/system/file_descriptor.h"

namespace hitless::host {

// Linux leaves an SCTP packet's checksum zero, for hardware to fill in. A veth has none, and passes the packet on with
// a note that it has never been on a wire. A raw socket is not shown that note, but a packet socket is, and earlier.
//
// This one is only a witness, so that the host's firewall still decides which packets arrive.
class OmittedChecksums {
 public:
  static absl::StatusOr<std::unique_ptr<OmittedChecksums>> Watch(const IpAddress& local);

  // Fills in the checksum if the kernel has vouched for these very bytes. Any thread may call it.
  void FillIn(std::span<uint8_t> packet);

 private:
  using Digests = absl::flat_hash_map<size_t, uint32_t>;  // and how many packets have each

  explicit OmittedChecksums(Family family) : family_(family) {}

  static bool Take(Digests& digests, size_t digest);
  bool ReadOne();

  const Family family_;
  FileDescriptor socket_;
  std::mutex mutex_;
  Bytes buffer_;
  // Of packets that the raw sockets have yet to deliver. Some they never will, so the old ones are forgotten.
  Digests young_;
  Digests old_;
};

}  // namespace hitless::host
