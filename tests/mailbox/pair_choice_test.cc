// An application talks to one pair, whatever its endpoints lead to.

#include "site.h"

namespace hitless::mailbox::testing {
namespace {

// The second endpoint is wrong. It leads to another pair, which has a message for an application of the same name.
class TwoPairs : public Site {
 protected:
  TwoPairs() {
    machines[1].gateway.emplace("other");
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
  Application& application = Start();
  Pause(1, 300ms);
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

// No fix is possible: journal/bug-mailbox-of-another-pair.md.
TEST_F(TwoPairs, KnownBugLibraryThatIsNotToldItsPairWaitsForThat) {
  Application& application = Start();
  Pause(0, 1s);
  EXPECT_THAT(application.Drain(), ::testing::Not(::testing::Contains("not ours")));
}

}  // namespace
}  // namespace hitless::mailbox::testing
