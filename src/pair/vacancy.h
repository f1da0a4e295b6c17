#pragma once

#include <optional>

#include "pair/search.h"

namespace hitless::pair {

// A primary's say in who holds the other side. It offers the side of a mate that has long been silent to the spares,
// and gives a side back to its own machine when the operator asks.
class Vacancy {
 public:
  Vacancy(const Context& context, const Search& search);

  void Step();
  // `desired` is the record as it would be otherwise.
  void Amend(Record& desired) const;
  // The arbiter has lost the record, and there is no mate to restore it with. Whichever spare comes will do for that.
  bool IsForgotten() const;

  // Returns why not, if it cannot be done. `known` is the format level of the side's own machine.
  std::optional<std::string> RequestHandBack(FormatLevel known);
  // First the primary adopts the holder's service addresses, while the holder still relays. Then it drops the holder.
  bool handing_back() const { return hand_back_asked_at_.has_value(); }
  bool drops_holder() const;

 private:
  const Holders& holders() const { return context_.arbiter.record()->holders; }
  Side side() const { return Other(context_.config.side); }
  void Announce(const Holders& former);

  const Context context_;
  const Search& search_;
  Holders known_;
  AwakeTime known_since_;
  bool unclaimed_reported_ = false;
  std::optional<AwakeTime> hand_back_asked_at_;
};

}  // namespace hitless::pair
