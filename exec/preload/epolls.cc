#include "preload/epolls.h"

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <string_view>

#include "preload/handles.h"

namespace hitless::exec {
namespace {

// A hash table without locks. An entry is the upper part of a watch's hash, with the descriptor plus one in the rest.
// Nothing says when a watch ends, so an entry stays until its data are given again, or its place is needed.
constexpr int kDescriptorBits = 21, kBucketBits = 16;
constexpr uint64_t kDescriptorMask = (uint64_t{1} << kDescriptorBits) - 1;
using Bucket = std::array<std::atomic<uint64_t>, 8>;
std::array<Bucket, 1 << kBucketBits> buckets;
std::array<std::atomic<uint64_t>, 1 << 20> latest_entry;  // of each descriptor

uint64_t TagOf(int epoll, epoll_data_t data) {
  uint64_t hash = data.u64 + static_cast<uint64_t>(epoll + 1) * 0x9e3779b97f4a7c15;
  for (const uint64_t factor : {0xbf58476d1ce4e5b9, 0x94d049bb133111eb}) hash = (hash ^ hash >> 31) * factor;
  return hash & ~kDescriptorMask;
}

Bucket& BucketOf(uint64_t tag) { return buckets[tag >> (64 - kBucketBits)]; }
bool HasTag(uint64_t entry, uint64_t tag) { return entry != 0 && (entry & ~kDescriptorMask) == tag; }
int DescriptorOf(uint64_t entry) { return static_cast<int>(entry & kDescriptorMask) - 1; }

bool Replace(Bucket& bucket, uint64_t entry, auto&& may_go) {
  for (std::atomic<uint64_t>& place : bucket) {
    if (uint64_t old = place; may_go(old) && place.compare_exchange_strong(old, entry)) return true;
  }
  return false;
}

// One socket of ours that an epoll watches for input. Only when that has left is the kernel asked for another.
struct alignas(8) Witness {
  static constexpr int kUnknown = 0, kNone = -1;

  static Witness Of(const Handle& handle) { return {handle.descriptor + 1, static_cast<uint32_t>(handle.cookie)}; }
  int descriptor() const { return number - 1; }
  bool IsThere() const {
    const std::optional<Handle> handle = Find(descriptor());
    return handle && static_cast<uint32_t>(handle->cookie) == cookie;
  }

  int number = kUnknown;  // or its descriptor, plus one
  uint32_t cookie = 0;
};
std::array<std::atomic<Witness>, 1 << 20> witnesses;  // of each epoll

bool HasWitnessEntry(int epoll) { return static_cast<size_t>(epoll) < witnesses.size(); }

// proc_pid_fdinfo(5): each watch has a line "tfd: DESCRIPTOR events: MASK ...".
std::optional<Handle> InputWatchedIn(const char* line) {
  constexpr std::string_view kDescriptor = "tfd:", kEvents = " events:";
  if (!std::string_view(line).starts_with(kDescriptor)) return std::nullopt;
  char* rest = nullptr;
  const auto descriptor = static_cast<int>(strtol(line + kDescriptor.size(), &rest, 10));
  const bool is_for_input =
      std::string_view(rest).starts_with(kEvents) && (strtoul(rest + kEvents.size(), nullptr, 16) & EPOLLIN) != 0;
  return is_for_input ? Find(descriptor) : std::nullopt;
}

[[gnu::noinline]] Witness SearchForWitness(int epoll) {
  std::array<char, 2048> text{};
  snprintf(text.data(), text.size(), "/proc/self/fdinfo/%d", epoll);
  const Owned file(syscall(SYS_openat, AT_FDCWD, text.data(), O_RDONLY | O_CLOEXEC));
  if (file.get() < 0) return {};
  for (off_t offset = 0;;) {
    const ssize_t size = pread(file.get(), text.data(), text.size() - 1, offset);
    text[std::max<ssize_t>(size, 0)] = 0;
    char* line = text.data();
    for (char* end = nullptr; (end = strchr(line, '\n')) != nullptr; line = end + 1) {
      *end = 0;
      if (const std::optional<Handle> handle = InputWatchedIn(line)) return Witness::Of(*handle);
    }
    if (line == text.data()) return {Witness::kNone};
    offset += line - text.data();
  }
}

}  // namespace

void ForgetEpoll(int descriptor) {
  if (HasWitnessEntry(descriptor) && witnesses[descriptor].load().number != Witness::kUnknown)
    witnesses[descriptor] = Witness{};
}

void NoteUnwatch(int epoll, int descriptor) {
  if (HasWitnessEntry(epoll) && witnesses[epoll].load().descriptor() == descriptor) ForgetEpoll(epoll);
}

bool WatchesOurInput(int epoll) {
  if (!HasWitnessEntry(epoll)) return false;
  Witness known = witnesses[epoll];
  if (known.number == Witness::kNone) return false;
  if (known.IsThere()) return true;
  const int saved = errno;
  const Witness found = SearchForWitness(epoll);
  errno = saved;
  witnesses[epoll].compare_exchange_strong(known, found);
  return found.descriptor() >= 0;
}

void NoteWatch(int epoll, int descriptor, const epoll_event& event) {
  if (!HasCommons()) return;
  if ((event.events & EPOLLIN) == 0) {
    NoteUnwatch(epoll, descriptor);
  } else if (TheCommons().needs_proof_of_rest && HasWitnessEntry(epoll) && witnesses[epoll].load().descriptor() < 0) {
    if (const std::optional<Handle> handle = Find(descriptor)) witnesses[epoll] = Witness::Of(*handle);
  }
  const uint64_t tag = TagOf(epoll, event.data);
  const uint64_t entry = tag | (descriptor + 1);
  const auto is_same_watch = [&](uint64_t old) { return HasTag(old, tag); };
  Bucket& bucket = BucketOf(tag);
  if (std::ranges::any_of(bucket, [&](uint64_t old) { return old == entry; })) return;
  Replace(bucket, 0, is_same_watch);
  if (!Find(descriptor)) return;
  latest_entry[descriptor] = entry;
  if (Replace(bucket, entry, [](uint64_t old) { return old == 0; })) return;
  Replace(bucket, entry, [](uint64_t old) { return old == 0 || latest_entry[DescriptorOf(old)] != old; });
}

int WatchedBy(int epoll, epoll_data_t data) {
  const uint64_t tag = TagOf(epoll, data);
  for (const uint64_t entry : BucketOf(tag)) {
    if (HasTag(entry, tag)) return DescriptorOf(entry);
  }
  return -1;
}

}  // namespace hitless::exec
