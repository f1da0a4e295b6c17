#pragma once

#include <optional>

#include "base/codec.h"
#include "mailbox/names.h"

namespace hitless::mailbox {

// When the library may pass on the messages that lie behind a hole in a salvaged store. Another copy may fill the hole.
enum class Skipping : uint8_t {
  kNever,           // they are in a tail that a successor did not inherit
  kIfAlone,         // the mate may have a better copy: only once it has shown that it has none
  kUnlessBettered,  // nobody is known to have shared this state, so a silent mate is not waited for
};

// Where a salvaged mailbox may skip messages. What waited behind a hole in its stream follows the last genuine
// delivery.
struct Holes {
  // An incomplete journal lacks the oldest deliveries: those after the last commit, up to here. Zero if there are none.
  DeliveryNumber after;
  DeliveryNumber through;
  DeliveryNumber settled;      // every copy agrees up to here
  bool tail_may_skip = false;  // what follows is a primary's unreplicated work, and may contradict a successor
  Skipping skipping = Skipping::kNever;
  // The last delivery that the store remembered offering. An application that has had more had it from a history that
  // the store has forgotten, and whose numbers it may have used again.
  std::optional<DeliveryNumber> offered;
  // The mate went on without this store, and the deliveries up to here may have been committed there.
  std::optional<DeliveryNumber> spent;

  friend bool operator==(const Holes&, const Holes&) = default;
  static void Fields(auto& self, auto&& visit) {
    visit(self.after, self.through, self.settled, self.tail_may_skip, self.skipping, Appended(self.offered),
          Appended(self.spent));
  }
};

}  // namespace hitless::mailbox
