#include "../exec/ngap.h"
#include "bridges.h"

namespace hitless::proxy {
namespace {

using Successions = Bridges;

TEST_F(Successions, OpenRequestDoesNotOvertakeTheDataBeforeIt) {
  Bridge& bridge = OpenActive();
  const Association leg = bridge.backend_leg();
  Say(bridge, bridge.peer(), Saying(kData));
  Say(bridge, bridge.peer(), Saying(kInactive));
  bridge.Step(/*has_port=*/true);
  EndCheck();
  EndLeg(bridge);
  for (const client::Outgoing& send : std::span(batch.sends()).last(2)) {
    const client::Message message{leg, {send.payload.begin(), send.payload.end()}, 0, kM3uaIdentifier};
    bridge.OnEvent(leg, {.what = client::SendFailed{message, send.context, client::SendOutcome::kNeverSent}});
  }
  SkipSends();
  read.clear();
  Run(1s);
  using std::pair;
  EXPECT_THAT(read, ::testing::ElementsAre(pair(&bridge, kUp), pair(&bridge, kActive), pair(&bridge, kData),
                                           pair(&bridge, kInactive)));
}

TEST_F(Successions, PeerIsMovedThoughItsBackendHasSentTheAspUp) {
  constexpr uint16_t kUpAcknowledgement = 0x0304;
  Bridge& bridge = Arrive();
  Run(1ms);
  Say(bridge, bridge.backend_leg(), Saying(kUp));
  Run(1ms);
  Say(bridge, bridge.peer(), Saying(kUpAcknowledgement));
  bridge.Step(/*has_port=*/true);
  SkipSends();
  EndCheck();
  EndLeg(bridge);
  Run(1s);
  ASSERT_FALSE(IsClosed(bridge.peer()));
  Say(bridge, bridge.backend_leg(), Saying(kUp));
  bridge.Step(/*has_port=*/true);
  EXPECT_EQ(batch.sends().back().association, bridge.backend_leg());
  EXPECT_EQ(TypeOf(batch.sends().back().payload), kUpAcknowledgement);
}

TEST_F(Successions, AspThatIsDownIsMovedWithNothingToReplay) {
  AddSecondBackend();
  completes_closes = true;
  Bridge& bridge = OpenActive();
  Exchange(bridge, Saying(kDown));
  backends.Execute({Command::Kind::kEmpty, {"one"}});
  read.clear();
  Run(1s);
  EXPECT_FALSE(IsClosed(bridge.peer()));
  EXPECT_EQ(PeersOn("two"), 1);
  Exchange(bridge, Saying(kUp));
  EXPECT_THAT(read, ::testing::ElementsAre(std::pair(&bridge, kUp)));
}

class RadioSuccessions : public Bridges {
 protected:
  Bridge& OpenOfOneNode(uint8_t procedure) {
    constexpr uint32_t kNgapIdentifier = 60;
    Bridge& bridge = Arrive();
    Run(1ms);
    Say(bridge, bridge.peer(), exec::Pdu(0, procedure, {{27, {1}}}), kNgapIdentifier);
    Run(1ms);
    Say(bridge, bridge.backend_leg(), exec::Pdu(1, procedure), kNgapIdentifier);
    Run(1ms);
    return bridge;
  }

