#include "preload/epolls.h"

#include <algorithm>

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

}  // namespace

void NoteWatch(int epoll, int descriptor, epoll_data_t data) {
  if (!HasCommons()) return;
  const uint64_t tag = TagOf(epoll, data);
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
