#include "judge/capture/ring.h"

#include <arpa/inet.h>
#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <cstring>
#include <system_error>

namespace hitless::judge {
namespace {

constexpr unsigned kBlockSize = 1 << 18;
// Newer than Debian 12's headers. An older kernel ignores the flag, and Peek leaves those frames out.
constexpr int kFanoutIgnoresOutgoing = 0x4000;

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

tpacket_hdr_v1& HeadOf(uint8_t* block) { return reinterpret_cast<tpacket_block_desc*>(block)->hdr.bh1; }

template <typename Value>
void SetOption(int socket, int level, int name, const Value& value) {
  Require(setsockopt(socket, level, name, &value, sizeof value) == 0, "cannot set up the packet ring");
}

}  // namespace

Ring::Ring(const Vantage& vantage, size_t mebibytes, std::optional<uint16_t> group)
    : vantage_(vantage),
      blocks_((mebibytes << 20) / kBlockSize),
      socket_(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0)) {
  Require(socket_ >= 0, "cannot open a packet socket");
  sock_filter nothing = BPF_STMT(BPF_RET | BPF_K, 0);  // Until it is in the group, it would see each frame again.
  SetOption(socket_, SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{1, &nothing});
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
  const int kind = PACKET_FANOUT_CPU | (vantage_.takes_outgoing ? 0 : kFanoutIgnoresOutgoing) |
                   (group ? 0 : PACKET_FANOUT_FLAG_UNIQUEID);
  SetOption(socket_, SOL_PACKET, PACKET_FANOUT, kind << 16 | group.value_or(0));
  std::vector<sock_filter> filter = vantage_.filter;
  SetOption(socket_, SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{static_cast<uint16_t>(filter.size()), filter.data()});
}

uint16_t Ring::group() const {
  int fanout = 0;
  socklen_t size = sizeof fanout;
  Require(getsockopt(socket_, SOL_PACKET, PACKET_FANOUT, &fanout, &size) == 0, "cannot join the packet rings");
  return static_cast<uint16_t>(fanout);
}

Ring::~Ring() {
  munmap(memory_, blocks_ * kBlockSize);
  close(socket_);
}

uint8_t* Ring::block() const { return memory_ + next_block_ * kBlockSize; }

const std::optional<Frame>& Ring::Peek() {
  while (!frame_) {
    tpacket_hdr_v1& head = HeadOf(block());
    if (!next_frame_) {
      if ((std::atomic_ref(head.block_status).load(std::memory_order_acquire) & TP_STATUS_USER) == 0) break;
      next_frame_ = block() + head.offset_to_first_pkt;
      frames_left_ = head.num_pkts;
    }
    if (frames_left_ == 0) {
      head.num_pkts = 0;  // for HasHiddenFrames
      std::atomic_ref(head.block_status).store(TP_STATUS_KERNEL, std::memory_order_release);
      next_block_ = (next_block_ + 1) % blocks_;
      next_frame_ = nullptr;
      continue;
    }
    const auto& header = *reinterpret_cast<const tpacket3_hdr*>(next_frame_);
    const auto& link = *reinterpret_cast<const sockaddr_ll*>(next_frame_ + TPACKET_ALIGN(sizeof header));
    OffloadHeader offload;
    std::memcpy(&offload, next_frame_ + header.tp_mac - sizeof offload, sizeof offload);
    const std::span<const uint8_t> bytes(next_frame_ + header.tp_mac, header.tp_snaplen);
    next_frame_ += header.tp_next_offset;
    --frames_left_;
    if (link.sll_pkttype == PACKET_OUTGOING && !vantage_.takes_outgoing) continue;
    frame_ = {.time_ns = header.tp_sec * int64_t{std::nano::den} + header.tp_nsec,
              .origin = vantage_.origin_of(link.sll_ifindex, bytes.subspan(header.tp_net - header.tp_mac)),
              .bytes = bytes,
              .segment_size = offload.segment_size,
              .from_tunnel = header.tp_net == header.tp_mac};
  }
  return frame_;
}

void Ring::Pop() { frame_.reset(); }

bool Ring::HasHiddenFrames() const { return std::atomic_ref(HeadOf(block()).num_pkts).load() != 0; }

uint32_t Ring::TakeDropCount() {
  tpacket_stats_v3 statistics{};
  socklen_t size = sizeof statistics;
  Require(getsockopt(socket_, SOL_PACKET, PACKET_STATISTICS, &statistics, &size) == 0, "cannot count drops");
  return statistics.tp_drops;
}

}  // namespace hitless::judge
