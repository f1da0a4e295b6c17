#include "preload/holds.h"

#include <csignal>

#include "preload/calls.h"

namespace hitless::exec {
namespace {

struct Holding {
  uint32_t thread : 31 = 0;  // zero while the entry is free
  uint32_t is_copy : 1 = 0;
  int descriptor = 0;
};

// Not on the threads' stacks, since a signal handler may jump out of a call.
std::array<std::atomic<Holding>, 1 << 14> holdings;
std::atomic<size_t> holdings_used;
thread_local std::atomic<Holding>* own_holding = nullptr;
thread_local size_t last_holding = 0;

void Release() {
  if (!own_holding) return;
  const Holding held = std::exchange(own_holding, nullptr)->exchange({});
  const int saved = errno;
  if (const std::optional<Handle> copy = held.is_copy ? Find(held.descriptor) : std::nullopt) Close(*copy);
  errno = saved;
}

// One that is taking a record still uses the old number. It may be this very thread, if we are in a signal handler.
void AwaitReader(SocketSlot& slot) {
  timespec until{};
  clock_gettime(CLOCK_MONOTONIC, &until);
  ++until.tv_sec;
  const int error = pthread_mutex_clocklock(&slot.reading, CLOCK_MONOTONIC, &until);
  if (error == EOWNERDEAD) pthread_mutex_consistent(&slot.reading);
  if (error == 0 || error == EOWNERDEAD) pthread_mutex_unlock(&slot.reading);
}

// The child has none of the other threads, so it must not keep their sockets open.
void ForgetAfterFork() {
  const int saved = errno;
  for (size_t i = 0; i < holdings_used; ++i) {
    const Holding held = holdings[i].exchange({});
    if (held.is_copy && Find(held.descriptor)) syscall(SYS_close, held.descriptor);
  }
  own_holding = nullptr;
  errno = saved;
}

[[gnu::constructor]] void WatchForks() { pthread_atfork(nullptr, nullptr, ForgetAfterFork); }

}  // namespace

Hold::Hold(const Handle& handle) {
  Release();
  const Holding ours{.thread = static_cast<uint32_t>(gettid()), .descriptor = handle.descriptor};
  for (size_t step = 0; step < holdings.size(); ++step) {
    const size_t index = (last_holding + step) % holdings.size();
    for (size_t used = holdings_used; used <= index && !holdings_used.compare_exchange_weak(used, index + 1);) {
    }
    if (Holding none; !holdings[index].compare_exchange_strong(none, ours)) continue;
    own_holding = &holdings[last_holding = index];
    return;
  }
}

Hold::~Hold() { Release(); }

int HeldCopy() {
  const Holding held = own_holding ? own_holding->load() : Holding{};
  return held.is_copy ? held.descriptor : -1;
}

void CopyForHolders(const Handle& handle) {
  Release();  // The number is about to be free for another socket.
  bool any = false;
  for (size_t i = 0; i < holdings_used; ++i) {
    Holding held = holdings[i];
    if (held.thread == 0 || held.descriptor != handle.descriptor) continue;
    if (tgkill(getpid(), held.thread, 0) != 0) continue;  // It has ended, or we are a child of vfork.
    const int copy = static_cast<int>(syscall(SYS_fcntl, handle.descriptor, F_DUPFD_CLOEXEC, handle.descriptor));
    if (copy < 0) break;
    NoteCopy(handle.descriptor, copy);
    if (!holdings[i].compare_exchange_strong(held, {held.thread, true, copy})) syscall(SYS_close, copy);
    any = true;
  }
  if (any) AwaitReader(handle.slot());
}

}  // namespace hitless::exec
