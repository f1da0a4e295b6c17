// An association ends with a long send queue.

#include "site.h"

namespace hitless::mailbox::testing {
namespace {

void QueueSends(Replica& replica, AssociationId id, uint64_t count) {
  for (uint64_t number = 1; number <= count; ++number)
    replica.Record(sctp::SendQueued{id, {{number}, number, {Payload(AsBytes(std::to_string(number)))}}});
}

class BehindNotices : public Site {
 protected:
  static constexpr uint64_t kQueued = 10'000;

  BehindNotices() {
    for (const AssociationId id : stuck) QueueSends(*a().replica, id, kQueued);
    for (const AssociationId id : stuck) a().replica->Close(id);
  }
  const Mailbox& mailbox() { return *a().replica->mailboxes.Find("app"); }
  uint64_t FirstPlaceOf(AssociationId id) {
    for (const auto [number, delivery] : mailbox().deliveries().From({kUps + 1})) {
      if (delivery.association() == id) return number.value - kUps;
    }
    return 0;
  }

  static constexpr uint64_t kUps = 3;
  std::array<AssociationId, 2> stuck = {a().replica->Open("app", 2 * kMiB, "192.0.2.10"),
                                        a().replica->Open("app", 2 * kMiB, "192.0.2.11")};
  AssociationId healthy = a().replica->Open("app", 2 * kMiB, "192.0.2.12");
};

TEST_F(BehindNotices, OthersMessagesAndNewAssociationsOvertake) {
  a().replica->Arrive(healthy, "hello");
  const AssociationId newcomer = a().replica->Open("app", 2 * kMiB, "192.0.2.13");
  Run(100ms);
  EXPECT_EQ(FirstPlaceOf(healthy), 1U);
  EXPECT_EQ(FirstPlaceOf(newcomer), 2U);
  Replica follower;
  follower.Replay(a().replica->log);
  EXPECT_TRUE(follower.mailboxes == a().replica->mailboxes);
}

TEST_F(BehindNotices, NextAssociationOfTheSamePeerFollowsTheDown) {
  const AssociationId successor = a().replica->Open("app", 2 * kMiB, "192.0.2.11");
  a().replica->Arrive(successor, "again");
  a().replica->Arrive(healthy, "hello");
  Run(100ms);
  EXPECT_EQ(FirstPlaceOf(healthy), 1U);
  EXPECT_EQ(FirstPlaceOf(successor), 2 * (kQueued + 1) + 2);
}

TEST_F(BehindNotices, NoticesKeepHalfOfThePlaces) {
  const AssociationId other = a().replica->Open("app", 2 * kMiB, "192.0.2.13");
  for (int round = 0; round < 100; ++round, Run(10ms)) {
    for (const AssociationId id : {healthy, other}) a().replica->Arrive(id, "more");
  }
  EXPECT_LT(FirstPlaceOf(stuck[0]), 10U);
}

TEST(ReturnedQueue, IsOneRunThatListsEachSendInOrder) {
  Replica replica;
  replica.Record(sctp::Founded{.next_id = {100}});
  const AssociationId id = replica.Open();
  QueueSends(replica, id, 1000);
  replica.Record(sctp::HorizonMoved{id, replica.associations.table().Find(id)->outbound.position().horizon + 70});
  const size_t charge = replica.associations.outbound_bytes();
  replica.Close(id);
  const Mailbox& mailbox = *replica.mailboxes.Find("app");
  EXPECT_EQ(mailbox.failed_send_bytes(), charge);
  const std::vector<Stretch> ends = mailbox.deliveries().Pick({{DeliveryNumber{2}, DeliveryNumber{1001}}});
  EXPECT_EQ(ends.at(0).run, ends.at(1).run);
  for (uint64_t number = 1; number <= 1000; ++number) {
    const auto outcome = number <= 70 ? sctp::SendOutcome::kUnknown : sctp::SendOutcome::kNeverSent;
    const sctp::Send send{{number}, number, {Payload(AsBytes(std::to_string(number)))}};
    ASSERT_EQ(mailbox.at({number + 1}), Delivery(SendFailed{id, outcome, send}));
  }
}

// A WAL of version 2 may have such an end.
TEST(ReturnedQueue, CallsNothingNeverSentIfAnOlderWalMayUndoTheEnd) {
  Replica replica;
  replica.Record(sctp::Founded{.next_id = {100}});
  const AssociationId id = replica.Open();
  QueueSends(replica, id, 1);
  replica.Record(sctp::Closed{.id = id, .reason = sctp::CloseReason::kPeerAborted, .may_be_undone = true});
  EXPECT_EQ(replica.mailboxes.Find("app")->at({2}),
            Delivery(SendFailed{id, sctp::SendOutcome::kUnknown, {{1}, 1, {Payload(AsBytes("1"))}}}));
}

TEST(ReturnedQueue, TellsTheOldestSendWhoseNoticeIsNotConsumed) {
  Replica replica;
  replica.Record(sctp::Founded{.next_id = {100}});
  const AssociationId id = replica.Open();
  QueueSends(replica, id, 200);
  replica.Close(id);
  const Mailbox& mailbox = *replica.mailboxes.Find("app");
  const auto settled_through = [&] { return mailbox.BeforeFailedSendsOf(id, {500}).value; };
  replica.Record(Offered{"app", mailbox.position().last});
  EXPECT_EQ(settled_through(), 0U);
  replica.Record(Committed{"app", {101}, {}, {.set_aside = {{51}}}});
  EXPECT_EQ(settled_through(), 49U);
  replica.Record(Committed{"app", {101}, {}, {.released = {{51}}}});
  EXPECT_EQ(settled_through(), 100U);
  replica.Record(Committed{"app", mailbox.position().last});
  EXPECT_EQ(settled_through(), 500U);
  EXPECT_EQ(replica.associations.unread_bytes(), 0U);
}

// Against a plain list, with runs of every kind.
TEST(Overtaken, MovesJustTheDeliveriesThatItNames) {
  SeededRandom random(1);
  Replica replica;
  replica.Record(sctp::Founded{.next_id = {100}});
  const AssociationId talker = replica.Open();
  const Mailbox& mailbox = *replica.mailboxes.Find("app");
  std::vector<Delivery> model;
  for (int round = 0; round < 200; ++round) {
    const AssociationId id = replica.Open("app", 2 * kMiB, "192.0.2.11");
    QueueSends(replica, id, random.Next() % 100);
    replica.Close(id);
    for (uint64_t left = random.Next() % 100; left > 0; --left) replica.Arrive(talker, std::to_string(random.Next()));
    while (model.size() < mailbox.size()) model.push_back(mailbox.at({model.size() + 1}));

    Overtaken fact{"app", {random.Next() % model.size()}};
    const uint64_t one_in = 1 + random.Next() % 200;
    for (uint64_t number = fact.after.value + 1; number <= model.size(); ++number) {
      if (random.Next() % one_in != 0) continue;
      const auto at = [&](uint64_t index) { return model.begin() + static_cast<ptrdiff_t>(index); };
      std::rotate(at(fact.after.value + fact.by.size()), at(number - 1), at(number));
      fact.by.push_back({number});
    }
    if (!fact.by.empty()) replica.Record(fact);
    for (const auto [number, delivery] : mailbox.deliveries().From({})) ASSERT_EQ(delivery, model.at(number.value - 1));
  }
}

}  // namespace
}  // namespace hitless::mailbox::testing
