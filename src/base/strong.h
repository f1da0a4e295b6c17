#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <type_traits>
#include <utility>

namespace hitless {

// An integer that mixes with no other: `using Epoch = Strong<struct EpochTag, uint32_t>`.
template <typename Tag, typename T>
struct Strong {
  T value{};

  constexpr Strong next() const { return {static_cast<T>(value + 1)}; }
  friend constexpr auto operator<=>(Strong, Strong) = default;
  friend constexpr Strong operator+(Strong a, T steps) { return {static_cast<T>(a.value + steps)}; }
  friend constexpr T operator-(Strong a, Strong b) { return a.value - b.value; }
  template <typename H>
  friend H AbslHashValue(H hash, Strong a) {
    return H::combine(std::move(hash), a.value);
  }
  static void Fields(auto& self, auto&& visit) { visit(self.value); }
};

// A number that wraps around, compared as RFC 1982 says. The order holds only within half the range.
template <typename Tag, typename T>
struct Serial {
  using Distance = std::make_signed_t<T>;

  T value{};

  constexpr Serial next() const { return *this + 1; }
  friend constexpr bool operator==(Serial, Serial) = default;
  friend constexpr std::strong_ordering operator<=>(Serial a, Serial b) { return (a - b) <=> 0; }
  friend constexpr Serial operator+(Serial a, int64_t steps) { return {static_cast<T>(a.value + steps)}; }
  friend constexpr Serial operator-(Serial a, int64_t steps) { return a + -steps; }
  friend constexpr Distance operator-(Serial a, Serial b) { return static_cast<Distance>(a.value - b.value); }
  template <typename H>
  friend H AbslHashValue(H hash, Serial a) {
    return H::combine(std::move(hash), a.value);
  }
  static void Fields(auto& self, auto&& visit) { visit(self.value); }
};

}  // namespace hitless
