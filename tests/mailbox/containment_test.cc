// A bug that a request or a count of bytes meets ends no process, unless going on could reveal something wrong.
#include "site.h"

namespace hitless::mailbox::testing {
namespace {

class GatewaysBug : public Site {
 protected:
  GatewaysBug() { a().config.contains_faults = true; }

  AssociationId id = a().replica->Open();
};

TEST_F(GatewaysBug, CommitThatTheStoreRejectsFailsAloneAndTakesEffectOnceWhenRepeated) {
  Application& owner = StartOwner({.auto_commit = false});
  a().replica->Arrive(id, "one");
  Run();
  owner.Drain();
  a().replica->rejects_commits = true;
  ASSERT_EQ(owner.Commit({}, "after one"), client::Status::kOk);
  Run();
  EXPECT_THAT(a().alarms, ElementsAre("engine_fault"));
  EXPECT_EQ(a().replica->mailboxes.Find("app")->size(), 2);

  a().replica->rejects_commits = false;
  Run(2s);
  EXPECT_EQ(a().replica->mailboxes.Find("app")->size(), 0);
  EXPECT_EQ(Text(a().replica->mailboxes.PositionOf("app").checkpoint), "after one");
}

TEST_F(GatewaysBug, CommitWhoseSendsAreQueuedAlreadyEndsTheProcess) {
  Application& owner = StartOwner({.auto_commit = false});
  owner.Drain();
  a().replica->rejects_commits = true;
  ASSERT_EQ(owner.Commit({{id, "answer"}}, ""), client::Status::kOk);
  EXPECT_DEATH(Run(), "broken invariant");
}

TEST_F(GatewaysBug, UnreadBytesAreCountedAgainOnceTheyFallBelowZeroOrOutlastTheirMessages) {
  Replica& replica = *a().replica;
  replica.Arrive(id, "held");
  const sctp::Tcb& tcb = *replica.associations.table().Find(id);
  const auto counts = [&] {
    return std::tuple(replica.associations.unread_bytes(), tcb.unread.bytes, tcb.account->unread.bytes);
  };
  const auto right = counts();
  replica.associations.RefundUnread(id, kMiB);
  EXPECT_TRUE(replica.mailboxes.RecountIfWrong());
  EXPECT_EQ(counts(), right);

  replica.may_miscount = true;
  replica.associations.ChargeUnread(id, kMiB);
  Application& owner = StartOwner();
  owner.Drain();
  Run();
  EXPECT_TRUE(replica.mailboxes.RecountIfWrong());
  EXPECT_EQ(counts(), std::tuple(0U, 0U, 0U));
}

}  // namespace
}  // namespace hitless::mailbox::testing
