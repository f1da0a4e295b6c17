#include "host/admin/peers_side.h"

#include <absl/algorithm/container.h>
#include <ifaddrs.h>
#include <net/if.h>

#include "host/system/clock.h"
#include "host/system/socket.h"

namespace hitless::host {
namespace {

constexpr Duration kVerdictLife = 1s;

// The interface of the handshake's last packet; zero if the kernel does not say.
unsigned ArrivalInterface(int connection) {
  for (const auto& [level, option] :
       {std::pair<int, int>(IPPROTO_IPV6, IPV6_2292PKTOPTIONS), {IPPROTO_IP, IP_PKTOPTIONS}}) {
    alignas(cmsghdr) std::array<char, 256> control;
    socklen_t size = control.size();
    if (getsockopt(connection, level, option, control.data(), &size) != 0) continue;
    msghdr header = {.msg_control = control.data(), .msg_controllen = size};
    for (cmsghdr* item = CMSG_FIRSTHDR(&header); item; item = CMSG_NXTHDR(&header, item)) {
      if (item->cmsg_type == IP_PKTINFO) return reinterpret_cast<in_pktinfo*>(CMSG_DATA(item))->ipi_ifindex;
      if (item->cmsg_type == IPV6_PKTINFO) return reinterpret_cast<in6_pktinfo*>(CMSG_DATA(item))->ipi6_ifindex;
    }
  }
  return 0;
}

std::vector<IpAddress> AddressesOn(std::string_view interface) {
  std::vector<IpAddress> addresses;
  ifaddrs* all = nullptr;
  if (getifaddrs(&all) != 0) return addresses;
  for (const ifaddrs* each = all; each; each = each->ifa_next) {
    const int family = each->ifa_addr ? each->ifa_addr->sa_family : AF_UNSPEC;
    const std::string_view label = each->ifa_name;  // such as "eth0:1"
    if (label.substr(0, label.find(':')) != interface || (family != AF_INET && family != AF_INET6)) continue;
    SocketAddress address;
    std::memcpy(address.raw(), each->ifa_addr, family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
    addresses.push_back(address.address());
  }
  freeifaddrs(all);
  return addresses;
}

}  // namespace

void PeersSide::Prepare(int listener) {
  SetOption(listener, IPPROTO_IP, IP_PKTINFO, 1);
  SetOption(listener, IPPROTO_IPV6, IPV6_RECVPKTINFO, 1);
}

PeersSide::Facing PeersSide::WayOf(int connection) {
  if (const Instant now = Now(); now - asked_at_ > kVerdictLife) {
    asked_at_ = now;
    verdicts_.clear();
  }
  const auto [verdict, unknown] = verdicts_.try_emplace(ArrivalInterface(connection));
  if (unknown) verdict->second = Judge(verdict->first);
  return verdict->second;
}

PeersSide::Facing PeersSide::Judge(unsigned interface) const {
  char name[IF_NAMESIZE];
  if (!if_indextoname(interface, name) || std::string_view(name) == "lo") return Facing::kBoth;
  const std::vector<IpAddress> addresses = AddressesOn(name);
  const auto has = [&](const IpAddress& address) { return absl::c_linear_search(addresses, address); };
  const bool serves = absl::c_linear_search(self_.interfaces, name) ||
                      absl::c_any_of(self_.service, [&](const IpNetwork& service) { return has(service.address); });
  if (!serves) return Facing::kOperators;
  return has(self_.management) ? Facing::kBoth : Facing::kPeers;
}

}  // namespace hitless::host
