#include "host/packets/uplink.h"

#include <net/if.h>
#include <sys/ioctl.h>

#include "host/system/socket.h"

namespace hitless::host {

absl::StatusOr<Uplink> Uplink::Open(std::string interface, const IpAddress& local, const IpAddress& router) {
  absl::StatusOr<FileDescriptor> socket = BindSocket({local, 0}, SOCK_RAW, IPPROTO_RAW);
  if (!socket.ok()) return socket.status();
  Uplink uplink(std::move(interface), local, router, *std::move(socket));
  uplink.FollowInterface();
  return uplink;
}

// A link-local router has no meaning without it.
void Uplink::FollowInterface() const {
  setsockopt(socket_.get(), SOL_SOCKET, SO_BINDTODEVICE, interface_.data(), interface_.size());
}

uint16_t Uplink::ReadMtu() const {
  ifreq request{};
  interface_.copy(request.ifr_name, IFNAMSIZ - 1);
  if (ioctl(socket_.get(), SIOCGIFMTU, &request) != 0) return 0;
  return static_cast<uint16_t>(std::min(request.ifr_mtu, UINT16_MAX));
}

}  // namespace hitless::host
