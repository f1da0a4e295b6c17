#include "preload/calls.h"

namespace hitless::exec {
namespace {

thread_local std::atomic<pid_t>* work_entry = nullptr;  // After a fork it is still the parent's.

}  // namespace

void BeginWork() {
  const pid_t thread = gettid();
  if (work_entry && *work_entry == thread) return;
  auto& entries = TheCommons().at_work;
  for (size_t step = 0; step < entries.size(); ++step) {
    work_entry = &entries[(thread + step) % entries.size()];
    if (pid_t none = 0; work_entry->compare_exchange_strong(none, thread)) return;
  }
}

bool IsAtWork() { return work_entry != nullptr; }

void EndWork() {
  if (!work_entry) return;
  pid_t thread = gettid();
  std::exchange(work_entry, nullptr)->compare_exchange_strong(thread, 0);
}

}  // namespace hitless::exec
