#include "host/kernel/connection_tracking.h"

#include <netinet/in.h>

#include <bit>

#include "host/kernel/layout.h"
#include "host/system/socket.h"
#include "wire/ip_fragments.h"

namespace hitless::host::kernel {

ConnectionTracking::ConnectionTracking(const Config& config) {
  for (const auto& networks : config.service) {
    for (const IpNetwork& network : networks) {
      auto raw =
          BindSocket({network.address, 0}, SOCK_RAW, IPPROTO_RAW, /*share_port=*/false, VrfOf(config, network.address));
      if (raw.ok()) sockets_.emplace(network.address, *std::move(raw));
    }
  }
}

// Of an INIT's fixed fields (RFC 9260, 3.3.2), the kernel reads only the Initiate Tag.
void ConnectionTracking::ShowInitOf(const sctp::Datagram& init_ack) const {
  const sctp::Route& route = init_ack.route;
  const auto socket = sockets_.find(route.local);
  if (socket == sockets_.end()) return;
  const wire::CommonHeader answer = wire::CommonHeader::Read(init_ack.packet);
  constexpr uint32_t kSizeOfInit = 20;
  constexpr uint32_t kInitChunk = uint32_t{static_cast<uint8_t>(wire::ChunkType::kInit)} << 24 | kSizeOfInit;
  const std::array<uint32_t, 8> init = {htonl(uint32_t{answer.destination_port} << 16 | answer.source_port), 0,
                                        htonl(kChecksumOfStandIn), htonl(kInitChunk), htonl(answer.tag.value)};
  const SocketAddress ourselves(route.local, 0);
  for (const Bytes& packet :
       wire::CutIntoFragments({.source = route.remote, .destination = route.local},
                              std::bit_cast<std::array<uint8_t, sizeof init>>(init), UINT16_MAX)) {
    sendto(socket->second.get(), packet.data(), packet.size(), 0, ourselves.raw(), ourselves.size());
  }
}

}  // namespace hitless::host::kernel
