// What the operator's commands see of a mailbox, and where they put a message.

#include "site.h"

namespace hitless::mailbox::testing {
namespace {

class MailboxCommands : public Site {
 protected:
  AssociationId Link(uint16_t peer_port, uint16_t local_port, std::string_view peer = "192.0.2.10") {
    return a().replica->Open("app", 2 * kMiB, peer, peer_port, local_port);
  }
  AsideQueue& queue() { return *a().server.AsideOf("app"); }

  // Returns the name of a message that is set aside, and whose association has ended.
  std::string Orphan(AssociationId association) {
    a().replica->Arrive(association, "request");
    Bookmark bookmark;
    const AsideQueue::Entry entry = queue().ListWaiting(bookmark).at(0);
    EXPECT_EQ(a().server.Skip("app", entry.number, entry.item.name, 0), std::nullopt);
    a().replica->Close(association);
    return entry.item.name;
  }
  std::pair<int, int> PortsOfWhatWaits() {
    Bookmark bookmark;
    const AsideItem item = queue().ListWaiting(bookmark).at(0).item;
    return {item.peer_port, item.local_port};
  }
};

TEST_F(MailboxCommands, AMailboxIsFreshUntilItsApplicationCommitsThoughAMessageWasSkipped) {
  Orphan(Link(5000, 2905));
  for (const bool is_fresh : {true, false}) {
    Application& application = Start({.auto_commit = false});
    Run(1s);
    EXPECT_EQ(std::get<client::Resumed>(application.Take().at(0).what).fresh, is_fresh);
    ASSERT_EQ(application.Commit({}, "state"), client::Status::kOk);
    Run();
    Kill(application);
  }
}

TEST_F(MailboxCommands, AMessageIsNotFedOnAnotherServicesLink) {
  Link(5000, 3868);
  EXPECT_NE(queue().FeedBack(Orphan(Link(5000, 2905))), std::nullopt);
}

TEST_F(MailboxCommands, AMessageWaitsForItsOwnLinkThoughAParallelOneIsBackFirst) {
  const std::string name = Orphan(Link(5000, 2905));
  Link(5001, 2905);
  EXPECT_NE(queue().FeedBack(name), std::nullopt);
  Link(5000, 2905);
  ASSERT_EQ(queue().FeedBack(name), std::nullopt);
  EXPECT_EQ(PortsOfWhatWaits(), std::pair(5000, 2905));
}

TEST_F(MailboxCommands, TheOperatorCanNameASuccessorButOnlyOfTheSamePeerAndService) {
  const std::string name = Orphan(Link(5000, 2905));
  EXPECT_NE(queue().FeedBack(name, Link(5001, 2905, "192.0.2.11")), std::nullopt);
  EXPECT_NE(queue().FeedBack(name, Link(5002, 3868)), std::nullopt);
  ASSERT_EQ(queue().FeedBack(name, Link(5003, 2905)), std::nullopt);
  EXPECT_EQ(PortsOfWhatWaits(), std::pair(5003, 2905));
}

TEST_F(MailboxCommands, UnsentMessagesGoToThePeerAndKeepNamesOfTheirOwn) {
  const AssociationId id = Link(5000, 2905);
  Application& owner = StartOwner();
  const auto feed = [&](const std::string& name) {
    const AsideItem item{.name = name,
                         .reason = AsideItem::Reason::kUnsent,
                         .peer_address = "192.0.2.10",
                         .peer_port = 5000,
                         .local_port = 2905,
                         .payload = {'x'}};
    ASSERT_TRUE(a().server.SetAside("app", {&item, 1}));
    ASSERT_EQ(queue().FeedBack(name), std::nullopt);
  };
  for (const char* name : {"first", "second"}) feed(name);
  const auto& sends = a().replica->associations.table().Find(id)->outbound.sends();
  ASSERT_EQ(sends.size(), 2);
  EXPECT_NE(DigestOfSend(id, sends[0].send), DigestOfSend(id, sends[1].send));
  owner.Drain();
  ASSERT_EQ(owner.Send(id, "own"), client::Status::kOk);
  Run();
  EXPECT_THAT(a().replica->Confirm(id), ElementsAre("x", "x", "own"));

  feed("third");
  a().End(id);
  Run();
  EXPECT_THAT(owner.Drain(), ElementsAre(::testing::HasSubstr("x"), ::testing::StartsWith("down")));
}

TEST_F(MailboxCommands, AnotherMessageUnderAKnownNameIsKeptTooAndOnlyOnce) {
  for (const uint8_t letter : {'a', 'b', 'a', 'b'}) {
    const AsideItem item{.name = "name", .payload = {letter}};
    ASSERT_TRUE(a().server.SetAside("app", {&item, 1}));
  }
  DeliveryNumber after;
  const std::vector<AsideQueue::Entry> listed = queue().List(after);
  ASSERT_EQ(listed.size(), 2);
  EXPECT_EQ(listed[1].item.payload, Bytes{'b'});
}

TEST_F(MailboxCommands, EveryWaitingMessageIsListedHoweverManyThereAre) {
  constexpr size_t kMessages = frame::kMaxUncommitted + 10;
  const AssociationId association = Link(5000, 2905);
  for (size_t count = 0; count < kMessages; ++count) a().replica->Arrive(association, "m");
  size_t listed = 0;
  Bookmark bookmark;
  while (const size_t more = queue().ListWaiting(bookmark).size()) listed += more;
  EXPECT_EQ(listed, kMessages);
}

}  // namespace
}  // namespace hitless::mailbox::testing
