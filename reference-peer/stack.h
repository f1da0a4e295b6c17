// What the peer needs of an SCTP stack: non-blocking one-to-many sockets (RFC 6458, 3).
#pragma once

#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "address.h"
#include "formats.h"
#include "options.h"

namespace hitless::peer {

using SocketNumber = uint32_t;  // Counts from 0, in the order of opening.

// The stack's name for one lifetime of an association.
struct Handle {
  SocketNumber socket = 0;
  uint32_t id = 0;
  auto operator<=>(const Handle&) const = default;
};

struct Event {
  Handle handle;
  Entry entry;     // As it is to be recorded, but for the association; the id of a failed send has only its low half.
  Address remote;  // Any one of the far end's addresses.
  Address path;    // For kPathChanged.
};

// A message, or a part of one.
struct Piece {
  Handle handle;
  std::span<const uint8_t> bytes;
  uint32_t protocol;
  uint16_t stream;
  bool unordered;
  bool last;
};

struct StackCounters {
  uint64_t timeouts = 0;
  uint64_t fast_retransmits = 0;
};

class Stack {
 public:
  class Listener {
   public:
    virtual void OnPiece(const Piece& piece) = 0;
    virtual void OnEvent(const Event& event) = 0;
    // One of the stack's own threads has made the calls above, and is about to go back to sleep.
    virtual void OnTurnEnded() = 0;

   protected:
    ~Listener() = default;
  };

  virtual ~Stack() = default;

  virtual void OpenSocket(std::span<const Address> local, bool listening) = 0;
  virtual void SetReading(SocketNumber socket, bool reading) = 0;

  // These return 0 or an errno.
  virtual int Dial(SocketNumber socket, std::span<const Address> remote, Handle& handle) = 0;
  virtual int Send(Handle handle, const Entry& message, const uint8_t* payload) = 0;
  virtual int Shutdown(Handle handle) = 0;
  virtual int Abort(Handle handle) = 0;
  virtual int SetBound(SocketNumber socket, const Address& local, bool bound) = 0;
  virtual int AskPrimary(Handle handle, const Address& local) = 0;

  virtual StackCounters Counters() = 0;

  // Call Read, which calls the listener, when the descriptor is readable. Call Sweep some dozen times a second.
  virtual int descriptor() const = 0;
  virtual void Read() = 0;
  virtual void Sweep() {}
};

// Whoever calls the stack or the listener holds `turn`.
std::unique_ptr<Stack> MakeUsrsctpStack(const Options& options, Stack::Listener& listener, std::mutex& turn);
std::unique_ptr<Stack> MakeLinuxStack(const Options& options, Stack::Listener& listener);

}  // namespace hitless::peer
