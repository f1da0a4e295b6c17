// One peer fills an application that has stopped reading.

#include "site.h"

namespace hitless::mailbox::testing {
namespace {

class BehindAFlood : public Site {
 protected:
  static constexpr int kFlood = 30'000;

  void Flood() {
    for (int number = 0; number < kFlood; ++number) a().replica->Arrive(loud, std::to_string(number));
  }
  Lines ReadAll(Application& application) {
    Lines all;
    for (int turn = 0; turn < 100; ++turn, Run()) std::ranges::copy(application.Drain(), std::back_inserter(all));
    std::erase_if(all, [](const std::string& line) { return line.starts_with("up "); });
    return all;
  }
  static void ExpectWholeFloodInOrder(Lines texts) {
    std::erase_if(texts, [](const std::string& text) { return text.starts_with("quiet"); });
    ASSERT_EQ(texts.size(), size_t{kFlood});
    for (int number = 0; number < kFlood; ++number) ASSERT_EQ(texts[number], std::to_string(number));
  }

  AssociationId loud = a().replica->Open("app", 2 * kMiB, "192.0.2.10");
  AssociationId quiet = a().replica->Open("app", 2 * kMiB, "192.0.2.11");
};

TEST_F(BehindAFlood, QuietPeerIsReadFirstThoughThePrimaryHasChanged) {
  Flood();
  a().replica->Arrive(quiet, "quiet 1");
  a().replica->Arrive(quiet, "quiet 2");
  Run(50ms);
  TakeOver();
  const Lines texts = ReadAll(StartOwner());
  ExpectWholeFloodInOrder(texts);
  EXPECT_THAT(std::span(texts).first(2), ElementsAre("quiet 1", "quiet 2"));
}

TEST_F(BehindAFlood, LaterMessageOvertakesAllThatHasNotBeenOffered) {
  Flood();
  Application& application = StartOwner({.receive_buffer = 64 * kKiB});
  Run(50ms);
  a().replica->Arrive(quiet, "quiet");
  Run(200ms);
  const Lines texts = ReadAll(application);
  ExpectWholeFloodInOrder(texts);
  EXPECT_LT(std::ranges::find(texts, "quiet") - texts.begin(), 4096);
}

// Fails with: (1000)
TEST_F(BehindAFlood, KnownBugQuietPeerDoesNotWaitBehindAllThatAnotherHasSent) {
  Application& application = StartOwner({.receive_buffer = 64 * kKiB});
  for (int number = 0; number < 5000; ++number) a().replica->Arrive(loud, std::string(250, 'x'));
  Run(50ms);
  a().replica->Arrive(quiet, "quiet");
  Run(200ms);
  const Lines texts = ReadAll(application);
  ASSERT_EQ(texts.size(), 5001U);
  EXPECT_LT(std::ranges::find(texts, "quiet") - texts.begin(), 1000);
}

TEST_F(BehindAFlood, ManyMessagesOfOthersKeepTheirOrderToo) {
  Flood();
  Lines expected;
  for (int number = 0; number < 3000; ++number)
    a().replica->Arrive(quiet, expected.emplace_back("quiet " + std::to_string(number)));
  Run(500ms);
  Lines texts = ReadAll(StartOwner());
  ExpectWholeFloodInOrder(texts);
  std::erase_if(texts, [](const std::string& text) { return !text.starts_with("quiet"); });
  EXPECT_EQ(texts, expected);
}

TEST_F(BehindAFlood, EndOfItsAssociationStaysBehindIt) {
  Flood();
  a().replica->Close(loud);
  a().replica->Open("app", 2 * kMiB, "192.0.2.12");
  Run(200ms);
  const Mailbox& mailbox = *a().replica->mailboxes.Find("app");
  EXPECT_EQ(mailbox.at(mailbox.position().last), Delivery(*mailbox.NextClosingAfter({})));
}

TEST_F(BehindAFlood, BurstsOfManyPeersAreOvertakenToo) {
  for (int peer = 20; peer < 40; ++peer) {
    const AssociationId id = a().replica->Open("app", 2 * kMiB, "192.0.2." + std::to_string(peer));
    for (int number = 0; number < 1000; ++number) a().replica->Arrive(id, "burst");
  }
  a().replica->Arrive(quiet, "quiet");
  Run(200ms);
  const Lines texts = ReadAll(StartOwner());
  EXPECT_LT(std::ranges::find(texts, "quiet") - texts.begin(), 10);
}

TEST_F(BehindAFlood, FewLargeMessagesAreOvertakenToo) {
  Application& application = StartOwner({.receive_buffer = 64 * kKiB});
  for (int peer = 20; peer < 40; ++peer) {
    const AssociationId id = a().replica->Open("app", 2 * kMiB, "192.0.2." + std::to_string(peer));
    for (int number = 0; number < 30; ++number) a().replica->Arrive(id, std::string(60'000, 'x'));
  }
  Run(50ms);
  a().replica->Arrive(quiet, "quiet");
  Run(200ms);
  const Lines texts = ReadAll(application);
  EXPECT_LT(std::ranges::find(texts, "quiet") - texts.begin(), 200);
}

TEST_F(BehindAFlood, PeerWithAnOrdinaryShareIsNotOvertaken) {
  Flood();
  for (int number = 0; number < kFlood / 8; ++number) a().replica->Arrive(quiet, "quiet");
  Run(200ms);
  const Mailbox& mailbox = *a().replica->mailboxes.Find("app");
  EXPECT_EQ(mailbox.at(mailbox.before_first() + 3).association(), loud);
}

}  // namespace
}  // namespace hitless::mailbox::testing
