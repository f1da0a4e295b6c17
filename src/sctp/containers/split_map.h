#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

namespace hitless::sctp {

// A hash map in parts that grow one at a time. To rehash a single table of 100,000 entries would stall a turn for
// long enough to look like a failure. It cannot be iterated, so its order cannot reach anybody's behaviour.
template <typename Key, typename Value, typename Hash = absl::Hash<Key>, typename Equality = std::equal_to<Key>>
class SplitMap {
 public:
  template <typename Sought = Key>
  const Value* Find(const Sought& key) const {
    const size_t hash = Hash{}(key);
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
  static size_t PartOf(const Key& key) { return Hash{}(key) >> (64 - kPartBits); }

  std::array<absl::flat_hash_map<Key, Value, Hash, Equality>, 1 << kPartBits> parts_;
};

}  // namespace hitless::sctp
