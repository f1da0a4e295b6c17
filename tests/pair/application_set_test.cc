#include "pair/application_set.h"

#include <gtest/gtest.h>

namespace hitless::pair {
namespace {

TEST(Roster, NoApplicationHidesAnother) {
  std::set<std::string> all;
  for (int number = 1; number <= 200; ++number) all.insert("app-" + std::to_string(number));
  const Roster roster(all);
  const ApplicationSet everybody = roster.Read(roster.Tell(all), /*is_shared=*/true);
  ApplicationSet seen;
  for (const std::string& name : all) {
    std::set<std::string> others = all;
    others.erase(name);
    const ApplicationSet missing = everybody & ~roster.Read(roster.Tell(others), /*is_shared=*/true);
    EXPECT_EQ(missing.count(), 1U) << name;
    seen |= missing;
  }
  EXPECT_EQ(seen.count(), all.size());
}

TEST(Roster, DigestShowsWhereEachNameEnds) {
  using Names = std::set<std::string>;
  EXPECT_NE(Roster(Names{"ab", "c"}).digest(), Roster(Names{"a", "bc"}).digest());
}

TEST(Roster, MateThatHasNoneIsComparedByItsFilter) {
  const Roster roster(std::set<std::string>{"mme", "pcrf"});
  const HeardApplications ours = roster.Tell({"mme"});
  const HeardApplications same = {.filter = ours.filter};
  EXPECT_TRUE(roster.Read(ours, /*is_shared=*/false) == roster.Read(same, /*is_shared=*/false));
  EXPECT_FALSE(roster.Read(roster.Tell({"pcrf"}), /*is_shared=*/false) == roster.Read(same, /*is_shared=*/false));
}

}  // namespace
}  // namespace hitless::pair
