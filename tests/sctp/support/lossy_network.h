#pragma once

#include "support/scripted_peer.h"

namespace hitless::sctp::testing {

// Two pairs that talk to each other, one dialling, over a network that loses, duplicates and reorders.
class LossyNetwork {
 public:
  LossyNetwork(uint64_t seed, uint16_t associations);

  size_t Draw(size_t bound) { return generator_() % bound; }
  // One millisecond passes.
  void Step();
  // Sends a message of some size on some stream, if the association is open and has room.
  void SendSomething(Gateway& from, AssociationId id, size_t largest);

  std::array<std::unique_ptr<Gateway>, 2> ends;
  std::array<std::vector<Message>, 2> accepted;  // by sender
  size_t loss_percent = 0;

 private:
  std::mt19937_64 generator_;
  uint64_t step_ = 0;
  std::multimap<uint64_t, std::pair<Gateway*, SentPacket>> in_transit_;
};

}  // namespace hitless::sctp::testing
