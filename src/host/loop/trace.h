#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <atomic>
#include <chrono>
#include <cstring>
#include <string>
namespace hitless {
struct TraceEvent { int64_t begin, end, value; int32_t thread, kind; };
inline int64_t TraceNow() { return std::chrono::steady_clock::now().time_since_epoch().count(); }
inline void Trace(char kind, int64_t begin, int64_t value = 0) {
  constexpr size_t kMost = 1500000;
  static TraceEvent* const events = [] {
    int f = open(("/dev/shm/looptrace." + std::to_string(getpid())).c_str(), O_RDWR | O_CREAT, 0644);
    if (ftruncate(f, kMost * 32)) abort();
    return static_cast<TraceEvent*>(mmap(nullptr, kMost * 32, 3, MAP_SHARED | MAP_POPULATE, f, 0));
  }();
  static std::atomic<size_t> next = 0;
  thread_local const int tid = gettid() - getpid();
  thread_local size_t at = 0;
  if (at % 256 == 0) at = next.fetch_add(256);
  if (at < kMost) events[at++] = {begin, TraceNow(), value, tid, kind};
}
struct Span { char kind; int64_t value = 0; int64_t begin = TraceNow(); ~Span() { Trace(kind, begin, value); } };
}
