// An application talks to one pair, whatever its endpoints lead to.

#include "site.h"

namespace hitless::mailbox::testing {
namespace {

// The second endpoint is wrong. It leads to another pair, which has a message for an application of the same name.
class TwoPairs : public Site {
 protected:
  TwoPairs() { GiveToTheOtherPair(); }
  void GiveToTheOtherPair() {
    Reboot(1);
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

TEST_F(TwoPairs, LibraryThatIsToldItsPairWaitsForThat) {
  Application& application = Start({.pair = "site"});
  Pause(0, 1s);
  Run(1s);
  EXPECT_THAT(application.Drain(), ElementsAre("refused: it is of the pair 'other', and not of 'site'", "resumed ''"));
}

using OnePair = Site;

TEST_F(OnePair, LibraryThatIsToldItsPairStartsWithOneMachine) {
  machines[1].silent = true;
  StartOwner({.pair = "site"});
}

}  // namespace
}  // namespace hitless::mailbox::testing
