#include "host/system/allocator.h"

#include <gtest/gtest.h>
#include <jemalloc/jemalloc.h>
#include <malloc.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <fstream>
#include <random>

#include "base/overloaded.h"
#include "mailbox/delivery.h"
#include "sctp/state/reassembly_queue.h"
#include "sctp/state/send_queue.h"

// These take the place of the C library's, to count what each thread gives back to the kernel.
static thread_local size_t given_back = 0;

extern "C" int madvise(void* address, size_t size, int advice) {
  if (advice == MADV_DONTNEED || advice == MADV_FREE) given_back += size;
  return static_cast<int>(syscall(SYS_madvise, address, size, advice));
}

extern "C" int munmap(void* address, size_t size) {
  given_back += size;
  return static_cast<int>(syscall(SYS_munmap, address, size));
}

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

// What is resident would not tell: the other thread may purge at any moment.
TEST(Allocator, FreeingLeavesThePurgeToAnotherThread) {
  InFreshProcess([] {
    std::vector<Payload> payloads = Fill(8000);
    const size_t before = given_back;
    payloads.clear();
    bool in_background = false;
    size_t size = sizeof in_background;
    mallctl("background_thread", &in_background, &size, nullptr, 0);
    return given_back == before && in_background;
  });
}

TEST(Allocator, APurgeByTheTestsOwnThreadIsCounted) {
  InFreshProcess([] {
    bool in_background = false;
    mallctl("background_thread", nullptr, nullptr, &in_background, sizeof in_background);
    Fill(8000);
    mallctl("arena.0.purge", nullptr, nullptr, nullptr, 0);
    return given_back > kHeld / 2;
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

// The gateway takes payloads until they and the waste make up its limit.
TEST(Allocator, MemoryThatAFewPayloadsPinCountsTowardsTheLimit) {
  InFreshProcess([] {
    const size_t before = Resident();
    std::vector<Payload> small = Fill(250);
    for (size_t index = 0; index < small.size(); ++index) {
      if (index % 32 != 0) small[index] = Payload();
    }
    std::vector<Payload> large;
    const Bytes bytes(1444);
    for (size_t held = kHeld / 32; held + WastedMemory() < kHeld; held += 1000 * sctp::Charge(bytes.size())) {
      for (int count = 0; count < 1000; ++count) large.emplace_back(bytes);
    }
    return Resident() - before <= kHeld * 3 / 2;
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

// Sizes just past a power of two are those that the allocator rounds up the most.
TEST(Allocator, LargeMessagesOfAwkwardSizesTakeLittleMoreThanTheirCharge) {
  const auto allocated = [](const Payload& payload) {
    constexpr size_t kHeader = 8;
    size_t bytes = 0;
    for (const Payload& piece : payload.pieces()) {
      bytes += malloc_usable_size(const_cast<uint8_t*>(piece.view().data()) - kHeader);
    }
    return bytes;
  };
  for (size_t size = 2048; size <= kMiB; size *= 2) {
    const sctp::Message message{Payload(Bytes(size))};
    sctp::SendQueue queue({.next_ssn = sctp::SsnByStream(1)}, /*fragment_size=*/1444);
    ASSERT_TRUE(queue.Push({.message = message}));
    EXPECT_LT(allocated(queue.sends().front().send.message.payload), 1.1 * sctp::Charge(size));
    mailbox::Delivery(mailbox::Received{{}, message})
        .Visit(Overloaded{[&](const mailbox::Received& kept) {
                            EXPECT_LT(allocated(kept.message.payload), 1.1 * sctp::Charge(size));
                          },
                          [](const auto&) { FAIL(); }});
  }
}

}  // namespace
}  // namespace hitless::host
