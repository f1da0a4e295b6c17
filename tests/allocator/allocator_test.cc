#include "host/system/allocator.h"

#include <gtest/gtest.h>

#include <fstream>
#include <random>

#include "sctp/reassembly_queue.h"

namespace hitless::host {
namespace {

constexpr size_t kHeld = 128 * kMiB;

size_t Resident() {
  size_t mapped_pages = 0, resident_pages = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages;
  return resident_pages * static_cast<size_t>(getpagesize());
}

std::vector<Payload> Fill(size_t size) {
  const Bytes bytes(size);
  std::vector<Payload> payloads(kHeld / size);
  for (Payload& payload : payloads) payload = Payload(bytes);
  return payloads;
}

// Each test measures in a process of its own, whose heap has no past.
void InFreshProcess(bool (*holds)()) {
  EXPECT_EXIT((TuneAllocator(), _exit(!holds())), testing::ExitedWithCode(0), "");
}

TEST(Allocator, FreeingLeavesThePurgeToAnotherThread) {
  InFreshProcess([] {
    std::vector<Payload> payloads = Fill(8000);
    const size_t full = Resident();
    payloads.clear();
    return Resident() > full - kHeld / 10;
  });
}

TEST(Allocator, WhatOneSizeFreesServesAnotherAtOnce) {
  InFreshProcess([] {
    const size_t before = Resident();
    for (const size_t size : {250, 1444, 8000, 16'400, 100'000, 250}) {
      const std::vector<Payload> payloads = Fill(size);
      if (Resident() - before > kHeld * 3 / 2) return false;
    }
    return true;
  });
}

TEST(Allocator, AssemblingMessagesWhoseFragmentsCameMingledTakesNoMoreMemory) {
  InFreshProcess([] {
    constexpr uint64_t kFragments = 100;
    const Bytes fragment(1444);
    std::vector<sctp::ReassemblyQueue> queues(kHeld / fragment.size() / kFragments);
    for (uint64_t tsn = 1; tsn <= kFragments; ++tsn) {
      for (sctp::ReassemblyQueue& queue : queues) {
        queue.Hold({tsn}, {.payload = Payload(fragment), .beginning = tsn == 1, .ending = tsn == kFragments});
      }
    }
    const size_t before = Resident();
    std::shuffle(queues.begin(), queues.end(), std::mt19937());
    std::vector<sctp::Message> messages;
    for (sctp::ReassemblyQueue& queue : queues) messages.push_back(queue.Take({{1}, {kFragments}}));
    return Resident() < before + kHeld / 20;
  });
}

}  // namespace
}  // namespace hitless::host
