#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace hitless::exec {

// Tells a successor what its predecessors have done with the messages of one association that are still unconsumed.
// It is part of the association's checkpoint, and names each message by its event's sequence number.
struct ReadMark {
  enum class Fate : uint8_t {
    kUnread,      // as far as anybody outside can know
    kFinished,    // It is unconsumed only because an earlier one is.
    kInDoubt,     // It may have had an effect, or not.
    kOpen,        // a Diameter request without an answer, which may be repeated (RFC 6733, 5.5.4)
    kDeadly,      // Programs die of it.
    kUnanswered,  // The program has rested since, but may have put it by.
  };
  struct Span {
    uint64_t first = 0;
    uint64_t last = 0;
    Fate fate = Fate::kUnread;

    friend bool operator==(const Span&, const Span&) = default;
    static void Fields(auto& self, auto&& visit) { visit(self.first, self.last, self.fate); }
  };
  static constexpr size_t kSpanSize = 17;  // encoded

  Fate FateOf(uint64_t sequence) const {
    const auto holds = [&](const Span& span) { return span.first <= sequence && sequence <= span.last; };
    const auto span = std::ranges::find_if(spans, holds);
    return span != spans.end() ? span->fate : sequence <= through ? Fate::kFinished : Fate::kUnread;
  }

  uint64_t through = 0;     // The messages up to this one are finished, unless a span says otherwise.
  std::vector<Span> spans;  // The first that holds a message counts.
  // So many programs in a row have died with some of the messages up to that one read.
  uint8_t deaths = 0;
  uint64_t suspects_through = 0;

  friend bool operator==(const ReadMark&, const ReadMark&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.through, self.spans, self.deaths, self.suspects_through); }
};

}  // namespace hitless::exec
