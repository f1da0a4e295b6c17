#pragma once

#include <absl/container/btree_map.h>

#include "core/convert.h"

namespace hitless::client {

Figures FiguresIn(const frame::Inspected& answer);

// The application's open questions about its associations, at most one for each. An answer is given out once.
class Inspections {
 public:
  // kTimedOut until the answer has come.
  Status Ask(AssociationId id, frame::Inspected& answer);
  void OnAnswer(const frame::Inspected& answer);
  void Forget(AssociationId id) { questions_.erase(id); }

  // For a new attachment, which has heard none of them.
  void Rewind();
  void Write(Bytes& output);

 private:
  absl::btree_map<AssociationId, std::optional<frame::Inspected>> questions_;
  std::vector<AssociationId> unwritten_;
};

}  // namespace hitless::client
