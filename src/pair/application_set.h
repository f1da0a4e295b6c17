#pragma once

#include <absl/container/inlined_vector.h>

#include <bitset>
#include <cstdint>
#include <set>
#include <string>
#include <vector>

// How two nodes compare the applications that each of them hears.
namespace hitless::pair {

inline constexpr size_t kFilterBits = 64;
inline constexpr size_t kMostApplications = 1024;

// A bit for each application of the Roster, behind those of a filter that stands for any others.
using ApplicationSet = std::bitset<kFilterBits + kMostApplications>;

// The applications that a node hears, as its heartbeats tell them.
struct HeardApplications {
  uint64_t filter = 0;                      // a Bloom filter of all of them, in which one can hide another
  uint64_t roster = 0;                      // a digest of the sender's Roster
  absl::InlinedVector<uint8_t, 16> listed;  // a bit for each name of that roster

  friend bool operator==(const HeardApplications&, const HeardApplications&) = default;
};

// The applications that have associations or may get some. Two machines of a protected pair have the same roster, so
// one bit for each name tells exactly which of them a node hears, and fits in a heartbeat however long the names are.
class Roster {
 public:
  Roster() = default;
  explicit Roster(const std::set<std::string>& names);

  uint64_t digest() const { return digest_; }
  bool is_complete() const { return is_complete_; }  // It has room for every name.

  HeardApplications Tell(const std::set<std::string>& heard) const;
  // `is_shared`: both nodes have this roster. Otherwise only their filters can be compared.
  ApplicationSet Read(const HeardApplications& told, bool is_shared) const;

 private:
  std::vector<std::string> names_;  // sorted
  uint64_t filter_ = 0;             // of all of them
  uint64_t digest_ = 0;
  bool is_complete_ = true;
};

}  // namespace hitless::pair
