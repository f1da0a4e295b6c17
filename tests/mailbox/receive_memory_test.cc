#include <gtest/gtest.h>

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

}  // namespace
}  // namespace hitless::mailbox::testing
