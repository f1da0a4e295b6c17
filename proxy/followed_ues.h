#pragma once

#include <absl/container/btree_set.h>

#include "proxy/batch.h"
#include "replay/reset.h"

namespace hitless::proxy {

// Keeps in the table the UE connections of radio nodes that have ignored a Reset (see exec::Reset), one entry for each.
//
// A connection for which there is no room is known only until the next takeover, and is released after that.
class FollowedUes {
 public:
  // It is its own key.
  struct Entry {
    Association peer = 0;
    uint32_t reset = 0;  // its number
    Bytes nodes_id;

    friend auto operator<=>(const Entry&, const Entry&) = default;
    static void Fields(auto& self, auto&& visit) { visit(self.peer, self.reset, self.nodes_id); }
  };

  explicit FollowedUes(Batch& batch) : batch_(batch) {}

  // An entry is deleted unless a Reset claims it before the first step.
  void Load(Entry entry) { forgotten_.insert(std::move(entry)); }
  void Claim(Association peer, exec::Reset& reset);

  void Note(Association peer, exec::Reset& reset);  // its change, if it has one
  void Forget(Association peer);
  // Deletes as many forgotten entries as the batch has room for.
  void Step();

 private:
  Batch& batch_;
  absl::btree_set<Entry> followed_;
  absl::btree_set<Entry> forgotten_;
};

}  // namespace hitless::proxy
