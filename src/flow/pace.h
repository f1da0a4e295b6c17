#pragma once

#include "base/bytes.h"
#include "base/time.h"

namespace hitless::flow {

// How much of a turn's time each source of input may take, in percent. Every source is served at least once.
struct TurnShares {
  // The lion's share. An application that is not read waits, but a packet that is not read is lost and resent.
  static constexpr int kPackets = 60;
  static constexpr int kLink = 60;  // It carries the packets that the standby relays.
  static constexpr int kRequests = 35;
  // These two are only read. FairQueue decides when they are answered.
  static constexpr int kInits = 40;
  static constexpr int kCookies = 40;
};

// What the node and its host do about the load, in the order in which they come to do it as the load grows.
struct Pace {
  enum class Requests { kAll, kOneReadInTurn, kOneReadNowAndThen };
  // An application that is held back must still show that it lives, and free the deliveries that it has consumed.
  static constexpr Duration kNowAndThen = 20ms;
  // Handshakes that are rationed get one read this often.
  static constexpr Duration kRationEvery = 4ms;

  Duration wait_for_company{};  // A packet in no hurry waits so long for another to the same peer.
  Duration gather{};            // The host takes packets and requests at most this often.
  bool uses_threads = true;     // Otherwise the loop does their work, since it alone can claim a core that others fill.
  bool offloads_receiving = false;  // Other threads read the peers' packets.
  bool heavy = false;               // The host batches what it can, though a light load would gain nothing by it.
  Duration linger{};                // An association's output waits so long, to share packets.
  Duration extra_sack_delay{};      // A routine SACK waits so much longer than usual, and does not linger.
  Duration extra_send_delay{};      // Sends that fill no packet wait so long for a SACK to leave with.
  Requests requests = Requests::kAll;
  size_t request_ration = SIZE_MAX;  // The most bytes in one of those reads now and then.
  bool congested = false;            // A peer that causes more than its share of work is held to it.
  bool defers_inits = false;         // They wait in the node, but for a few.
  bool runs_engine = true;           // Otherwise it makes no packets but those that answer others at once.
  bool rations_handshakes = false;
  bool processes_packets = true;  // Otherwise those that have been read wait in the node.
  bool takes_relays = true;       // Otherwise what the standby relays is dropped, as a full socket would drop it.
  bool reads_input = true;        // Otherwise packets and requests wait in the kernel.
};

}  // namespace hitless::flow
