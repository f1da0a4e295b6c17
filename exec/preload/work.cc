// Tells the sidecar what it cannot see from outside: which threads are in the middle of a message, which messages the
// program says that it has finished, and whether a process ends in good order.
#include <sys/wait.h>

#include <csignal>
#include <cstdlib>

#include "preload/calls.h"

namespace hitless::exec {
namespace {

thread_local std::atomic<Work>* work_entry = nullptr;
thread_local pid_t working_thread = 0;
thread_local uint64_t last_read = 0;
std::atomic<pid_t> joined = 0;  // A child of vfork shares this with its parent.
std::atomic<pid_t> user_of_sockets = 0;
std::atomic<bool> has_closed = false;

std::span<std::atomic<Work>> EntriesUsed() { return std::span(TheCommons().at_work).first(TheCommons().at_work_used); }

void NoteExit(int status) {
  Report({ProcessNews::Kind::kEnds, getpid(), W_EXITCODE(status & UINT8_MAX, 0)});
  if (status == 0 && has_closed) Ask({}, {Call::kConfirmCloses});
  if (joined != getpid()) return;
  joined = 0;
  if (status == 0) EndWork();
  const auto is_ours = [](Work work) { return work.thread != 0 && tgkill(getpid(), work.thread, 0) == 0; };
  Ask({}, {Call::kExit, status == 0 && std::ranges::none_of(EntriesUsed(), is_ours)});
}

[[gnu::constructor]] void WatchProcesses() {
  const auto in_parent = [] {
    if (HasCommons()) ++TheCommons().forks;
  };
  const auto in_child = [] {
    work_entry = nullptr;
    joined = 0;
    has_closed = false;
  };
  pthread_atfork(nullptr, in_parent, in_child);
  on_exit([](int status, void*) { NoteExit(status); }, nullptr);
}

// It takes a step as a write does, so the commit that has it has the thread's earlier writes too.
void SayDone(uint64_t serial) {
  if (serial == 0 || !HasSidecar() || (HasCommons() && TheCommons().muted)) return;
  WriteOutbox::Cell* const cell = HasCommons() ? TheCommons().outbox.Claim() : nullptr;
  if (!cell) return void(Ask({}, {.call = Call::kDone, .argument = std::as_bytes(std::span(&serial, 1))}));
  cell->receipt = WriteOutbox::Receipt::kUnwanted;
  cell->header = {.step = ++TheCommons().steps, .done = serial};
  TheCommons().outbox.PostQuietly(*cell);
  ++TheCommons().steps;
}

}  // namespace

void Join() {
  if (joined != 0) return;
  user_of_sockets = joined = getpid();
  Ask({}, {.call = Call::kJoin, .is_news = true});
}

void NoteClose() { has_closed = true; }
void NoteUse() { user_of_sockets = getpid(); }
bool IsUserOrItsFork() { return user_of_sockets != 0; }
bool HasUsedSockets() { return user_of_sockets == getpid(); }

void BeginWork() {
  if (work_entry) return work_entry->store({working_thread});
  working_thread = ThreadId();
  Commons& commons = TheCommons();
  for (uint32_t index = 0; index < commons.at_work.size(); ++index) {
    if (commons.at_work[index].load().thread != 0) continue;
    std::atomic<uint32_t>& used = commons.at_work_used;
    for (uint32_t before = used; before <= index && !used.compare_exchange_weak(before, index + 1);) {
    }
    if (Work none; !commons.at_work[index].compare_exchange_strong(none, {working_thread})) continue;
    work_entry = &commons.at_work[index];
    return;
  }
}

bool IsAtWork() { return work_entry != nullptr; }

// The sidecar frees the entry of a thread that it cannot find, as in another PID namespace.
void EndWork() {
  std::atomic<Work>* const entry = PassWorkOn();
  if (Work work = entry ? entry->load() : Work{}; entry && work.thread == working_thread) {
    entry->compare_exchange_strong(work, {});
  }
}

std::atomic<Work>* PassWorkOn() { return std::exchange(work_entry, nullptr); }

void NoteRead(uint64_t serial) { last_read = serial; }

void ForgetWorkBeforeExec() {
  for (std::atomic<Work>& entry : EntriesUsed()) {
    if (Work work = entry; work.thread == getpid()) entry.compare_exchange_strong(work, {});
  }
}

}  // namespace hitless::exec

#pragma GCC visibility push(default)
extern "C" {

uint64_t hitless_last_read() { return hitless::exec::last_read; }

void hitless_done(uint64_t read) {
  const int saved = errno;
  hitless::exec::SayDone(read);
  errno = saved;
}

void _exit(int status) {
  hitless::exec::NoteExit(status);
  HITLESS_NEXT(_exit)(status);
  __builtin_unreachable();
}
void _Exit(int status) noexcept { _exit(status); }

}  // extern "C"
#pragma GCC visibility pop
