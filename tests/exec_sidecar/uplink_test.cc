#include "sidecar/uplink.h"

#include <gtest/gtest.h>

namespace hitless::exec {
namespace {

using client::Result;
using client::Status;
using Requests = std::vector<std::string>;

// Notes each request as a line: "mark" or "consume" with each association, then each payload, and then by how many
// entries the table has grown. It is `jammed_after` so many.
struct RecordingClient final : client::Client {
  Result CommitProgress(std::span<const client::Progress> progress, std::span<const client::Outgoing> sends,
                        std::optional<ByteView>, Duration, const client::Entries& changes) override {
    if (requests.size() >= jammed_after) return {Status::kNotOwner};
    EXPECT_LE(std::ranges::distance(changes.begin(), changes.end()), client::kMaxChangesInCommit);
    EXPECT_LE(changes.packed().size(), client::kMaxBytesOfChanges);
    if (takes_no_sends && !sends.empty()) return {Status::kQueueFull};
    if (std::ranges::count(sends, full, &client::Outgoing::association) != 0) return {Status::kQueueFull, 0, full};
    std::string line;
    for (const client::Progress& each : progress) {
      line += fmt::format("{}{} ", each.through != 0 ? "consume" : "mark", each.association);
    }
    for (const client::Outgoing& each : sends) line.append(each.payload.begin(), each.payload.end());
    for (const client::Progress& each : progress) consumed = std::max(consumed, each.through);
    sent += sends.size();
    const auto before = std::ranges::distance(table.begin(), table.end());
    for (const client::Entry& each : changes) table.Add(each);
    table.Compact();
    if (const auto growth = std::ranges::distance(table.begin(), table.end()) - before)
      line += fmt::format("{:+}", growth);
    return Note(line);
  }
  Result Shutdown(client::Association) override { return Note("shutdown"); }
  Result Abort(client::Association) override { return Note("abort"); }
  Status AwaitAcceptance(client::Ticket ticket, Duration) override {
    return ticket <= accepted ? Status::kOk : Status::kTimedOut;
  }
  Result Note(std::string line) {
    requests.push_back(std::move(line));
    return {.ticket = requests.size()};
  }

  bool Receive(std::vector<client::Event>&, Duration, size_t) override { return false; }
  int descriptor() const override { return -1; }
  Result Send(const client::Outgoing&, Duration) override { return {}; }
  Result Commit(std::span<const client::Outgoing>, std::optional<ByteView>, Duration, const client::Entries&) override {
    return {};
  }
  bool HasRoom(client::Association) override { return true; }
  void OpenReserve() override {}
  void CloseReserve() override {}
  Status Inspect(client::Association, client::Figures&, Duration) override { return {}; }
  Result Listen(uint16_t, uint64_t, const client::Tuning&) override { return {}; }
  Result StopListening(uint16_t) override { return {}; }
  Result Connect(const client::Peer&, uint64_t, uint16_t, const client::Tuning&) override { return {}; }
  Result HoldDial(const std::string&, uint16_t, bool, uint64_t) override { return {}; }
  Result Mark(Duration) override { return {}; }
  Status Finish(Duration) override { return {}; }
  Status ReadSpool(std::vector<client::Event>&, Duration, size_t) override { return {}; }
  Status ReleaseSpool(Duration) override { return {}; }
  uint64_t SetAside(ByteView) override { return 0; }
  Status SetAsideOutcome(uint64_t) override { return {}; }
  client::OwnershipNumber ownership() override { return 1; }
  client::Result SendWithin(client::OwnershipNumber, const client::Outgoing&, std::chrono::nanoseconds) override {
    return {};
  }
  client::Result CommitWithin(client::OwnershipNumber, std::span<const client::Outgoing>,
                              std::optional<std::span<const uint8_t>>, std::chrono::nanoseconds,
                              const client::Entries&) override {
    return {};
  }
  client::Result CommitProgressWithin(client::OwnershipNumber, std::span<const client::Progress>,
                                      std::span<const client::Outgoing>, std::optional<std::span<const uint8_t>>,
                                      std::chrono::nanoseconds, const client::Entries&) override {
    return {};
  }

  Requests requests;
  client::Ticket accepted = 0;
  client::Association full = 0;
  size_t jammed_after = SIZE_MAX;
  client::Entries table;
  uint64_t consumed = 0;
  size_t sent = 0;
  bool takes_no_sends = false;
};

// The program has read a message from the first peer. It has then written a and c to that one, and b to the second.
class UplinkTest : public testing::Test {
 protected:
  UplinkTest() {
    first->up.association = 1;
    second->up.association = 2;
    Read({.at_rest = Contract::AtRest::kFinished});
    WriteTo(*first, 'a');
    WriteTo(*second, 'b');
    WriteTo(*first, 'c');
  }

