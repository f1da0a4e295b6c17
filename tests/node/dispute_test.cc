#include <gtest/gtest.h>

#include "small_pair.h"

namespace hitless::node {
namespace {

// The one association is "echo"'s.
class OneOfTwoApplications : public testing::Test {
 protected:
  OneOfTwoApplications() {
    pair_.permits = {{.application = "other"}};
    pair_.Form();
    pair_.Open(Side::kA);
  }

  void ResumeFromTheWal() {
    for (const Side side : {Side::kB, Side::kA}) {
      pair_.Kill(side);
      pair_.RunFor(1s);
    }
    pair_.Form();
  }

  bool EndsTheAssociation(const std::string& application, Side side) {
    EXPECT_EQ(pair_.node(side).Describe({}, 1).size(), 1u);
    pair_.Dispute(side, application);
    pair_.RunFor(200ms);
    return pair_.node(side).Describe({}, 1).empty();
  }

  fuzz::SmallPair pair_;
};

TEST_F(OneOfTwoApplications, IsNotBelievedByAHealthyPair) { EXPECT_FALSE(EndsTheAssociation("other", Side::kA)); }

TEST_F(OneOfTwoApplications, DoesNotEndTheOthersAssociationsAfterAResumption) {
  ResumeFromTheWal();
  EXPECT_FALSE(EndsTheAssociation("other", Side::kA));
}

TEST_F(OneOfTwoApplications, DoesNotEndTheOthersAssociationsAtAPrimaryThatNothingConfirms) {
  pair_.Kill(Side::kB);
  pair_.RunFor(1s);
  pair_.arbiter_away = true;
  pair_.RunFor(15s);
  EXPECT_FALSE(EndsTheAssociation("other", Side::kA));
}

TEST_F(OneOfTwoApplications, EndsItsOwnAssociationsAtTheSuccessorOfAPrimaryThatResumed) {
  ResumeFromTheWal();
  ASSERT_EQ(pair_.Switchover(Side::kA), std::nullopt);
  pair_.RunFor(200ms);
  EXPECT_TRUE(EndsTheAssociation("echo", Side::kB));
}

}  // namespace
}  // namespace hitless::node
