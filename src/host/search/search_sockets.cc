#include "host/search/search_sockets.h"

#include <algorithm>

namespace hitless::host {
namespace {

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

absl::StatusOr<std::unique_ptr<SearchSockets>> SearchSockets::Open(const Config& config, EventLoop& loop, EventLog& log,
                                                                   Handler handler) {
  auto opened = std::make_unique<SearchSockets>(config, loop, log, std::move(handler));
  auto broadcasts =
      BroadcastSocket::Open(config, loop, [&self = *opened](ByteView frame) { self.Take(frame, Origin::kSegment); });
  if (!broadcasts.ok()) return broadcasts.status();
  opened->broadcasts_ = *std::move(broadcasts);
  return opened;
}

SearchSockets::SearchSockets(const Config& config, EventLoop& loop, EventLog& log, Handler handler)
    : handler_(std::move(handler)),
      routed_(config, loop, log, [this](ByteView frame) { return Take(frame, Origin::kAnywhere); }) {
  SetKeys(config);
}

void SearchSockets::SetKeys(const Config& config) {
  outbound_.emplace(BroadcastKey(config.key, config));
  mark_ = MarkOf(config);
  inbound_.clear();
  for (const Key& key : config.accepted_keys()) inbound_.emplace_back(BroadcastKey(key, config));
}

void SearchSockets::Send(ByteView message) {
  Bytes frame = {static_cast<uint8_t>(message.size() >> 8), static_cast<uint8_t>(message.size())};
  Append(frame, message);
  Append(frame, outbound_->Sign(message));
  Append(frame, mark_);
  routed_.Send(frame);
  if (broadcasts_) broadcasts_->Send(std::move(frame));
}

// Other pairs may share the segment, so a frame that does not verify is news only if it has our mark. Anybody can fake
// that, so it counts only from the segment, where such a forger could take our addresses anyway.
bool SearchSockets::Take(ByteView frame, Origin origin) {
  if (frame.size() < kBroadcastLengthSize) return false;
  const size_t length = size_t{frame[0]} << 8 | frame[1];
  if (frame.size() < kBroadcastLengthSize + length + sizeof(Authenticator::Tag)) return false;
  const ByteView message = frame.subspan(kBroadcastLengthSize, length);
  const ByteView tag = frame.subspan(kBroadcastLengthSize + length, sizeof(Authenticator::Tag));
  const ByteView rest = frame.subspan(kBroadcastLengthSize + length + tag.size());
  const bool is_verified = std::ranges::any_of(inbound_, [&](Authenticator& key) { return key.Verify(message, tag); });
  const bool has_mark = rest.size() >= mark_.size() && std::ranges::equal(rest.first(mark_.size()), mark_);
  if (is_verified || (has_mark && origin == Origin::kSegment)) handler_(message, is_verified);
  return is_verified;
}

}  // namespace hitless::host
