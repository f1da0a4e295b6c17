#pragma once

#include <gtest/gtest.h>

#include "host/system/socket.h"

namespace hitless::host {

inline void Enclose(const FileDescriptor& connection, const FileDescriptor& enclosed) {
  char byte = 1;
  iovec part{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr message{.msg_iov = &part, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  cmsghdr* const rights = CMSG_FIRSTHDR(&message);
  rights->cmsg_len = CMSG_LEN(sizeof(int));
  rights->cmsg_level = SOL_SOCKET;
  rights->cmsg_type = SCM_RIGHTS;
  *reinterpret_cast<int*>(CMSG_DATA(rights)) = enclosed.get();
  EXPECT_EQ(sendmsg(connection.get(), &message, MSG_NOSIGNAL), 1);
}

// Makes sockets whose last close waits, and gives them away.
class Lingering {
 public:
  static constexpr Duration kWait = 60s;

  Lingering() {
    const SocketAddress any(*IpAddress::Parse("127.0.0.1"), 0);
    socklen_t size = sizeof address_;
    EXPECT_EQ(bind(deaf_.get(), any.raw(), any.size()), 0);
    EXPECT_EQ(listen(deaf_.get(), SOMAXCONN), 0);
    EXPECT_EQ(getsockname(deaf_.get(), address_.raw(), &size), 0);
  }

  // It is wrapped, so that the long wait is never ours. The receiver meets it only if it is the last to hold the
  // wrapper.
  void SendOver(const FileDescriptor& connection) {
    int ends[2];
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends), 0);
    const FileDescriptor inner(ends[0]), outer(ends[1]);
    Enclose(inner, Stuck());
    Enclose(connection, outer);
  }

 private:
  FileDescriptor Stuck() {
    FileDescriptor stuck(socket(AF_INET, SOCK_STREAM, 0));
    EXPECT_EQ(connect(stuck.get(), address_.raw(), address_.size()), 0);
    for (const Bytes filling(kMiB); send(stuck.get(), filling.data(), filling.size(), MSG_DONTWAIT) > 0;) continue;
    const linger wait{1, static_cast<int>(kWait / 1s)};
    EXPECT_EQ(setsockopt(stuck.get(), SOL_SOCKET, SO_LINGER, &wait, sizeof wait), 0);
    return stuck;
  }

  FileDescriptor deaf_{socket(AF_INET, SOCK_STREAM, 0)};
  SocketAddress address_;
};

}  // namespace hitless::host
