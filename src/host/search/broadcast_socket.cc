#include "host/search/broadcast_socket.h"

#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <net/if.h>
#include <netpacket/packet.h>

#include <algorithm>

#include "host/system/errors.h"

namespace hitless::host {
namespace {

constexpr uint16_t kBroadcastEthertype = ETH_P_802_EX1;  // for private protocols (IEEE 802, 9.2.3)
constexpr int kMostBroadcastsPerCall = 16;

}  // namespace

absl::StatusOr<std::unique_ptr<BroadcastSocket>> BroadcastSocket::Open(const Config& config, EventLoop& loop,
                                                                       Handler handler) {
  std::set<std::string> interfaces(config.self().interfaces.begin(), config.self().interfaces.end());
  if (config.spares) interfaces.insert(config.spares->interfaces.begin(), config.spares->interfaces.end());
  if (interfaces.empty()) return nullptr;
  FileDescriptor packets(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, htons(kBroadcastEthertype)));
  if (!packets.valid()) return SystemError("open a packet socket, which needs CAP_NET_RAW");
  return std::make_unique<BroadcastSocket>(std::move(interfaces), std::move(packets), loop, std::move(handler));
}

BroadcastSocket::BroadcastSocket(std::set<std::string> interfaces, FileDescriptor socket, EventLoop& loop,
                                 Handler handler)
    : interfaces_(std::move(interfaces)),
      socket_(std::move(socket)),
      handler_(std::move(handler)),
      watch_(loop, socket_.get(), Urgency::kControl, [this] { Receive(); }) {}

// A frame that fails is lost like any other, and so is a backlog. An interface may have been made anew since the last.
void BroadcastSocket::Transmit(std::span<Bytes> frames) const {
  for (const std::string& interface : interfaces_) {
    const sockaddr_ll to = {.sll_family = AF_PACKET,
                            .sll_protocol = htons(kBroadcastEthertype),
                            .sll_ifindex = static_cast<int>(if_nametoindex(interface.c_str())),
                            .sll_halen = ETH_ALEN,
                            .sll_addr = {0xff, 0xff, 0xff, 0xff, 0xff, 0xff}};
    for (const Bytes& frame : frames.last(std::min<size_t>(frames.size(), kMostBroadcastsPerCall)))
      sendto(socket_.get(), frame.data(), frame.size(), 0, reinterpret_cast<const sockaddr*>(&to), sizeof to);
  }
}

void BroadcastSocket::Receive() {
  std::array<uint8_t, ETH_DATA_LEN> buffer{};
  for (int reads = 0; reads < kMostBroadcastsPerCall; ++reads) {
    const ssize_t size = recv(socket_.get(), buffer.data(), buffer.size(), 0);
    if (size < 0) return;
    handler_(ByteView(buffer).first(size));
  }
}

}  // namespace hitless::host
