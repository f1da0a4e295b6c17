#include "base/address.h"

#include <arpa/inet.h>

#include <algorithm>
#include <charconv>

namespace hitless {

std::optional<IpAddress> IpAddress::Parse(std::string_view text) {
  const std::string terminated(text);
  std::array<uint8_t, 16> raw{};
  if (inet_pton(AF_INET, terminated.c_str(), raw.data()) == 1) return FromBytes(ByteView(raw).first(4));
  if (inet_pton(AF_INET6, terminated.c_str(), raw.data()) == 1) return FromBytes(raw);
  return std::nullopt;
}

std::optional<IpAddress> IpAddress::FromBytes(ByteView bytes) {
  if (bytes.size() != 4 && bytes.size() != 16) return std::nullopt;
  IpAddress address;
  std::copy(kMappedPrefix.begin(), kMappedPrefix.end(), address.octets.begin());
  std::copy_backward(bytes.begin(), bytes.end(), address.octets.end());
  return address;
}

ByteView IpAddress::bytes() const { return ByteView(octets).last(family() == Family::kIpv4 ? 4 : 16); }

std::string IpAddress::ToString() const {
  char text[INET6_ADDRSTRLEN];
  return inet_ntop(family() == Family::kIpv4 ? AF_INET : AF_INET6, bytes().data(), text, sizeof text);
}

std::optional<IpNetwork> IpNetwork::Parse(std::string_view text) {
  const size_t slash = text.find('/');
  const auto address = IpAddress::Parse(text.substr(0, slash));
  if (!address) return std::nullopt;
  const auto width = static_cast<uint8_t>(address->bytes().size() * 8);
  uint8_t length = width;
  if (slash != std::string_view::npos) {
    const char* const end = text.data() + text.size();
    const auto parsed = std::from_chars(text.data() + slash + 1, end, length);
    if (parsed.ec != std::errc() || parsed.ptr != end || length > width) return std::nullopt;
  }
  return IpNetwork{*address, length};
}

bool IpNetwork::Contains(const IpAddress& other) const {
  if (other.family() != address.family()) return false;
  const ByteView ours = address.bytes();
  const ByteView theirs = other.bytes();
  const size_t whole = prefix_length / 8;
  const int rest = prefix_length % 8;
  return std::equal(ours.begin(), ours.begin() + whole, theirs.begin()) &&
         (rest == 0 || ((ours[whole] ^ theirs[whole]) >> (8 - rest)) == 0);
}

std::string IpNetwork::ToString() const { return address.ToString() + "/" + std::to_string(prefix_length); }

}  // namespace hitless
