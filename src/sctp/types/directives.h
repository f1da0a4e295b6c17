#pragma once

#include "sctp/types/config.h"

namespace hitless::sctp {

// What the operator has asked, and is still in force. It is durable state, so a successor carries on with it.
struct Directives {
  static constexpr size_t kLimit = 1024;  // of each kind

  // Ends the associations that were open when it was given. It lapses once they have all been visited.
  struct Reset {
    Selector whom;
    AssociationId before;

    friend bool operator==(const Reset&, const Reset&) = default;
    static void Fields(auto& self, auto&& visit) { visit(self.whom, self.before); }
  };

  bool Resets(const Selector::Candidate& candidate, AssociationId id) const;
  bool empty() const { return blocks == Blocks{} && resets.empty(); }

  friend bool operator==(const Directives&, const Directives&) = default;

  Blocks blocks;
  std::vector<Reset> resets;
};

enum class Directive : uint8_t { kBlock, kUnblock, kReset };

}  // namespace hitless::sctp
