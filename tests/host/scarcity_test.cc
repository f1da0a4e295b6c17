// A system call that fails for want of room fails one request, and never the gateway.

#include <sys/resource.h>
#include <sys/syscall.h>

#include "host/arbiter/arbiter.h"
#include "host/spool/courier.h"
#include "loopback_pair.h"

namespace {

thread_local int watches_to_spare = -1;  // no limit

}  // namespace

// It takes the place of libc's in this whole program.
// NOLINTNEXTLINE(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
extern "C" int epoll_ctl(int set, int operation, int descriptor, epoll_event* event) noexcept {
  if (operation == EPOLL_CTL_ADD && watches_to_spare == 0) {
    errno = ENOSPC;
    return -1;
  }
  if (operation == EPOLL_CTL_ADD && watches_to_spare > 0) --watches_to_spare;
  return static_cast<int>(syscall(SYS_epoll_ctl, set, operation, descriptor, event));
}

namespace hitless::host {
namespace {

// While it lives, the process can open only so many more descriptors.
class FewDescriptors {
 public:
  explicit FewDescriptors(size_t left) {
    // UndefinedBehaviorSanitizer needs a pipe for its first look at each type, and calls the object invalid without.
    const std::system_error sample(EMFILE, std::generic_category());
    EXPECT_EQ(sample.what(), sample.code().message());
    getrlimit(RLIMIT_NOFILE, &before_);
    const rlimit low{256, before_.rlim_max};
    setrlimit(RLIMIT_NOFILE, &low);
    for (int each = 0; (each = dup(STDERR_FILENO)) >= 0;) taken_.emplace_back(each);
    taken_.resize(taken_.size() - left);
  }
  FewDescriptors(const FewDescriptors&) = delete;
  ~FewDescriptors() { setrlimit(RLIMIT_NOFILE, &before_); }

 private:
  rlimit before_{};
  std::vector<FileDescriptor> taken_;
};

using Scarcity = LoopbackPair;

TEST_F(Scarcity, WatchThatTheKernelRefusesIsServedOnceThereIsRoom) {
  for (const int room : {0, 1}) {
    EventLoop loop;
    const FileDescriptor ready(eventfd(1, 0));
    int calls = 0;
    watches_to_spare = room;
    std::make_unique<Watch>(loop, ready.get(), Urgency::kControl, [] { FAIL(); }).reset();
    Watch watch(loop, ready.get(), Urgency::kControl, [&] { ++calls; });
    watch.WantWritable(true);
    EXPECT_FALSE(loop.Wait(kNever, Urgency::kControl));
    watches_to_spare = -1;
    EXPECT_TRUE(loop.Wait(kNever, Urgency::kControl));
    loop.Dispatch();
    EXPECT_EQ(calls, 1);
  }
}

TEST_F(Scarcity, ReloadThatCannotStartItsArbitersClientFailsAlone) {
  const FewDescriptors one(1);
  EXPECT_FALSE(arbiter::Connect({.pair = "test", .endpoints = {"127.0.0.1:9"}, .keys = {Bytes(32)}}).ok());
}

TEST_F(Scarcity, CallAboutSpoolsThatCannotStartGetsNoAnswer) {
  RecordingLog log;
  int replies = 0;
  Courier courier(log, [&](const spool::Reply&) { ++replies; });
  const FewDescriptors none(0);
  courier.Call({});
  EXPECT_EQ(replies, 1);
}

}  // namespace
}  // namespace hitless::host
