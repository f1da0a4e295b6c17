#pragma once

#include "pair/search.h"

namespace hitless::pair {

// Until when a machine may use its side's link and management addresses, where there are spares.
//
// A side is offered only after its holder has gone unconfirmed for twice Config::tenure. So the holder has the
// addresses for that long after each word of the arbiter or its mate that the record still names it. A lone primary
// needs no such word, since it cannot lose its side but by losing its lineage.
//
// A store without the record says nothing of who holds a side, and is restored only when the primary hears a mate. A
// machine that has the addresses then keeps them. And a store that has gone back, or that the pair has left, may name a
// former holder. So whatever the record says, a machine takes the addresses only once a Search has found them unused.
class Tenure {
 public:
  Tenure(const Context& context, const Search& search) : context_(context), search_(search) {}

  void Step(bool is_lone_primary);

  Instant until() const { return until_; }
  bool holds() const { return !context_.config.has_spares() || context_.watch.now() < until_; }
  // Without a break. The mate's silence before that may have been our own deafness.
  Duration held_for() const;
  // Another machine uses the addresses, or has a better right to them.
  bool is_contested() const { return is_contested_; }

 private:
  Instant ConfirmedAt() const;
  bool Outranks(const Search::Answer& other) const;
  void WatchRivals(bool wants_side);
  bool MateAgrees() const;
  bool is_displaced() const;

  const Context context_;
  const Search& search_;
  Instant until_ = kLongAgo;
  AwakeTime lacked_at_ = context_.watch.awake();
  AwakeTime unused_since_ = context_.watch.awake();
  bool has_held_ = false;
  bool is_contested_ = false;
};

}  // namespace hitless::pair
