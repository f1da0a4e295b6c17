#include "host/admin/peers_side.h"

#include <absl/algorithm/container.h>
#include <net/if.h>

#include "host/kernel/inspection.h"
#include "host/system/clock.h"
#include "host/system/socket.h"

namespace hitless::host {
namespace {

constexpr Duration kWayLasts = 1s;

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

}  // namespace

void PeersSide::Prepare(int listener) {
  SetOption(listener, IPPROTO_IP, IP_PKTINFO, 1);
  SetOption(listener, IPPROTO_IPV6, IPV6_RECVPKTINFO, 1);
}

PeersSide::Way PeersSide::WayOf(int connection) {
  if (const Instant now = Now(); now - asked_at_ > kWayLasts) {
    asked_at_ = now;
    ways_.clear();
  }
  const auto [way, unknown] = ways_.try_emplace(ArrivalInterface(connection));
  if (unknown) way->second = Judge(way->first);
  return way->second;
}

std::optional<PeersSide::Way> PeersSide::SharedWay() const {
  const std::unique_ptr<struct if_nameindex, decltype(&if_freenameindex)> all(if_nameindex(), if_freenameindex);
  for (const auto* each = all.get(); each && each->if_index != 0; ++each) {
    if (const Way way = Judge(each->if_index); way.facing == Facing::kBoth && !way.is_local) return way;
  }
  return std::nullopt;
}

PeersSide::Way PeersSide::Judge(unsigned interface) const {
  char name[IF_NAMESIZE];
  if (!if_indextoname(interface, name)) return {};
  if (std::string_view(name) == "lo") return {.is_local = true};
  const std::vector<IpNetwork> networks = kernel::LocalAddresses(name);
  const auto has = [&](const IpAddress& address) {
    return std::ranges::count(networks, address, &IpNetwork::address) > 0;
  };
  const bool serves = absl::c_linear_search(self_.interfaces, name) ||
                      absl::c_any_of(self_.service, [&](const IpNetwork& service) { return has(service.address); });
  if (!serves) return {Facing::kOperators};
  if (!has(self_.management)) return {Facing::kPeers};
  Way way;
  for (const IpNetwork& network : networks) {
    const auto is_inside = [&](const IpNetwork& service) { return network.Contains(service.address); };
    if (network.Contains(self_.management) && absl::c_none_of(self_.service, is_inside))
      way.management.push_back(network);
  }
  return way;
}

}  // namespace hitless::host
