#include "frame_port.h"

#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <system_error>

namespace hitless::drill {
namespace {

constexpr std::size_t kBatch = 64;
constexpr std::size_t kLargestFrame = 2048;
constexpr int kSocketBuffer = 256 << 20;

void Check(bool succeeded, const std::string& what) {
  if (!succeeded) throw std::system_error(errno, std::generic_category(), what);
}

bool SetOption(int descriptor, int level, int name, int value) {
  return setsockopt(descriptor, level, name, &value, sizeof value) == 0;
}

struct Batch {
  void Set(std::size_t index, std::span<std::uint8_t> bytes) {
    pieces[index] = {bytes.data(), bytes.size()};
    headers[index] = {.msg_hdr = {.msg_iov = &pieces[index], .msg_iovlen = 1}};
  }

  std::array<iovec, kBatch> pieces;
  std::array<mmsghdr, kBatch> headers;
};

struct alignas(cmsghdr) StampSpace : std::array<char, CMSG_SPACE(sizeof(timespec))> {};

Clock::time_point ArrivalOf(const msghdr& header) {
  const cmsghdr* control = CMSG_FIRSTHDR(&header);
  if (control == nullptr) return Clock::now();
  timespec stamp;
  std::memcpy(&stamp, CMSG_DATA(control), sizeof stamp);
  return Clock::time_point(std::chrono::seconds(stamp.tv_sec) + std::chrono::nanoseconds(stamp.tv_nsec));
}

}  // namespace

FramePort::FramePort(const std::string& interface)
    : descriptor_(socket(AF_PACKET, SOCK_RAW, 0)), buffers_(kBatch * kLargestFrame) {
  Check(descriptor_ >= 0, "packet socket");
  // Only the machine's root may go beyond net.core.rmem_max.
  Check(SetOption(descriptor_, SOL_SOCKET, SO_RCVBUFFORCE, kSocketBuffer) ||
            SetOption(descriptor_, SOL_SOCKET, SO_RCVBUF, kSocketBuffer),
        "receive buffer");
  // What is sent this way is not shown to other ports, which would carry it back. A group cannot ask to ignore it.
  Check(SetOption(descriptor_, SOL_PACKET, PACKET_QDISC_BYPASS, 1), "PACKET_QDISC_BYPASS");
  const sockaddr_ll address{.sll_family = AF_PACKET,
                            .sll_protocol = htons(ETH_P_ALL),
                            .sll_ifindex = static_cast<int>(if_nametoindex(interface.c_str()))};
  Check(address.sll_ifindex != 0, interface);
  Check(bind(descriptor_, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0, interface);
  Check(SetOption(descriptor_, SOL_SOCKET, SO_TIMESTAMPNS, 1), "SO_TIMESTAMPNS");
  const auto group = static_cast<std::uint16_t>(address.sll_ifindex);
  Check(SetOption(descriptor_, SOL_PACKET, PACKET_FANOUT, group | PACKET_FANOUT_HASH << 16), "PACKET_FANOUT");
}

FramePort::~FramePort() { close(descriptor_); }

std::vector<TimedFrame> FramePort::Receive() {
  Batch batch;
  std::array<StampSpace, kBatch> stamps;
  for (std::size_t i = 0; i < kBatch; ++i) {
    batch.Set(i, std::span(buffers_).subspan(i * kLargestFrame, kLargestFrame));
    batch.headers[i].msg_hdr.msg_control = stamps[i].data();
    batch.headers[i].msg_hdr.msg_controllen = stamps[i].size();
  }
  const int count = recvmmsg(descriptor_, batch.headers.data(), kBatch, MSG_DONTWAIT, nullptr);
  std::vector<TimedFrame> frames;
  for (int i = 0; i < count; ++i) {
    const std::uint8_t* begin = &buffers_[i * kLargestFrame];
    frames.push_back({ArrivalOf(batch.headers[i].msg_hdr), Frame(begin, begin + batch.headers[i].msg_len)});
  }
  return frames;
}

void FramePort::Send(std::span<TimedFrame> frames) const {
  while (!frames.empty()) {
    Batch batch;
    const std::size_t count = std::min(frames.size(), kBatch);
    for (std::size_t i = 0; i < count; ++i) batch.Set(i, frames[i].frame);
    // A frame that the kernel refuses is lost, as it would be without the wire.
    frames = frames.subspan(std::max(1, sendmmsg(descriptor_, batch.headers.data(), count, 0)));
  }
}

std::uint64_t FramePort::TakeOverflows() const {
  tpacket_stats statistics{};
  socklen_t size = sizeof statistics;
  Check(getsockopt(descriptor_, SOL_PACKET, PACKET_STATISTICS, &statistics, &size) == 0, "PACKET_STATISTICS");
  return statistics.tp_drops;
}

}  // namespace hitless::drill
