#include "flow/overload_log.h"

#include <gmock/gmock.h>

namespace hitless::flow {
namespace {

class Overloads : public testing::Test, private EventLog {
 protected:
  void Run(Duration length, std::optional<Bottleneck> bottleneck) {
    for (const AwakeTime end = awake_ + length; awake_ < end; awake_ += 4ms) log_.Note(awake_, bottleneck, *this);
  }

  AwakeTime awake_{1s};
  OverloadLog log_;
  std::vector<std::string> lines_;

 private:
  void Write(Severity, std::string_view event, std::string_view message) override {
    lines_.push_back(fmt::format("{}: {}", event, message));
  }
};

TEST_F(Overloads, BurstsAreNotLogged) {
  for (int burst = 0; burst < 10; ++burst) {
    Run(500ms, Bottleneck::kProcessor);
    Run(500ms, std::nullopt);
  }
  EXPECT_THAT(lines_, testing::IsEmpty());
}

TEST_F(Overloads, OneThatLastsIsLoggedOnceWithItsCauseAndSoIsItsEnd) {
  for (int wave = 0; wave < 3; ++wave) {
    Run(2100ms, Bottleneck::kLink);
    Run(2s, std::nullopt);
  }
  EXPECT_THAT(lines_, testing::ElementsAre(testing::HasSubstr("overloaded: The load is too much for the link")));
  EXPECT_FALSE(log_.is_overloaded(awake_));
  Run(4s, std::nullopt);
  EXPECT_EQ(lines_.back(), "overload_over: Messages no longer wait. They did for 10 s.");
}

}  // namespace
}  // namespace hitless::flow
