#include "mailbox/snapshot.h"

#include "sctp/state/snapshot.h"
#include "site.h"

namespace hitless::mailbox::testing {
namespace {

// Leaves about half of what it passes, and releases a few of what was left before.
Committed CommitSome(const Mailbox& mailbox, const std::string& application, AssociationId id, Random& random) {
  const Position& position = mailbox.position();
  Committed commit{application, std::min(position.offered, position.committed + random.Next() % 16)};
  for (DeliveryNumber number = position.committed.next(); number <= commit.through; number = number.next()) {
    if (random.Next() % 2 == 0) commit.selection.set_aside.push_back(number);
  }
  for (const auto& [number, delivery] : mailbox.aside()) {
    if (random.Next() % 20 == 0) commit.selection.released.push_back(number);
  }
  static const Bytes kZeros(8000);
  commit.selection.checkpoints.push_back({id, ByteView(kZeros).first(random.Next() % 3 * 4000)});
  return commit;
}

void DoSomething(Replica& primary, Random& random, bool selective = false) {
  const std::string application = random.Next() % 2 == 0 ? "app" : "other";
  const Position position = primary.mailboxes.PositionOf(application);
  const auto id = primary.associations.NextAfter({primary.associations.next_id().value - 1 - random.Next() % 5});
  const uint64_t choice = random.Next() % 20;
  if (!id || choice == 0 || position.last == DeliveryNumber{}) {
    primary.Open(application);
  } else if (choice == 1) {
    primary.Close(*id);
  } else if (choice == 2) {
    primary.Record(Claimed{application, {random.Next() | 1}});
  } else if (choice == 3) {
    primary.Record(Returned{application, *id, {{1}, 2, {Payload(AsBytes("back"))}}});
  } else if (choice < 6) {
    primary.Record(Offered{application, std::min(position.last, position.offered + random.Next() % 8)});
  } else if (choice < 8) {
    primary.Record(
        Committed{application, std::min(position.offered, position.committed + random.Next() % 8), Bytes(3)});
  } else if (selective && choice < 11) {
    primary.Record(Offered{application, position.last});
    primary.Record(CommitSome(*primary.mailboxes.Find(application), application, *id, random));
  } else {
    primary.Arrive(*id, std::string(1 + random.Next() % 20'000, 'x'));
  }
}

TEST(Snapshot, FollowerEndsUpEqualWhateverHappensMeanwhile) {
  for (uint64_t seed = 1; seed <= 150; ++seed) {
    const bool selective = seed > 50;
    SeededRandom random(seed);
    Replica primary;
    primary.Record(sctp::Founded{.next_id = {100}});
    for (int i = 0; i < 300; ++i) DoSomething(primary, random, selective);

    Replica follower;
    Snapshot snapshot(primary.mailboxes, follower);
    for (sctp::Snapshot associations(primary.associations, follower); associations.StepControl();) {
    }
    while (snapshot.StepPayloads()) {
      primary.log.clear();
      for (int i = 0; i < 10; ++i) DoSomething(primary, random, selective);
      follower.Replay(primary.log);
    }
    ASSERT_FALSE(follower.mailboxes.lacks_deliveries());
    ASSERT_TRUE(follower.mailboxes == primary.mailboxes) << "seed " << seed;
    ASSERT_TRUE(follower.associations == primary.associations) << "seed " << seed;
  }
}

void OvertakeSome(Replica& primary, Random& random) {
  const Position position = primary.mailboxes.PositionOf("app");
  Overtaken fact{"app", position.offered + random.Next() % (position.last - position.offered + 1)};
  for (DeliveryNumber number = fact.after.next(); number <= position.last; number = number.next()) {
    if (random.Next() % 30 == 0) fact.by.push_back(number);
  }
  if (!fact.by.empty()) primary.Record(fact);
}

// A standby goes on with a snapshot for its own WAL while the primary reorders.
TEST(Snapshot, FollowerEndsUpEqualThoughDeliveriesOvertakeMeanwhile) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    SeededRandom random(seed);
    Replica primary;
    primary.Record(sctp::Founded{.next_id = {100}});
    for (int i = 0; i < 300; ++i) DoSomething(primary, random);

    Replica follower;
    Snapshot snapshot(primary.mailboxes, follower);
    for (sctp::Snapshot associations(primary.associations, follower); associations.StepControl();) {
    }
    while (snapshot.StepPayloads()) {
      primary.log.clear();
      OvertakeSome(primary, random);
      for (int i = 0; i < 3; ++i) DoSomething(primary, random, /*selective=*/seed > 50);
      follower.Replay(primary.log);
    }
    ASSERT_FALSE(follower.mailboxes.lacks_deliveries());
    ASSERT_TRUE(follower.mailboxes == primary.mailboxes) << "seed " << seed;
    ASSERT_TRUE(follower.associations == primary.associations) << "seed " << seed;
  }
}

TEST(Snapshot, ChangesNothingInAStoreThatHasItAll) {
  SeededRandom random(1);
  Replica primary;
  primary.Record(sctp::Founded{.next_id = {100}});
  for (int i = 0; i < 300; ++i) DoSomething(primary, random);

  Replica recovered;
  recovered.Replay(primary.log);
  for (Snapshot snapshot(primary.mailboxes, recovered); snapshot.StepPayloads();) {
  }
  EXPECT_TRUE(recovered.mailboxes == primary.mailboxes);
}

TEST(Snapshot, FactThatDoesNotFitIsRejected) {
  Replica replica;
  replica.Record(PositionRestated{"app", {.last = {5}}});
  EXPECT_FALSE(replica.mailboxes.Apply(Restated<Received>{"app", {4}}));
  EXPECT_FALSE(replica.mailboxes.Apply(Restated<Received>{"app", {6}}));
  EXPECT_FALSE(replica.mailboxes.Apply(Offered{"app", {6}}));
  EXPECT_FALSE(replica.mailboxes.Apply(Committed{"app", {1}}));
  EXPECT_FALSE(replica.mailboxes.Apply(Overtaken{"app", {1}, {{6}}}));
  EXPECT_FALSE(replica.mailboxes.Apply(Overtaken{"app", {1}, {{3}, {3}}}));
  EXPECT_FALSE(replica.mailboxes.Apply(Requested{"nobody", {1}}));
  EXPECT_FALSE(replica.mailboxes.Apply(PositionRestated{"other", {.committed = {1}}}));
  EXPECT_EQ(replica.mailboxes.Find("app")->size(), 0u);
}

}  // namespace
}  // namespace hitless::mailbox::testing
