#include "sctp/state/facts.h"

namespace hitless::sctp {

Fact BeginLineage(Random& random) {
  Founded founded;
  random.Fill(founded.secret);
  // Ids stay under 2^53, so that an operator's JSON tools print them exactly.
  founded.next_id = {(random.Next() >> 12) + 1};
  return founded;
}

}  // namespace hitless::sctp
