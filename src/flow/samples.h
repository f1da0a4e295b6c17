#pragma once

#include "base/bytes.h"
#include "base/time.h"

// What the host and the node measure for the Policy.
namespace hitless::flow {

// What other programs leave a node of its cores. The node's own load plays no part in it: an overloaded primary keeps
// its role, because its mate would do no better.
enum class Processor : uint8_t {
  kBusy,     // or not known
  kFree,     // The cores have time to spare.
  kStarved,  // Other programs fill them, and have kept the node's threads waiting.
};

struct HostLoad {
  uint64_t packets_received = 0;  // so far
  uint64_t packets_sent = 0;
  size_t unsent_packets = 0;
  Duration packets_wait{};   // for the loop
  Duration requests_wait{};  // for the loop
  Duration link_wait{};      // of the mate's bytes for the loop, or of the link for its I/O thread
  Duration threads_wait{};   // for an I/O thread, to be read or to be sent
  Processor processor = Processor::kBusy;
  size_t wasted_memory = 0;  // by fragmentation
};

// What waits inside a primary.
struct WorkLoad {
  Duration queued_wait{};        // of packets that have been read
  Duration engine_wait{};        // of associations that have output
  Duration deliveries_wait{};    // to be offered to the applications
  Duration applications_wait{};  // of their requests, or of the messages that they leave unconsumed meanwhile
  uint64_t messages = 0;         // so far, from the peers
  uint64_t sends = 0;
};

// What waits to be committed.
struct CommitLoad {
  double link_fill = 0;        // as LinkGauge says, if new work yields to the mate
  bool packets_yield = false;  // to the mate as well, once the link is full
  size_t wal_bytes = 0;        // that no disk has
  Duration wal_wait{};         // of the oldest of them
  size_t gate_bytes = 0;
  bool wal_is_out_of_room = false;  // until its snapshot has ended
  bool sends_fill_wal = false;      // until the peers have acknowledged some
};

}  // namespace hitless::flow
