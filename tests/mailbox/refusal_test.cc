#include <random>

#include "site.h"

namespace hitless::mailbox::testing {
namespace {

struct EarlyAttach {
  static constexpr uint8_t kType = frame::Attach::kType;
  frame::Attach attach{.term = 2, .instance = {7}, .incumbent = true};
  static void Fields(auto& self, auto&& visit) {
    const frame::Attach& a = self.attach;
    visit(a.term, a.instance, a.resuming, a.received, a.accepted, a.credit, a.incumbent, a.worker);
  }
};

struct HelloWithoutRevision {
  static constexpr uint8_t kType = frame::Hello::kType;
  static void Fields(auto&, auto&& visit) { visit(frame::kMagic, frame::kVersion, std::string("app")); }
};

// A client that does not use the library.
class Refusals : public Site {
 protected:
  void Write(const auto&... frames) {
    Bytes bytes;
    (AppendRecord(bytes, frames), ...);
    a().server.OnBytes(now, connection, bytes);
    a().Turn(now);
  }

  void Attach(uint64_t attachments = 1) {
    Write(frame::Hello{.application = "app"},
          frame::Attach{.term = 2, .instance = {7}, .credit = 999, .incumbent = true});
    ASSERT_EQ(a().counters.attachments, attachments);
  }

  void ExpectRefusedAndHarmless(std::string_view reason, const auto&... frames) {
    const Bytes log = a().replica->log;
    Write(frames...);
    EXPECT_EQ(a().replica->log, log);
    EXPECT_TRUE(a().pipes[connection].closed);
    EXPECT_THAT(Text(a().pipes[connection].to_client), ::testing::HasSubstr(reason));
  }

  frame::Outgoing Outgoing(size_t size) const {
    static const Bytes kFilling(kKiB, 'x');
    return {id, 0, ByteView(kFilling).first(size)};
  }

  AssociationId id = a().replica->Open("app", 100);
  ConnectionId connection = a().Accept();
};

TEST_F(Refusals, OneApplicationsWordEndsOnlyItsOwnAssociations) {
  std::vector<AssociationId> its_own(300);
  for (AssociationId& each : its_own) each = a().replica->Open("other");
  a().cut_off = true;
  Write(frame::Hello{.application = "other"}, frame::LineageEnded{2});
  Write(frame::Attach{.term = 2, .instance = {7}, .received = {1}}, frame::LineageEnded{2});
  a().Turn(now);
  EXPECT_FALSE(a().server.saw_later_state());
  EXPECT_EQ(a().counters.attachments, 0);
  EXPECT_THAT(a().alarms, ::testing::ElementsAre("stale_state"));
  EXPECT_TRUE(a().replica->associations.SendingOf(id));
  for (const AssociationId each : its_own) {
    const Down* down = a().replica->mailboxes.Find("other")->NextClosingAfter({each.value - 1});
    ASSERT_TRUE(down && down->info.id == each);
    EXPECT_TRUE(down->inbound_may_be_missing && down->sends_may_be_missing);
  }
}

class Vouchers : public Refusals {
 protected:
  template <typename Frame>
  Frame Latest() {
    std::optional<Frame> latest;
    ByteView frames = a().pipes[connection].to_client;
    while (const auto record = TakeRecord(frames)) {
      if (const auto frame = DecodeRecordAs<Frame>(*record)) latest = frame;
    }
    return latest.value();
  }

  // That worker yields and bids again, so that the shares can change.
  void YieldOn(ConnectionId other, WorkerId worker) {
    std::swap(connection, other);
    Write(frame::Yield{}, frame::Attach{.term = Latest<frame::Role>().term, .instance = {100}, .worker = worker});
    connection = other;
  }

