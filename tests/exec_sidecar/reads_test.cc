#include "sidecar/reads.h"

#include <gmock/gmock.h>

namespace hitless::exec {
namespace {

using enum ReadMark::Fate;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Reads::Terms kClean{.is_clean = true, .written_through = UINT64_MAX};
constexpr Reads::Terms kDoubtful{.written_through = UINT64_MAX};

// A Diameter header whose hop-by-hop identifier is that number.
Bytes HeaderWith(uint8_t number, size_t size = 20) {
  Bytes header(size);
  header[15] = number;
  return header;
}

class ReadsTest : public testing::Test {
 protected:
  void Read(uint64_t sequence, size_t size = 20) { reads.OnRead(now, sequence, {.payload = Bytes(size)}, false); }
  void ReadRequest(uint8_t sequence) { reads.OnRead(now, sequence, {.payload = HeaderWith(sequence)}, true); }

  void Commit(const Reads::Terms& terms) {
    const Reads::Plan plan = reads.PlanFor(terms);
    reads.OnCommitted(terms, plan);
    consumed = std::max(consumed, plan.through);
  }
  void ReadTraffic(uint64_t sequence) { reads.OnRead(now, sequence, {.payload = Bytes(20)}, false, balance.OnRead()); }
  // Returns what is parked.
  std::vector<uint64_t> Review(Duration later, Reads::Spared spared) {
    std::vector<uint64_t> parked;
    reads.Review(now + later, balance, 1, spared, [&](const Reads::Entry& entry) { parked.push_back(entry.sequence); });
    return parked;
  }
  void Succeed() { reads = Reads(reads.committed_mark()); }
  void Die(bool is_alone = true) {
    reads = Reads(reads.MarkAfterDeath(is_alone && reads.CountUndone() == 1 ? Reads::Culprit::kLastRead
                                                                            : Reads::Culprit::kOpenRequests));
  }

  // What a successor would make of the unconsumed messages up to that one.
  std::vector<ReadMark::Fate> FatesThrough(uint64_t last) const {
    std::vector<ReadMark::Fate> fates;
    for (uint64_t each = consumed + 1; each <= last; ++each) fates.push_back(reads.committed_mark().FateOf(each));
    return fates;
  }

