#pragma once

#include <absl/status/statusor.h>

#include <memory>

#include "host/packets/packet_source.h"
#include "host/system/clock.h"

struct bpf_object;

namespace hitless::host {

// The kernel's end of one ring is packet_ring.bpf.c. This end reads it with no system call.
class PacketRing {
 public:
  static absl::StatusOr<std::unique_ptr<PacketRing>> Map(int descriptor, size_t size);
  PacketRing(const PacketRing&) = delete;
  ~PacketRing();

  PacketSource source();

 private:
  PacketRing(int descriptor, size_t size) : descriptor_(descriptor), size_(size) {}

  size_t Read(const PacketHandler& handler);
  void FreeWhatWasRead();

  const int descriptor_;
  const size_t size_;
  const Duration clock_offset_ = MonotonicClockOffset();
  uint64_t position_ = 0;  // of the next entry
  bool watched_ = true;
  uint64_t* read_position_ = nullptr;   // as the kernel knows it
  uint64_t* write_position_ = nullptr;  // A page after it come the entries.
  Instant latest_arrival_;
};

// Rings that the kernel shares with us, for all the peers' sockets together: one for each queue but that of the INITs.
// A packet costs less than half as much this way, and still passes the host's firewall. It needs CAP_BPF.
class PacketRings {
 public:
  static absl::StatusOr<std::unique_ptr<PacketRings>> Load();

  // From now on the socket itself gets only INITs.
  absl::Status Serve(int socket, sctp::Transport transport) const;
  PacketSource source(PacketQueue queue) const { return rings_.at(static_cast<size_t>(queue))->source(); }

 private:
  std::unique_ptr<bpf_object, void (*)(bpf_object*)> object_{nullptr, nullptr};
  std::array<std::unique_ptr<PacketRing>, kPacketQueues.size()> rings_;
};

}  // namespace hitless::host
