#pragma once

#include <cstdint>

// What a Go program and its agent say to each other; exec/go/hitless/calls.go is the other side. Programs keep that
// file for good, so nothing here may change its meaning.
//
// Both directions are a stream of frames: a header, the data and the ancillary data, in the machine's byte order. The
// arguments are those of Linux's calls. Replies come in any order.
namespace hitless::exec {

enum class Operation : uint32_t {
  kSocket,     // family, type; the reply's flags may have kWantsGoroutines
  kListen,     // backlog
  kAccept,     // flags; the reply has the peer's address
  kConnect,    // packed addresses; the result is the association
  kReceive,    // flags, room for data, room for ancillary data
  kSend,       // flags
  kSetOption,  // level, name
  kGetOption,  // level, name; the data goes both ways
  kShutdown,   // how
  kClose,
  kEnded,  // The data are goroutines that have ended. The reply comes once there are more to look for, and names them.
};

// The number of a goroutine, as a stack trace has it. It is the data of kAccept and kReceive, once the agent has asked.
using Goroutine = uint64_t;
constexpr int32_t kWantsGoroutines = 1;
constexpr uint32_t kMostGoroutinesInReply = 1024;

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
  int32_t result = 0;       // or a negative errno
  int32_t flags = 0;        // of a received message
  uint32_t has_socket = 0;  // The result is a new socket, of which a copy has been sent on the second connection.
};

}  // namespace hitless::exec