  Bridge& first = OpenOfOneNode(exec::kSetup);
  Bridge& joined = OpenOfOneNode(exec::kNodesUpdate);
};

TEST_F(RadioSuccessions, AssociationThatWeEndUnreadTakesTheNodesOthersWithIt) {
  for (int closes = 0; closes < 2; ++closes) {  // They bring only this one to the limit of its moves.
    EndLeg(joined, client::CloseReason::kPeerUnreachable);
    Run(110ms);
  }
  RestartBackend();
  Run(1s);
  ASSERT_TRUE(IsClosed(joined.peer()));
  EXPECT_TRUE(IsClosed(first.peer())) << "Its new UEs could get what the node has yet to read on the other.";
}

TEST_F(RadioSuccessions, AssociationThatTheNodeEndsBeforeTheResetLeavesTheOthers) {
  RestartBackend();
  Run(200ms);
  EndPeer(joined);
  Run(1s);
  EXPECT_FALSE(IsClosed(first.peer()));
}

class DiameterSuccessions : public Bridges {
 protected:
  // A second backend has asked as the first did, and a takeover has come so long after that. Returns how many of the
  // two answers it is given.
  size_t AnswersGivenAfter(Duration takeover) {
    constexpr uint32_t kDiameter = 46, kCapabilities = 257, kCreditControl = 272, kRequest = 0x80000000;
    const auto message = [](uint32_t command, uint32_t end_to_end) {
      return Words({0x01000020, command, 0, /*hop_by_hop=*/2, end_to_end, 268, 12, 2001});
    };
    Bridge& bridge = Arrive();
    const auto say = [&](Association leg, Bytes payload) {
      bridge.OnEvent(leg, {client::Message{leg, std::move(payload), 0, kDiameter, false, {1, 1, 1, exec::kFirstTsn}}});
      Run(200ms);
    };
    Run(1ms);
    say(bridge.peer(), message(kRequest | kCapabilities, 0));
    say(bridge.backend_leg(), message(kCapabilities, 0));
    EndCheck();
    EndLeg(bridge);
    Run(1s);
    say(bridge.backend_leg(), message(kCapabilities, 0));
    say(bridge.backend_leg(), message(kRequest | kCreditControl, 20));
    Run(takeover);
    TakeOver(bridge);
    read.clear();
    say(bridge.peer(), message(kCreditControl, 20));
    EXPECT_EQ(read.size(), 1);
    say(bridge.peer(), message(kCreditControl, 10));
    return read.size();
  }
};

TEST_F(DiameterSuccessions, AnswerToAFormerBackendIsKeptFromTheNextThoughATakeoverComesBetween) {
  EXPECT_EQ(AnswersGivenAfter(1s), 1);
}

TEST_F(DiameterSuccessions, AnswerToAFormerBackendIsKeptFromTheNextAfterMinutesAndATakeover) {
  EXPECT_EQ(AnswersGivenAfter(121s), 1) << "The answer to the former backend has passed.";
}

// The stages of a Reset are awaited, ignored and done. Version 3.0.0 has stored the UEs in it.
TEST_F(Successions, UesOfANodeThatIgnoresTheResetAreStoredOneByOneAndThoseOfVersion3Stay) {
  using Fate = exec::Reset::Fate;
  const auto judge = [](exec::Reset& reset, Bytes message) { return reset.Judge(message, 1, exec::kFirstTsn); };
  Bytes stored;
  Encoder{stored}(exec::kNgap, false, uint8_t{1}, uint32_t{1}, uint64_t{0}, UINT64_MAX, std::vector<Bytes>{{0, 1}},
                  uint32_t{0});
  exec::Reset reset, loaded;
  ASSERT_TRUE(DecodeFields(stored, reset) && DecodeFields(stored, loaded));
  EXPECT_EQ(judge(reset, exec::Opening(2)), Fate::kDelivered);
  EXPECT_FALSE(reset.TakeChanged());
  EXPECT_EQ(EncodedSize(reset), stored.size());

  MoveNotes successors(batch);
  successors.Load({.peer = 7, .move = 0, .note = reset.TakeUeChange().value().nodes_id});
  successors.Load({.peer = 7, .move = 5, .note = {0, 3}});
  for (Bytes& note : successors.Claim(7, 0)) loaded.LoadUe(std::move(note));
  EXPECT_EQ(judge(loaded, exec::About(1)), Fate::kDelivered);
  EXPECT_EQ(judge(loaded, exec::About(2)), Fate::kDelivered);
  EXPECT_EQ(judge(loaded, exec::About(3)), Fate::kVoid) << "That was opened after another Reset.";
}

}  // namespace
}  // namespace hitless::proxy
