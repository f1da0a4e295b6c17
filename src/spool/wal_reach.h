#pragma once

#include "base/names.h"

namespace hitless::spool {

// How far the primary of an epoch had a WAL on its disk.
struct WalReach {
  Epoch epoch;
  uint64_t wal = 0;
  uint64_t position = 0;

  static void Fields(auto& self, auto&& visit) { visit(self.epoch, self.wal, self.position); }
};

}  // namespace hitless::spool
