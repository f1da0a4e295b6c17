#include "host/broadcast_socket.h"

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
constexpr size_t kBroadcastLengthSize = 2;  // Ethernet pads a short frame.

Key BroadcastKey(const Key& pair_key, const Config& config) { return pair_key.Derive("broadcast/" + config.pair); }

// It tells pairs apart without their keys. Two pairs may have one name, but not the same service addresses too.
Bytes MarkOf(const Config& config) {
  uint32_t sum = Crc32c(AsBytes(config.pair));
  for (const Machine& machine : config.machines) {
    for (const IpNetwork& service : machine.service) sum = Crc32c(AsBytes(service.address.ToString()), sum);
  }
  return {static_cast<uint8_t>(sum >> 24), static_cast<uint8_t>(sum >> 16), static_cast<uint8_t>(sum >> 8),
          static_cast<uint8_t>(sum)};
}

}  // namespace

absl::StatusOr<std::unique_ptr<BroadcastSocket>> BroadcastSocket::Open(const Config& config, EventLoop& loop,
                                                                       Handler handler) {
  std::set<std::string> interfaces(config.self().interfaces.begin(), config.self().interfaces.end());
  if (config.spares) interfaces.insert(config.spares->interfaces.begin(), config.spares->interfaces.end());
  if (interfaces.empty()) return nullptr;
  FileDescriptor packets(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, htons(kBroadcastEthertype)));
  if (!packets.valid()) return SystemError("open a packet socket, which needs CAP_NET_RAW");
  auto opened = std::make_unique<BroadcastSocket>(std::move(interfaces), std::move(packets), loop, std::move(handler));
  opened->SetKeys(config);
  return opened;
}

BroadcastSocket::BroadcastSocket(std::set<std::string> interfaces, FileDescriptor socket, EventLoop& loop,
                                 Handler handler)
    : interfaces_(std::move(interfaces)),
      socket_(std::move(socket)),
      handler_(std::move(handler)),
      watch_(loop, socket_.get(), Urgency::kControl, [this] { Receive(); }) {}

void BroadcastSocket::SetKeys(const Config& config) {
  outbound_.emplace(BroadcastKey(config.key, config));
  mark_ = MarkOf(config);
  inbound_.clear();
  for (const Key& key : config.accepted_keys()) inbound_.emplace_back(BroadcastKey(key, config));
}

void BroadcastSocket::Send(ByteView message) {
  Bytes frame = {static_cast<uint8_t>(message.size() >> 8), static_cast<uint8_t>(message.size())};
  Append(frame, message);
  Append(frame, outbound_->Sign(message));
  Append(frame, mark_);
  sender_.Push(std::move(frame));
}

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

// Other pairs may share the segment, so a frame that does not verify is news only if it has our mark.
void BroadcastSocket::Receive() {
  std::array<uint8_t, ETH_DATA_LEN> buffer{};
  for (int reads = 0; reads < kMostBroadcastsPerCall; ++reads) {
    const ssize_t size = recv(socket_.get(), buffer.data(), buffer.size(), 0);
    if (size < 0) return;
    const size_t length = size_t{buffer[0]} << 8 | buffer[1];
    if (static_cast<size_t>(size) < kBroadcastLengthSize + length + sizeof(Authenticator::Tag)) continue;
    const ByteView message = ByteView(buffer).subspan(kBroadcastLengthSize, length);
    const ByteView tag = ByteView(buffer).subspan(kBroadcastLengthSize + length, sizeof(Authenticator::Tag));
    const ByteView rest = ByteView(buffer).first(size).subspan(kBroadcastLengthSize + length + tag.size());
    if (std::ranges::any_of(inbound_, [&](Authenticator& key) { return key.Verify(message, tag); })) {
      handler_(message);
    } else if (rest.size() >= mark_.size() && std::ranges::equal(rest.first(mark_.size()), mark_)) {
      handler_(std::nullopt);
    }
  }
}

}  // namespace hitless::host
