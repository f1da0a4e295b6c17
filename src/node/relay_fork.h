#pragma once

#include <absl/container/flat_hash_map.h>

#include "node/context.h"
#include "node/tail.h"

namespace hitless::node {

// A standby's work for each packet, which only reads the store and so needs no shards: any task takes any batch.
//
// After a rejoin, every peer that has had no timeout still writes to the standby's address. The tasks encode the relays
// of plain DATA and SACKs, and compare the tail with the log. All other packets are left to the loop.
class RelayFork {
 public:
  // What one task has made of some batches that follow one another.
  struct alignas(kCacheLine) Task {
    SharedBytes relays;  // as messages of the link
    size_t relayed = 0;
    std::vector<std::pair<std::shared_ptr<sctp::PeerAccount>, Duration>> debts;  // that are worth charging
  };
  using NeedsRelay = absl::FunctionRef<bool(const sctp::Datagram&)>;

  RelayFork(Context& context, const sctp::Store& store) : context_(context), store_(store) {}

  // Narrows each of `arrived` to the packets that it has taken, and sifts the first `due` batches of the tail.
  // The caller empties the tasks.
  std::span<Task> Run(std::span<Tail::Batch> arrived, NeedsRelay needs_relay, Tail& tail, size_t due);

 private:
  struct alignas(kCacheLine) Scratch {
    link::Message relays = link::Relays{};
    absl::flat_hash_map<std::shared_ptr<sctp::PeerAccount>, Duration> unpaid;
  };

  void Take(Tail::Batch& batch, NeedsRelay needs_relay, Task& task, Scratch& scratch) const;

  Context& context_;
  const sctp::Store& store_;
  std::vector<Task> tasks_{context_.config.shards};
  std::vector<Scratch> scratches_{context_.config.shards};
};

}  // namespace hitless::node
