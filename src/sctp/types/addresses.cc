#include "sctp/types/addresses.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <bit>

namespace hitless::sctp {
namespace {

bool IsLoopback(const IpAddress& address) {
  constexpr IpAddress kIpv6Loopback{{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1}};
  return address.family() == Family::kIpv4 ? address.bytes()[0] == 127 : address == kIpv6Loopback;
}

}  // namespace

LocalAddresses Arrange(const Config& config, std::span<const IpAddress> chosen, const IpAddress& first) {
  LocalAddresses addresses;
  for (const Side side : {config.side, Other(config.side)}) {
    for (const IpAddress& address : config.addresses[Index(side)]) {
      if (chosen.empty() || absl::c_linear_search(chosen, address)) addresses.push_back(address);
    }
  }
  if (const auto found = absl::c_find(addresses, first); found != addresses.end())
    std::iter_swap(addresses.begin(), found);
  for (size_t next = 1; next < addresses.size(); ++next) {
    const IpAddress& last = addresses[next - 1];
    const auto likeness = [&](const IpAddress& address) {
      return std::pair(SideOf(config, address) == SideOf(config, last), CommonPrefixLength(address, last));
    };
    const auto less_alike = [&](const IpAddress& a, const IpAddress& b) { return likeness(a) < likeness(b); };
    std::iter_swap(addresses.begin() + next, std::min_element(addresses.begin() + next, addresses.end(), less_alike));
  }
  return addresses;
}

LocalAddresses InScopeOfPeer(const Config& config, std::span<const IpAddress> ours, const IpAddress& used,
                             std::span<const IpAddress> theirs) {
  const auto is_global = [&](const IpAddress& address) { return !IsPrivate(AsPeersSee(config, address)); };
  const auto side_has_global = [&](const IpAddress& address) {
    return absl::c_any_of(ours, [&](const IpAddress& other) {
      return is_global(other) && other.family() == used.family() && SideOf(config, other) == SideOf(config, address);
    });
  };
  const bool keeps_all =
      !is_global(used) || absl::c_any_of(theirs, IsPrivate) || !absl::c_all_of(ours, side_has_global);
  LocalAddresses kept;
  for (const IpAddress& address : ours) {
    if (keeps_all || is_global(address)) kept.push_back(address);
  }
  return kept;
}

const IpAddress* OnlyAddress(const Config& config, Side side, Family family) {
  const std::vector<IpAddress>& addresses = config.addresses[Index(side)];
  const auto fits = [&](const IpAddress& address) { return address.family() == family; };
  return absl::c_count_if(addresses, fits) == 1 ? &*absl::c_find_if(addresses, fits) : nullptr;
}

const IpAddress& AsPeersSee(const Config& config, const IpAddress& ours) {
  const auto found = absl::c_find_if(config.public_addresses, [&](const auto& each) { return each.first == ours; });
  return found == config.public_addresses.end() ? ours : found->second;
}

bool ShareSubnet(const Config& config, const IpAddress& ours, const IpAddress& other) {
  return absl::c_any_of(config.subnets,
                        [&](const IpNetwork& subnet) { return subnet.address == ours && subnet.Contains(other); });
}

int CommonPrefixLength(const IpAddress& one, const IpAddress& other) {
  const auto [a, b] = std::mismatch(one.octets.begin(), one.octets.end(), other.octets.begin());
  const auto whole_octets = static_cast<int>(a - one.octets.begin());
  return 8 * whole_octets + (a == one.octets.end() ? 0 : std::countl_zero(static_cast<uint8_t>(*a ^ *b)));
}

std::optional<Side> SideOf(const Config& config, const IpAddress& address) {
  for (const Side side : kSides) {
    const auto& addresses = config.addresses[Index(side)];
    if (std::find(addresses.begin(), addresses.end(), address) != addresses.end()) return side;
  }
  return std::nullopt;
}

bool IsOurs(const Config& config, const IpAddress& address) {
  return SideOf(config, address) ||
         absl::c_any_of(config.public_addresses, [&](const auto& each) { return each.second == address; });
}

bool IsWildcard(const IpAddress& address) {
  const ByteView bytes = address.bytes();
  return std::all_of(bytes.begin(), bytes.end(), [](uint8_t octet) { return octet == 0; });
}

bool IsPrivate(const IpAddress& address) {
  const ByteView bytes = address.bytes();
  return address.family() == Family::kIpv4 &&
         (bytes[0] == 10 || (bytes[0] == 172 && bytes[1] / 16 == 1) || (bytes[0] == 192 && bytes[1] == 168));
}

// Such an address means nothing without the name of an interface.
bool IsIpv6LinkLocal(const IpAddress& address) { return address.octets[0] == 0xfe && address.octets[1] >> 6 == 2; }

bool IsUnicast(const IpAddress& address) {
  const bool ipv4 = address.family() == Family::kIpv4;
  const uint8_t first_octet = address.octets[ipv4 ? IpAddress::kMappedPrefix.size() : 0];
  return first_octet == 0 ? !IsWildcard(address) : first_octet < (ipv4 ? 224 : 0xff);
}

bool IsInScope(const Config& config, const IpAddress& claimed, const IpAddress& source) {
  const auto has_its_family = [&](const IpAddress& ours) { return ours.family() == claimed.family(); };
  const auto has_it = [&](const IpNetwork& network) { return network.Contains(claimed); };
  if (absl::c_none_of(config.addresses[Index(config.side)], has_its_family)) return false;
  if (absl::c_any_of(config.ignored_addresses, has_it)) return false;
  return IsUnicast(claimed) && !IsIpv6LinkLocal(claimed) && !SideOf(config, claimed) &&
         (!IsLoopback(claimed) || IsLoopback(source));
}

}  // namespace hitless::sctp
