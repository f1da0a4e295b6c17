#include <gtest/gtest.h>

#include <random>

#include "replica.h"

namespace hitless::mailbox::testing {
namespace {

// Each fact that a forked shard may apply and the mailbox is told of.
enum class ShardFact : uint8_t { kMessage, kLongMessage, kPathChange, kConfirmation };

sctp::Fact FactOf(ShardFact kind, const sctp::Tcb& tcb) {
  if (kind == ShardFact::kPathChange) {
    auto addresses = tcb.addresses;
    addresses.list[0].unreachable = !addresses.list[0].unreachable;
    return sctp::AddressesChanged{tcb.id, addresses};
  }
  if (kind == ShardFact::kConfirmation) {
    const sctp::Tsn last = Previous(tcb.outbound.position().next);
    return sctp::SendsAcknowledged{tcb.id, last, tcb.outbound.LastConfirmedBy(last)};
  }
  const std::string text(kind == ShardFact::kMessage ? 1 : 1000, 'x');
  return sctp::MessageReceived{tcb.id, tcb.inbound.received.cumulative().next(), {Payload(AsBytes(text))}};
}

// The bytes that count against the receive memory, and against the association's window.
std::pair<size_t, size_t> ChargeAfter(std::span<const ShardFact> turn, bool is_forked) {
  Replica replica;
  replica.Record(sctp::Founded{.next_id = {1}});
  sctp::Store& store = replica.associations;
  const sctp::Tcb& tcb = *store.table().Find(replica.Open());
  replica.Record(sctp::SendQueued{tcb.id, {.number = {1}, .message = {Payload(AsBytes("out"))}}});
  replica.Transmit(tcb.id);
  sctp::StorePart part;
  store.DeferTo(1);
  store.Fork(0, part);
  for (const ShardFact kind : turn) {
    const sctp::Fact fact = FactOf(kind, tcb);
    EXPECT_TRUE(is_forked ? store.Apply(fact, part) : store.Apply(fact));
  }
  store.Join(part);
  return {store.inbound_bytes(), tcb.unread.bytes};
}

TEST(ReceiveMemory, ForkedShardChargesMessagesAndNoticesInAnyOrderAsTheLoopDoes) {
  using enum ShardFact;
  std::array turn{kMessage, kLongMessage, kPathChange, kPathChange, kConfirmation};
  do {
    EXPECT_EQ(ChargeAfter(turn, /*is_forked=*/true), ChargeAfter(turn, /*is_forked=*/false));
  } while (std::ranges::next_permutation(turn).found);
}

// One replica leaves all that it can to forks of three shards, and the other does everything at once.
class DeferringAndPlain : public ::testing::Test {
 protected:
  static constexpr size_t kShards = 3;

  DeferringAndPlain() {
    deferring.Record(sctp::Founded{.next_id = {1}});
    for (int count = 0; count < 100; ++count, deferring.local_tag.value += 77) ids.push_back(deferring.Open());
    store.DeferTo(kShards);
  }

  void Fork(size_t messages) {
    for (size_t shard = 0; shard < kShards; ++shard) {
      store.Fork(shard, parts[shard]);
      for (size_t count = 0; count < messages; ++count) {
        const sctp::Tcb* const tcb = store.table().Find(ids[random() % ids.size()]);
        if (!tcb || store.table().ShardOf(tcb->id, kShards) != shard) continue;
        const sctp::Fact fact = FactOf(random() % 20 == 0 ? ShardFact::kPathChange : ShardFact::kLongMessage, *tcb);
        ASSERT_TRUE(store.Apply(fact, parts[shard]));
        AppendRecord(deferring.log, fact);
      }
    }
    for (sctp::StorePart& part : parts) store.Join(part);
  }

  void CommitSome() {
    const Mailbox& mailbox = *deferring.mailboxes.Find("app");
    const Position& position = mailbox.position();
    deferring.Record(Offered{"app", position.last});
    Committed commit{.application = "app", .through = position.last, .unreplicated_before = random() % 3};
    for (const auto [number, delivery] : mailbox.deliveries().From({})) {
      const bool is_consumed = random() % 2 == 0;
      if (number <= position.committed && is_consumed) commit.selection.released.push_back(number);
      if (number > position.committed && !is_consumed) commit.selection.set_aside.push_back(number);
    }
    const Bytes checkpoint(random() % 3 * 40, static_cast<uint8_t>(random()));
    commit.selection.checkpoints.push_back({ids[random() % 5], checkpoint});
    deferring.Record(commit);
  }

  Replica deferring;
  Replica plain;
  sctp::Store& store = deferring.associations;
  std::array<sctp::StorePart, kShards> parts;
  std::vector<AssociationId> ids;
  std::mt19937_64 random{1};
};

TEST_F(DeferringAndPlain, AreEqualAfterEachForkAndOnceCommitsAreUndone) {
  for (size_t turn = 0; turn < 90; ++turn) {
    for (auto commits = random() % 4; commits > 0; --commits) CommitSome();
    if (turn % 3 == 0) deferring.Arrive(ids.back(), "by the loop");
    if (turn % 5 == 0) deferring.Close(ids[turn]);
    Fork(random() % 200);
    plain.Replay(std::exchange(deferring.log, {}));
    ASSERT_TRUE(deferring.mailboxes == plain.mailboxes && store == plain.associations) << "in turn " << turn;
  }
  for (Replica* each : {&deferring, &plain}) each->mailboxes.SettleCommits(0);
  EXPECT_TRUE(deferring.mailboxes == plain.mailboxes);
}

// The next commit of the same turn asks, and would otherwise leave a checkpoint that nothing ever removes.
TEST_F(DeferringAndPlain, CheckpointGoesAtOnceWithItsAssociationsDown) {
  const Mailbox& mailbox = *deferring.mailboxes.Find("app");
  deferring.may_miscount = true;  // until each fork has made the refunds
  deferring.Record(Committed{.application = "app", .selection = {.checkpoints = {{ids[0], AsBytes("state")}}}});
  deferring.Close(ids[0]);
  Fork(0);
  ASSERT_TRUE(mailbox.checkpoints().contains(ids[0]));
  const DeliveryNumber last = mailbox.position().last;
  deferring.Record(Offered{"app", last});
  deferring.Record(Committed{.application = "app", .through = last, .selection = {.checkpoints = {{ids[0], {}}}}});
  EXPECT_FALSE(mailbox.checkpoints().contains(ids[0]));
  Fork(0);
  EXPECT_FALSE(deferring.mailboxes.RecountIfWrong());
}

}  // namespace
}  // namespace hitless::mailbox::testing
