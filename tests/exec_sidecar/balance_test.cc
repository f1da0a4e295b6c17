#include "sidecar/balance.h"

#include <gmock/gmock.h>
#include <sys/syscall.h>

#include "sidecar/sleepers.h"

namespace hitless::exec {
namespace {

class BalanceTest : public testing::Test {
 protected:
  using Rest = Balance::Rest;

  void Step(int reads, int writes, Rest rest = Rest::kWhole) {
    for (; reads > 0; --reads) last = balance.OnRead(last + 1);
    for (; writes > 0; --writes) balance.OnWritten();
    balance.Close(now, rest);
  }
  bool Pass(Duration time) { return balance.Review(now += time); }
  std::vector<Balance::Ordinal> Owed() const {
    std::vector<Balance::Ordinal> owed;
    for (Balance::Ordinal read = 1; read <= last; ++read) {
      if (balance.Of(read, 1) == Balance::Standing::kOwed) owed.push_back(read);
    }
    return owed;
  }

  Instant now = Instant(1h);
  Balance balance;
  Balance::Ordinal last = 0;
};

TEST_F(BalanceTest, AProgramThatAnswersAtOnceOwesNothing) {
  Step(3, 3);
  Step(1, 2);
  EXPECT_THAT(Owed(), testing::IsEmpty());
}

TEST_F(BalanceTest, AWriteAnswersNoLaterRead) {
  Step(0, 5);
  Step(1, 0);
  EXPECT_THAT(Owed(), testing::ElementsAre(1));
  Step(0, 1);
  EXPECT_THAT(Owed(), testing::IsEmpty());
}

TEST_F(BalanceTest, OneMissingAnswerIsThatOfTheReadWhichLackedItOrOfTheLast) {
  Step(16, 16);
  Step(1, 0);
  for (int count = 0; count < 10; ++count) Step(1, 1);
  Pass(1h);
  EXPECT_THAT(Owed(), testing::ElementsAre(17, 27));
}

TEST_F(BalanceTest, ALateAnswerMayBeThatOfEitherReadWhichWasPutBy) {
  Step(1, 0);
  Step(1, 0);
  Step(1, 2);
  Step(1, 1);
  Pass(30s);
  EXPECT_THAT(Owed(), testing::ElementsAre(1, 2, 4));
  for (const Balance::Ordinal read : {1, 2, 3, 4}) EXPECT_EQ(balance.HasPresumed(read), read == 3);
}

TEST_F(BalanceTest, AfterALateAnswerEveryReadIsOwedUntilTheProgramOwesNothing) {
  Step(2, 0);
  Step(1, 1);
  Step(1, 1);
  Step(1, 2);
  Pass(29s);
  EXPECT_THAT(Owed(), testing::ElementsAre(1, 2, 3, 4, 5));
  Step(0, 1);
  EXPECT_THAT(Owed(), testing::IsEmpty());
  EXPECT_FALSE(balance.has_presumed());
}

TEST_F(BalanceTest, WithoutARestAWriteMayBeThatOfTheBatchBefore) {
  Step(16, 16);
  Step(1, 0, Rest::kNone);
  for (int count = 0; count < 3; ++count) Step(1, 1);
  Pass(1s);
  EXPECT_THAT(Owed(), testing::ElementsAre(17, 18, 20));
}

TEST_F(BalanceTest, ATimerInStepWithTheReadsDoesNotPassForAnswersAtOnce) {
  Step(1, 0);
  for (int count = 0; count < 3; ++count) Step(1, 1);
  Pass(1s);
  EXPECT_THAT(Owed(), testing::ElementsAre(1, 2, 3, 4));
}

TEST_F(BalanceTest, ASleeperHoldsReadsThoughTheyHaveHadTheirWrites) {
  Step(2, 2, Rest::kBesideSleeper);
  Step(1, 2, Rest::kBesideSleeper);
  EXPECT_THAT(Owed(), testing::ElementsAre(1, 2, 3));
  Step(0, 0);
  EXPECT_THAT(Owed(), testing::IsEmpty());
}

TEST_F(BalanceTest, OnlyAProgramThatWritesOnceForEachReadFinishesWithoutARest) {
  Step(20, 20, Rest::kNone);
  Pass(1ms);
  EXPECT_EQ(balance.Of(16, /*threads=*/4), Balance::Standing::kFinished);
  EXPECT_EQ(balance.Of(17, /*threads=*/4), Balance::Standing::kAnswered);
  Step(0, 1, Rest::kNone);
  EXPECT_EQ(balance.Of(1, /*threads=*/4), Balance::Standing::kAnswered);
}

TEST_F(BalanceTest, AProgramThatLeavesManyUnansweredOwesNoneUntilItAnswersAgain) {
  Step(1025, 0);
  EXPECT_FALSE(Pass(29s));
  EXPECT_TRUE(Pass(1s));
  Step(1, 0);
  EXPECT_THAT(Owed(), testing::IsEmpty());
  Pass(1s);
  Step(20, 21);
  Step(1, 0);
  EXPECT_THAT(Owed(), testing::ElementsAre(last));
}

// A program that never rests, and always has its last read in hand.
class TurnsTest : public BalanceTest {
 protected:
  TurnsTest() { PassOver(); }
  void Answer(int count, bool holds_others = false) {
    for (; count > 0; --count) {
      balance.OnTurnEnded({.serial = last, .holds_others = holds_others});
      Step(1, 1, Rest::kNone);
    }
    Pass(1ms);
  }
  void PassOver() { Step(1, 0, Rest::kNone); }
};

TEST_F(TurnsTest, AMissingAnswerIsThatOfTheReadWhichWasPassedOverOrOfTheLast) {
  Answer(16);
  Step(0, 1, Rest::kNone);
  PassOver();
  Answer(2);
  PassOver();
  Answer(100, /*holds_others=*/true);
  EXPECT_THAT(Owed(), testing::ElementsAre(20, 120, 121));
  Pass(1h);
  EXPECT_THAT(Owed(), testing::ElementsAre(20, 120, 121));
  EXPECT_FALSE(balance.has_presumed());
}

TEST_F(TurnsTest, AReadIsFinishedByItsAnswerHoweverManyThreadsThereAre) {
  Answer(20);
  PassOver();
  balance.OnTurnEnded({.serial = last});
  balance.OnTurnEnded({.serial = last - 1});
  EXPECT_FALSE(balance.HasHadItsOnlyAnswer(last));
  Step(0, 2, Rest::kNone);
  EXPECT_TRUE(balance.HasHadItsOnlyAnswer(last));
}

TEST_F(BalanceTest, ASleeperThatAReviewHasMissedHoldsTheReadThatWokeIt) {
  Step(1, 3, Rest::kNone);
  Pass(1ms);
  Step(0, 1, Rest::kBesideSleeper);
  EXPECT_THAT(Owed(), testing::ElementsAre(1));
}

TEST_F(TurnsTest, ASleeperThatNeverWritesDoesNotHoldTheFirstReadForEver) {
  balance.OnSleeper(now);
  Answer(1000);
  Step(0, 1, Rest::kNone);
  Pass(1ms);
  EXPECT_THAT(Owed(), testing::ElementsAre(1));
  PassOver();
  Answer(100);
  EXPECT_THAT(Owed(), testing::ElementsAre(last));
}

TEST_F(TurnsTest, AWriteOfAThreadThatHasPassedAReadOverIsUnsure) {
  Answer(20);
  EXPECT_EQ(balance.unsure_turns(), 0U);
  PassOver();
  Answer(1, /*holds_others=*/true);
  EXPECT_EQ(balance.unsure_turns(), 1U);
}

TEST_F(TurnsTest, AServersWriteToAnotherPeerIsOutOfTurn) {
  Answer(20);
  PassOver();
  const Balance::Ordinal put_by = last;
  balance.OnTurnEnded({.serial = put_by, .holds_others = 1}, /*is_relayed=*/true);
  Step(1, 1, Rest::kNone);
  Answer(5, /*holds_others=*/true);
  EXPECT_THAT(Owed(), testing::Contains(put_by));
}

// Fails with: the request that is still held
TEST_F(TurnsTest, KnownBugAFirstLateAnswerFinishesTheReadThatItFollows) {
  Answer(40);
  PassOver();
  const Balance::Ordinal still_held = last;
  Answer(4, /*holds_others=*/true);
  EXPECT_THAT(Owed(), testing::Contains(still_held)) << "the request that is still held";
}

TEST_F(TurnsTest, AThreadThatAlwaysHasOtherRequestsOpenShowsNoHabit) {
  PassOver();
  Answer(100, /*holds_others=*/true);
  EXPECT_EQ(Owed().size(), last);
}

TEST_F(TurnsTest, OneWriteOutOfTurnEndsTheHabit) {
  Answer(20);
  PassOver();
  PassOver();
  balance.OnTurnEnded({});
  Step(0, 1, Rest::kNone);
  const Balance::Ordinal before = last;
  Answer(100);
  EXPECT_EQ(std::ranges::count_if(Owed(), [&](Balance::Ordinal read) { return read > before; }), 100);
}

TEST(SleepersTest, AWaitIsKnownByItsCallAndItsDeadline) {
  using enum Sleepers::Wait;
  const auto parse = [](long call, const char* arguments) {
    return Sleepers::Parse(fmt::format("{} {} 0x7ffc10 0x7f0020\n", call, arguments));
  };
  EXPECT_EQ(parse(SYS_futex, "0x10 0x189 0x0 0x0 0x0 0xffffffff"), kForThread);
  EXPECT_EQ(parse(SYS_futex, "0x10 0x89 0x0 0x7ffc00 0x0 0xffffffff"), kWithDeadline);
  EXPECT_EQ(parse(SYS_epoll_pwait, "0x3 0x10 0x8 0xffffffff 0x0 0x0"), kForInput);
  EXPECT_EQ(parse(SYS_ppoll, "0x0 0x0 0x7ffc00 0x0 0x0 0x0"), kForTime);
  EXPECT_EQ(Sleepers::Parse("running\n"), std::nullopt);
}

}  // namespace
}  // namespace hitless::exec
