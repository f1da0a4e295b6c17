#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/status/status.h>

#include <mutex>

#include "host/packets/packet_source.h"

namespace hitless::host {

// Linux leaves an SCTP packet's checksum zero, for hardware to fill in. A veth has none, and passes the packet on with
// a note that it has never been on a wire. A raw socket is not shown that note, but a packet socket is, and earlier.
//
// This one is only a witness, so that the host's firewall still decides which packets arrive.
class OmittedChecksums {
 public:
  absl::Status Watch(const IpAddress& local);
  // The same source, but with each checksum filled in if the kernel has vouched for those very bytes.
  PacketSource FillingIn(PacketSource source);

 private:
  using Digests = absl::flat_hash_map<size_t, uint32_t>;  // and how many packets have each

  static bool Take(Digests& digests, size_t digest);
  bool Vouches(const sctp::Datagram& datagram);
  bool ReadOne();

  std::mutex mutex_;  // Any thread may read a source.
  std::vector<IpAddress> locals_;
  FileDescriptor socket_;
  Bytes buffer_;
  // Of packets that the raw sockets have yet to deliver. Some they never will, so the old ones are forgotten.
  Digests young_;
  Digests old_;
};

}  // namespace hitless::host
