#include "message.h"

namespace m3ua {
namespace {

constexpr uint8_t kVersion = 1;
constexpr size_t kHeaderSize = 8;
constexpr size_t kParameterHeaderSize = 4;

size_t Padded(size_t size) { return (size + 3) & ~size_t{3}; }

}  // namespace

void Put(Bytes& out, uint64_t number, size_t size) {
  while (size-- > 0) out.push_back(static_cast<uint8_t>(number >> 8 * size));
}

uint64_t Get(std::span<const uint8_t> bytes, size_t offset, size_t size) {
  uint64_t number = 0;
  for (const uint8_t byte : bytes.subspan(offset, size)) number = number << 8 | byte;
  return number;
}

std::optional<Message> Message::Parse(std::span<const uint8_t> bytes) {
  if (bytes.size() < kHeaderSize || bytes[0] != kVersion) return std::nullopt;
  Message message{static_cast<Kind>(Get(bytes, 2, 2))};
  for (size_t at = kHeaderSize; at + kParameterHeaderSize <= bytes.size();) {
    const size_t length = Get(bytes, at + 2, 2);
    if (length < kParameterHeaderSize || at + length > bytes.size()) return std::nullopt;
    const auto value = bytes.subspan(at + kParameterHeaderSize, length - kParameterHeaderSize);
    message.parameters[static_cast<Tag>(Get(bytes, at, 2))].assign(value.begin(), value.end());
    at += Padded(length);
  }
  return message;
}

Bytes Message::Encode() const {
  Bytes body;
  for (const auto& [tag, value] : parameters) {
    Put(body, static_cast<uint16_t>(tag), 2);
    Put(body, kParameterHeaderSize + value.size(), 2);
    body.insert(body.end(), value.begin(), value.end());
    body.resize(Padded(body.size()));
  }
  Bytes bytes{kVersion, 0};
  Put(bytes, static_cast<uint16_t>(kind), 2);
  Put(bytes, kHeaderSize + body.size(), 4);
  bytes.insert(bytes.end(), body.begin(), body.end());
  return bytes;
}

}  // namespace m3ua
