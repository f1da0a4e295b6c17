#include "sidecar/uplink.h"

#include <gtest/gtest.h>

namespace hitless::exec {
namespace {

using client::Result;
using client::Status;
using Requests = std::vector<std::string>;

// Notes each request as a line: "mark" or "consume" with each association, then each payload.
struct RecordingClient final : client::Client {
  Result CommitProgress(std::span<const client::Progress> progress, std::span<const client::Outgoing> sends,
                        std::optional<ByteView>, Duration, const client::Entries&) override {
    if (is_jammed) return {Status::kNotOwner};
    if (takes_no_sends && !sends.empty()) return {Status::kQueueFull};
    if (std::ranges::count(sends, full, &client::Outgoing::association) != 0) return {Status::kQueueFull, 0, full};
    std::string line;
    for (const client::Progress& each : progress) {
      line += fmt::format("{}{} ", each.through != 0 ? "consume" : "mark", each.association);
    }
    for (const client::Outgoing& each : sends) line.append(each.payload.begin(), each.payload.end());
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

  Requests requests;
  client::Ticket accepted = 0;
  client::Association full = 0;
  bool is_jammed = false;
  bool takes_no_sends = false;
};

// The program has read a message from the first peer. It has then written a and c to that one, and b to the second.
class UplinkTest : public testing::Test {
 protected:
  UplinkTest() {
    first->up.association = 1;
    second->up.association = 2;
    first->reads.OnRead(Instant(1h), 1, {.payload = {1}}, /*is_request=*/false);
    WriteTo(*first, 'a');
    WriteTo(*second, 'b');
    WriteTo(*first, 'c');
  }

  void WriteTo(Association& association, uint8_t letter) {
    association.dues.charge +=
        association.dues.writes.emplace_back(Write{.payload = {letter}, .step = ++step}).charge();
    uplink.Note(association);
  }
  Uplink::Outcome CommitClean() { return uplink.Commit({.is_clean = true, .step = step}); }

  Counters counters;
  Uplink uplink{std::make_unique<RecordingClient>(), counters, [](Association&) {}};
  RecordingClient& gateway = dynamic_cast<RecordingClient&>(uplink.client());
  AssociationRef first = std::make_shared<Association>(), second = std::make_shared<Association>();
  uint64_t step = 0;
};

TEST_F(UplinkTest, ACleanStepIsOneCommitAndIsSafeOnceThatIsAccepted) {
  EXPECT_EQ(CommitClean(), Uplink::Outcome::kAsAsked);
  EXPECT_EQ(gateway.requests, Requests{"consume1 acb"});
  EXPECT_EQ(uplink.PollAccepted(), 0U);
  gateway.accepted = 1;
  EXPECT_EQ(uplink.PollAccepted(), step);
  EXPECT_TRUE(uplink.is_settled());
}

TEST_F(UplinkTest, ADoubtfulCommitMarksTheReadsAndLeavesLaterWrites) {
  uplink.Commit({.is_clean = false, .step = 2});
  EXPECT_TRUE(uplink.has_output());
  CommitClean();
  EXPECT_EQ(gateway.requests, (Requests{"mark1 ab", "consume1 c"}));
}

TEST_F(UplinkTest, AFullPeerHoldsUpNoOtherButKeepsTheReadsUnconsumed) {
  gateway.full = 2;
  EXPECT_EQ(CommitClean(), Uplink::Outcome::kDoubtful);
  EXPECT_EQ(gateway.requests, (Requests{"mark1 mark2 ", "ac"}));
  gateway.full = 0;
  uplink.Retry();
  EXPECT_EQ(CommitClean(), Uplink::Outcome::kAsAsked);
  EXPECT_EQ(gateway.requests.back(), "mark2 consume1 b");
}

TEST_F(UplinkTest, AStepThatIsTooLargeMarksFirstAndConsumesLast) {
  for (size_t count = 0; count < client::kMaxSendsInCommit; ++count) WriteTo(*second, 'd');
  EXPECT_EQ(CommitClean(), Uplink::Outcome::kAsAsked);
  ASSERT_EQ(gateway.requests.size(), 4U);
  EXPECT_EQ(gateway.requests[0], "mark1 ");
  EXPECT_EQ(gateway.requests[2], "ddd");
  EXPECT_EQ(gateway.requests[3], "consume1 ");
  gateway.accepted = 3;
  EXPECT_EQ(uplink.PollAccepted(), 0U);
}

TEST_F(UplinkTest, AJammedCommitIsMadeAgainWhole) {
  gateway.is_jammed = true;
  EXPECT_EQ(CommitClean(), Uplink::Outcome::kJammed);
  EXPECT_EQ(uplink.PollAccepted(), 0U);
  gateway.is_jammed = false;
  CommitClean();
  EXPECT_EQ(gateway.requests, Requests{"consume1 acb"});
}

TEST_F(UplinkTest, AStepWaitsWholeForAnOverloadedGateway) {
  CommitClean();
  first->reads.OnRead(Instant(1h), 2, {.payload = {2}}, /*is_request=*/false);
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

}  // namespace
}  // namespace hitless::exec
