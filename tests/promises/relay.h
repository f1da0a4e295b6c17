// What a worker of app.cc does with the table, and how it checks its copy.
//
// A commit gives each association that it names a new stamp. It writes that three times: as the checkpoint, as the key
// of an entry that only the association's worker sees, and as the key of one that all see. It deletes the former two
// keys first. So a copy never has two stamps of one association, and a successor's agree with the checkpoints.
#pragma once
#include <hitless/hitless.h>

#include <algorithm>
#include <map>
#include <vector>

#include "common.h"
#include "shared_keys.h"

struct Stamp {
  uint64_t association, tenure, commit;
  bool operator==(const Stamp&) const = default;
};

class Relay {
 public:
  struct Target {
    uint64_t id;
    uint32_t conn;
  };

  explicit Relay(Log& log) : log_(log) {}

  void Clear() { copy_.clear(); }

  void Apply(hitless_entries entries) {
    for (hitless_entry entry{}; hitless_take_entry(&entries, &entry) != 0;) {
      if (entry.key_size == sizeof(SharedKey)) {
        LogSharedKey(entry, log_);
        continue;
      }
      Row row{};
      memcpy(&row.stamp, entry.key, std::min(entry.key_size, sizeof row.stamp));
      const Name name{entry.association, row.stamp.association};
      if (entry.value != nullptr) {
        memcpy(&row.conn, entry.value, std::min(entry.value_size, sizeof row.conn));
        if (!copy_.insert_or_assign(name, row).second) Complain(row);
      } else if (const auto known = copy_.find(name); known != copy_.end() && known->second.stamp == row.stamp) {
        copy_.erase(known);
      }
    }
  }

  // A tenure of zero means that the association has no checkpoint.
  void Expect(const Stamp& stamp, uint32_t conn) {
    for (const Name& name : NamesOf(stamp.association)) {
      const auto known = copy_.find(name);
      if (known == copy_.end() ? stamp.tenure != 0 : known->second.stamp != stamp) Complain({stamp, conn});
    }
  }

  // An association that is no longer up only loses its entries.
  void Restamp(const Stamp& stamp, uint32_t conn, bool is_up, std::vector<uint8_t>& changes) const {
    for (const Name& name : NamesOf(stamp.association)) {
      if (const auto known = copy_.find(name); known != copy_.end())
        Pack({name.first, &known->second.stamp, sizeof stamp, nullptr, 0}, changes);
      if (is_up) Pack({name.first, &stamp, sizeof stamp, &conn, sizeof conn}, changes);
    }
  }

  // The associations of all workers.
  std::vector<Target> Targets() const {
    std::vector<Target> targets;
    for (const auto& [name, row] : copy_) {
      if (name.first == 0) targets.push_back({name.second, row.conn});
    }
    return targets;
  }

 private:
  using Name = std::pair<uint64_t, uint64_t>;  // the entry's association, and the stamp's
  struct Row {
    Stamp stamp;
    uint32_t conn;
  };

  static std::vector<Name> NamesOf(uint64_t id) { return {{0, id}, {id, id}}; }
  void Complain(const Row& row) {
    log_.Add({.id = row.stamp.tenure, .aux = row.stamp.commit, .conn = row.conn, .type = kTableWrong});
  }

  Log& log_;
  std::map<Name, Row> copy_;
};
