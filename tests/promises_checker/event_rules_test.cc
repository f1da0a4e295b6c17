// The rig's application must notice each rule of the library's events that is broken, and no other.

#include "event_rules.h"

#include <gmock/gmock.h>

namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

// It is the first of two workers, and has had a message on the association `kOwn`.
class EventRulesTest : public ::testing::Test {
 protected:
  static constexpr uint64_t kOwn = 2;
  static constexpr uint64_t kAnothers = 3;

  EventRulesTest() {
    Resume(5);
    Deliver(HITLESS_UP, kOwn, 1);
    Deliver(HITLESS_MESSAGE, kOwn, 2);
    Accept(7);
  }
  ~EventRulesTest() override { close(file); }

  void Deliver(hitless_event_type type, uint64_t association = 0, uint64_t sequence = 0) {
    hitless_event event{.type = type};
    event.association = association;
    event.sequence = sequence;
    rules.OnEvent(event);
  }
  void Resume(uint64_t generation) {
    hitless_event event{.type = HITLESS_RESUMED};
    event.generation = generation;
    event.workers = 2;
    rules.OnEvent(event);
  }
  void Accept(uint64_t ticket) { rules.OnEvent({.type = HITLESS_ACCEPTED, .ticket = ticket}); }
  void IdleForFourSeconds() { rules.OnTurn(/*is_idle=*/true, Now() + 4'000'000'000); }
  std::vector<uint64_t> Broken() const {
    std::vector<uint64_t> broken;
    for (const Record& record : log) broken.push_back(record.aux);
    return broken;
  }

  int file = memfd_create("log", 0);
  Log log{"/proc/self/fd/" + std::to_string(file)};
  EventRules rules{log};
};

TEST_F(EventRulesTest, SoundEventsBreakNone) {
  rules.OnQueueFull(kOwn);
  Deliver(HITLESS_WRITABLE, kOwn);
  IdleForFourSeconds();
  Accept(8);
  Deliver(HITLESS_DOWN, kOwn, 3);
  Deliver(HITLESS_LOST);
  Resume(1);
  EXPECT_THAT(Broken(), IsEmpty());
}

TEST_F(EventRulesTest, MessageAfterItsDownIsFound) {
  Deliver(HITLESS_DOWN, kOwn, 3);
  Deliver(HITLESS_MESSAGE, kOwn, 4);
  EXPECT_THAT(Broken(), ElementsAre(kEventWithoutUp));
}

TEST_F(EventRulesTest, SecondUpIsFound) {
  Deliver(HITLESS_UP, kOwn, 3);
  EXPECT_THAT(Broken(), ElementsAre(kUpTwice));
}

TEST_F(EventRulesTest, RepeatedSequenceIsFound) {
  Deliver(HITLESS_MESSAGE, kOwn, 2);
  EXPECT_THAT(Broken(), ElementsAre(kSequenceGoesBack));
}

TEST_F(EventRulesTest, EarlierGenerationIsFound) {
  Resume(4);
  EXPECT_THAT(Broken(), ElementsAre(kGenerationGoesBack));
}

TEST_F(EventRulesTest, EarlierTicketIsFound) {
  Accept(6);
  EXPECT_THAT(Broken(), ElementsAre(kAcceptedGoesBack));
}

TEST_F(EventRulesTest, MessageAfterADepositionIsFound) {
  Deliver(HITLESS_DEPOSED);
  Deliver(HITLESS_MESSAGE, kOwn, 3);
  EXPECT_THAT(Broken(), ElementsAre(kEventWhileNotOwner));
}

TEST_F(EventRulesTest, AnotherWorkersAssociationIsFound) {
  Deliver(HITLESS_UP, kAnothers, 1);
  EXPECT_THAT(Broken(), ElementsAre(kEventOfAnotherShare));
}

TEST_F(EventRulesTest, QueueThatStaysFullIsFound) {
  rules.OnQueueFull(kOwn);
  IdleForFourSeconds();
  EXPECT_THAT(Broken(), ElementsAre(kWritableNeverCame));
}

}  // namespace
