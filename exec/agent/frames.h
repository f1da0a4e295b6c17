#pragma once

#include <cstdint>

// What a Go program and its agent say to each other; exec/go/hitless/calls.go is the other side. Programs keep that
// file for good, so nothing here may change its meaning.
//
// Both directions are a stream of frames: a header, the data and the ancillary data, in the machine's byte order. The
// arguments are those of Linux's calls. Replies come in any order.
//
// The *direct* calls never wait. They go one at a time over a second connection, with a frame in each record, and the
// reply encloses any new socket.
namespace hitless::exec {

enum class Operation : uint32_t {
  kSocket,     // family, type; direct
  kListen,     // backlog
  kAccept,     // flags; direct, and the reply has the peer's address
  kConnect,    // packed addresses; the result is the association
  kReceive,    // flags, room for data, room for ancillary data
  kSend,       // flags
  kSetOption,  // level, name; direct
  kGetOption,  // level, name; direct, and the data goes both ways
  kShutdown,   // how
  kClose,
  kAwaitArrival,  // after an accept has failed with EAGAIN
};

struct RequestHeader {
  uint32_t data_size = 0;
  uint32_t ancillary_size = 0;
  uint32_t number = 0;  // for the reply
  Operation operation = Operation::kSocket;
  int32_t socket = 0;  // the agent's descriptor
  int32_t arguments[3] = {};
};

struct ReplyHeader {
  uint32_t data_size = 0;
  uint32_t ancillary_size = 0;
  uint32_t number = 0;
  int32_t result = 0;  // or a negative errno
  int32_t flags = 0;   // of a received message
};

}  // namespace hitless::exec
