#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

namespace hitless::pair {

// The part of a heartbeat in which d15bcc54 tells what it has concluded about itself. Only earlier_mate.h uses it.
struct EarlierFlags {
  struct Listed {
    uint32_t key = 0;
    uint8_t health = 0;

    friend bool operator==(const Listed&, const Listed&) = default;
    static void Fields(auto& self, auto&& visit) { visit(self.key, self.health); }
  };
  struct List {
    uint64_t range = 0;
    std::vector<Listed> entries;

    friend bool operator==(const List&, const List&) = default;
    static void Fields(auto& self, auto&& visit) { visit(self.range, self.entries); }
  };

  bool misses_application = false, misses_peers = false, half_works = false, loses_some = false;
  bool testing = false, on_trial = false;
  std::array<uint8_t, 32> failing{};  // a Bloom filter of the subjects that do not answer it
  uint32_t answered = 0, lost = 0;
  std::optional<List> listed;
  bool lacks_fence = false, lacks_address = false, lacks_proof = false, lacks_bfd = false, lacks_route = false;
  bool has_unsaved_spool = false, wal_keeps_failing = false, keeps_quiet = false;

  friend bool operator==(const EarlierFlags&, const EarlierFlags&) = default;
};

}  // namespace hitless::pair
