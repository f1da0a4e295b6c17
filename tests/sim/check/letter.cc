#include "check/letter.h"

#include <cstring>

#include "world/dice.h"

namespace hitless::sim {

Bytes Letter::Payload() const {
  Bytes payload((size + 7) / 8 * 8);
  Dice dice(number);
  for (size_t offset = 0; offset < payload.size(); offset += 8) {
    const uint64_t word = dice.Next();
    std::memcpy(&payload[offset], &word, sizeof word);
  }
  std::memcpy(payload.data(), &number, sizeof number);
  payload.resize(size);
  return payload;
}

std::optional<uint32_t> Arrival::number() const {
  if (payload.size() < Letter::kMinSize) return std::nullopt;
  uint32_t number = 0;
  std::memcpy(&number, payload.data(), sizeof number);
  return number;
}

bool Arrival::Matches(const Letter& letter) const {
  const Bytes expected = letter.Payload();
  return stream == letter.stream && unordered == letter.unordered && protocol == letter.protocol() &&
         std::equal(payload.begin(), payload.end(), expected.begin(), expected.end());
}

}  // namespace hitless::sim
