#include "health/audience.h"

#include <gtest/gtest.h>

namespace hitless::health {
namespace {

using pair::ApplicationSet;
using pair::Watch;

TEST(Audience, ApplicationThatIsLostIsMissedSoonAndOneThatIsNewIsGivenTime) {
  Watch watch(Instant{1000s}, 4ms);
  Audience audience(watch);
  const auto misses_after = [&](Duration duration, ApplicationSet ours, std::optional<ApplicationSet> mates) {
    for (const Instant end = watch.now() + duration; watch.now() < end; watch.Advance(watch.now() + 1ms)) {
      audience.Step(ours, mates);
    }
    return audience.misses_application();
  };
  EXPECT_FALSE(misses_after(2s, 1, 1));
  EXPECT_FALSE(misses_after(200ms, 0, 1));
  EXPECT_TRUE(misses_after(100ms, 0, 1));
  EXPECT_FALSE(misses_after(1s, 0, 0));
  EXPECT_FALSE(misses_after(1400ms, 0, 1));
  EXPECT_TRUE(misses_after(200ms, 0, 1));
  EXPECT_FALSE(misses_after(10ms, 0, std::nullopt));
  EXPECT_TRUE(misses_after(300ms, 0, 1)) << "a moment's silence of the mate does not make its application new";
}

// Application 2 runs for 0.3 s in each second. Returns how long it takes to miss any.
Duration TimeToMissBesideAVisitor(ApplicationSet reaches_us, ApplicationSet& missed) {
  Watch watch(Instant{1000s}, 4ms);
  Audience audience(watch);
  Duration passed = -3s;
  for (; passed < 20s && audience.missed().none(); passed += 1ms, watch.Advance(watch.now() + 1ms)) {
    const ApplicationSet running = (passed + 3s) % 1s < 300ms ? 3 : 1;
    audience.Step(passed < 0s ? running : running & reaches_us, running);
  }
  missed = audience.missed();
  return passed;
}

TEST(Audience, ApplicationThatComesAndGoesExcusesNeitherAnotherNorItself) {
  ApplicationSet missed;
  EXPECT_EQ(TimeToMissBesideAVisitor(3, missed), 20s);
  EXPECT_LT(TimeToMissBesideAVisitor(2, missed), 300ms);
  EXPECT_TRUE(missed == 1);
  EXPECT_LT(TimeToMissBesideAVisitor(1, missed), 6s) << "five visits are as long as it may take to connect";
  EXPECT_TRUE(missed == 2);
}

}  // namespace
}  // namespace hitless::health
