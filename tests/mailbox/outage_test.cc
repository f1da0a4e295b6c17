#include "site.h"

namespace hitless::mailbox::testing {
namespace {

using Outage = Site;

TEST_F(Outage, IsToldOnceWithItsCausesAndSoIsItsEnd) {
  Application& application = StartOwner();
  machines[0].silent = true;
  Run(1500ms);
  EXPECT_THAT(application.Receive(), IsEmpty());
  Run(5s);
  EXPECT_THAT(application.Receive(), ElementsAre("unreachable: a: it does not answer; b: it is not the primary"));
  TakeOver();
  Run(100ms);
  EXPECT_THAT(application.Receive(), ElementsAre("reachable"));
}

}  // namespace
}  // namespace hitless::mailbox::testing
