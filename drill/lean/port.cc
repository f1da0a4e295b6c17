#include "port.h"

#include <isa-l/crc.h>
#include <unistd.h>

#include <cstring>
#include <system_error>

namespace hitless::lean {
namespace {

constexpr size_t kChecksumAt = 8;
constexpr int kSocketBuffer = 64 << 20;

// Leaves zeros in the checksum's place.
uint32_t TakeChecksum(uint8_t* packet, size_t size) {
  std::memset(packet + kChecksumAt, 0, sizeof(uint32_t));
  return ~crc32_iscsi(packet, static_cast<int>(size), ~0U);
}

}  // namespace

Port::Batch::Batch() {
  for (size_t i = 0; i < kBatch; ++i) {
    pieces[i] = {buffers[i].data(), buffers[i].size()};
    headers[i] = {.msg_hdr = {&addresses[i], sizeof(sockaddr_in), &pieces[i], 1}};
  }
}

Port::Port(in_addr_t address, uint16_t udp_port, uint16_t remote_udp_port)
    : remote_udp_port_(remote_udp_port),
      raw_(udp_port == 0),
      descriptor_(raw_ ? socket(AF_INET, SOCK_RAW, IPPROTO_SCTP) : socket(AF_INET, SOCK_DGRAM, 0)) {
  const sockaddr_in local{AF_INET, htons(udp_port), {address}};
  if (descriptor_ < 0 || bind(descriptor_, reinterpret_cast<const sockaddr*>(&local), sizeof local) != 0) {
    throw std::system_error(errno, std::generic_category(), "open the socket");
  }
  for (const int option : {SO_RCVBUF, SO_RCVBUFFORCE, SO_SNDBUF, SO_SNDBUFFORCE}) {  // Only root may force them.
    setsockopt(descriptor_, SOL_SOCKET, option, &kSocketBuffer, sizeof kSocketBuffer);
  }
}

Port::~Port() { close(descriptor_); }

bool Port::Receive(const std::function<void(in_addr_t, Bytes)>& take) {
  const int count = recvmmsg(descriptor_, in_.headers.data(), kBatch, MSG_DONTWAIT, nullptr);
  for (int i = 0; i < count; ++i) {
    const size_t ip_header = raw_ ? (in_.buffers[i][0] & 0xF) * 4 : 0;
    if (in_.headers[i].msg_len < ip_header + kCommonHeader) continue;
    uint8_t* const packet = in_.buffers[i].data() + ip_header;
    const size_t size = in_.headers[i].msg_len - ip_header;
    uint32_t written;
    std::memcpy(&written, packet + kChecksumAt, sizeof written);
    if (written == TakeChecksum(packet, size)) take(in_.addresses[i].sin_addr.s_addr, {packet, size});
  }
  return count == kBatch;
}

uint8_t* Port::AddChunk(const Heading& heading, Chunk type, uint8_t flags, size_t value_size) {
  const size_t size = Padded(4 + value_size);
  if (!open_ || heading != heading_ || out_.pieces[queued_ - 1].iov_len + size > kLargestPacket) {
    if (queued_ == kBatch) Flush();
    uint8_t* const header = out_.buffers[queued_].data();
    Put16(header, heading.local_port);
    Put16(header + 2, heading.remote_port);
    Put32(header + 4, heading.tag);
    out_.addresses[queued_] = {AF_INET, htons(raw_ ? 0 : remote_udp_port_), {heading.to}};
    out_.pieces[queued_++].iov_len = kCommonHeader;
    heading_ = heading;
    open_ = true;
  }
  size_t& length = out_.pieces[queued_ - 1].iov_len;
  uint8_t* const chunk = out_.buffers[queued_ - 1].data() + length;
  length += size;
  Put32(chunk + size - 4, 0);
  chunk[0] = type;
  chunk[1] = flags;
  Put16(chunk + 2, 4 + value_size);
  return chunk + 4;
}

void Port::Flush() {
  for (size_t i = 0; i < queued_; ++i) {
    const uint32_t checksum = TakeChecksum(out_.buffers[i].data(), out_.pieces[i].iov_len);
    std::memcpy(out_.buffers[i].data() + kChecksumAt, &checksum, sizeof checksum);
  }
  // A packet that the kernel refuses is lost.
  for (size_t sent = 0; sent < queued_;) {
    sent += std::max(1, sendmmsg(descriptor_, &out_.headers[sent], queued_ - sent, MSG_DONTWAIT));
  }
  queued_ = 0;
  open_ = false;
}

}  // namespace hitless::lean
