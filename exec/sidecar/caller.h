#pragma once

#include "sidecar/addresses.h"
#include "sidecar/system.h"

namespace hitless::exec {

// A thread of the program that has made a request, and waits for the reply. To drop it is to reply ENETDOWN.
class Caller {
 public:
  explicit Caller(Descriptor connection) : connection_(std::move(connection)) {}

  void Give(Reply reply, ByteView bytes = {}, int descriptor = -1) { GiveAndKeep(reply, bytes, descriptor); }
  // Returns the connection.
  Descriptor GiveAndKeep(Reply reply, ByteView bytes = {}, int descriptor = -1) {
    iovec pieces[] = {{&reply, sizeof reply}, {const_cast<uint8_t*>(bytes.data()), bytes.size()}};
    msghdr message{.msg_iov = pieces, .msg_iovlen = 2};
    Enclosure enclosure;
    enclosure.Enclose(message, descriptor);
    sendmsg(connection_.get(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
    return std::exchange(connection_, {});
  }
  void Finish(int error = 0) { Give({.error = error}); }

 private:
  Descriptor connection_;
};

struct Visit {
  Request request;
  Bytes argument;
  Descriptor programs_end;  // of the connection, if that is to become a socket
  Descriptor enclosure;
  Caller caller;
  pid_t process = 0;
};

}  // namespace hitless::exec
