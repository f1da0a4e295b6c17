#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <functional>
#include <vector>

#include "bytes.h"

namespace hitless::lean {

// SCTP packets in and out of one IPv4 socket, in batches. Throws std::system_error if it cannot be opened.
class Port {
 public:
  struct Heading {
    in_addr_t to;
    uint16_t local_port;
    uint16_t remote_port;
    uint32_t tag;

    bool operator==(const Heading&) const = default;
  };

  // With no UDP port, SCTP runs directly over IP.
  Port(in_addr_t address, uint16_t udp_port, uint16_t remote_udp_port);
  Port(const Port&) = delete;
  ~Port();

  int descriptor() const { return descriptor_; }

  // Hands over one batch of packets, less those with a bad checksum. Returns whether more may be waiting.
  bool Receive(const std::function<void(in_addr_t from, Bytes packet)>& take);

  // Returns where to write the chunk's value. It shares the latest packet if that has the same heading, and room.
  uint8_t* AddChunk(const Heading& heading, Chunk type, uint8_t flags, size_t value_size);
  void EndPacket() { open_ = false; }
  void Flush();

 private:
  static constexpr size_t kBatch = 64;

  struct Batch {
    Batch();

    std::array<std::array<uint8_t, 2048>, kBatch> buffers;
    std::array<sockaddr_in, kBatch> addresses;
    std::array<iovec, kBatch> pieces;
    std::array<mmsghdr, kBatch> headers;
  };

  const uint16_t remote_udp_port_;
  const bool raw_;
  const int descriptor_;
  Batch in_;
  Batch out_;
  size_t queued_ = 0;
  Heading heading_{};
  bool open_ = false;
};

}  // namespace hitless::lean
