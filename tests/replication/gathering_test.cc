#include "replication/gathering.h"

#include <gtest/gtest.h>

#include <random>

namespace hitless::replication {
namespace {

constexpr Duration kSyncInterval = 2500us;

// Facts come at random for ten seconds, whatever has been sealed. Returns the batches of one second.
int BatchesOf(double facts_per_second, size_t size) {
  Gathering gathering(kSyncInterval);
  std::mt19937_64 dice(1);
  std::poisson_distribution<size_t> facts(facts_per_second / 20'000);
  int batches = 0;
  size_t open = 0;
  Instant opened_at;
  for (Instant now{}; now < Instant{} + 10s; now += 50us) {
    if (open == 0) opened_at = now;
    open += facts(dice) * size;
    if (gathering.SealAt(now, open) > now || open == 0) continue;
    EXPECT_LE(now - opened_at, kSyncInterval);
    ++batches;
    open = 0;
  }
  return batches / 10;
}

TEST(Gathering, SmallBatchesShareASync) { EXPECT_LE(BatchesOf(4000, 200), 440); }

TEST(Gathering, BatchThatFillsItsSyncDoesNotWait) { EXPECT_GT(BatchesOf(100'000, 300), 3000); }

TEST(Gathering, FirstBatchAfterAQuietSpellDoesNotWait) {
  Gathering gathering(kSyncInterval);
  for (const Instant now : {Instant{}, Instant{} + kSyncInterval}) EXPECT_EQ(gathering.SealAt(now, 100), now);
}

TEST(Gathering, SourceThatWaitsForEachBatchIsHardlySlowed) {
  Gathering gathering(kSyncInterval);
  int batches = 0;
  for (Instant now{}; now < Instant{} + 1s; now += 500us, ++batches) {
    const Instant due = gathering.SealAt(now, 100);
    if (due > now) now = gathering.SealAt(due, 100);
  }
  EXPECT_GT(batches, 1900);
}

}  // namespace
}  // namespace hitless::replication
