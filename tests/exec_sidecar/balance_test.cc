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
    for (; reads > 0; --reads) last = balance.OnRead({.serial = last + 1});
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
}

TEST_F(BalanceTest, ALateWriteMayBeAnotherHeartbeat) {
  Step(0, 1);
  Step(1, 1);
  Step(1, 0);
  Step(0, 1);
  Step(1, 1);
  Pass(29s);
  EXPECT_THAT(Owed(), testing::ElementsAre(2, 3));
  EXPECT_FALSE(balance.has_owed());
  balance.TrustCount();
  Pass(1ms);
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

TEST_F(BalanceTest, AFirstLateAnswerFinishesNoReadOfAProgramThatHasAlwaysAnsweredAtOnce) {
  for (int count = 0; count < 300; ++count) Step(1, 1);
  Step(1, 0);
  for (int count = 0; count < 3; ++count) Step(1, 1);
  Pass(29s);
  EXPECT_THAT(Owed(), testing::ElementsAre(301, 302, 303, 304));
}

TEST_F(BalanceTest, OneIgnoredMessageHoldsOnlySoManyBehindIt) {
  Step(1, 0);
  for (int count = 0; count < 50000; ++count) Step(1, 1);
  Pass(1ms);
  EXPECT_EQ(Owed().size(), 1 + 16384U);
  EXPECT_TRUE(balance.HasPresumed(2));
}

TEST_F(BalanceTest, AWriteAnswersTheReadWhoseContentItCarries) {
  Step(16, 16);
  for (const uint64_t content : {7, 8, 9, 7}) last = balance.OnRead({last + 1, content});
  for (const uint64_t content : {7, 9}) balance.OnWritten({}, content);
  Step(0, 0);
  EXPECT_THAT(Owed(), testing::ElementsAre(17, 18));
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
  TurnsTest() { Read(); }
  void Read() {
    last = balance.OnRead({.serial = last + 1});
    Commit();
  }
  void Commit() { balance.Close(now, Rest::kNone, put_by_through); }
  void Answer(int count, uint32_t others = 0) {
    for (; count > 0; --count) {
      balance.OnWritten({.serial = last, .others = others});
      Read();
    }
    Pass(1ms);
  }
  void PutBy() {
    put_by_through = last;
    Read();
  }

  uint64_t put_by_through = 0;
};

TEST_F(TurnsTest, AThreadThatAnswersEverythingOwesOnlyItsLastRead) {
  Answer(100);
  EXPECT_THAT(Owed(), testing::ElementsAre(last));
  EXPECT_TRUE(balance.HasHadItsOnlyAnswer(last - 1));
  EXPECT_FALSE(balance.has_trusted_threads());
  EXPECT_FALSE(balance.has_presumed());
}

TEST_F(TurnsTest, ASlowThreadHoldsOnlyItsOwnReadAndThatTrustIsNoted) {
  Answer(20);
  Read();
  Answer(100, /*others=*/1);
  Pass(1h);
  EXPECT_THAT(Owed(), testing::ElementsAre(21, last));
  EXPECT_TRUE(balance.has_trusted_threads());
}

TEST_F(TurnsTest, AFirstLateAnswerFinishesNoReadThatItFollows) {
  Answer(40);
  PutBy();
  Answer(4);
  EXPECT_THAT(Owed(), testing::ElementsAre(41, 42, 43, 44, 45, 46));
  EXPECT_FALSE(balance.HasHadItsOnlyAnswer(42));
}

TEST_F(TurnsTest, TurnsCountAgainOnceNothingIsPutBy) {
  Answer(20);
  PutBy();
  Answer(5);
  balance.OnWritten();
  Commit();
  Answer(2);
  EXPECT_THAT(Owed(), testing::ElementsAre(last));
}

TEST_F(TurnsTest, AWorkersWriteMayAnswerWhatTheReaderStillHasInHand) {
  Answer(20);
  PutBy();
  balance.OnWritten();
  Commit();
  Pass(1ms);
  EXPECT_THAT(Owed(), testing::ElementsAre(21, 22));
}

TEST_F(TurnsTest, ASleeperThatNeverWritesDoesNotHoldTheFirstReadForEver) {
  balance.OnSleeper(now);
  const auto answer_all = [&](int count) {
    Answer(count);
    balance.OnWritten({.serial = last});
    Commit();
    Pass(1ms);
  };
  answer_all(1000);
  EXPECT_THAT(Owed(), testing::ElementsAre(1));
  Read();
  answer_all(100);
  EXPECT_THAT(Owed(), testing::IsEmpty());
}

TEST_F(TurnsTest, AThreadThatAlwaysHasOtherRequestsOpenFinishesNone) {
  PutBy();
  Answer(100);
  EXPECT_EQ(Owed().size(), last);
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