  Instant now = Instant(1h);
  Reads reads;
  Balance balance;
  uint64_t consumed = 0;
};

TEST_F(ReadsTest, ACleanCommitConsumesAllAndNeedsNoCheckpoint) {
  Read(1);
  Read(2);
  const Reads::Plan plan = reads.PlanFor(kClean);
  EXPECT_EQ(plan.through, 2U);
  EXPECT_FALSE(plan.mark);
}

TEST_F(ReadsTest, ADoubtfulCommitConsumesOnlyWhatLiesBeforeTheFirstMessage) {
  reads.OnPassed(1);
  Read(2);
  Read(3);
  Commit(kDoubtful);
  EXPECT_THAT(FatesThrough(4), ElementsAre(kInDoubt, kInDoubt, kUnread));
  Commit(kClean);
  EXPECT_EQ(consumed, 3U);
  EXPECT_TRUE(reads.empty());
}

TEST_F(ReadsTest, ASuccessorKeepsTheDoubtOfWhatItHasNotReached) {
  for (const uint64_t each : {1, 2, 3}) ReadRequest(each);
  Read(4);
  Commit(kDoubtful);
  Succeed();
  ReadRequest(1);
  reads.OnEffect();
  Commit(kDoubtful);
  EXPECT_THAT(FatesThrough(5), ElementsAre(kInDoubt, kOpen, kOpen, kInDoubt, kUnread));
}

TEST_F(ReadsTest, AnOpenRequestStaysThoughTheProgramRests) {
  for (const uint64_t each : {1, 2, 3}) ReadRequest(each);
  Read(4);
  reads.OnAnswer(HeaderWith(1), 10);
  reads.OnAnswer(HeaderWith(3), 11);
  Commit(kClean);
  EXPECT_THAT(FatesThrough(5), ElementsAre(kOpen, kFinished, kFinished, kUnread));
  reads.OnAnswer(HeaderWith(2), 12);
  Commit(kClean);
  EXPECT_EQ(consumed, 4U);
}

TEST_F(ReadsTest, ARequestIsOpenUntilItsAnswerIsInACommit) {
  ReadRequest(1);
  reads.OnAnswer(HeaderWith(1), 10);
  Commit({.written_through = 9});
  EXPECT_THAT(FatesThrough(1), ElementsAre(kOpen));
  Commit({.written_through = 10});
  EXPECT_EQ(consumed, 1U);
}

TEST_F(ReadsTest, ARequestThatWasOpenDuringAnEffectIsNotRepeated) {
  ReadRequest(1);
  EXPECT_TRUE(reads.OnEffect());
  ReadRequest(2);
  Commit(kClean);
  EXPECT_THAT(FatesThrough(2), ElementsAre(kInDoubt, kOpen));
}

TEST_F(ReadsTest, ABegunMessageStaysInDoubtThroughARest) {
  EXPECT_TRUE(reads.OnBegun(1));
  Commit(kClean);
  EXPECT_THAT(FatesThrough(2), ElementsAre(kInDoubt, kUnread));
}

TEST_F(ReadsTest, WhatOneCommitCannotConsumeIsMarkedAsFinished) {
  for (const uint64_t each : {1, 2, 3}) Read(each);
  Commit({.is_clean = true, .most = 2});
  EXPECT_THAT(FatesThrough(4), ElementsAre(kFinished, kUnread));
}

TEST_F(ReadsTest, AReadWithoutAnAnswerOutlastsARest) {
  ReadTraffic(1);
  balance.Close(now, Balance::Rest::kWhole);
  reads.OnRest(balance);
  Commit(kClean);
  EXPECT_THAT(FatesThrough(1), ElementsAre(kUnanswered));
  balance.OnWritten();
  balance.Close(now, Balance::Rest::kWhole);
  reads.OnRest(balance);
  Commit(kClean);
  EXPECT_EQ(consumed, 1U);
}

TEST_F(ReadsTest, DoubtIsParkedAfterASecondButNotTheMessageThatAThreadHolds) {
  ReadTraffic(1);
  ReadTraffic(2);
  EXPECT_THAT(Review(999ms, Reads::Spared::kLast), IsEmpty());
  EXPECT_THAT(Review(1h, Reads::Spared::kLast), ElementsAre(1));
  Commit(kDoubtful);
  EXPECT_THAT(FatesThrough(2), ElementsAre(kInDoubt));
}

TEST_F(ReadsTest, NoFreshMessageIsConsumedWhileARestIsAwaited) {
  Read(1, 2 * kMiB);
  Review(1h, Reads::Spared::kAll);
  Commit(kDoubtful);
  EXPECT_EQ(consumed, 0U);
}

TEST_F(ReadsTest, AnOpenRequestNeverClosesTheWindow) {
  ReadRequest(1);
  EXPECT_THAT(Review(29s, Reads::Spared::kAll), IsEmpty());
  Read(2, kMiB);
  Commit(kClean);
  EXPECT_THAT(Review(0s, Reads::Spared::kAll), ElementsAre(1));
  Commit(kClean);
  EXPECT_EQ(consumed, 2U);
}

TEST_F(ReadsTest, AMessageThatKillsTwoSuccessorsInARowIsDeadly) {
  for (int life = 0; life < 2; ++life) {
    EXPECT_FALSE(reads.IsSuspect(1));
    for (const uint64_t each : {1, 2}) Read(each);
    Die();
  }
  EXPECT_TRUE(reads.IsSuspect(2));
  EXPECT_FALSE(reads.IsSuspect(3));
  Read(1);
  Commit(kClean);
  Read(2);
  Die();
  EXPECT_THAT(FatesThrough(3), ElementsAre(kDeadly, kUnread));
}

TEST_F(ReadsTest, DeathsWithProgressBetweenThemBlameNoMessage) {
  for (uint64_t life = 1; life < 10; ++life) {
    Read(life);
    Die();
    EXPECT_FALSE(reads.IsSuspect(life));
    Read(life);
    Commit(kClean);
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
