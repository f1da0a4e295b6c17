#include "host/kernel/interface.h"

#include <libmnl/libmnl.h>
#include <linux/ip.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>

#include <cstring>
#include <thread>

#include "host/system/clock.h"
#include "host/system/errors.h"

namespace hitless::host::kernel {
namespace {

constexpr Duration kLocalRouteWithin = 100ms;  // The worker waits for a lock. An interface that is down never gets one.

uint8_t AddressFamily(Family family) { return family == Family::kIpv4 ? AF_INET : AF_INET6; }

const nlattr* FindAttribute(uint16_t type, const void* first, const void* end) {
  for (auto* attribute = static_cast<const nlattr*>(first);
       mnl_attr_ok(attribute, static_cast<const char*>(end) - reinterpret_cast<const char*>(attribute));
       attribute = mnl_attr_next(attribute)) {
    if (mnl_attr_get_type(attribute) == type) return attribute;
  }
  return nullptr;
}

const nlattr* FindAttribute(uint16_t type, const nlmsghdr* message, size_t header_size) {
  return FindAttribute(type, mnl_nlmsg_get_payload_offset(message, header_size), mnl_nlmsg_get_payload_tail(message));
}

std::optional<IpNetwork> AddressIn(const nlmsghdr* message, int interface_index) {
  const auto* header = static_cast<const ifaddrmsg*>(mnl_nlmsg_get_payload(message));
  if (static_cast<int>(header->ifa_index) != interface_index) return std::nullopt;
  const nlattr* const attribute = FindAttribute(IFA_ADDRESS, message, sizeof *header);
  if (attribute == nullptr) return std::nullopt;
  const auto address = IpAddress::FromBytes(
      {static_cast<const uint8_t*>(mnl_attr_get_payload(attribute)), mnl_attr_get_payload_len(attribute)});
  return address ? std::optional(IpNetwork{*address, header->ifa_prefixlen}) : std::nullopt;
}

ifreq Inquire(const std::string& name, int socket, unsigned long what) {
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  return ioctl(socket, what, &request) == 0 ? request : ifreq{};
}

}  // namespace

class Interface::Message {
 public:
  Message(uint16_t type, uint16_t flags, const auto& header) {
    mnl_nlmsg_put_header(buffer_.data());
    get()->nlmsg_type = type;
    get()->nlmsg_flags = NLM_F_REQUEST | flags;
    std::memcpy(mnl_nlmsg_put_extra_header(get(), sizeof header), &header, sizeof header);
  }

  // Duplicate address detection would hold an IPv6 address back for a second, and a stale mate could make it fail.
  static Message About(const IpNetwork& network, int index, uint16_t type, uint16_t flags) {
    const Family family = network.address.family();
    Message message(type, flags,
                    ifaddrmsg{.ifa_family = AddressFamily(family),
                              .ifa_prefixlen = network.prefix_length,
                              .ifa_flags = static_cast<uint8_t>(family == Family::kIpv6 ? IFA_F_NODAD : 0),
                              .ifa_index = static_cast<uint32_t>(index)});
    mnl_attr_put(message.get(), IFA_LOCAL, network.address.bytes().size(), network.address.bytes().data());
    // The host gives its own connections a deprecated address only if it has no other (RFC 6724, 5, rule 3).
    const ifa_cacheinfo deprecated = {.ifa_prefered = 0, .ifa_valid = UINT32_MAX};
    if (family == Family::kIpv6) mnl_attr_put(message.get(), IFA_CACHEINFO, sizeof deprecated, &deprecated);
    return message;
  }

  nlmsghdr* get() { return reinterpret_cast<nlmsghdr*>(buffer_.data()); }

