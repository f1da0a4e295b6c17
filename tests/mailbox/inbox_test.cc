#include "core/inbox.h"

#include <gtest/gtest.h>

namespace hitless::client {
namespace {

TEST(Inbox, TellsOfAResumedWalThoughItsLineageIsLostBeforeTheApplicationReads) {
  Inbox inbox(/*report_acceptance=*/false, /*per_association=*/false);
  inbox.Push({Resumed{}});
  inbox.NoteWalResumption(7);
  inbox.Push({Message{}});
  inbox.PushLost();
  inbox.Push({Resumed{}});
  inbox.NoteWalResumption(0);

  std::vector<Event> events;
  inbox.Take(events, 3);
  ASSERT_EQ(events.size(), 3u);
  EXPECT_TRUE(events[1].As<WalResumed>());
}

// The numbers of the notices that come before the Lost, and after it.
std::array<std::vector<uint64_t>, 2> NoticesAroundALoss(uint64_t before, uint64_t after) {
  Inbox inbox(/*report_acceptance=*/false, /*per_association=*/false);
  inbox.Push({Resumed{}});
  inbox.NoteWalResumption(before);
  inbox.PushLost();
  inbox.Push({Resumed{}});
  inbox.NoteWalResumption(after);

  std::vector<Event> events;
  while (inbox.readable()) inbox.Take(events, 10);
  std::array<std::vector<uint64_t>, 2> notices;
  size_t lineage = 0;
  for (const Event& event : events) {
    if (event.As<Lost>()) ++lineage;
    if (const auto* notice = event.As<WalResumed>()) notices.at(lineage).push_back(notice->number);
  }
  return notices;
}

TEST(Inbox, TellsOfAResumedWalInTheLineageThatItConcerns) {
  using Notices = std::array<std::vector<uint64_t>, 2>;
  EXPECT_EQ(NoticesAroundALoss(7, 0), (Notices{{{7}, {}}}));
  EXPECT_EQ(NoticesAroundALoss(0, 9), (Notices{{{}, {9}}}));
  EXPECT_EQ(NoticesAroundALoss(7, 9), (Notices{{{7}, {9}}}));
}

}  // namespace
}  // namespace hitless::client
