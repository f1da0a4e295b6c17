// An application talks to one pair, whatever its endpoints lead to.

#include "site.h"

namespace hitless::mailbox::testing {
namespace {

// The second endpoint is wrong. It leads to another pair, which has a message for an application of the same name.
class TwoPairs : public Site {
 protected:
  TwoPairs() {
    tells_the_pair = false;
    GiveToTheOtherPair();
  }
  void GiveToTheOtherPair() {
    Reboot(1);
    machines[1].gateway.emplace("other");
    b().server.SetEndpoints({"b", "c"});
    b().Serve(now, {.cluster_id = 2, .first_epoch = {1}}, {1});
    b().replica->Arrive(b().replica->Open(), "not ours");
  }
  ~TwoPairs() override {
    EXPECT_EQ(b().replica->mailboxes.PositionOf("app").owner, InstanceId{});
    EXPECT_THAT(a().alarms, IsEmpty());
    EXPECT_THAT(b().alarms, IsEmpty());
  }
  void Pause(size_t machine, Duration duration) {
    machines[machine].silent = true;
    Run(duration);
    machines[machine].silent = false;
  }
};

TEST_F(TwoPairs, LibraryStaysWithItsOwnWhileThatIsPaused) {
  Reboot(1);  // At first it is this pair's.
  Application& application = Start();
  Run(300ms);
  GiveToTheOtherPair();
  for (const size_t machine : {0, 1}) {
    Run(500ms);
    Pause(machine, 400ms);
  }
  EXPECT_THAT(application.Drain(), ElementsAre("refused: it is of the pair 'other', and not of 'site'", "resumed ''"));
}

TEST_F(TwoPairs, LibraryTakesNeitherIfBothAnswerAtTheStart) {
  Run(300ms);
  Application& application = Start();
  Pause(0, 20ms);
  Run(1s);
  EXPECT_THAT(application.Drain(), ::testing::Each(::testing::StartsWith("refused")));
  EXPECT_EQ(a().replica->mailboxes.PositionOf("app").owner, InstanceId{});
}

TEST_F(TwoPairs, LibraryThatIsToldItsPairWaitsForThat) {
  Application& application = Start({.pair = "site"});
  Pause(0, 1s);
  Run(1s);
  EXPECT_THAT(application.Drain(), ElementsAre("refused: it is of the pair 'other', and not of 'site'", "resumed ''"));
}

TEST_F(TwoPairs, LibraryThatIsNotToldItsPairWaitsForThat) {
  Application& application = Start();
  Pause(0, 1s);
  EXPECT_THAT(application.Drain(), ::testing::Not(::testing::Contains("not ours")));
}

TEST_F(TwoPairs, GatewayBehindNatDoesNotSpeakForAnAddressThatBothPairsHave) {
  b().server.SetEndpoints({"a", "c"});
  Application& application = Start();
  Pause(0, 1s);
  EXPECT_THAT(application.Drain(), ::testing::Not(::testing::Contains("not ours")));
}

using OnePair = Site;

TEST_F(OnePair, LibraryThatIsNotToldItsPairSaysWhyItWaitsForASilentMachineThatIsNotListed) {
  tells_the_pair = false;
  machines[1].silent = true;
  Application& application = Start();
  Run(3s);
  EXPECT_THAT(application.Drain(), ElementsAre(::testing::HasSubstr("the option `pair` is not set")));
  machines[1].silent = false;
  Run(1s);
  EXPECT_THAT(application.Drain(), ::testing::Contains("resumed ''"));
}

TEST_F(OnePair, LibraryThatIsNotToldItsPairStartsWithOneMachineThatListsTheOther) {
  tells_the_pair = false;
  a().server.SetEndpoints({"a", "b"});
  machines[1].silent = true;
  Application& application = Start();
  Run(300ms);
  EXPECT_THAT(application.Drain(), ElementsAre("resumed ''"));
}

TEST_F(OnePair, LibraryThatIsToldItsPairStartsWithOneMachine) {
  machines[1].silent = true;
  StartOwner({.pair = "site"});
}

// Fails with: it has taken a pair that nobody has named
TEST_F(OnePair, KnownBugLibraryThatIsNotToldItsPairTakesNone) {
  tells_the_pair = false;
  Start();
  Run(1s);
  EXPECT_EQ(a().replica->mailboxes.PositionOf("app").owner, InstanceId{})
      << "it has taken a pair that nobody has named";
}

}  // namespace
}  // namespace hitless::mailbox::testing
