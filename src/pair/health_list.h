#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

namespace hitless::pair {

enum class Health : uint8_t { kSound, kOnlySmall, kSilent };  // from better to worse

// Says exactly what a KeySet can only suggest. A heartbeat has no room for a long list, so that is cut to the keys that
// follow `first`, and the next list begins somewhere else.
class HealthList {
 public:
  HealthList() = default;
  explicit HealthList(uint32_t first) : first_(first) {}

  void Add(uint32_t key, Health health) {
    if (!Covers(key) || Find(key)) return;
    entries_.push_back({key, health});
    if (entries_.size() <= kMostEntries) return;
    const auto last = std::ranges::max_element(entries_, {}, [&](const Entry& entry) { return entry.key - first_; });
    span_ = last->key - first_ - 1;
    entries_.erase(last);
  }
  // So that a whole list is equal to the one before it, for any change costs a heartbeat.
  void Finish() {
    if (span_ == UINT32_MAX) first_ = 0;
  }

  uint32_t end() const { return first_ + span_ + 1; }  // the first key that was cut off
  bool Covers(uint32_t key) const { return key - first_ <= span_; }
  std::optional<Health> Find(uint32_t key) const {
    const auto found = std::ranges::find(entries_, key, &Entry::key);
    return found == entries_.end() ? std::nullopt : std::optional(found->health);
  }

  friend bool operator==(const HealthList&, const HealthList&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.first_, self.span_, self.entries_); }

 private:
  static constexpr size_t kMostEntries = 64;

  struct Entry {
    uint32_t key = 0;
    Health health = Health::kSound;

    friend bool operator==(const Entry&, const Entry&) = default;
    static void Fields(auto& self, auto&& visit) { visit(self.key, self.health); }
  };

  uint32_t first_ = 0;
  uint32_t span_ = UINT32_MAX;
  std::vector<Entry> entries_;
};

}  // namespace hitless::pair
