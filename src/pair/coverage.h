#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "pair/health_list.h"

namespace hitless::pair {

// A Bloom filter. It is always whole, but a match may be false: see HealthList.
class KeySet {
 public:
  void Add(uint32_t key) {
    for (const uint8_t bit : BitsOf(key)) bytes_[bit / 8] |= 1 << bit % 8;
  }
  void Add(const KeySet& others) {
    for (size_t index = 0; index < bytes_.size(); ++index) bytes_[index] |= others.bytes_[index];
  }
  bool MayHave(uint32_t key) const {
    const auto [first, second] = BitsOf(key);
    return IsSet(first) && IsSet(second);
  }

  friend bool operator==(const KeySet&, const KeySet&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.bytes_); }

 private:
  static std::array<uint8_t, 2> BitsOf(uint32_t key) {
    return {static_cast<uint8_t>(key), static_cast<uint8_t>(key >> 8)};
  }
  bool IsSet(uint8_t bit) const { return (bytes_[bit / 8] >> bit % 8 & 1) != 0; }

  std::array<uint8_t, 32> bytes_{};
};

// How well a machine reaches each of the peers. Only a difference between the two machines counts against either,
// because what fails on both is the peer's own fault.
struct Coverage {
  // Its verdicts on itself.
  bool misses_peers = false;  // the mate reaches a peer, or an address of one, that this machine does not
  bool half_works = false;    // it loses many packets, or the large ones to most peers, and the mate does not

  // The evidence that the mate needs for its own verdicts.
  bool testing = false;   // the rest is up to date
  KeySet failing;         // what does not answer it
  bool on_trial = false;  // it is measuring its loss, so the mate should too
  uint32_t answered = 0;  // probes of such measurements, ever
  uint32_t lost = 0;

  // Not among the Fields: an older version has none of these, so they travel last in the Node status.
  bool loses_some = false;           // it loses more than the mate, or much while the mate cannot probe
  std::optional<HealthList> listed;  // what does not answer it, and what does though the mate misses it

  bool has_fault() const { return misses_peers || half_works || loses_some; }

  friend bool operator==(const Coverage&, const Coverage&) = default;
  static void Fields(auto& self, auto&& visit) {
    visit(self.misses_peers, self.half_works, self.testing, self.failing, self.on_trial, self.answered, self.lost);
  }
};

}  // namespace hitless::pair
