// The operator lists a mailbox page by page, while quiet peers' messages overtake a flood.

#include "site.h"

namespace hitless::mailbox::testing {
namespace {

class ListingAFlood : public Site {
 protected:
  static constexpr int kFlood = 8000;

  ListingAFlood() {
    for (int number = 0; number < kFlood; ++number) a().replica->Arrive(loud, std::to_string(number));
  }
  void Chat(int count) {
    while (count-- > 0) a().replica->Arrive(quiet, "quiet " + std::to_string(chatted++));
  }
  AsideQueue& queue() { return *a().server.AsideOf("app"); }

  AssociationId loud = a().replica->Open("app", 2 * kMiB, "192.0.2.10");
  AssociationId quiet = a().replica->Open("app", 2 * kMiB, "192.0.2.11");
  int chatted = 0;
};

TEST_F(ListingAFlood, HasAllThatWaitedOnceAndInOrder) {
  Chat(600);
  int next_loud = 0, next_quiet = 0;
  for (Bookmark bookmark; !bookmark.is_at_end();) {
    for (const auto& [number, item] : queue().ListWaiting(bookmark)) {
      const std::string text(item.payload.begin(), item.payload.end());
      ASSERT_EQ(text,
                text.starts_with("quiet") ? "quiet " + std::to_string(next_quiet++) : std::to_string(next_loud++));
    }
    const uint64_t kept_as = a().server.bookmarks().Keep("app", std::move(bookmark));
    for (int move = 0; move < 2 && next_loud < kFlood / 2; ++move, Run(150ms)) Chat(5);
    bookmark = a().server.bookmarks().Take("app", kept_as).value();
  }
  EXPECT_EQ(next_loud, kFlood);
  EXPECT_GE(next_quiet, 600);
}

TEST_F(ListingAFlood, MessageIsSkippedThoughItHasMovedSince) {
  Bookmark bookmark;
  const AsideQueue::Entry listed = queue().ListWaiting(bookmark).back();
  Chat(5);
  Run(500ms);
  ASSERT_NE(queue().FindWaiting(listed.number)->item.name, listed.item.name);
  ASSERT_EQ(a().server.Skip("app", listed.number, listed.item.name, 0), std::nullopt);
  DeliveryNumber after;
  EXPECT_EQ(queue().List(after).at(0).item.payload, listed.item.payload);
}

TEST(Bookmarks, FollowMovesOfWhatTheyHaveMissedAlready) {
  Bookmark bookmark{.after = {5}, .last = {9}, .missed = {{1}, {3}, {4}}};
  bookmark.Follow({"app", {2}, {{4}, {5}, {8}, {11}}});
  EXPECT_THAT(bookmark.missed, ElementsAre(DeliveryNumber{1}, DeliveryNumber{3}, DeliveryNumber{5}, DeliveryNumber{7}));
  EXPECT_EQ(bookmark.after, DeliveryNumber{7});
  EXPECT_EQ(bookmark.last, DeliveryNumber{10});
}

TEST(Bookmarks, OneThatIsGivenUpIsNotTakenForAnother) {
  Bookmarks bookmarks(/*log_index=*/1);
  const uint64_t first = bookmarks.Keep("app", {});
  EXPECT_FALSE(bookmarks.Take("other", first));
  for (int count = 0; count < 100; ++count) bookmarks.Keep("app", {});
  EXPECT_FALSE(bookmarks.Take("app", first));
}

}  // namespace
}  // namespace hitless::mailbox::testing
