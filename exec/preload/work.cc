// Tells the sidecar what it cannot see from outside: which threads are in the middle of a message, and whether a
// process that ends has finished its messages.
#include <csignal>
#include <cstdlib>

#include "preload/calls.h"

namespace hitless::exec {
namespace {

thread_local std::atomic<Work>* work_entry = nullptr;
thread_local pid_t working_thread = 0;
thread_local Turn turn;
std::atomic<pid_t> joined = 0;  // A child of vfork shares this with its parent.

std::span<std::atomic<Work>> EntriesUsed() { return std::span(TheCommons().at_work).first(TheCommons().at_work_used); }

void NoteExit(int status) {
  if (joined != getpid()) return;
  joined = 0;
  EndWork();
  const auto is_ours = [](Work work) { return work.thread != 0 && tgkill(getpid(), work.thread, 0) == 0; };
  Ask({}, {Call::kExit, status == 0 && std::ranges::none_of(EntriesUsed(), is_ours)});
}

[[gnu::constructor]] void WatchProcesses() {
  const auto in_parent = [] {
    if (HasCommons()) ++TheCommons().forks;
  };
  const auto in_child = [] {
    work_entry = nullptr;
    turn = {};
    joined = 0;
  };
  pthread_atfork(nullptr, in_parent, in_child);
  on_exit([](int status, void*) { NoteExit(status); }, nullptr);
}

}  // namespace

void Join() {
  if (joined != 0) return;
  joined = getpid();
  Ask({}, {.call = Call::kJoin, .is_news = true});
}

void BeginWork(uint32_t socket) {
  if (work_entry) return work_entry->store({working_thread, socket});
  working_thread = ThreadId();
  Commons& commons = TheCommons();
  for (uint32_t index = 0; index < commons.at_work.size(); ++index) {
    if (commons.at_work[index].load().thread != 0) continue;
    std::atomic<uint32_t>& used = commons.at_work_used;
    for (uint32_t before = used; before <= index && !used.compare_exchange_weak(before, index + 1);) {
    }
    if (Work none; !commons.at_work[index].compare_exchange_strong(none, {working_thread, socket})) continue;
    work_entry = &commons.at_work[index];
    return;
  }
}

bool IsAtWork() { return work_entry != nullptr; }

// The sidecar frees the entry of a thread that it cannot find, as in another PID namespace.
void EndWork() {
  PutBy(turn);
  std::atomic<Work>* const entry = PassWorkOn();
  if (Work work = entry ? entry->load() : Work{}; entry && work.thread == working_thread) {
    entry->compare_exchange_strong(work, {});
  }
}

std::atomic<Work>* PassWorkOn() { return std::exchange(work_entry, nullptr); }

void BeginTurn(const Inbound& message) {
  PutBy(turn);
  ++TheCommons().open_turns;
  turn = {message.serial, message.info.sinfo_assoc_id};
}

Turn CurrentTurn() { return {turn.serial, turn.association, TheCommons().open_turns - 1}; }

void EndTurn() {
  if (std::exchange(turn, {}).serial != 0) --TheCommons().open_turns;
}

void PutBy(Turn& unanswered) {
  const uint64_t serial = std::exchange(unanswered, {}).serial;
  if (serial == 0) return;
  std::atomic<uint64_t>& through = TheCommons().put_by_through;
  for (uint64_t before = through; before < serial && !through.compare_exchange_weak(before, serial);) {
  }
  --TheCommons().open_turns;
}

Turn SwapTurn(Turn other) { return std::exchange(turn, other); }

void ForgetWorkBeforeExec() {
  for (std::atomic<Work>& entry : EntriesUsed()) {
    if (Work work = entry; work.thread == getpid()) entry.compare_exchange_strong(work, {});
  }
}

}  // namespace hitless::exec

#pragma GCC visibility push(default)
extern "C" {

void _exit(int status) {
  hitless::exec::NoteExit(status);
  HITLESS_NEXT(_exit)(status);
  __builtin_unreachable();
}
void _Exit(int status) noexcept { _exit(status); }

}  // extern "C"
#pragma GCC visibility pop
