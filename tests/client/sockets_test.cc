#include "posix/sockets.h"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

namespace hitless::client {
namespace {

struct FixedRandom : Random {
  uint64_t Next() override { return 1; }
};

// The library's sockets and core, stepped by hand, and a listening socket in the gateway's place.
class LibrarySockets : public ::testing::Test {
 protected:
  void SetUp() override {
    const Options options{.application = "app", .endpoints = {path_}, .pair = "site"};
    std::string error;
    const Endpoint endpoint = Endpoint::Resolve(path_, error).value();
    ASSERT_EQ(bind(listener_.get(), reinterpret_cast<const sockaddr*>(&endpoint.address), endpoint.address_size), 0);
    ASSERT_EQ(listen(listener_.get(), 8), 0);
    sockets = Sockets::Open(options, error);
    ASSERT_TRUE(sockets) << error;
    core.emplace(options, *sockets, random_);
  }
  void TearDown() override { unlink(path_.c_str()); }

  Descriptor Accept() { return Descriptor(accept(listener_.get(), nullptr, nullptr)); }

  std::unique_ptr<Sockets> sockets;
  std::optional<Core> core;

 private:
  std::string path_ = ::testing::TempDir() + "hitless-sockets-" + std::to_string(getpid());
  Descriptor listener_{socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0)};
  FixedRandom random_;
};

TEST_F(LibrarySockets, HungUpStreamDoesNotHideThatItsSuccessorHasConnected) {
  const Instant now{1s};
  core->Flush(now);
  const Sockets::Streams held_by_a_writing_thread = sockets->streams();
  ASSERT_TRUE(Accept());
  sockets->HangUp(0);
  core->OnClosed(now, 0);

  const Instant later = now + kRedialSoon;
  core->Flush(later);
  const Descriptor successor = Accept();
  ASSERT_TRUE(successor);
  sockets->Wait(sockets->streams(), 1s);  // Both streams have an event, under one tag.
  sockets->Serve(later, *core);
  core->Flush(later);
  Sockets::Push(sockets->streams());

  std::array<uint8_t, frame::kMaxHelloSize> hello;
  EXPECT_GT(recv(successor.get(), hello.data(), hello.size(), MSG_DONTWAIT), 0);
}

}  // namespace
}  // namespace hitless::client
