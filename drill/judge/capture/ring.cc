#include "judge/capture/ring.h"

#include <arpa/inet.h>
#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <cstring>
#include <system_error>

namespace hitless::judge {
namespace {

constexpr unsigned kBlockSize = 1 << 20;

// What PACKET_VNET_HDR puts before a frame; <linux/virtio_net.h> is not valid C++.
struct OffloadHeader {
  uint8_t flags;
  uint8_t segmentation;
  uint16_t header_length;
  uint16_t segment_size;
  uint16_t checksum_start;
  uint16_t checksum_offset;
};

void Require(bool succeeded, const char* what) {
  if (!succeeded) throw std::system_error(errno, std::generic_category(), what);
}

template <typename Value>
void SetOption(int socket, int level, int name, const Value& value) {
  Require(setsockopt(socket, level, name, &value, sizeof value) == 0, "cannot set up the packet ring");
}

}  // namespace

Ring::Ring(Vantage vantage, size_t mebibytes)
    : vantage_(std::move(vantage)), blocks_(mebibytes), socket_(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0)) {
  Require(socket_ >= 0, "cannot open a packet socket");
  SetOption(socket_, SOL_SOCKET, SO_ATTACH_FILTER,
            sock_fprog{static_cast<uint16_t>(vantage_.filter.size()), vantage_.filter.data()});
  SetOption(socket_, SOL_PACKET, PACKET_IGNORE_OUTGOING, int{!vantage_.takes_outgoing});
  SetOption(socket_, SOL_PACKET, PACKET_VNET_HDR, 1);
  SetOption(socket_, SOL_PACKET, PACKET_VERSION, int{TPACKET_V3});
  SetOption(socket_, SOL_PACKET, PACKET_RX_RING,
            tpacket_req3{.tp_block_size = kBlockSize,
                         .tp_block_nr = static_cast<unsigned>(blocks_),
                         .tp_frame_size = kBlockSize,
                         .tp_frame_nr = static_cast<unsigned>(blocks_),
                         .tp_retire_blk_tov = kBlockTimeout.count()});
  void* const memory = mmap(nullptr, blocks_ * kBlockSize, PROT_READ | PROT_WRITE, MAP_SHARED, socket_, 0);
  Require(memory != MAP_FAILED, "cannot map the packet ring");
  memory_ = static_cast<uint8_t*>(memory);
  const sockaddr_ll everywhere{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL)};
  Require(bind(socket_, reinterpret_cast<const sockaddr*>(&everywhere), sizeof everywhere) == 0,
          "cannot bind the packet socket");
}

Ring::~Ring() {
  munmap(memory_, blocks_ * kBlockSize);
  close(socket_);
}

bool Ring::ReadBlock(const std::function<void(const Frame&)>& take) {
  uint8_t* const start = memory_ + next_block_ * kBlockSize;
  tpacket_hdr_v1& block = reinterpret_cast<tpacket_block_desc*>(start)->hdr.bh1;
  const std::atomic_ref<uint32_t> status(block.block_status);
  const auto handed_over = [&] { return (status.load(std::memory_order_acquire) & TP_STATUS_USER) != 0; };
  if (!handed_over()) {
    pollfd readable{.fd = socket_, .events = POLLIN};
    poll(&readable, 1, 2 * kBlockTimeout.count());
    if (!handed_over()) return false;
  }
  const uint8_t* at = start + block.offset_to_first_pkt;
  for (uint32_t left = block.num_pkts; left > 0; --left) {
    const auto& header = *reinterpret_cast<const tpacket3_hdr*>(at);
    const auto& link = *reinterpret_cast<const sockaddr_ll*>(at + TPACKET_ALIGN(sizeof header));
    OffloadHeader offload;
    std::memcpy(&offload, at + header.tp_mac - sizeof offload, sizeof offload);
    const std::span<const uint8_t> bytes(at + header.tp_mac, header.tp_snaplen);
    take({.time_ns = header.tp_sec * int64_t{std::nano::den} + header.tp_nsec,
          .origin = vantage_.origin_of(link.sll_ifindex, bytes.subspan(header.tp_net - header.tp_mac)),
          .bytes = bytes,
          .segment_size = offload.segment_size,
          .from_tunnel = header.tp_net == header.tp_mac});
    at += header.tp_next_offset;
  }
  status.store(TP_STATUS_KERNEL, std::memory_order_release);
  next_block_ = (next_block_ + 1) % blocks_;
  return true;
}

uint32_t Ring::TakeDropCount() {
  tpacket_stats_v3 statistics{};
  socklen_t size = sizeof statistics;
  Require(getsockopt(socket_, SOL_PACKET, PACKET_STATISTICS, &statistics, &size) == 0, "cannot count drops");
  return statistics.tp_drops;
}

}  // namespace hitless::judge
