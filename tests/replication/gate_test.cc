#include <gtest/gtest.h>

#include "base/overloaded.h"
#include "replication/barrier.h"

namespace hitless::replication {
namespace {

constexpr Instant kStart{100s};

sctp::Datagram Packet(std::string_view text) { return {{}, AsBytes(text)}; }

std::string Released(OutputGate& gate, uint64_t committed) {
  std::string all;
  gate.Release(
      LogIndex{committed}, kStart,
      Overloaded{[&](const sctp::SharedPackets& list) { all += std::to_string(list->datagrams.size()); },
                 [&](const ToPeer& out) { all.append(out.datagram.packet.begin(), out.datagram.packet.end()); },
                 [&](const PerishableToPeer& out) { all += std::to_string((kStart - out.held_at) / 1ms); },
                 [&](const ToApplication& out) { all.append(out.frames.begin(), out.frames.end()); }});
  return all;
}

TEST(OutputGate, ReleasesEachTurnInOrderOnlyOnceItIsCommitted) {
  OutputGate gate;
  gate.Hold(ToPeer{Packet("a")});
  gate.Hold(ToApplication{{}, AsBytes("b")});
  gate.EndTurn(LogIndex{2}, kStart);
  gate.Hold(ToPeer{Packet("c")});
  gate.EndTurn(LogIndex{3}, kStart);
  gate.Hold(ToPeer{Packet("of a turn that has not ended")});

  EXPECT_EQ(Released(gate, 1), "");
  EXPECT_EQ(Released(gate, 2), "ab");
  EXPECT_EQ(Released(gate, 9), "c");
  EXPECT_EQ(gate.bytes(), 0);
}

TEST(OutputGate, ListLeavesInItsPlaceAndCountsUntilThen) {
  OutputGate gate;
  for (const uint64_t turn : {1, 2}) {
    auto list = std::make_shared<sctp::PacketList>();
    while (list->datagrams.size() < turn) list->Add(Packet("listed"));
    gate.Hold(ToPeer{Packet("a")});
    gate.HoldList(list);
    EXPECT_GE(gate.bytes(), list->size);
    gate.Hold(ToPeer{Packet("b")});
    gate.EndTurn(LogIndex{turn}, kStart);
  }
  EXPECT_EQ(Released(gate, 0), "");
  EXPECT_EQ(Released(gate, 1), "a1b");
  EXPECT_EQ(Released(gate, 2), "a2b");
  EXPECT_EQ(gate.bytes(), 0);
}

// journal/bug-late-samples-lengthen-the-timeout.md
TEST(OutputGate, TellsSinceWhenPerishableOutputHasWaited) {
  OutputGate gate;
  gate.Hold(PerishableToPeer{{Packet("a")}, kStart - 101ms});
  gate.Hold(ToPeer{Packet("b")});
  gate.Hold(PerishableToPeer{{Packet("c")}, kStart - 100ms});
  gate.EndTurn(LogIndex{2}, kStart);
  EXPECT_EQ(Released(gate, 1), "");
  EXPECT_EQ(Released(gate, 2), "101b100");
}

TEST(OutputGate, MarkPassesWithItsTurnThoughThatHasNoOutput) {
  OutputGate gate;
  gate.Hold(ToPeer{Packet("a")});
  gate.EndTurn(LogIndex{2}, kStart);
  const GateMark mark = gate.Mark();
  gate.EndTurn(LogIndex{3}, kStart);
  EXPECT_EQ(Released(gate, 2), "a");
  EXPECT_LT(gate.passed(), mark);
  EXPECT_EQ(Released(gate, 3), "");
  EXPECT_EQ(gate.passed(), mark);
}

TEST(OutputGate, OutputThatAnEarlierTurnHasProvidedForWaitsOnlyForThatTurn) {
  OutputGate gate;
  gate.Hold(ToPeer{Packet("a")});
  const GateMark mark = gate.Mark();
  gate.HoldWith(mark, ToPeer{Packet("b")});
  gate.EndTurn(LogIndex{2}, kStart);
  gate.Hold(ToPeer{Packet("e")});
  gate.HoldWith(mark, ToPeer{Packet("c")});
  gate.EndTurn(LogIndex{3}, kStart);
  EXPECT_EQ(Released(gate, 1), "");
  EXPECT_EQ(Released(gate, 2), "abc");

  gate.HoldWith(mark, ToPeer{Packet("d")});
  EXPECT_EQ(Released(gate, 1), "");  // as when a new follower lacks that turn
  EXPECT_EQ(Released(gate, 3), "de");
  EXPECT_EQ(gate.bytes(), 0);
}

TEST(OutputGate, ALongBacklogLeavesInPortions) {
  OutputGate gate;
  for (int turn = 0; turn < 32; ++turn) {
    gate.Hold(ToApplication{{}, Bytes(kMiB)});
    gate.EndTurn(LogIndex{1}, kStart);
  }
  size_t total = 0;
  while (gate.CanRelease(LogIndex{1})) {
    const size_t portion = Released(gate, 1).size();
    EXPECT_LE(portion, 3 * kMiB);
    total += portion;
  }
  EXPECT_EQ(total, 32 * kMiB);
}

TEST(OutputGate, IsNotEmptyWhileTheTurnThatHoldsOutputIsStillOpen) {
  OutputGate gate;
  EXPECT_TRUE(gate.empty());
  gate.Hold(ToApplication{{1}, AsBytes("accepted")});
  EXPECT_FALSE(gate.empty());
}

TEST(Barrier, RoundTripBegunBeforeThePacketProvesNothing) {
  OutputGate gate;
  Barrier barrier;
  const auto leaves_here = [](const sctp::Route&) { return false; };
  barrier.Hold(Packet("header, then abort"), kStart);
  barrier.Pass(kStart, gate, leaves_here);
  gate.EndTurn(LogIndex{1}, kStart);
  EXPECT_EQ(Released(gate, 1), "");

  barrier.Pass(kStart + 1us, gate, leaves_here);
  gate.EndTurn(LogIndex{2}, kStart);
  EXPECT_EQ(Released(gate, 1), "");
  EXPECT_EQ(Released(gate, 2), "header, then abort");
}

}  // namespace
}  // namespace hitless::replication
