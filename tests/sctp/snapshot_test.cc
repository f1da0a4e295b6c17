#include "sctp/state/snapshot.h"
#include "base/codec.h"
#include "support/engine_test.h"
#include "support/lossy_network.h"

namespace hitless::sctp::testing {
namespace {

// Busy associations that open, close, and hold chunks and sends, with a follower that joins in the middle.
class Snapshots : public ::testing::TestWithParam<uint64_t> {
 protected:
  Snapshots() {
    network.loss_percent = 10;
    for (size_t step = 100 + network.Draw(200); step > 0; --step) Step();
  }

  void Step() {
    for (const auto& end : network.ends) {
      for (auto id = end->store().NextAfter({}); id; id = end->store().NextAfter(*id)) {
        if (network.Draw(4) == 0) network.SendSomething(*end, *id, 30'000);
        if (network.Draw(600) == 0) end->engine().Shutdown(*id);
        if (network.Draw(600) == 0) end->engine().Abort(*id);
      }
    }
    network.Step();
  }

  // Returns whether the snapshot was finished within `steps`.
  bool Follow(Replica& follower, size_t steps) {
    Snapshot snapshot(primary.store(), follower);
    primary.before_fact = [&](const Fact& fact) {
      snapshot.Before(fact);
      follower.Record(fact);
    };
    primary.is_awaited_by_snapshot = [&](const Tcb& tcb) {
      Snapshot::Part part;
      const bool is_ready = snapshot.Prepare(tcb, part, follower);
      snapshot.Join(part);
      return !is_ready;
    };
    bool finished = false;
    for (; steps > 0 && !finished; --steps) {
      Step();
      finished = network.Draw(4) == 0 && !snapshot.StepControl() && !snapshot.StepPayloads();
    }
    primary.before_fact = nullptr;
    primary.is_awaited_by_snapshot = [](const Tcb&) { return false; };
    return finished;
  }

  LossyNetwork network{GetParam(), 12};
  Gateway& primary = *network.ends[GetParam() % 2];
  Replica follower;
};
INSTANTIATE_TEST_SUITE_P(, Snapshots, ::testing::Range<uint64_t>(0, 20));

TEST_P(Snapshots, FollowerEndsEqualAndHasToldItsUserTheSame) {
  const Inbox before = primary.inbox();
  ASSERT_TRUE(Follow(follower, 10'000));
  EXPECT_TRUE(follower.store == primary.store());
  const Inbox& after = primary.inbox();
  const auto news = [](const auto& all, const auto& old) { return std::vector(all.begin() + old.size(), all.end()); };
  EXPECT_TRUE(follower.inbox.messages == news(after.messages, before.messages));
  EXPECT_TRUE(follower.inbox.failed_sends == news(after.failed_sends, before.failed_sends));
  EXPECT_TRUE(follower.inbox.ups == news(after.ups, before.ups));
  EXPECT_TRUE(follower.inbox.downs == news(after.downs, before.downs));
}

TEST_P(Snapshots, SecondSnapshotChangesNothing) {
  ASSERT_TRUE(Follow(follower, 10'000));
  ASSERT_TRUE(Follow(follower, 10'000));
  EXPECT_TRUE(follower.store == primary.store());
}

TEST_P(Snapshots, OneThatIsCutOffIsStillAValidStore) {
  Follow(follower, network.Draw(80));
  follower.inbox.downs.clear();
  follower.inbox.failed_sends.clear();
  const size_t up = follower.store.associations();
  while (const Tcb* tcb = follower.store.table().After({})) {
    RecordClose(*tcb, follower, CloseReason::kGatewayFailed, /*in_doubt=*/true);
  }
  EXPECT_EQ(follower.inbox.downs.size(), up);
  for (const Inbox::Down& down : follower.inbox.downs) EXPECT_TRUE(down.inbound_may_be_missing);
  for (const auto& [send, outcome] : follower.inbox.failed_sends) EXPECT_EQ(outcome, SendOutcome::kUnknown);
  EXPECT_EQ(follower.store.inbound_bytes() + follower.store.outbound_bytes(), 0u);
}

TEST_P(Snapshots, CorruptFactsAreRefusedWithoutAnyChange) {
  ASSERT_TRUE(Follow(follower, 10'000));
  primary.is_awaited_by_snapshot = [](const Tcb&) { return true; };  // It must see each fact before the store does.
  bool diverged = false;
  primary.before_fact = [&](const Fact& fact) {
    if (diverged) return;
    Bytes encoded;
    AppendRecord(encoded, fact);
    encoded[5 + network.Draw(std::min<size_t>(encoded.size() - 5, 16))] ^= 0x80;
    ByteView rest = encoded;
    const auto corrupt = DecodeRecord<Fact>(*TakeRecord(rest));
    diverged = corrupt && follower.store.Apply(*corrupt);
    if (diverged) return;
    EXPECT_TRUE(follower.store == primary.store());
    follower.Record(fact);
  };
  for (int step = 0; step < 50; ++step) Step();
  primary.before_fact = nullptr;
}

}  // namespace
}  // namespace hitless::sctp::testing
