#include "host/spare/lookout.h"

#include <gmock/gmock.h>

#include "host/admin/client.h"
#include "loopback_pair.h"

namespace hitless::host {
namespace {

using LookoutTest = LoopbackPair;

TEST_F(LookoutTest, TellsOfTheSpoolsOfADisplacedGatewayUntilItEnds) {
  using testing::HasSubstr;
  Config config = ConfigOf(Side::kA);
  config.state_dir = folders_[1].path();
  config.spares.emplace();
  config.spares->interfaces = {"lo", "lo"};
  config.spares->port = 0;
  std::filesystem::create_directories(SpareFolder(config.run_dir));
  const Repertoire repertoire = Repertoire::Load(config, {}, "c").value();
  Lookout lookout(repertoire, log_);
  ASSERT_EQ(lookout.Start(), absl::OkStatus());
  const auto metrics = [&] {
    absl::StatusOr<std::string> text;  // A query times out if the host stalls.
    for (int tries = 0; tries < 5 && !text.ok(); ++tries)
      text = AdminClient::Local(repertoire.AdminConfig()).Query("/metrics");
    return text.value();
  };

  lookout.SetServing(pair::Spare::Place{0, Side::kA});
  lookout.OnSpoolsWhileDisplaced(std::array{spool::Status{.state = spool::State::kInMemory}, spool::Status{}});
  EXPECT_THAT(metrics(), HasSubstr("hitless_spools{pair=\"test\",node=\"c\",state=\"in-memory\"} 1\n"));
  EXPECT_THAT(metrics(), HasSubstr("hitless_spools_damaged{pair=\"test\",node=\"c\"} 0\n")) << "the alert adds it";
  lookout.SetServing(std::nullopt);
  EXPECT_THAT(metrics(), testing::Not(HasSubstr("in-memory")));
}

TEST_F(LookoutTest, ClaimAndReclaimExcludeEachOther) {
  ClaimLock spare(folders_[0].path()), reclaim(folders_[0].path());
  ASSERT_TRUE(spare.Take().ok());
  EXPECT_FALSE(reclaim.Reserve().ok());
  spare.Release();
  ASSERT_TRUE(ClaimLock(folders_[0].path()).Reserve().ok());
  EXPECT_FALSE(spare.Take().ok()) << "though that command has ended";
  const std::filesystem::path note = SpareFolder(folders_[0].path()) / "claims/reserved";
  last_write_time(note, last_write_time(note) - ClaimLock::kReservationLasts);
  EXPECT_TRUE(spare.Take().ok());
}

}  // namespace
}  // namespace hitless::host
