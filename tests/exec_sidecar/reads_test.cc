#include "sidecar/reads.h"

#include <gmock/gmock.h>

namespace hitless::exec {
namespace {

using enum ReadMark::Fate;
using testing::ElementsAre;

class ReadsTest : public testing::Test {
 protected:
  void Read(uint64_t sequence) { reads.OnRead(sequence, /*read=*/sequence); }
  void Commit(size_t most = SIZE_MAX) {
    const Reads::Plan plan = reads.PlanFor(most);
    reads.OnCommitted(plan);
    consumed = std::max(consumed, plan.through);
  }
  bool IsSuspect(uint64_t sequence) const { return reads.DeathsOver(sequence) >= Reads::kDeathsBeforeSuspicion; }
  void Die(bool is_alone = true) {
    const bool convicts = is_alone && reads.CountUndone() == 1 && IsSuspect(reads.entries().back().sequence);
    reads = Reads(reads.MarkAfterDeath(convicts));
  }

  // What a successor would make of the unconsumed messages up to that one.
  std::vector<ReadMark::Fate> FatesThrough(uint64_t last) const {
    std::vector<ReadMark::Fate> fates;
    for (uint64_t each = consumed + 1; each <= last; ++each) fates.push_back(reads.committed_mark().FateOf(each));
    return fates;
  }

  Reads reads;
  uint64_t consumed = 0;
};

TEST_F(ReadsTest, ACommitConsumesAllAndNeedsNoCheckpoint) {
  Read(1);
  Read(2);
  const Reads::Plan plan = reads.PlanFor(SIZE_MAX);
  EXPECT_EQ(plan.through, 2U);
  EXPECT_FALSE(plan.mark);
}

TEST_F(ReadsTest, ASuccessorKeepsTheDoubtOfWhatItHasNotReached) {
  reads = Reads({.through = 4, .spans = {{1, 3, kOpen}, {4, 4, kInDoubt}}});
  Read(1);
  reads.OnOffered(2);
  Commit();
  EXPECT_THAT(FatesThrough(5), ElementsAre(kInDoubt, kInDoubt, kInDoubt, kUnread));
}

TEST_F(ReadsTest, ABegunMessageStaysInDoubt) {
  EXPECT_TRUE(reads.OnBegun(1));
  Commit();
  EXPECT_THAT(FatesThrough(2), ElementsAre(kInDoubt, kUnread));
}

TEST_F(ReadsTest, WhatOneCommitCannotConsumeIsInDoubt) {
  for (const uint64_t each : {1, 2, 3}) Read(each);
  Commit(/*most=*/2);
  EXPECT_THAT(FatesThrough(4), ElementsAre(kInDoubt, kUnread));
}

TEST_F(ReadsTest, AMessageThatKillsTwoSuccessorsInARowIsDeadly) {
  for (int life = 0; life < 2; ++life) {
    EXPECT_FALSE(IsSuspect(1));
    for (const uint64_t each : {1, 2}) Read(each);
    Die();
  }
  EXPECT_TRUE(IsSuspect(2));
  EXPECT_FALSE(IsSuspect(3));
  Read(1);
  Commit();
  Read(2);
  Die();
  EXPECT_THAT(FatesThrough(3), ElementsAre(kDeadly, kUnread));
}

TEST_F(ReadsTest, DeathsWithProgressBetweenThemBlameNoMessage) {
  for (uint64_t life = 1; life < 10; ++life) {
    Read(life);
    Die();
    EXPECT_FALSE(IsSuspect(life));
    Read(life);
    Commit();
  }
}

TEST_F(ReadsTest, ASuspectThatWasNotAloneIsNotBlamed) {
  for (int life = 0; life < 5; ++life) {
    Read(1);
    Die(/*is_alone=*/false);
  }
  EXPECT_THAT(FatesThrough(1), ElementsAre(kUnread));
}

TEST(ReadMarkTest, WhatDoesNotFitIsInDoubt) {
  ReadMark mark{.through = 5, .spans = {{1, 1, kOpen}, {3, 3, kOpen}, {5, 5, kOpen}}};
  Shorten(mark, 2);
  EXPECT_THAT(mark.spans, ElementsAre(ReadMark::Span{1, 1, kOpen}, ReadMark::Span{3, 5, kInDoubt}));
}

}  // namespace
}  // namespace hitless::exec
