#include <gtest/gtest.h>

#include "small_pair.h"

namespace hitless::node {
namespace {

class PairWithAHook : public testing::Test {
 protected:
  PairWithAHook() {
    pair_.adoption = true;
    pair_.configure = [](pair::Config& config) {
      config.moves_by_hook = true;
      config.address_move += 5s;
    };
    pair_.Form();
    pair_.RunFor(2s);
  }

  Status status() const { return pair_.node(Side::kA).status(); }

  fuzz::SmallPair pair_;
};

TEST_F(PairWithAHook, StandbyWhoseHookFailsCouldNotReplaceThePrimary) {
  ASSERT_TRUE(status().is_protected);
  pair_.OnHostFaults(Side::kB, {.hook = true});
  pair_.RunFor(100ms);
  EXPECT_EQ(status().verdict.FlawNames(), std::vector<std::string>{"standby-hook"});
  EXPECT_FALSE(status().verdict.AllowsStopping(Side::kA));
}

TEST_F(PairWithAHook, HookThatCannotBeCheckedIsACaveatAndBarsNothing) {
  pair_.reaches_mate = [](Side, size_t) { return true; };
  pair_.RunFor(1s);
  EXPECT_EQ(status().verdict.Caveats().at(0).name, "hook-untested");
  EXPECT_TRUE(status().verdict.AllowsStopping(Side::kA));
}

TEST_F(PairWithAHook, PrimaryReceivesAtItsMatesAddressUntilTheMatesHookHasTakenIt) {
  pair_.Kill(Side::kB);
  pair_.RunFor(1s);
  pair_.Start(Side::kB);
  pair_.OnHostFaults(Side::kB, {.awaits_hook = true});
  pair_.RunFor(4s);
  ASSERT_EQ(pair_.node(Side::kB).role(), Role::kStandby);
  EXPECT_TRUE(status().holds_addresses[Index(Side::kB)]);
  pair_.OnHostFaults(Side::kB, {});
  pair_.RunFor(1s);
  EXPECT_FALSE(status().holds_addresses[Index(Side::kB)]);
}

}  // namespace
}  // namespace hitless::node
