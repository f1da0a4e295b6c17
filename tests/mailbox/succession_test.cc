// An owner has missed its deposition, and the only copy that shows it is on an absent machine.
#include "spools.h"

namespace hitless::mailbox::testing {
namespace {

// The twin has committed "one", which waits in the owner's library, and the failure of the owner's send.
class OwnerWithALivingSuccessor : public Spools {
 protected:
  OwnerWithALivingSuccessor() {
    owner.Drain();
    a().replica->Arrive(id, "one");
    Run();
    owner.silent = true;
    twin = &StartOwner({.auto_commit = false});
    a().End(id);
    Run();
    EXPECT_THAT(twin->Drain(),
                ::testing::IsSupersetOf({::testing::HasSubstr("one"), ::testing::HasSubstr("accepted")}));
    EXPECT_EQ(twin->Commit({}, "has all"), Status::kOk);
    Run();
    b().more_to_come = true;
    ColdStart();
    Run(600ms);
  }
  Lines Wake() {
    owner.silent = false;
    owner.core.WatchSilence(now);
    Run(300ms);
    return owner.Drain();
  }

  Application& owner = *application;
  Application* twin = nullptr;
};

TEST_F(OwnerWithALivingSuccessor, GetsNothingThatItHasCommitted) { EXPECT_THAT(Wake(), ElementsAre("deposed")); }

TEST_F(OwnerWithALivingSuccessor, DoesNotWaitForTheSealToServeNewCalls) {
  twin->silent = true;
  EXPECT_THAT(Wake(), ElementsAre("deposed", "resumed ''"));
}

}  // namespace
}  // namespace hitless::mailbox::testing
