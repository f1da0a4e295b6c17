#pragma once

#include <deque>

#include "proxy/batch.h"

namespace hitless::proxy {

// The backends' messages for a peer that is behind while its leg ends or it is moved. They wait in the table, and not
// in the mailbox, so that the old leg's end is dealt with and the replay's answers can be read. Otherwise its copies
// would not be listed, and the peer would be missing at its new backend, which would discard what others send it.
class Parked {
 public:
  struct Item {
    Association peer = 0;
    uint64_t place = 0;
    client::Message message;

    auto name() const { return EntryName{peer, place}; }
    static void Fields(auto& self, auto&& visit) {
      auto& message = self.message;
      visit(self.peer, self.place, message.name.lineage, message.name.local_tag, message.name.peer_tag,
            message.name.tsn, message.payload, message.stream, message.payload_protocol, message.unordered);
    }
  };

  Parked(Batch& batch, TableBudget& budget) : batch_(batch), budget_(budget) {}

  void Load(Item item);  // in any order
  void Push(Association peer, client::Message message);
  client::Message Pop();

  bool empty() const { return items_.empty(); }
  size_t bytes() const { return bytes_; }  // of the budget

 private:
  Batch& batch_;
  TableBudget& budget_;
  std::deque<Item> items_;
  size_t bytes_ = 0;
};

}  // namespace hitless::proxy
