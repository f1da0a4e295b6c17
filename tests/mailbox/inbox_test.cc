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

}  // namespace
}  // namespace hitless::client
