#include "sidecar/forwards.h"

#include <gtest/gtest.h>

namespace hitless::exec {
namespace {

Bytes WithIdentifiers(uint8_t hop_by_hop, uint8_t end_to_end) {
  return {1, 0, 0, 20, 0, 0, 1, 15, 0, 0, 0, 3, 0, 0, 0, hop_by_hop, 0, 0, 0, end_to_end};
}

TEST(ForwardsTest, OnlyTheAnswerToAPredecessorsCopyOfARepeatedRequestIsSuperseded) {
  Forwards forwards;
  forwards.OnRequestRepeated(WithIdentifiers(1, 7));
  forwards.OnRequestRead(WithIdentifiers(1, 7));
  forwards.OnRequestWritten(/*link=*/1, WithIdentifiers(20, 7));
  forwards.OnRequestWritten(/*link=*/2, WithIdentifiers(21, 7));  // one of its own, alike by chance
  forwards.OnEffect();
  EXPECT_TRUE(forwards.IsSuperseded(1, WithIdentifiers(10, 7)));
  EXPECT_FALSE(forwards.IsSuperseded(1, WithIdentifiers(20, 7)));
  EXPECT_FALSE(forwards.IsSuperseded(2, WithIdentifiers(21, 7)));
  EXPECT_FALSE(forwards.IsSuperseded(1, WithIdentifiers(11, 8)));
}

TEST(ForwardsTest, AnAnswerThatARestartHasHandedOverIsNotSuperseded) {
  Forwards forwards;
  const Bytes request = WithIdentifiers(20, 7);
  forwards.Inherit(/*link=*/1, {{IdentityOfRequest(request), 10}});
  forwards.OnRequestRepeated(request);
  forwards.OnRequestRead(request);
  EXPECT_FALSE(forwards.OnRequestWritten(1, request));
  EXPECT_FALSE(forwards.IsSuperseded(1, WithIdentifiers(10, 7)));
}

}  // namespace
}  // namespace hitless::exec
