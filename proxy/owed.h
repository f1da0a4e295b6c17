#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "proxy/batch.h"
#include "proxy/clock.h"

namespace hitless::proxy {

// One peer's messages that are consumed, and that a backend may yet have to be given: requests that await their
// answers, and what came back from a backend that died before it was sent. The table has each.
class Owed {
 public:
  struct Item {
    Association peer = 0;
    client::Message message;
    std::string key;      // that its receipt will have, if one can come
    Association leg = 0;  // on which it was last given
    uint8_t times = 0;    // that a backend may have had it
    bool may_repeat = false;
    std::optional<Second> since;  // Version 3.0.0 has not stored it.

    auto name() const { return EntryName{peer, message.name.tsn}; }
    static void Fields(auto& self, auto&& visit) {
      auto& message = self.message;
      visit(self.peer, message.name.tsn, message.payload, message.stream, message.payload_protocol, message.unordered,
            self.key, self.leg, self.times, self.may_repeat, Appended(self.since));
    }
  };

  Owed(Batch& batch, TableBudget& budget) : batch_(batch), budget_(budget) {}

  void Load(Item item);
  void Put(Item item);  // It must not be there.
  Item Take(uint64_t tsn);
  void OnReceipt(const std::string& key);

  bool empty() const { return items_.empty(); }
  size_t size() const { return items_.size(); }
  size_t bytes() const { return bytes_; }  // of the budget
  bool contains(uint64_t tsn) const { return items_.contains(tsn); }
  // The first by the peer's order, from that TSN on.
  const Item* From(uint64_t tsn) const;

 private:
  Batch& batch_;
  TableBudget& budget_;
  size_t bytes_ = 0;
  absl::btree_map<uint64_t, Item> items_;  // by TSN
  absl::btree_set<std::pair<std::string, uint64_t>> by_key_;
};

}  // namespace hitless::proxy