 private:
  alignas(nlmsghdr) std::array<char, 256> buffer_{};
};

Interface::Interface(std::string name, int index, Socket socket)
    : name_(std::move(name)), index_(index), socket_(std::move(socket)) {}

absl::StatusOr<Interface> Interface::Open(const std::string& name) {
  const int index = static_cast<int>(if_nametoindex(name.c_str()));
  if (index == 0) return SystemError("find the interface " + name);
  Socket socket(mnl_socket_open2(NETLINK_ROUTE, SOCK_CLOEXEC), mnl_socket_close);
  if (!socket || mnl_socket_bind(socket.get(), 0, MNL_SOCKET_AUTOPID) < 0) return SystemError("open a netlink socket");
  return Interface(name, index, std::move(socket));
}

int Interface::Request(Message& message, OnEntry on_entry) {
  const auto relay = [](const nlmsghdr* entry, void* data) {
    if (const OnEntry& handle = *static_cast<OnEntry*>(data)) handle(entry);
    return MNL_CB_OK;
  };

  message.get()->nlmsg_seq = ++sequence_;
  if (mnl_socket_sendto(socket_.get(), message.get(), message.get()->nlmsg_len) < 0) return errno;
  for (;;) {
    alignas(nlmsghdr) std::array<char, 32 * kKiB> buffer;
    const ssize_t size = mnl_socket_recvfrom(socket_.get(), buffer.data(), buffer.size());
    if (size < 0) return errno;
    if (reinterpret_cast<nlmsghdr*>(buffer.data())->nlmsg_seq != sequence_) continue;  // the rest of a broken dump
    const int result = mnl_cb_run(buffer.data(), size, sequence_, 0, relay, &on_entry);
    if (result != MNL_CB_OK) return result == MNL_CB_STOP ? 0 : errno;
  }
}

absl::Status Interface::AddAddress(const IpNetwork& network) {
  auto message = Message::About(network, index_, RTM_NEWADDR, NLM_F_ACK | NLM_F_CREATE | NLM_F_EXCL);
  const int error = Request(message);
  if (error == 0 && network.address.family() == Family::kIpv6) AwaitLocalRoute(network.address);
  if (error == 0 || error == EEXIST) return absl::OkStatus();
  return SystemError("add " + network.ToString() + " to " + name_, error);
}

// Linux leaves a new IPv6 address's route to a worker thread, and drops the packets that come before that has run.
void Interface::AwaitLocalRoute(const IpAddress& address) {
  for (const Instant give_up = Now() + kLocalRouteWithin; Now() < give_up; std::this_thread::sleep_for(50us)) {
    Message lookup(RTM_GETROUTE, NLM_F_ACK, rtmsg{.rtm_family = AF_INET6, .rtm_dst_len = 128});
    mnl_attr_put(lookup.get(), RTA_DST, address.bytes().size(), address.bytes().data());
    bool local = false;
    Request(lookup, [&](const nlmsghdr* route) {
      local = static_cast<const rtmsg*>(mnl_nlmsg_get_payload(route))->rtm_type == RTN_LOCAL;
    });
    if (local) return;
  }
}

absl::Status Interface::RemoveAddress(const IpAddress& address) {
  std::vector<IpNetwork> present;
  int error = EINTR;  // what a dump returns if any interface's addresses change meanwhile
  for (int attempt = 0; attempt < 10 && error == EINTR; ++attempt) {
    Message list(RTM_GETADDR, NLM_F_DUMP, ifaddrmsg{.ifa_family = AddressFamily(address.family())});
    present.clear();
    error = Request(list, [&](const nlmsghdr* entry) {
      if (const auto network = AddressIn(entry, index_)) present.push_back(*network);
    });
  }
  for (const IpNetwork& network : present) {
    if (network.address != address || error != 0) continue;
    auto message = Message::About(network, index_, RTM_DELADDR, NLM_F_ACK);
    error = Request(message);
  }
  return error == 0 ? absl::OkStatus() : SystemError("remove " + address.ToString() + " from " + name_, error);
}

absl::Status Interface::PromoteSecondaries() { return TurnOn(IPV4_DEVCONF_PROMOTE_SECONDARIES, "promote_secondaries"); }

absl::Status Interface::AcceptLocalSources() { return TurnOn(IPV4_DEVCONF_ACCEPT_LOCAL, "accept_local"); }

absl::Status Interface::TurnOn(uint16_t ipv4_setting, const std::string& its_name) {
  Message message(RTM_SETLINK, NLM_F_ACK, ifinfomsg{.ifi_index = index_});
  nlattr* families = mnl_attr_nest_start(message.get(), IFLA_AF_SPEC);
  nlattr* ipv4 = mnl_attr_nest_start(message.get(), AF_INET);
  nlattr* settings = mnl_attr_nest_start(message.get(), IFLA_INET_CONF);
  mnl_attr_put_u32(message.get(), ipv4_setting, 1);
  for (nlattr* nest : {settings, ipv4, families}) mnl_attr_nest_end(message.get(), nest);
  const int error = Request(message);
  return error == 0 ? absl::OkStatus() : SystemError("set " + its_name + " on " + name_, error);
}

absl::Status Interface::HastenResolution(Family family) {
  Message message(RTM_SETNEIGHTBL, NLM_F_ACK, ndtmsg{.ndtm_family = AddressFamily(family)});
  mnl_attr_put_strz(message.get(), NDTA_NAME, family == Family::kIpv4 ? "arp_cache" : "ndisc_cache");
  nlattr* parameters = mnl_attr_nest_start(message.get(), NDTA_PARMS);
  mnl_attr_put_u32(message.get(), NDTPA_IFINDEX, index_);
  mnl_attr_put_u64(message.get(), NDTPA_RETRANS_TIME, kResolutionIntervalMs);
  mnl_attr_put_u32(message.get(), NDTPA_MCAST_PROBES, kResolutionAttempts);
  mnl_attr_put_u32(message.get(), NDTPA_UCAST_PROBES, kResolutionAttempts);
  mnl_attr_put_u32(message.get(), NDTPA_QUEUE_LENBYTES, kResolutionQueue);
  if (family == Family::kIpv6) {
    mnl_attr_put_u64(message.get(), NDTPA_BASE_REACHABLE_TIME, kIpv6ReachableMs);
    mnl_attr_put_u64(message.get(), NDTPA_DELAY_PROBE_TIME, 0);
  }
  mnl_attr_nest_end(message.get(), parameters);
  const int error = Request(message);
  return error == 0 ? absl::OkStatus() : SystemError("shorten the neighbour timers of " + name_, error);
}

bool Interface::FollowName() {
  const int index = Inquire(name_, mnl_socket_get_fd(socket_.get()), SIOCGIFINDEX).ifr_ifindex;
  return index != 0 && std::exchange(index_, index) != index;
}

bool Interface::Exists() const {
  return Inquire(name_, mnl_socket_get_fd(socket_.get()), SIOCGIFINDEX).ifr_ifindex == index_;
}

int Interface::Vrf() {
  Message lookup(RTM_GETLINK, NLM_F_ACK, ifinfomsg{.ifi_index = index_});
  int vrf = 0;
  Request(lookup, [&](const nlmsghdr* link) {
    const nlattr* const master = FindAttribute(IFLA_MASTER, link, sizeof(ifinfomsg));
    const nlattr* const info = FindAttribute(IFLA_LINKINFO, link, sizeof(ifinfomsg));
    if (master == nullptr || info == nullptr) return;
    const nlattr* const kind = FindAttribute(IFLA_INFO_SLAVE_KIND, mnl_attr_get_payload(info), mnl_attr_next(info));
    if (kind != nullptr && std::string_view(mnl_attr_get_str(kind)) == "vrf")
      vrf = static_cast<int>(mnl_attr_get_u32(master));
  });
  return vrf;
}

bool Interface::HasCarrier() const {
  return Inquire(name_, mnl_socket_get_fd(socket_.get()), SIOCGIFFLAGS).ifr_flags & IFF_RUNNING;
}

std::optional<Mac> Interface::EthernetAddress() const {
  const sockaddr hardware = Inquire(name_, mnl_socket_get_fd(socket_.get()), SIOCGIFHWADDR).ifr_hwaddr;
  if (hardware.sa_family != ARPHRD_ETHER) return std::nullopt;
  Mac mac;
  std::memcpy(mac.data(), hardware.sa_data, mac.size());
  return mac;
}

}  // namespace hitless::host::kernel
