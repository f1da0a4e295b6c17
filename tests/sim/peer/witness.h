#pragma once

#include "check/letter.h"

namespace hitless::sim {

// An association as the peer knows it, from its first packet on. They are numbered from 1 across all peers.
using Conversation = size_t;

enum class Ending {
  kByChoice,  // the peer aborted or restarted, or its handshake got no answer
  kShutdown,
  kRefused,  // by an ABORT in answer to the handshake
  kAborted,
  kRestarted,
  kTimedOut,
};

// Told all that a peer experiences.
class Witness {
 public:
  virtual ~Witness() = default;
  virtual uint64_t FailedDials() const = 0;  // by the gateway, so far
  // `failed_dials` is as of the start of the handshake. Its COOKIE ECHO may wait in the gate until the dial has failed.
  virtual Conversation OnBegan(uint16_t peer_port, uint64_t failed_dials) = 0;
  virtual void OnEnded(Conversation conversation, Ending ending) = 0;
  virtual void OnAcknowledged(uint32_t letter) = 0;  // every fragment, cumulatively or in a gap block
  // It has taken the one chunk that may be sent into a full window, `waited` after the chunk before.
  virtual void OnProbeTaken(Conversation conversation, Duration waited) = 0;
  virtual void OnReachedPeer(Conversation conversation, const Arrival& arrival) = 0;
};

}  // namespace hitless::sim
