#include "host/daemon/arbiter_complaints.h"

#include <gmock/gmock.h>

namespace hitless::host {
namespace {

class ArbiterComplaintsTest : public testing::Test, private EventLog {
 protected:
  void FailSwapsFor(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end; now_ += 10ms) {
      complaints_.OnFailure(now_, {.replacement = pair::Record{}}, absl::UnavailableError("no leader"));
    }
  }

  Instant now_;
  std::vector<std::string> lines_;

 private:
  void Write(Severity, std::string_view, std::string_view message) override { lines_.emplace_back(message); }

  ArbiterComplaints complaints_{*this};
};

TEST_F(ArbiterComplaintsTest, EachSpellOfFailuresIsOneLine) {
  FailSwapsFor(30s);
  EXPECT_THAT(lines_, testing::ElementsAre("This node cannot change the pair's record, and keeps trying: no leader"));
  now_ += 10s;
  FailSwapsFor(1s);
  EXPECT_EQ(lines_.size(), 2);
}

TEST_F(ArbiterComplaintsTest, LongSpellIsRecalledEachMinute) {
  FailSwapsFor(150s);
  ASSERT_EQ(lines_.size(), 3);
  EXPECT_THAT(lines_.back(), testing::HasSubstr("still"));
}

}  // namespace
}  // namespace hitless::host