  OpenReads::Id Read(Contract::Terms terms, size_t size = 1) {
    const client::Message message{.association = 1, .payload = Bytes(size), .name = {.tsn = ++sequence}};
    const OpenReads::Id id = open.OnRead(Instant(1h), {message}, std::move(terms));
    first->reads.OnRead(sequence, id);
    uplink.Note(*first);
    return id;
  }
  OpenReads::Id ReadRequest(std::string key, size_t size = 1) {
    return Read({std::move(key), Contract::AtRest::kStaysOpen, /*may_repeat=*/true}, size);
  }
  void Answer(std::string key) {
    WriteTo(*first, 'x');
    open.OnReceipt(std::move(key), step);
    open.Match();
  }
  std::map<OpenReads::Id, OpenReads::Read> Inherited() const { return OpenReads::Decode(gateway.table); }
  void WriteTo(Association& association, uint8_t letter) {
    association.dues.charge +=
        association.dues.writes.emplace_back(Write{.payload = {letter}, .step = ++step}).charge();
    uplink.Note(association);
  }
  Uplink::Outcome CommitClean() { return uplink.Commit({.is_clean = true, .step = step}); }

  Counters counters;
  OpenReads open{[](OpenReads::Id, const OpenReads::Read&, OpenReads::End) {}};
  Uplink uplink{std::make_unique<RecordingClient>(), open, counters, [](Association&) {}};
  RecordingClient& gateway = dynamic_cast<RecordingClient&>(uplink.client());
  AssociationRef first = std::make_shared<Association>(), second = std::make_shared<Association>();
  uint64_t step = 0, sequence = 0;
};

TEST_F(UplinkTest, ACleanStepIsOneCommitAndIsSafeOnceThatIsAccepted) {
  EXPECT_EQ(CommitClean(), Uplink::Outcome::kAsAsked);
  EXPECT_EQ(gateway.requests, Requests{"consume1 acb"});
  EXPECT_EQ(uplink.PollAccepted(), 0U);
  gateway.accepted = 1;
  EXPECT_EQ(uplink.PollAccepted(), step);
  EXPECT_TRUE(uplink.is_settled());
}

TEST_F(UplinkTest, ADoubtfulCommitPutsTheReadsIntoTheTableAndLeavesLaterWrites) {
  uplink.Commit({.is_clean = false, .step = 2});
  EXPECT_TRUE(uplink.has_output());
  CommitClean();
  EXPECT_EQ(gateway.requests, (Requests{"consume1 ab+1", "c-1"}));
}

TEST_F(UplinkTest, AFullPeerHoldsUpNoOtherButKeepsTheReadsOpen) {
  gateway.full = 2;
  EXPECT_EQ(CommitClean(), Uplink::Outcome::kDoubtful);
  EXPECT_EQ(gateway.requests, (Requests{"consume1 mark2 +1", "ac"}));
  gateway.full = 0;
  uplink.Retry();
  EXPECT_EQ(CommitClean(), Uplink::Outcome::kAsAsked);
  EXPECT_EQ(gateway.requests.back(), "mark2 b-1");
}

TEST_F(UplinkTest, AStepThatIsTooLargePutsItsReadsFirstAndFinishesThemLast) {
  for (size_t count = 0; count < client::kMaxSendsInCommit; ++count) WriteTo(*second, 'd');
  EXPECT_EQ(CommitClean(), Uplink::Outcome::kAsAsked);
  ASSERT_EQ(gateway.requests.size(), 4U);
  EXPECT_EQ(gateway.requests[0], "consume1 +1");
  EXPECT_EQ(gateway.requests[2], "ddd");
  EXPECT_EQ(gateway.requests[3], "-1");
  gateway.accepted = 3;
  EXPECT_EQ(uplink.PollAccepted(), 0U);
}

TEST_F(UplinkTest, AJammedCommitIsMadeAgainWhole) {
  gateway.jammed_after = 0;
  EXPECT_EQ(CommitClean(), Uplink::Outcome::kJammed);
  EXPECT_EQ(uplink.PollAccepted(), 0U);
  gateway.jammed_after = SIZE_MAX;
  CommitClean();
  EXPECT_EQ(gateway.requests, Requests{"consume1 acb"});
}

TEST_F(UplinkTest, AStepWaitsWholeForAnOverloadedGateway) {
  CommitClean();
  Read({.at_rest = Contract::AtRest::kFinished});
  WriteTo(*first, 'd');
  gateway.takes_no_sends = true;
  EXPECT_EQ(CommitClean(), Uplink::Outcome::kJammed);
  gateway.takes_no_sends = false;
  CommitClean();
  EXPECT_EQ(gateway.requests, (Requests{"consume1 acb", "consume1 d"}));
}

TEST_F(UplinkTest, APeerThatHasFilledTheSendMemoryCanStillBeAborted) {
  gateway.takes_no_sends = true;
  second->dues.ending = Ending::kAbort;
  EXPECT_EQ(CommitClean(), Uplink::Outcome::kDoubtful);
  EXPECT_EQ(gateway.requests.back(), "abort");
}

TEST_F(UplinkTest, AnEndingFollowsTheWritesAndItsOwnCheckpoint) {
  second->dues.ending = Ending::kShutdown;
  CommitClean();
  EXPECT_EQ(gateway.requests, (Requests{"consume1 mark2 acb", "shutdown"}));
}

TEST_F(UplinkTest, ARequestIsInTheTableUntilTheCommitThatHasItsAnswer) {
  const OpenReads::Id held = ReadRequest("held");
  ReadRequest("answered at once");
  Answer("answered at once");
  CommitClean();
  ASSERT_EQ(Inherited().size(), 1U);
  EXPECT_TRUE(Inherited().at(held).may_repeat);
  Answer("held");
  uplink.Commit({.is_clean = true, .step = step - 1});
  EXPECT_EQ(Inherited().size(), 1U);
  CommitClean();
  EXPECT_EQ(gateway.requests.back(), "x-1");
}

TEST_F(UplinkTest, ALateAnswerFinishesItsOwnRequestAndNotTheLastRead) {
  ReadRequest("first");
  const OpenReads::Id later = ReadRequest("second");
  Answer("first");
  CommitClean();
  EXPECT_EQ(Inherited().size(), 1U);
  EXPECT_TRUE(Inherited().contains(later));
}

TEST_F(UplinkTest, ARequestThatWasOpenDuringAnEffectIsNotRepeated) {
  const OpenReads::Id earlier = ReadRequest("earlier");
  CommitClean();
  open.OnEffect();
  const OpenReads::Id later = ReadRequest("later");
  CommitClean();
  EXPECT_FALSE(Inherited().at(earlier).may_repeat);
  EXPECT_TRUE(Inherited().at(later).may_repeat);
}

TEST_F(UplinkTest, AnEffectExposesNoInheritedRequestThatIsStillUnread) {
  const OpenReads::Id id = ReadRequest("held");
  CommitClean();
  open.ForgetTable();
  open.Inherit(Inherited());
  open.OnEffect();
  CommitClean();
  EXPECT_TRUE(Inherited().at(id).may_repeat);
}

TEST_F(UplinkTest, ACallDoesNotFinishAReadBeforeTheWritesThatCameBeforeIt) {
  Read({"call", Contract::AtRest::kStaysOpen});
  open.OnReceipt("call", ++step);
  open.Match();
  gateway.full = 2;
  CommitClean();
  EXPECT_EQ(Inherited().size(), 2U);
  gateway.full = 0;
  uplink.Retry();
  CommitClean();
  EXPECT_EQ(gateway.requests.back(), "mark2 b-2");
}

TEST_F(UplinkTest, AForwardEntersTheTableWithItsWriteAndLeavesWithItsRequestAndItsAnswer) {
  const OpenReads::Id request = ReadRequest("relayed");
  WriteTo(*second, 'f');
  second->dues.writes.back().forwards = request;
  uplink.Commit({.step = step - 1});
  EXPECT_FALSE(Inherited().at(request).forward);
  CommitClean();
  EXPECT_EQ(Inherited().at(request).forward.value().link, 2U);
  open.AddUnread({.message = {.association = 2, .payload = {1}}, .request = request});
  CommitClean();
  Answer("relayed");
  CommitClean();
  EXPECT_EQ(gateway.requests.back(), "x-3");
}

TEST_F(UplinkTest, AForwardLeavesTheTableWithAnAnswerThatNobodyCanRead) {
  const OpenReads::Id request = ReadRequest("relayed");
  WriteTo(*second, 'f');
  second->dues.writes.back().forwards = request;
  const OpenReads::Id answer = open.AddUnread({.message = {.association = 2, .payload = {1}}, .request = request});
  CommitClean();
  open.Drop(answer);
  CommitClean();
  EXPECT_FALSE(Inherited().at(request).forward);
}

// The sidecar dies after so many of the gateway's commits.
class UplinkPartsTest : public UplinkTest, public testing::WithParamInterface<size_t> {};

TEST_P(UplinkPartsTest, EachMessageOfAStepInPartsIsUnconsumedOrOpenOrAnswered) {
  constexpr size_t kRequests = 20'000, kAnswered = 10'000;
  CommitClean();
  const size_t sent_before = gateway.sent;
  for (size_t each = 0; each < kRequests; ++each) ReadRequest(std::to_string(each), each < 8 ? kMiB : 1);
  for (size_t each = 0; each < kAnswered; ++each) Answer(std::to_string(each));
  gateway.jammed_after = gateway.requests.size() + GetParam();
  CommitClean();
  const auto inherited = Inherited();
  const size_t answered = gateway.sent - sent_before;
  for (size_t each = 0; each < kRequests; ++each) {
    const uint64_t number = each + 2;  // as an event, and as a read
    ASSERT_EQ((number > gateway.consumed) + inherited.contains(number) + (each < answered), 1) << each;
  }
  gateway.jammed_after = SIZE_MAX;
  CommitClean();
  EXPECT_EQ(Inherited().size(), kRequests - kAnswered);
  EXPECT_LT(gateway.requests.size(), 20U);
}

INSTANTIATE_TEST_SUITE_P(AfterEachPart, UplinkPartsTest, testing::Range<size_t>(0, 20));

}  // namespace
}  // namespace hitless::exec
