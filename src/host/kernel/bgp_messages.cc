#include "host/kernel/bgp_messages.h"

#include "wire/writer.h"

namespace hitless::host::kernel::bgp {
namespace {

enum MessageType : uint8_t { kOpen = 1, kUpdate = 2, kKeepalive = 4 };
enum AttributeFlag : uint8_t { kWellKnown = 0x40, kOptional = 0x80 };
enum AttributeType : uint8_t {
  kOrigin = 1,
  kAsPath = 2,
  kMetric = 4,
  kLocalPreference = 5,
  kReach = 14,
  kUnreach = 15
};

constexpr uint8_t kVersion = 4;
constexpr uint8_t kCapabilities = 2;   // RFC 5492, 4
constexpr uint8_t kMultiprotocol = 1;  // RFC 4760, 8
constexpr uint8_t kUnicast = 1;
constexpr uint8_t kFromInside = 0;  // ORIGIN: IGP
constexpr uint32_t kUsualPreference = 100;
constexpr size_t kMarkerSize = 16;
constexpr size_t kHeaderSize = 19;

uint16_t AddressFamilyNumber(Family family) { return family == Family::kIpv4 ? 1 : 2; }

Bytes Written(auto&& write) {
  Bytes bytes;
  wire::Writer writer(bytes);
  write(writer);
  return bytes;
}

void PutWithLength(wire::Writer& to, ByteView value) {
  to.Put8(value.size());
  to.Put(value);
}

void PutMessage(Bytes& out, MessageType type, ByteView body) {
  out.insert(out.end(), kMarkerSize, 0xff);
  wire::Writer message(out);
  message.Put16(kHeaderSize + body.size());
  message.Put8(type);
  message.Put(body);
}

void PutAttribute(wire::Writer& to, AttributeFlag flag, AttributeType type, auto&& write_value) {
  to.Put8(flag);
  to.Put8(type);
  PutWithLength(to, Written(write_value));
}

// Routes of both families travel in attributes (RFC 4760), so an UPDATE has nothing else.
void PutUpdate(Bytes& out, auto&& write_attributes) {
  const Bytes attributes = Written(write_attributes);
  PutMessage(out, kUpdate, Written([&](wire::Writer& body) {
               body.Put16(0);
               body.Put16(attributes.size());
               body.Put(attributes);
             }));
}

void PutFamily(wire::Writer& to, const IpAddress& address) {
  to.Put16(AddressFamilyNumber(address.family()));
  to.Put8(kUnicast);
}

void PutHostRoute(wire::Writer& to, const IpAddress& address) {
  to.Put8(address.bytes().size() * 8);
  to.Put(address.bytes());
}

// Each takes no more than there is.
ByteView TakeBytes(ByteView& from, size_t size) {
  const ByteView taken = from.first(std::min(size, from.size()));
  from = from.subspan(taken.size());
  return taken;
}

size_t TakeLength(ByteView& from) {
  const ByteView length = TakeBytes(from, 2);
  return length.size() == 2 ? length[0] << 8 | length[1] : 0;
}

Bytes TakePrefix(ByteView& from) {
  const ByteView prefix = TakeBytes(from, 1 + (from.front() + 7) / 8);
  return {prefix.begin(), prefix.end()};
}

}  // namespace

IpNetwork SignOf(const IpAddress& router) {
  const Bytes address =
      Written([&](wire::Writer& to) { to.Put32(0x0A000000 | (Crc32c(router.bytes()) & 0x00FFFFFE)); });
  return {*IpAddress::FromBytes(address), 31};
}

bool ReceivedRoutes::Has(const IpNetwork& route) const {
  return prefixes_.contains(Written([&](wire::Writer& to) {
    to.Put8(route.prefix_length);
    to.Put(route.address.bytes());
  }));
}

void ReceivedRoutes::OnBytes(ByteView bytes) {
  Append(unread_, bytes);
  while (unread_.size() >= kHeaderSize) {
    ByteView rest = ByteView(unread_).subspan(kMarkerSize);
    const size_t size = std::max(TakeLength(rest), kHeaderSize);
    if (size > unread_.size()) return;
    if (rest.front() == kUpdate) OnUpdate(rest.subspan(1, size - kHeaderSize));
    unread_.erase(unread_.begin(), unread_.begin() + static_cast<ptrdiff_t>(size));
  }
}

// RFC 4271, 4.3: the withdrawn routes, the attributes, and the routes that have them.
void ReceivedRoutes::OnUpdate(ByteView body) {
  constexpr size_t kMostPrefixes = 1024;
  for (ByteView withdrawn = TakeBytes(body, TakeLength(body)); !withdrawn.empty();)
    prefixes_.erase(TakePrefix(withdrawn));
  TakeBytes(body, TakeLength(body));
  while (!body.empty() && prefixes_.size() < kMostPrefixes) prefixes_.insert(TakePrefix(body));
}

void PutOpen(Bytes& out) {
  const Bytes capabilities = Written([](wire::Writer& list) {
    for (const Family family : {Family::kIpv4, Family::kIpv6}) {
      list.Put8(kMultiprotocol);
      PutWithLength(list, Written([&](wire::Writer& value) {
                      value.Put16(AddressFamilyNumber(family));
                      value.Put16(kUnicast);
                    }));
    }
  });
  PutMessage(out, kOpen, Written([&](wire::Writer& body) {
               body.Put8(kVersion);
               body.Put16(kLoopbackAs);
               body.Put16(kHoldTime.count());
               body.Put(IpAddress::Parse(kGatewayAddress)->bytes());
               body.Put8(capabilities.size() + 2);
               body.Put8(kCapabilities);
               PutWithLength(body, capabilities);
             }));
}

void PutKeepalive(Bytes& out) { PutMessage(out, kKeepalive, {}); }

// The next hop is a formality: the daemon puts its own in its place.
void PutAnnouncement(Bytes& out, const IpAddress& address, uint32_t metric) {
  const IpAddress next_hop = *IpAddress::Parse(address.family() == Family::kIpv4 ? kGatewayAddress : "::1");
  PutUpdate(out, [&](wire::Writer& attributes) {
    PutAttribute(attributes, kWellKnown, kOrigin, [](wire::Writer& value) { value.Put8(kFromInside); });
    PutAttribute(attributes, kWellKnown, kAsPath, [](wire::Writer&) {});
    PutAttribute(attributes, kOptional, kMetric, [&](wire::Writer& value) { value.Put32(metric); });
    PutAttribute(attributes, kWellKnown, kLocalPreference, [](wire::Writer& value) { value.Put32(kUsualPreference); });
    PutAttribute(attributes, kOptional, kReach, [&](wire::Writer& value) {
      PutFamily(value, address);
      PutWithLength(value, next_hop.bytes());
      value.Put8(0);  // reserved
      PutHostRoute(value, address);
    });
  });
}

void PutWithdrawal(Bytes& out, const IpAddress& address) {
  PutUpdate(out, [&](wire::Writer& attributes) {
    PutAttribute(attributes, kOptional, kUnreach, [&](wire::Writer& value) {
      PutFamily(value, address);
      PutHostRoute(value, address);
    });
  });
}

}  // namespace hitless::host::kernel::bgp
