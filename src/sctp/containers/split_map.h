#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

namespace hitless::sctp {

// A hash map in parts that grow one at a time. To rehash a single table of 100,000 entries would stall a turn for
// long enough to look like a failure. It cannot be iterated, so its order cannot reach anybody's behaviour.
template <typename Key, typename Value>
class SplitMap {
 public:
  const Value* Find(const Key& key) const {
    const size_t hash = absl::Hash<Key>{}(key);
    const auto& part = parts_[hash >> (64 - kPartBits)];
    const auto found = part.find(key, hash);
    return found == part.end() ? nullptr : &found->second;
  }
  void Prefetch(const Key& key) const { parts_[PartOf(key)].prefetch(key); }
  Value& operator[](const Key& key) { return parts_[PartOf(key)][key]; }
  void Erase(const Key& key) { parts_[PartOf(key)].erase(key); }

 private:
  static constexpr int kPartBits = 5;

  // The high bits, because each part uses the low ones.
  static size_t PartOf(const Key& key) { return absl::Hash<Key>{}(key) >> (64 - kPartBits); }

  std::array<absl::flat_hash_map<Key, Value>, 1 << kPartBits> parts_;
};

}  // namespace hitless::sctp
