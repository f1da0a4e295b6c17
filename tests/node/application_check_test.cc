#include <gtest/gtest.h>

#include "small_pair.h"

namespace hitless::node {
namespace {

// Beside "echo" there is an application whose name has the same two bits in a heartbeat's filter.
class TwoApplications : public testing::Test {
 protected:
  TwoApplications() {
    const auto filter_of = [](const std::string& name) { return Crc32c(AsBytes(name)) % 1024; };
    for (int number = 0; filter_of(second_) != filter_of("echo"); ++number) second_ = "app-" + std::to_string(number);
    pair_.permits = {{.application = second_}, {.application = "visitor"}};
    pair_.Form();
    Run(3s, std::nullopt);
  }

  void Run(Duration length, std::optional<Side> echo_misses, Duration second_runs_each_second = 1s) {
    for (Duration passed{}; passed < length; passed += pair_.tick) {
      for (const Side side : kSides) {
        if (passed % 1s < second_runs_each_second) pair_.Greet(side, second_);
        if (side != echo_misses) pair_.Greet(side, "echo");
      }
      pair_.RunFor(pair_.tick);
    }
  }

  fuzz::SmallPair pair_;
  std::string second_ = "app";
};

TEST_F(TwoApplications, OneThatLosesThePrimaryIsFollowed) {
  Run(500ms, Side::kA);
  EXPECT_EQ(pair_.node(Side::kB).role(), Role::kPrimary);
}

TEST_F(TwoApplications, OneThatLosesTheStandbyEndsProtectionAndBarsASwitchover) {
  ASSERT_TRUE(pair_.node(Side::kA).status().is_protected);
  Run(500ms, Side::kB);
  for (const Side side : kSides) EXPECT_FALSE(pair_.node(side).status().is_protected);
  EXPECT_FALSE(pair_.node(Side::kA).status().verdict.AllowsSwitchover());
}

TEST_F(TwoApplications, OneThatComesAndGoesDoesNotKeepTheRoleFromTheOther) {
  second_ = "visitor";
  Run(600ms, Side::kA, /*second_runs_each_second=*/300ms);
  EXPECT_EQ(pair_.node(Side::kB).role(), Role::kPrimary);
}

}  // namespace
}  // namespace hitless::node
