// What the operator gets from the spool of a pool.
#include "proxy/spooled.h"

#include "bridges.h"

namespace hitless::proxy {
namespace {

using ::testing::ElementsAre;

// One caller has a Diameter request open.
class SpoolOfAPool : public Bridges {
 protected:
  using Reason = mailbox::AsideItem::Reason;

  SpoolOfAPool() {
    Say(bridge, bridge.peer(), request, /*protocol=*/46);
    Run(5ms);
    backends_leg = {.id = {bridge.backend_leg()},
                    .peer_addresses = {*IpAddress::Parse("192.0.2.11")},
                    .peer_port = 2905,
                    .local_port = bridge.source_port(),
                    .context = 1};
  }

  Spooled Open(Spooled::Source source = {.lineage = 1}) {
    client::Entries table = batch.changes();
    table.Put(0, Bytes{static_cast<uint8_t>(Kind::kListed), 'x'}, Bytes(100));  // an application's
    table.Compact();
    return {table, source};
  }
  sctp::Send SendOf(ByteView payload, uint64_t tsn, bool is_to_peer = false) const {
    const Label label{.tsn = tsn, .is_to_peer = is_to_peer, .source_port = bridge.source_port()};
    return {.context = std::bit_cast<uint64_t>(label), .message = {Payload(payload)}};
  }
  static mailbox::SpooledMessage Arrival(std::string_view text, uint64_t tsn) {
    return {.tsns = {{tsn}, {tsn}}, .message = {Payload(AsBytes(text))}};
  }
  // All must be the caller's.
  static std::vector<std::pair<Bytes, Reason>> Listed(Spooled spooled) {
    std::vector<std::pair<Bytes, Reason>> listed;
    for (const auto& [peer, item] : std::move(spooled).InOrder()) {
      EXPECT_EQ(std::tie(item.peer_address, item.peer_port, item.local_port), std::tuple("192.0.2.7", 3000, 2905));
      listed.emplace_back(item.payload, item.reason);
    }
    return listed;
  }
  static std::pair<Bytes, Reason> Is(std::string_view text, Reason reason) {
    return {{text.begin(), text.end()}, reason};
  }

  const Bytes request = Words({0x01000014, 0x8000010f, 3, 7, 7});
  Bridge& bridge = Arrive();
  sctp::AssociationInfo backends_leg;
};

TEST_F(SpoolOfAPool, HasItsOpenRequestsAsMessages) {
  EXPECT_THAT(Listed(Open()), ElementsAre(std::pair(request, Reason::kUnanswered)));
  EXPECT_EQ(Open().InOrder().at(0).item.name, NameOf({1, 1, 1, 1}));
  EXPECT_TRUE(Open({.is_superseded = true}).InOrder().empty());
}

TEST_F(SpoolOfAPool, HasEachMessageOnceUnderItsCallerAndInTheOrderOfItsStream) {
  const sctp::AssociationInfo peers_leg{.id = {bridge.peer()}};
  Spooled spooled = Open();
  spooled.Take(peers_leg, Arrival("third", 3));
  spooled.Take(backends_leg, Arrival("later answer", 9));
  spooled.Take(backends_leg, SendOf(AsBytes("replayed"), 0));
  spooled.Take(backends_leg, SendOf(request, 1));
  spooled.Take(backends_leg, SendOf(AsBytes("second"), 2));
  spooled.Take(peers_leg, SendOf(AsBytes("answer"), 8, /*is_to_peer=*/true));
  EXPECT_THAT(Listed(std::move(spooled)),
              ElementsAre(Is("answer", Reason::kUnsent), std::pair(request, Reason::kUnanswered),
                          Is("second", Reason::kInDoubt), Is("third", Reason::kStateLost),
                          Is("later answer", Reason::kUnsent)));
}

TEST_F(SpoolOfAPool, KnowsTheCallerOfASendThatHasOutlivedItsBridge) {
  Spooled spooled = Open({.is_pools = true, .is_superseded = true});
  spooled.Take({.id = {99}}, SendOf(AsBytes("late"), 5));
  EXPECT_THAT(Listed(std::move(spooled)), ElementsAre(Is("late", Reason::kInDoubt)));
}

TEST_F(SpoolOfAPool, NeverNamesABackendEvenIfTheTableIsLost) {
  Spooled spooled({}, {.is_pools = true});
  spooled.Take(backends_leg, SendOf(request, 1));
  spooled.Take(backends_leg, Arrival("answer", 9));
  const std::vector<Spooled::Message> messages = std::move(spooled).InOrder();
  ASSERT_EQ(messages.size(), 2);
  for (const Spooled::Message& message : messages) EXPECT_EQ(message.item.peer_address, "");
}

TEST_F(SpoolOfAPool, LeavesTheSendsOfAnApplicationThatHasTakenThePoolsName) {
  EXPECT_FALSE(Open().Take({.id = {99}, .context = 1}, SendOf(request, 0)));
}

}  // namespace
}  // namespace hitless::proxy
