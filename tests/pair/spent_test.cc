#include "pair/spent.h"

#include <gtest/gtest.h>

#include "pair/joining_rules.h"
#include "pair_fixture.h"

namespace hitless::pair {
namespace {

constexpr Lineage kLineage{.realm = 7, .first_epoch = {1}};
constexpr MailboxKey kKey{42};
constexpr uint64_t kLeastStep = 1024;

class LonePrimary : public testing::Test {
 protected:
  void RunAhead() { spent_.RunAhead(kLineage, Side::kA, {&mailbox_, 1}, kLeastStep); }
  bool IsCovered() const { return spent_.Covers(kLineage, Side::kA, {&mailbox_, 1}, {}); }
  uint64_t through() const { return spent_.Find(kLineage)->SpentThrough(kKey); }

  Spent spent_;
  MailboxProgress mailbox_{kKey, 5000, 5010};
};

TEST_F(LonePrimary, GivesUpASmallBacklogInOneSwap) {
  EXPECT_FALSE(IsCovered());
  RunAhead();
  mailbox_.committed = mailbox_.last = 1'000'000'000;
  EXPECT_TRUE(IsCovered());
}

TEST_F(LonePrimary, GivesUpNothingOfABacklogThatNobodyReads) {
  mailbox_.last = 100'000;
  RunAhead();
  RunAhead();
  EXPECT_EQ(through(), mailbox_.committed);
  ++mailbox_.committed;
  EXPECT_FALSE(IsCovered());
}

TEST_F(LonePrimary, DrainsMillionsInAFewHundredSwapsAndThenNeedsNoMore) {
  mailbox_.last = 16'000'000;
  RunAhead();
  int swaps = 0;
  for (; mailbox_.committed < 20'000'000; mailbox_.committed += 100, mailbox_.last += 100) {
    const Spent before = spent_;
    RunAhead();
    swaps += spent_ != before;
    ASSERT_TRUE(IsCovered());
    ASSERT_TRUE(mailbox_.committed > 15'000'000 || through() <= mailbox_.committed + 1'000'000);
  }
  EXPECT_LT(swaps, 300);
  EXPECT_EQ(through(), UINT64_MAX);
}

TEST_F(LonePrimary, IsNotCoveredByItsMatesLeadOrWhileADeposedInstanceIsUnnamed) {
  spent_.RunAhead(kLineage, Side::kB, {}, kLeastStep);
  EXPECT_FALSE(IsCovered());
  RunAhead();
  const std::vector<uint64_t> deposed{11};
  EXPECT_FALSE(spent_.Covers(kLineage, Side::kA, {}, deposed));
  spent_.NoteDeposed(deposed);
  EXPECT_TRUE(spent_.Covers(kLineage, Side::kA, {}, deposed));
}

TEST_F(LonePrimary, RemembersTheLineageThatItsMateLeftThroughManyLaterOnes) {
  RunAhead();
  for (uint32_t epoch = 2; epoch < 10; ++epoch) spent_.RunAhead({7, {epoch}}, Side::kA, {}, kLeastStep);
  EXPECT_TRUE(IsCovered());
  EXPECT_EQ(spent_.leads.size(), Spent::kMaxLeads);
}

class OwnJournal : public testing::Test {
 protected:
  // The lineage has ended, and the record says that `last` was its journal.
  bool IsSpent(JournalMark found, JournalMark last, bool hearsay = false) {
    Record record{.epoch = {2}, .lineage = {kLineage.realm, {2}}};
    record.spent.leads = {{.lineage = kLineage, .side = Side::kA, .journal = last}};
    Arbiter arbiter(config_, watch_, world_);
    hearsay ? arbiter.Learn({1, 1, record}) : arbiter.Accept({1, 1, record});
    Remains remains{.lineage = kLineage, .epoch = {1}, .mark = found, .sound = true};
    NoteIfOutrun(remains, Side::kA, arbiter);
    return remains.provenance.outrun_by.has_value();
  }

  World world_;
  Config config_;
  Watch watch_{world_.now, config_.heartbeat_interval};
};

TEST_F(OwnJournal, IsSpentIfAnotherOrALongerOneWasTheLast) {
  EXPECT_FALSE(IsSpent({5, 10}, {5, 9}));
  EXPECT_TRUE(IsSpent({5, 10}, {5, 11}));
  EXPECT_TRUE(IsSpent({5, 10}, {6, 0}));
}

TEST_F(OwnJournal, IsNotSpentOnTheMatesWordOrIfTheLastIsUnknown) {
  EXPECT_FALSE(IsSpent({5, 10}, {6, 0}, /*hearsay=*/true));
  EXPECT_FALSE(IsSpent({5, 10}, {}));
}

}  // namespace
}  // namespace hitless::pair
