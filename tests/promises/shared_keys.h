// The entries of the table by which table_order.h can tell what each worker knew, and when.
//
// Every commit writes its number under its tenure's key, and one in four also under a key that all workers write.
#pragma once
#include <hitless/hitless.h>

#include <vector>

#include "common.h"

struct SharedKey {
  uint64_t type;    // of the record: kCommitSeen or kWriteSeen
  uint64_t number;  // the tenure, or which of the contested keys
};
struct SharedValue {
  uint64_t tenure, commit;
};

inline void Pack(const hitless_entry& entry, std::vector<uint8_t>& changes) {
  const size_t size = hitless_pack_entry(nullptr, 0, &entry);
  changes.resize(changes.size() + size);
  hitless_pack_entry(&changes[changes.size() - size], size, &entry);
}

inline void WriteSharedKeys(const SharedValue& value, std::vector<uint8_t>& changes) {
  constexpr int kContestedKeys = 3;
  const SharedKey own{kCommitSeen, value.tenure};
  const SharedKey contested{kWriteSeen, static_cast<uint64_t>(lrand48() % kContestedKeys)};
  Pack({0, &own, sizeof own, &value, sizeof value}, changes);
  if (lrand48() % 4 == 0) Pack({0, &contested, sizeof contested, &value, sizeof value}, changes);
}

inline void LogSharedKey(const hitless_entry& entry, Log& log) {
  SharedKey key{};
  SharedValue value{};
  memcpy(&key, entry.key, sizeof key);
  memcpy(&value, entry.value, sizeof value);
  log.Add({.id = value.tenure,
           .aux = value.commit,
           .stream = static_cast<uint16_t>(key.number),
           .type = static_cast<uint8_t>(key.type)});
}
