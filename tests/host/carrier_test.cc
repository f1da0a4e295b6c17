#include "host/streams/carrier.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

namespace hitless::host {
namespace {

// A TCP connection on the loopback, which the kernel gives up after a tenth of a second without progress.
class EndOfACarrier : public testing::Test {
 protected:
  void SetUp() override {
    const FileDescriptor door(socket(AF_INET, SOCK_STREAM, 0));
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    auto* const named = reinterpret_cast<sockaddr*>(&address);
    socklen_t size = sizeof address;
    ASSERT_TRUE(bind(door.get(), named, size) == 0 && listen(door.get(), 1) == 0);
    ASSERT_TRUE(getsockname(door.get(), named, &size) == 0 && connect(other_end->get(), named, size) == 0);
    FileDescriptor ours(accept4(door.get(), nullptr, nullptr, SOCK_NONBLOCK));
    const int patience_ms = 100;
    ASSERT_EQ(setsockopt(ours.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, &patience_ms, sizeof patience_ms), 0);
    carrier.emplace(std::move(ours));
  }

  bool AwaitEnd() {
    pollfd watched{carrier->descriptor(), POLLIN};
    return poll(&watched, 1, 20'000) == 1 && carrier->Receive(bytes).ended;
  }

  Bytes bytes = Bytes(kMiB);
  std::optional<FileDescriptor> other_end{std::in_place, socket(AF_INET, SOCK_STREAM, 0)};
  std::optional<SocketCarrier> carrier;
};

TEST_F(EndOfACarrier, ThatTheOtherEndHasClosedIsNoTimeout) {
  other_end.reset();
  ASSERT_TRUE(AwaitEnd());
  EXPECT_FALSE(carrier->has_timed_out());
}

TEST_F(EndOfACarrier, WhoseOtherEndIsPausedIsATimeout) {
  while (carrier->Send(bytes) > 0U) continue;
  ASSERT_TRUE(AwaitEnd());
  EXPECT_TRUE(carrier->has_timed_out());
}

}  // namespace
}  // namespace hitless::host
