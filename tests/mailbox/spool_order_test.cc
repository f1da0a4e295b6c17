// In which order spools and their items come.
#include "spools.h"

namespace hitless::mailbox::testing {
namespace {

TEST_F(Spools, OfSeveralClustersComeInTheOrderOfTheirEpochs) {
  const Bytes older = Strand({"one"});
  const Bytes newer = Strand({"two"});
  Lose();
  b().Spool(now, {.cluster_id = 900, .first_epoch = {1}}, {1}, older, /*exact=*/false);
  b().Spool(now, {.cluster_id = 800, .first_epoch = {2}}, {2}, newer, /*exact=*/false);
  Run(600ms);
  application->Receive();
  EXPECT_THAT(Read(), ::testing::AllOf(Contains("one"), ::testing::Not(Contains("two"))));
}

TEST(SpooledSends, OfOneWorkerKeepTheirOrderWhetherOrNotTheyWereRelayed) {
  Replica copy;
  for (const RequestNumber number : {sctp::RelayedNumber(3, {1}), RequestNumber{2}})
    copy.mailboxes.OnSendFailed("app", {1}, {.number = number}, sctp::SendOutcome::kUnknown);
  const spool::Extract extract({nullptr, &copy.mailboxes, &copy.associations}, "app");
  EXPECT_TRUE(extract.Block(1).sends.at(0).is_relayed());
}

}  // namespace
}  // namespace hitless::mailbox::testing
