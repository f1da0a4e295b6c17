#pragma once

#include <absl/container/btree_set.h>

#include "proxy/batch.h"

namespace hitless::proxy {

// Keeps in the table what a peer's new backend has begun since the move, where that must be told from what the former
// one has left: the UE connections of a radio node that ignores the Reset, or open Diameter requests. They are many and
// change often, so each is an entry of its own.
class MoveNotes {
 public:
  // It is its own key.
  struct Entry {
    Association peer = 0;
    uint32_t move = 0;  // its number among that peer's
    Bytes note;

    friend auto operator<=>(const Entry&, const Entry&) = default;
    static void Fields(auto& self, auto&& visit) { visit(self.peer, self.move, self.note); }
  };

  explicit MoveNotes(Batch& batch) : batch_(batch) {}

  // An entry is deleted unless it is claimed before the first step.
  void Load(Entry entry) { forgotten_.insert(std::move(entry)); }
  std::vector<Bytes> Claim(Association peer, uint32_t move);

  bool Put(Entry entry);  // Returns false if there is no room.
  void Delete(const Entry& entry);
  void Forget(Association peer);
  // Deletes as many forgotten entries as the batch has room for.
  void Step();

 private:
  Batch& batch_;
  absl::btree_set<Entry> kept_;
  absl::btree_set<Entry> forgotten_;
};

}  // namespace hitless::proxy
