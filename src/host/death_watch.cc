#include "host/death_watch.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>

#include "host/daemon/side_addresses.h"
#include "host/kernel/kernel.h"
#include "host/system/errors.h"
#include "host/system/process.h"

namespace hitless::host {

struct DeathWatch::Shared {
  struct Notice {
    std::array<uint8_t, 128> bytes;
    size_t size = 0;
  };

  pthread_mutex_t life;
  std::array<Notice, pair::kNetworks.size()> notices;  // One that was half written has a wrong signature.
};

absl::StatusOr<std::unique_ptr<DeathWatch>> DeathWatch::Start(const Config& config, std::function<void()> close_fence) {
  void* const page = mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (page == MAP_FAILED) return SystemError("map the death watch's memory");
  std::unique_ptr<DeathWatch> watch(new DeathWatch(config, std::move(close_fence), new (page) Shared));
  watch->watcher_ = fork();
  if (watch->watcher_ < 0) return SystemError("start the death watch");
  if (watch->watcher_ == 0) watch->Wait(config.realtime_priority);
  UnshareMemory();
  return watch;
}

DeathWatch::DeathWatch(const Config& config, std::function<void()> close_fence, Shared* shared)
    : close_fence_(std::move(close_fence)), kernel_parts_(KernelPartsOfSide(config)), shared_(shared) {
  for (const pair::Network network : pair::kNetworks) {
    ways_.emplace_back(SocketAddress(config.self().On(network), 0),
                       SocketAddress(config.mate().On(network), config.ports.link));
  }
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  HITLESS_ASSERT(pthread_mutex_init(&shared_->life, &attributes) == 0 && pthread_mutex_lock(&shared_->life) == 0);
  pthread_mutexattr_destroy(&attributes);
}

DeathWatch::~DeathWatch() {
  if (watcher_ > 0) {
    kill(watcher_, SIGKILL);
    TEMP_FAILURE_RETRY(waitpid(watcher_, nullptr, 0));
    Announce();
  }
  pthread_mutex_unlock(&shared_->life);
  munmap(shared_, sizeof(Shared));
}

void DeathWatch::SetNotice(pair::Network network, ByteView datagram) {
  Shared::Notice& notice = shared_->notices.at(Index(network));
  HITLESS_ASSERT(datagram.size() <= notice.bytes.size());
  std::copy(datagram.begin(), datagram.end(), notice.bytes.begin());
  notice.size = datagram.size();
}

// It holds no lock or socket that a successor needs, and a signal to the gateway's process group passes it by.
void DeathWatch::Wait(int priority) {
  close_range(0, ~0U, 0);
  setsid();
  prctl(PR_SET_NAME, "hitless-watch");
  SetRealtimePriority(pthread_self(), priority);
  if (pthread_mutex_lock(&shared_->life) == EOWNERDEAD) {
    Announce();
    // The next start tries again.
    for (const kernel::Config& part : kernel_parts_) kernel::Kernel::RemoveAddresses(part).IgnoreError();
  }
  _exit(0);
}

void DeathWatch::Announce() {
  close_fence_();
  for (const pair::Network network : pair::kNetworks) {
    const auto& [from, to] = ways_[Index(network)];
    const Shared::Notice& notice = shared_->notices[Index(network)];
    const absl::StatusOr<FileDescriptor> socket = BindSocket(from, SOCK_DGRAM);
    if (socket.ok() && notice.size > 0) sendto(socket->get(), notice.bytes.data(), notice.size, 0, to.raw(), to.size());
  }
}

}  // namespace hitless::host
