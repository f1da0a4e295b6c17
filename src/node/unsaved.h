#pragma once

#include <deque>
#include <optional>

#include "node/unreplicated.h"

namespace hitless::node {

// What a standby has applied, and its primary's WAL may lack.
//
// A primary that never says how far its WAL is synced, as c223497 does not, is taken at its worst: it stops reading
// input when 8 MiB wait for the disk.
class Unsaved {
 public:
  void Add(replication::Position position, ByteView facts);
  void OnSaved(replication::Position position);
  std::optional<Unreplicated> All() const;

 private:
  static constexpr size_t kMostUnsynced = 12 * kMiB;  // with the turn that passes that limit

  struct Batches {
    replication::Position last;
    size_t bytes = 0;
    Unreplicated messages;
  };

  std::optional<replication::Position> saved_;
  std::deque<Batches> batches_;  // one batch each, once the primary has spoken
};

}  // namespace hitless::node