  bool IsBelieved(const auto& word) {
    Write(word);
    return a().server.saw_later_state();
  }
};

TEST_F(Vouchers, OfAMailboxProvesOnlyWhatItSaysAndOnlyForItsHolder) {
  const Bytes old_wal = a().replica->log;
  Attach();
  const frame::MailboxVoucher genuine = Latest<frame::Accepted>().voucher.value();
  frame::Attach attach{.term = 2, .instance = {7}, .received = {99}, .voucher = genuine};
  EXPECT_FALSE(IsBelieved(attach));
  attach.voucher.offered = {99};
  EXPECT_FALSE(IsBelieved(attach));

  a().Serve(now, kFirst, {2}, old_wal);
  attach = {.term = Latest<frame::Role>().term, .instance = {7}, .received = {99}, .voucher = genuine};
  const ConnectionId holders = std::exchange(connection, a().Accept());
  Write(frame::Hello{.application = "other"});
  EXPECT_FALSE(IsBelieved(attach));
  a().server.OnClosed(std::exchange(connection, holders));
  EXPECT_TRUE(IsBelieved(attach));
}

// It takes two seats under one name, and shows what one of them has been given as a proof against the other.
TEST_F(Vouchers, OfOneSeatProvesNothingAgainstAnother) {
  const auto bid = [&](WorkerId worker) {
    connection = a().Accept();
    Write(frame::Hello{.application = "app"},
          frame::Attach{.term = 2, .instance = {7}, .incumbent = true, .worker = worker});
  };
  bid({1});
  const ConnectionId first = connection;
  bid({2});
  YieldOn(first, {1});
  Write(frame::Commit{.first = {1}, .selection = Selection{}});
  const frame::MailboxVoucher voucher = Latest<frame::Accepted>().voucher.value();
  ASSERT_EQ(voucher.accepted, RequestNumber{1});
  EXPECT_FALSE(
      IsBelieved(frame::Attach{.term = 2, .instance = {7}, .received = {99}, .worker = {2}, .voucher = voucher}));
}

TEST_F(Vouchers, OfALaterGenerationProvesNothingAgainstAnEarlierSeat) {
  const auto bid = [&](InstanceId instance, WorkerId worker) {
    connection = a().Accept();
    Write(frame::Hello{.application = "app"});
    Write(frame::Attach{.term = Latest<frame::Role>().term, .instance = instance, .incumbent = true, .worker = worker});
  };
  bid({7}, {1});
  a().Serve(now, kFirst, {2}, Bytes(a().replica->log));
  bid({8}, {2});
  Run(1100ms);
  // The first worker has been silent while the second is heard, so it loses its seat.
  for (int ping = 0; ping < 2; ++ping, Run(10ms)) Write(frame::Ping{.instance = {2}});
  ASSERT_EQ(a().replica->mailboxes.PositionOf("app").generation, 2);
  const ConnectionId second = connection;
  bid({7}, {1});
  YieldOn(second, {2});
  Write(frame::Commit{.first = {1}, .selection = Selection{}});
  const frame::MailboxVoucher voucher = Latest<frame::Accepted>().voucher.value();
  ASSERT_EQ(voucher.accepted, RequestNumber{1});
  bid({uint64_t{9} << 32}, {1});
  ASSERT_NE(a().replica->mailboxes.PositionOf("app").HolderOf({1}), InstanceId{7});
  const uint32_t term = Latest<frame::Role>().term;
  EXPECT_FALSE(IsBelieved(frame::Attach{
      .term = term, .instance = {7}, .received = {99}, .worker = {1}, .generation = 1, .voucher = voucher}));
}

// It bids under few names, at random and over takeovers, and shows each voucher that it has ever been given.
TEST_F(Vouchers, OfASoundCopyNeverProveAnythingAndFormerSeatsAreBounded) {
  std::mt19937 random(1);
  std::vector<frame::Attach> claims;
  const auto position = [&]() -> const Position& { return a().replica->mailboxes.PositionOf("app"); };
  const auto greet = [&] {
    connection = a().Accept();
    Write(frame::Hello{.application = "app"});
    return Latest<frame::Role>().term;
  };
  for (uint32_t turn = 1; turn <= 3000; ++turn) {
    const WorkerId worker{turn < 10 ? 0 : 1 + random() % (2 + turn / 15)};
    const InstanceId instance{7 + random() % 2};
    const uint32_t term = greet();
    Write(frame::Attach{.term = term, .instance = instance, .incumbent = true, .worker = worker});
    if (position().HolderOf(worker) == instance) {
      for (int commits = random() % 4; commits > 0; --commits) {
        Write(frame::Commit{.first = position().LastRequestOf(position().ShareOf(worker)).next(),
                            .selection = Selection{}});
        claims.push_back({.instance = instance,
                          .received = {99},
                          .worker = worker,
                          .voucher = Latest<frame::Accepted>().voucher.value()});
      }
    }
    a().server.OnClosed(connection);
    if (turn % 100 == 0) a().Serve(now, kFirst, {1 + turn}, Bytes(a().replica->log));
    if (claims.empty()) continue;
    frame::Attach claim = claims[claims.size() - 1 - random() % std::min<size_t>(claims.size(), turn % 2 ? 20 : 9999)];
    claim.term = greet();
    ASSERT_FALSE(IsBelieved(claim)) << turn;
    a().server.OnClosed(connection);
  }
  EXPECT_GT(claims.size(), 1000u);
  EXPECT_EQ(position().former_seats.size(), kMaxFormerSeats);
}

TEST_F(Vouchers, InquiryTellsNothingOfAnothersAssociation) {
  const AssociationId live = a().replica->Open("other"), ended = a().replica->Open("other"), none{ended.value + 1};
  Write(frame::Hello{.application = "other"}, frame::Attach{.term = 2, .instance = {8}, .incumbent = true});
  Write(frame::Send{{1}, {live, 0, AsBytes("x")}}, frame::Send{{2}, {ended, 0, AsBytes("x")}});
  a().End(ended);
  connection = a().Accept();
  Write(frame::Hello{.application = "app"}, frame::Inquiry{2, {{live, {5}}, {ended, {5}}, {none, {5}}}});
  const frame::Settled settled = Latest<frame::Settled>();
  ASSERT_EQ(settled.sends.size(), 3u);
  for (const frame::SendsThrough& each : settled.sends) EXPECT_EQ(each.through, RequestNumber{5});
}

TEST_F(Vouchers, OfALineageProvesOnlyTheEndOfAnEarlierOne) {
  const Lineage later{kFirst.cluster_id, {9}};
  Write(frame::Hello{.application = "app"});
  const auto serve = [&](Lineage lineage, Lineage former) {
    a().former = former;
    a().Serve(now, lineage, lineage.first_epoch);
    return Latest<frame::Role>();
  };
  const frame::Role of_later = serve(later, later);  // as if its record had been restored
  EXPECT_FALSE(IsBelieved(frame::LineageEnded{of_later.term, of_later.voucher()}));

  const frame::Role of_first = serve(kFirst, kFirst);
  EXPECT_FALSE(IsBelieved(frame::LineageEnded{of_first.term, {later, later, of_first.seal}}));
  EXPECT_EQ(a().server.later_lineage_began(), Epoch{});
  a().server.SetKeys({sctp::Secret{2}});
  EXPECT_FALSE(IsBelieved(frame::LineageEnded{of_first.term, of_later.voucher()}));
  a().server.SetKeys({sctp::Secret{2}, sctp::Secret{1}});
  EXPECT_TRUE(IsBelieved(frame::LineageEnded{of_first.term, of_later.voucher()}));
}

TEST_F(Refusals, WordOfAllApplicationsEndsALineage) {
  Write(frame::Hello{.application = "other"}, frame::LineageEnded{2});
  connection = a().Accept();
  Write(frame::Hello{.application = "app"}, frame::LineageEnded{2});
  EXPECT_TRUE(a().server.saw_later_state());
}

class Hoarding : public Refusals {
 protected:
  // Another application sends to that association until it is refused. Then ours does as little as can be.
  void ExpectOthersSendsToCostUsNothing(AssociationId theirs, AssociationId ours) {
    a().config.send_memory = kMiB;
    const ConnectionId our_connection = std::exchange(connection, a().Accept());
    Write(frame::Hello{.application = "other"}, frame::Attach{.term = 2, .instance = {8}, .incumbent = true});
    const Bytes large(kMiB);
    for (RequestNumber number{1}; !a().pipes[connection].closed; number = number.next()) {
      ASSERT_LT(number.value, 100u);
      Write(frame::Send{number, {theirs, 0, large}});
    }
    connection = our_connection;
    Attach(/*attachments=*/2);
    Write(frame::Send{{1}, {ours, 0, AsBytes("letter")}});
    EXPECT_FALSE(a().pipes[connection].closed);
  }
};

TEST_F(Hoarding, FailedSendsOfOneApplicationDoNotLockOutAnother) { ExpectOthersSendsToCostUsNothing({999}, {998}); }

TEST_F(Hoarding, QueuedSendsOfOneApplicationDoNotLockOutAnother) {
  ExpectOthersSendsToCostUsNothing(a().replica->Open("other", 1024 * kMiB), id);
}

// journal/limits.md: the gateway cannot hold it to the peer's limit, which the reserve may exceed.
TEST_F(Refusals, OnePeerHoldsNoMoreThanTheReserveWhateverTheLibrary) {
  a().config.peer_send_memory = 64 * kKiB;
  id = a().replica->Open("app", kMiB);
  Attach();
  const Bytes large(kMiB);
  for (RequestNumber number{1}; number.value <= 8; number = number.next()) Write(frame::Send{number, {id, 0, large}});
  EXPECT_EQ(a().counters.sends, frame::kSendBufferSlack);
  EXPECT_TRUE(a().pipes[connection].closed);
}

TEST_F(Refusals, AnotherVersion) { ExpectRefusedAndHarmless("speaks version 2", frame::Hello{.version = 1}); }

TEST_F(Refusals, LibraryBefore300IsToldToUpgradeAndItsApplicationCountsAsMissingMeanwhile) {
  Write(frame::Hello{.application = "app"});
  ASSERT_THAT(a().server.NamesHeardSince(now), ElementsAre("app"));
  const ConnectionId current = std::exchange(connection, a().Accept());
  ExpectRefusedAndHarmless("older than 3.0.0", frame::Hello{.application = "app", .revision = 2});
  EXPECT_THAT(a().server.NamesHeardSince(now), IsEmpty());
  connection = current;
  now += 5s;
  Write(frame::Ping{});
  EXPECT_THAT(a().server.NamesHeardSince(now), ElementsAre("app"));
}

TEST_F(Refusals, LibraryThatStatesNoRevisionIsToldToUpgrade) {
  ExpectRefusedAndHarmless("older than 3.0.0", HelloWithoutRevision{});
}

TEST_F(Refusals, LibraryThatPredatesVouchersIsToldToUpgrade) {
  Write(frame::Hello{.application = "app"});
  ExpectRefusedAndHarmless("upgrade it", EarlyAttach{});
}

TEST_F(Refusals, InspectionTellsNothingOfAnotherApplicationsAssociation) {
  const AssociationId others = a().replica->Open("other");
  Attach();
  a().pipes[connection].to_client.clear();
  Write(frame::Inspect{others}, frame::Inspect{id});
  ByteView frames = a().pipes[connection].to_client;
  EXPECT_THAT(DecodeRecordAs<frame::Inspected>(TakeRecord(frames).value()).value().paths, IsEmpty());
  EXPECT_EQ(DecodeRecordAs<frame::Inspected>(TakeRecord(frames).value()).value().paths.size(), 1);
}

TEST_F(Refusals, AnythingBeforeHello) { ExpectRefusedAndHarmless("Hello must be", frame::Ping{}); }

TEST_F(Refusals, LargeFrameBeforeHello) {
  ExpectRefusedAndHarmless("too large", frame::Hello{.application = std::string(2000, 'x')});
}

TEST_F(Refusals, AnotherApplicationsCredential) {
  connection = a().Accept("other");
  ExpectRefusedAndHarmless("credential", frame::Hello{.application = "app"});
}

TEST_F(Refusals, AnotherApplicationsAssociationIsOutOfReach) {
  id = a().replica->Open("other", 101);
  Attach();
  Write(frame::Send{{1}, Outgoing(1)}, frame::Close{{2}, id, /*abort=*/true});
  EXPECT_EQ(a().counters.sends_returned, 1);
  const auto sending = a().replica->associations.SendingOf(id);
  ASSERT_TRUE(sending && sending->open);
  EXPECT_EQ(sending->queued, 0);
}

TEST_F(Refusals, UnknownFrame) {
  Attach();
  ExpectRefusedAndHarmless("type 37", frame::Accepted{});
}

TEST_F(Refusals, GapInTheRequests) {
  Attach();
  ExpectRefusedAndHarmless("does not follow", frame::Send{{2}, Outgoing(1)});
}

TEST_F(Refusals, CommitOfWhatWasNeverDelivered) {
  Attach();
  ExpectRefusedAndHarmless("has not been made", frame::Commit{{1}, {2}, Bytes(1), {Outgoing(1)}});
}

TEST_F(Refusals, CommitWhoseLastSendIsBad) {
  Attach();
  ExpectRefusedAndHarmless("0 bytes", frame::Commit{{1}, {1}, Bytes(1), {Outgoing(1), Outgoing(0)}});
}

TEST_F(Refusals, SendThatIgnoresBackPressure) {
  Attach();
  Write(frame::Send{{1}, Outgoing(200)});
  ExpectRefusedAndHarmless("queue is full", frame::Send{{2}, Outgoing(1)});
}

TEST_F(Refusals, RequestsBeforeTheBadOneStillCount) {
  Attach();
  Write(frame::Send{{1}, Outgoing(1)}, frame::Send{{3}, Outgoing(1)});
  EXPECT_EQ(a().replica->mailboxes.PositionOf("app").last_request, RequestNumber{1});
}

TEST_F(Refusals, LibraryReportsTheReasonOncePerEndpoint) {
  Application& application = Start({.application = "misspelt"});
  Run(5s);
  const std::string why = "no listener, dial or permit names this application";
  EXPECT_THAT(application.Receive(),
              ElementsAre("refused: " + why, "refused: " + why, "unreachable: a: " + why + "; b: " + why));
}

}  // namespace
}  // namespace hitless::mailbox::testing
