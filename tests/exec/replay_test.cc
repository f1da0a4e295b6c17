#include "replay/replay.h"

#include <gtest/gtest.h>

namespace hitless::exec {
namespace {

using enum Party;
using Treatment = Replay::Treatment;
using Messages = std::vector<Bytes>;

void Put(Bytes& to, uint32_t number, int size) {
  while (size-- > 0) to.push_back(number >> 8 * size & 0xff);
}

Bytes M3ua(uint16_t code, std::vector<uint32_t> contexts = {}, uint32_t status = 0) {
  Bytes message = {1, 0};
  Put(message, code, 2);
  Put(message, 0, 4);
  if (status != 0) {
    Put(message, 0x000d0008, 4);
    Put(message, status, 4);
  }
  if (!contexts.empty()) Put(message, 0x00060004 + 4 * contexts.size(), 4);
  for (const uint32_t context : contexts) Put(message, context, 4);
  return message;
}

Bytes Registered(uint32_t context) {
  Bytes message = M3ua(0x0902);
  for (const uint32_t word : {0x02080014u, 0x02120008u, 0u, 0x00060008u, context}) Put(message, word, 4);
  return message;
}

// Each key is for the point code 100 higher. A context of zero is left out.
Bytes Register(const std::vector<Grant>& keys) {
  Bytes message = M3ua(0x0901);
  for (const auto& [key, context] : keys) {
    for (const uint32_t word : {context != 0 ? 0x0207001cu : 0x02070014u, 0x020a0008u, key}) Put(message, word, 4);
    if (context != 0) Put(message, 0x00060008, 4), Put(message, context, 4);
    for (const uint32_t word : {0x020b0008u, key + 100}) Put(message, word, 4);
  }
  message[7] = message.size();
  return message;
}

// A context of zero stands for a refusal.
Bytes Results(const std::vector<Grant>& grants, uint32_t status = 0) {
  Bytes message = M3ua(0x0902);
  for (const auto& [key, context] : grants) {
    for (const uint32_t word :
         {0x0208001cu, 0x020a0008u, key, 0x02120008u, context != 0 ? status : 11, 0x00060008u, context})
      Put(message, word, 4);
  }
  return message;
}

// A context of zero stands for a refusal.
Bytes Deregistered(const std::vector<uint32_t>& contexts) {
  Bytes message = M3ua(0x0904);
  for (const uint32_t context : contexts) {
    for (const uint32_t word : {0x02090014u, 0x00060008u, context, 0x02130008u, context != 0 ? 0u : 5u})
      Put(message, word, 4);
  }
  return message;
}

Bytes Diameter(uint32_t command, uint32_t identifier, uint32_t result = 0) {
  Bytes message = {1, 0, 0, 0, static_cast<uint8_t>(result == 0 ? 0x80 : 0)};
  Put(message, command, 3);
  for (const uint32_t word : {0u, identifier, identifier + 1}) Put(message, word, 4);
  if (result == 0) return message;
  for (const uint32_t word : {264u, 0x40000009u, 0x61000000u, 268u, 0x4000000cu, result}) Put(message, word, 4);
  return message;
}

// Each element's value is `size` bytes.
Bytes Ngap(uint8_t choice, uint8_t procedure, std::vector<uint16_t> elements = {}, size_t size = 1) {
  Bytes message = {static_cast<uint8_t>(choice << 5), procedure, 0, 0x80, 0, 0};
  Put(message, elements.size(), 2);
  for (const uint16_t element : elements) {
    Put(message, element << 8, 3);
    Put(message, size < 128 ? size : 0x8000 | size, size < 128 ? 1 : 2);
    message.resize(message.size() + size);
  }
  return message;
}

const Bytes kUp = M3ua(0x0301), kUpAck = M3ua(0x0304), kData = M3ua(0x0101);
const Bytes kAsInactive = M3ua(0x0001, {1}, 0x00010002), kAsActive = M3ua(0x0001, {1}, 0x00010003);
Bytes Active(std::vector<uint32_t> contexts) { return M3ua(0x0401, contexts); }
Bytes ActiveAck(std::vector<uint32_t> contexts) { return M3ua(0x0403, contexts); }
Bytes Inactive(std::vector<uint32_t> contexts) { return M3ua(0x0402, contexts); }
Bytes InactiveAck(std::vector<uint32_t> contexts) { return M3ua(0x0404, contexts); }

class Succession : public ::testing::Test {
 protected:
  void Says(Party party, const Bytes& message) {
    transcript.Observe(protocol, party, message, 0, 0);
    transcript = Transcript::Restore(transcript.Save());
  }
  void Asks(Party party, const Bytes& request, const Bytes& answer) {
    Says(party, request);
    Says(party == kPeer ? kProgram : kPeer, answer);
  }
  static Messages Due(Replay& replay) {
    Messages due;
    for (const Letter& letter : replay.TakeDue()) due.push_back(letter.payload);
    return due;
  }
  // What a successor that accepts everything is asked.
  Messages Replayed() {
    Replay replay(transcript);
    Messages asked;
    for (Messages due = Due(replay); !due.empty(); due = Due(replay)) {
      Bytes answer = asked.emplace_back(due.at(0));
      if (protocol == Protocol::kNgap) answer[0] = 0x20;
      if (protocol == Protocol::kM3ua) answer[3] += answer[2] == 3 ? 3 : answer[2] == 4 ? 2 : 1;
      EXPECT_EQ(replay.OnWritten(answer), Treatment::kSwallow);
    }
    EXPECT_TRUE(replay.done());
    return asked;
  }

  Protocol protocol = Protocol::kM3ua;
  Transcript transcript;
};

TEST_F(Succession, ADeregisteredContextIsNamedInNoReplay) {
  Asks(kPeer, kUp, kUpAck);
  Asks(kPeer, Register({{1, 0}, {2, 0}}), Results({{1, 7}, {2, 8}}));
  Asks(kPeer, Active({7, 8}), ActiveAck({7, 8}));
  Asks(kPeer, Inactive({8}), InactiveAck({8}));
  Asks(kPeer, M3ua(0x0903, {8}), Deregistered({8}));
  Bytes active = Active({7});
  active[7] = active.size();
  EXPECT_EQ(Replayed(), (Messages{kUp, Register({{1, 7}}), active}));
}

TEST_F(Succession, ARegistrationThatTheProgramHasKeptFromAnEarlierSessionIsReplayed) {
  Asks(kPeer, kUp, kUpAck);
  Asks(kPeer, Register({{1, 0}}), Results({{1, 7}}));
  Asks(kPeer, M3ua(0x0302), M3ua(0x0305));
  Asks(kPeer, kUp, kUpAck);
  EXPECT_EQ(Replayed(), Messages{kUp});
  Asks(kPeer, Active({7}), ActiveAck({7}));
  EXPECT_EQ(Replayed(), (Messages{kUp, Register({{1, 7}}), Active({7})}));
}

TEST_F(Succession, AspIsBroughtUpStepByStepAndThePeerHearsNothingOfIt) {
  Asks(kPeer, kUp, kUpAck);
  Asks(kPeer, Active({1}), ActiveAck({1}));
  Says(kPeer, kData);

  Replay replay(transcript);
  EXPECT_EQ(Due(replay), Messages{kUp});
  EXPECT_EQ(replay.OnWritten(kUpAck), Treatment::kSwallow);
  EXPECT_EQ(replay.OnWritten(kAsInactive), Treatment::kSwallow);
  EXPECT_EQ(Due(replay), Messages{Active({1})});
  EXPECT_FALSE(replay.done());
  EXPECT_EQ(replay.OnWritten(ActiveAck({1})), Treatment::kSwallow);
  EXPECT_TRUE(replay.done());
  EXPECT_EQ(replay.OnWritten(kAsActive), Treatment::kSwallow);
  EXPECT_EQ(replay.OnWritten(kData), Treatment::kPass);

  Bytes live = Inactive({1});
  replay.OnArriving(live);
  EXPECT_EQ(replay.OnWritten(InactiveAck({1})), Treatment::kPass);
  EXPECT_EQ(replay.OnWritten(kAsInactive), Treatment::kPass);
}

// As when DATA has come just before the ASP Active, and draws Unexpected Message.
TEST_F(Succession, ErrorAboutAnotherMessageDoesNotUndoARequestThatIsThenAccepted) {
  Asks(kPeer, kUp, kUpAck);
  Says(kPeer, Active({1}));
  Says(kPeer, Active({2}));
  Says(kProgram, M3ua(0x0000));
  Says(kProgram, ActiveAck({1}));
  Says(kProgram, ActiveAck({2}));
  EXPECT_EQ(Replayed(), (Messages{kUp, Active({1}), Active({2})}));
}

TEST_F(Succession, ProgramsRequestOutlastsAnErrorAboutAnotherMessage) {
  Asks(kProgram, kUp, kUpAck);
  Asks(kProgram, Active({1}), M3ua(0x0000));
  Says(kPeer, ActiveAck({1}));
  Replay replay(transcript);
  EXPECT_EQ(replay.OnWritten(kUp), Treatment::kSwallow);
  EXPECT_EQ(replay.OnWritten(Active({1})), Treatment::kSwallow);
  EXPECT_EQ(Due(replay), (Messages{kUpAck, ActiveAck({1})}));
}

TEST_F(Succession, AnswersOutOfTurnGoToTheRequestsOfTheirRoutingContexts) {
  Asks(kPeer, kUp, kUpAck);
  for (const uint32_t context : {1, 2, 3}) Says(kPeer, Active({context}));
  Says(kProgram, M3ua(0x0000, {2}));
  Says(kProgram, ActiveAck({3}));
  Says(kProgram, ActiveAck({1}));
  EXPECT_EQ(Replayed(), (Messages{kUp, Active({3}), Active({1})}));
}

TEST_F(Succession, RejectedRequestsAreNotReplayedAndDoNotPileUp) {
  Asks(kPeer, kUp, kUpAck);
  for (uint32_t context = 2; context < 1000; ++context) Asks(kPeer, Active({context}), M3ua(0x0000));
  Asks(kPeer, Active({1}), ActiveAck({}));
  EXPECT_EQ(Replayed(), (Messages{kUp, Active({1})}));
}

TEST_F(Succession, OnlyTheLatestStateOfAnAspIsReplayed) {
  Asks(kPeer, kUp, kUpAck);
  for (int flaps = 0; flaps < 1000; ++flaps) {
    Asks(kPeer, Active({1}), ActiveAck({1}));
    Asks(kPeer, Inactive({1}), InactiveAck({1}));
  }
  EXPECT_EQ(Replayed(), Messages{kUp});

  Asks(kPeer, Active({2, 1}), ActiveAck({1, 2}));
  Asks(kPeer, Active({3}), ActiveAck({3}));
  Asks(kPeer, Inactive({1}), InactiveAck({1}));
  Asks(kPeer, Active({4}), M3ua(0x0000));
  EXPECT_EQ(Replayed(), (Messages{kUp, Active({2, 1}), Active({3}), Inactive({1})}));

  Says(kProgram, M3ua(0x0001, {3}, 0x00020002));  // Another ASP has overridden it.
  EXPECT_EQ(Replayed(), (Messages{kUp, Active({2, 1}), Inactive({1})}));
  Asks(kPeer, Inactive({}), InactiveAck({}));
  EXPECT_EQ(Replayed(), Messages{kUp});
  Asks(kPeer, M3ua(0x0302), M3ua(0x0305));
  EXPECT_EQ(transcript.Save(), Bytes{});
}

TEST_F(Succession, RequestThatThePredecessorLeftUnansweredIsAnsweredToThePeer) {
  Asks(kPeer, kUp, kUpAck);
  Says(kPeer, Active({1}));
  Replay replay(transcript);
  Due(replay);
  EXPECT_EQ(replay.OnWritten(kUpAck), Treatment::kSwallow);
  EXPECT_EQ(Due(replay), Messages{Active({1})});
  EXPECT_EQ(replay.OnWritten(ActiveAck({1})), Treatment::kPass);
  EXPECT_EQ(replay.OnWritten(kAsActive), Treatment::kPass);
}

TEST_F(Succession, ReplayFailsIfTheProgramRejectsOrRegistersAnotherContext) {
  Asks(kPeer, kUp, kUpAck);
  Asks(kPeer, M3ua(0x0901), Registered(7));
  EXPECT_EQ(Replay(transcript).OnWritten(M3ua(0x0000)), Treatment::kFailed);
  for (const uint32_t context : {7, 8}) {
    Replay replay(transcript);
    replay.OnWritten(kUpAck);
    EXPECT_EQ(replay.OnWritten(Registered(context)), context == 7 ? Treatment::kSwallow : Treatment::kFailed);
  }
}

TEST_F(Succession, RegistrationIsReplayedWithTheContextThatThePeerWasGiven) {
  for (const uint32_t status : {0, 12}) {
    transcript = {};
    Asks(kPeer, Register({{1, 0}}), Results({{1, 7}}, status));
    Replay replay(transcript);
    EXPECT_EQ(Due(replay), Messages{Register({{1, 7}})});
    EXPECT_EQ(replay.OnWritten(Results({{1, 7}})), Treatment::kSwallow);
    EXPECT_TRUE(replay.done());
  }
}

TEST_F(Succession, EachOfSeveralKeysKeepsItsOwnContext) {
  Asks(kPeer, Register({{1, 0}, {2, 0}, {3, 0}}), Results({{3, 4}, {2, 0}, {1, 9}}));
  Asks(kPeer, Register({{1, 0}, {2, 0}}), Results({{1, 5}, {2, 6}}));
  Replay replay(transcript);
  EXPECT_EQ(Due(replay), (Messages{Register({{1, 9}, {2, 0}, {3, 4}})}));
  EXPECT_EQ(replay.OnWritten(Results({{1, 9}, {2, 0}, {3, 4}})), Treatment::kSwallow);
  EXPECT_EQ(Due(replay), (Messages{Register({{1, 5}, {2, 6}})}));
}

TEST_F(Succession, ProgramThatRefusesANamedContextIsAskedAsThePeerDid) {
  Asks(kPeer, Register({{1, 0}}), Results({{1, 7}}));
  for (const uint32_t context : {7, 8, 0}) {
    Replay replay(transcript);
    Due(replay);
    EXPECT_EQ(replay.OnWritten(Results({{1, 0}})), Treatment::kSwallow);
    EXPECT_EQ(Due(replay), Messages{Register({{1, 0}})});
    EXPECT_EQ(replay.OnWritten(Results({{1, context}})), context == 7 ? Treatment::kSwallow : Treatment::kFailed);
  }
}

TEST_F(Succession, DeregistrationUndoesOnlyTheKeysThatItIsGrantedFor) {
  for (const uint32_t key : {1, 2}) Asks(kPeer, Register({{key, key}}), Results({{key, key}}));
  Asks(kPeer, M3ua(0x0903, {1, 2}), Deregistered({0, 0}));
  ASSERT_EQ(transcript.steps().size(), 2u);
  Asks(kPeer, M3ua(0x0903, {1, 2}), Deregistered({1, 0}));
  ASSERT_EQ(transcript.steps().size(), 1u);
  EXPECT_EQ(transcript.steps()[0].from_peer[0].payload, Register({{2, 2}}));
}

TEST_F(Succession, RepeatedRegistrationStaysAheadOfTheActivationThatNeedsIt) {
  Asks(kPeer, Register({{1, 7}}), Results({{1, 7}}));
  Asks(kPeer, Active({7}), ActiveAck({7}));
  Asks(kPeer, Register({{2, 7}}), Results({{2, 7}}));
  Replay replay(transcript);
  EXPECT_EQ(Due(replay), Messages{Register({{2, 7}})});
  replay.OnWritten(Results({{2, 7}}));
  EXPECT_EQ(Due(replay), Messages{Active({7})});
}

TEST_F(Succession, ProgramThatIsAnAspGetsThePeersOldAnswersAndAnnouncements) {
  Asks(kProgram, kUp, kUpAck);
  Says(kPeer, kAsInactive);
  Asks(kProgram, Active({1}), ActiveAck({1}));
  Says(kPeer, kAsActive);
  Asks(kProgram, Active({2}), ActiveAck({2}));
  Asks(kProgram, Inactive({2}), InactiveAck({2}));

  Replay replay(transcript);
  EXPECT_EQ(Due(replay), Messages{});
  EXPECT_EQ(replay.OnWritten(kUp), Treatment::kSwallow);
  EXPECT_EQ(Due(replay), (Messages{kUpAck, kAsInactive}));
  EXPECT_EQ(replay.OnWritten(Active({2})), Treatment::kPass);
  EXPECT_EQ(replay.OnWritten(Active({1})), Treatment::kSwallow);
  EXPECT_EQ(Due(replay), (Messages{ActiveAck({1}), kAsActive}));
  EXPECT_TRUE(replay.done());
}

TEST_F(Succession, AspIsReplayedNoAnnouncementThatALaterOneHasOverridden) {
  const auto about_destination = [](uint16_t code) {
    Bytes message = M3ua(code);
    for (const uint32_t word : {0x00120008u, 7u}) Put(message, word, 4);
    return message;
  };
  Asks(kProgram, Active({1}), ActiveAck({1}));
  for (const Bytes& news : {kAsInactive, about_destination(0x0202), kAsActive, about_destination(0x0201)})
    Says(kPeer, news);
  Replay replay(transcript);
  replay.OnWritten(Active({1}));
  EXPECT_EQ(Due(replay), (Messages{ActiveAck({1}), kAsActive}));
}

TEST_F(Succession, StateThatIsNotOnRecordIsAnnouncedAfterTheReplay) {
  const Bytes all_inactive = M3ua(0x0001, {2, 3, 4, 5, 6}, 0x00010002), second_active = M3ua(0x0001, {2}, 0x00010003);
  Asks(kPeer, kUp, kUpAck);
  Says(kProgram, kAsActive);
  Replay replay(transcript);
  for (const Bytes& each : {kUpAck, kAsInactive, all_inactive, kAsActive, second_active}) {
    EXPECT_EQ(replay.OnWritten(each), Treatment::kSwallow);
  }
  replay.EndQuiet();
  EXPECT_EQ(replay.TakeNews(), (std::vector<Letter>{{all_inactive}, {second_active}}));
}

TEST_F(Succession, DestinationsAreAnnouncedAgainOnlyWhileThePeerMayDoubtOne) {
  const auto about = [](uint16_t code, uint32_t point_code) {
    Bytes message = M3ua(code);
    for (const uint32_t word : {0x00120008u, point_code}) Put(message, word, 4);
    return message;
  };
  constexpr uint16_t kDuna = 0x0201, kDava = 0x0202;
  Asks(kPeer, kUp, kUpAck);
  for (const uint32_t point_code : {1, 2}) Says(kProgram, about(kDuna, point_code));
  Says(kProgram, about(kDava, 1));
  EXPECT_EQ(Replay(transcript).OnWritten(about(kDava, 2)), Treatment::kPass);
  EXPECT_EQ(Replay(transcript).OnWritten(kAsInactive), Treatment::kSwallow);
  Says(kProgram, about(kDava, 2));
  EXPECT_EQ(Replay(transcript).OnWritten(about(kDava, 2)), Treatment::kSwallow);

  for (uint32_t point_code = 0; point_code < 5000; ++point_code) Says(kProgram, about(kDuna, point_code));
  for (uint32_t point_code = 0; point_code < 4999; ++point_code) Says(kProgram, about(kDava, point_code));
  EXPECT_EQ(Replay(transcript).OnWritten(about(kDava, 4999)), Treatment::kPass);
  EXPECT_EQ(Replayed(), Messages{kUp});
}

TEST_F(Succession, DestinationIsDoubtedApartInEachContextAndNetwork) {
  const auto about = [](uint16_t code, std::vector<uint32_t> contexts, uint32_t network) {
    Bytes message = M3ua(code, contexts);
    for (const uint32_t word : {0x02000008u, network, 0x00120008u, 5u}) Put(message, word, 4);
    return message;
  };
  constexpr uint16_t kDuna = 0x0201, kDava = 0x0202;
  Asks(kPeer, kUp, kUpAck);
  Says(kProgram, about(kDuna, {1, 2}, 7));
  Says(kProgram, about(kDava, {1}, 7));
  Says(kProgram, about(kDava, {2}, 8));
  EXPECT_EQ(Replay(transcript).OnWritten(about(kDava, {2}, 7)), Treatment::kPass);
  Says(kProgram, about(kDava, {2}, 7));
  EXPECT_EQ(Replay(transcript).OnWritten(about(kDava, {2}, 7)), Treatment::kSwallow);
}

TEST_F(Succession, CapabilitiesAnswerBearsTheSuccessorsIdentifiers) {
  protocol = Protocol::kDiameter;
  Says(kProgram, Diameter(257, 10));
  Replay early(transcript);
  EXPECT_EQ(early.OnWritten(Diameter(257, 20)), Treatment::kSwallow);
  Bytes on_its_way = Diameter(257, 10, 2001);
  early.OnArriving(on_its_way);
  EXPECT_EQ(on_its_way, Diameter(257, 20, 2001));

  Says(kPeer, on_its_way);
  Replay late(transcript);
  EXPECT_EQ(late.OnWritten(Diameter(280, 29)), Treatment::kPass);
  EXPECT_EQ(late.OnWritten(Diameter(257, 30)), Treatment::kSwallow);
  EXPECT_EQ(Due(late), Messages{Diameter(257, 30, 2001)});
}

TEST_F(Succession, DiameterSessionThatWasRejectedOrDisconnectedIsNotReplayed) {
  protocol = Protocol::kDiameter;
  Asks(kPeer, Diameter(257, 1), Diameter(257, 1, 3010));
  EXPECT_TRUE(transcript.steps().empty());
  Asks(kPeer, Diameter(257, 2), Diameter(257, 2, 2001));
  EXPECT_EQ(Replay(transcript).OnWritten(Diameter(257, 2, 5010)), Treatment::kFailed);
  Asks(kPeer, Diameter(282, 3), Diameter(282, 3, 2001));
  EXPECT_TRUE(transcript.steps().empty());
}

TEST_F(Succession, NgSetupIsFollowedByTheUpdatesThatStillCount) {
  protocol = Protocol::kNgap;
  const Bytes setup = Ngap(0, 21, {27, 102, 21}), renamed = Ngap(0, 35, {82}), moved = Ngap(0, 35, {102, 21}, 300);
  Asks(kPeer, setup, Ngap(1, 21));
  Asks(kPeer, Ngap(0, 35, {102}), Ngap(1, 35));
  Asks(kPeer, renamed, Ngap(1, 35));
  Asks(kPeer, moved, Ngap(1, 35));
  Asks(kPeer, Ngap(0, 35, {82}, 9), Ngap(2, 35));
  Asks(kProgram, Ngap(0, 0, {1}), Ngap(1, 0));
  EXPECT_EQ(Replayed(), (Messages{setup, renamed, moved}));

  Asks(kPeer, Ngap(0, 35, {102}, Transcript::kMaxSize), Ngap(1, 35));
  EXPECT_TRUE(transcript.overflowed());
  Asks(kPeer, setup, Ngap(1, 21));
  EXPECT_FALSE(transcript.overflowed());
  EXPECT_EQ(Replayed(), Messages{setup});
}

TEST_F(Succession, NgapRequestThatDrewAnErrorIndicationIsNotReplayed) {
  protocol = Protocol::kNgap;
  const Bytes error = Ngap(0, 9, {15}), setup = Ngap(0, 21, {27});
  Asks(kPeer, Ngap(0, 35, {82}), error);
  Asks(kPeer, Ngap(0, 21, {82}), error);
  Asks(kPeer, setup, Ngap(1, 21));
  EXPECT_EQ(Replayed(), Messages{setup});
  EXPECT_TRUE(IsOpaqueTraffic(protocol, error));
}

TEST_F(Succession, NgapUpdateOutlastsAnErrorIndicationAboutSomethingElse) {
  protocol = Protocol::kNgap;
  const Bytes update = Ngap(0, 35, {102});
  Asks(kPeer, Ngap(0, 21, {27}), Ngap(1, 21));
  Says(kPeer, update);
  Says(kProgram, Ngap(0, 9, {10, 85, 15}));
  Says(kProgram, Ngap(0, 9, {15}));
  EXPECT_TRUE(transcript.Holds(update));
}

TEST_F(Succession, NgapUpdateThatAnErrorIndicationNamesIsNotReplayed) {
  protocol = Protocol::kNgap;
  const Bytes setup = Ngap(0, 21, {27});
  Bytes error = Ngap(0, 9, {19}, 2);
  error.end()[-2] = 0x40;
  error.back() = 35;
  Asks(kPeer, setup, Ngap(1, 21));
  Asks(kPeer, Ngap(0, 35, {82}), error);
  EXPECT_EQ(Replayed(), Messages{setup});
}

TEST_F(Succession, OverloadThatHasEndedIsNotReplayedThoughAnUpdateCameBetween) {
  protocol = Protocol::kNgap;
  const Bytes start = Ngap(0, 22), stop = Ngap(0, 23);
  Asks(kProgram, Ngap(0, 21), Ngap(1, 21));
  Says(kPeer, start);
  Asks(kPeer, Ngap(0, 0, {86}), Ngap(1, 0));
  Says(kPeer, stop);
  EXPECT_FALSE(transcript.Holds(start));
}

TEST_F(Succession, RequestIsNotCountedBesideTheOneThatItReplaces) {
  protocol = Protocol::kNgap;
  const Bytes setup = Ngap(0, 21, {102}, 4500), update = Ngap(0, 35, {102}, 2801);
  Asks(kPeer, setup, Ngap(1, 21));
  Asks(kPeer, setup, Ngap(1, 21));
  Asks(kPeer, Ngap(0, 35, {102}, 2800), Ngap(1, 35));
  Asks(kPeer, update, Ngap(1, 35));
  EXPECT_EQ(Replayed(), (Messages{setup, update}));
  Asks(kPeer, Ngap(0, 35, {102}, 2802), Ngap(2, 35));
  EXPECT_TRUE(transcript.overflowed()) << "What the rejected request would have replaced is gone.";
}

TEST_F(Succession, OnlyWhatIsReplayedCountsAsTaken) {
  const auto is_taken = [&](const Bytes& message) {
    return transcript.Observe(protocol, kPeer, message, 0, 0).is_taken;
  };
  EXPECT_TRUE(is_taken(kUp));
  for (const uint16_t type : {0x0000, 0x0001, 0x0201, 0x0202, 0x0203, 0x0204, 0x0205, 0x0304})
    EXPECT_FALSE(is_taken(M3ua(type))) << type;
  protocol = Protocol::kNgap;
  transcript = {};
  EXPECT_TRUE(is_taken(Ngap(0, 21)));
  EXPECT_FALSE(is_taken(Ngap(0, 20)));
  EXPECT_FALSE(is_taken(Ngap(0, 35, {102}, Transcript::kMaxSize)));
}

TEST_F(Succession, FullCheckpointOfVersion3Opens) {
  protocol = Protocol::kNgap;
  Asks(kPeer, Ngap(0, 21, {102}, 1000), Ngap(1, 21));
  const size_t room = Transcript::kMaxSize - ReadMark::kSpanSize - transcript.Save().size();
  transcript = {};
  Asks(kPeer, Ngap(0, 21, {102}, 1000 + room), Ngap(1, 21));
  EXPECT_EQ(Replayed().size(), 1);
  EXPECT_EQ(Transcript::Restore(Transcript().Save()).Save(), Bytes{});
}

TEST_F(Succession, OpenRequestIsLeftToWhoeverGivesTheEarlierMessagesAgain) {
  Asks(kPeer, kUp, kUpAck);
  Says(kPeer, Inactive({1}));
  transcript.NoteTsn(Inactive({1}), 7);
  transcript = Transcript::Restore(transcript.Save());
  ASSERT_EQ(transcript.OpenRequests().size(), 1);
  EXPECT_EQ(transcript.OpenRequests().front().tsn, 7);
  for (const uint64_t first_owed : {6, 8}) {
    Replay replay(transcript, first_owed);
    EXPECT_EQ(Due(replay), Messages{kUp});
    replay.OnWritten(kUpAck);
    EXPECT_EQ(Due(replay).size(), first_owed == 6 ? 0 : 1);
    EXPECT_TRUE(replay.done());
  }
}

TEST_F(Succession, RequestsThatAreSentWithoutWaitingLeaveTheLastInForce) {
  for (const size_t repeats : {1, 2}) {
    Asks(kPeer, kUp, kUpAck);
    for (size_t count = 0; count < repeats; ++count) Says(kPeer, Active({1}));
    for (const Bytes& request : {Inactive({1}), Active({1})}) Says(kPeer, request);
    for (size_t count = 0; count < repeats; ++count) Says(kProgram, ActiveAck({1}));
    for (const Bytes& answer : {InactiveAck({1}), ActiveAck({1})}) Says(kProgram, answer);
    EXPECT_EQ(Replayed(), (Messages{kUp, Active({1})}));
  }
}

TEST_F(Succession, AnAspIsGivenTheAnswerToTheSameRegistrationOrNone) {
  const auto of_point_code = [](uint32_t key, uint32_t point_code) {
    Bytes request = {1, 0, 9, 1, 0, 0, 0, 28};
    for (const uint32_t word : {0x02070014U, 0x020a0008U, key, 0x020b0008U, point_code}) Put(request, word, 4);
    return request;
  };
  Asks(kProgram, kUp, kUpAck);
  Asks(kProgram, of_point_code(1, 100), Results({{1, 7}}));
  Asks(kProgram, of_point_code(2, 200), Results({{2, 8}}));
  Replay replay(transcript);
  EXPECT_EQ(replay.OnWritten(of_point_code(1, 200)), Treatment::kSwallow);
  EXPECT_EQ(Due(replay), Messages{Results({{1, 8}})});
  EXPECT_EQ(replay.OnWritten(of_point_code(2, 300)), Treatment::kFailed);
}

TEST_F(Succession, RegistrationThatVersion3HasRecordedIsNotGuessedAt) {
  Asks(kProgram, kUp, kUpAck);
  Asks(kProgram, Register({{1, 0}}), Results({{1, 7}}));
  constexpr size_t kAddedSince = 14 + 8 + 4 + 2 * 10;  // three records, the last with two marks
  const Bytes saved = transcript.Save();
  Replay replay(Transcript::Restore(ByteView(saved).first(saved.size() - kAddedSince)));
  EXPECT_EQ(replay.OnWritten(kUp), Treatment::kSwallow);
  EXPECT_EQ(replay.OnWritten(Register({{2, 0}})), Treatment::kFailed);
}

TEST_F(Succession, OpenRegistrationsGetTheirAnswersOnlyIfTheyAreAskedInTheSameOrder) {
  const Bytes first = Register({{1, 0}}), second = Register({{2, 0}});
  Says(kProgram, first);
  Says(kProgram, second);
  EXPECT_EQ(Replay(transcript).OnWritten(second), Treatment::kFailed);
  Replay replay(transcript);
  for (const Bytes& each : {first, second}) EXPECT_EQ(replay.OnWritten(each), Treatment::kSwallow);
}

TEST_F(Succession, NewNgSetupErasesTheOtherSidesUpdatesToo) {
  protocol = Protocol::kNgap;
  Asks(kProgram, Ngap(0, 21), Ngap(1, 21, {1}));
  Asks(kPeer, Ngap(0, 0, {1}), Ngap(1, 0));
  Asks(kProgram, Ngap(0, 21), Ngap(1, 21, {1}, 3));
  Replay replay(transcript);
  replay.OnWritten(Ngap(0, 21));
  EXPECT_EQ(Due(replay), Messages{Ngap(1, 21, {1}, 3)});
}

TEST_F(Succession, NgapUpdatesThatChangeAListAreAllReplayedInTheirOrder) {
  protocol = Protocol::kNgap;
  const Bytes add_one = Ngap(0, 0, {6}, 1), add_other = Ngap(0, 0, {6}, 2), remove_one = Ngap(0, 0, {7}, 1);
  for (const Bytes& update : {add_one, add_other, remove_one, add_one}) Asks(kPeer, update, Ngap(1, 0));
  EXPECT_EQ(Replayed(), (Messages{add_other, remove_one, add_one}));
}

TEST_F(Succession, MessagesThatAreCutShortOrDamagedKeepItWithinItsLimit) {
  const std::pair<Protocol, Bytes> samples[] = {{Protocol::kM3ua, Registered(1)},
                                                {Protocol::kM3ua, Active({1, 2})},
                                                {Protocol::kDiameter, Diameter(257, 1, 2001)},
                                                {Protocol::kNgap, Ngap(0, 35, {1, 2}, 130)}};
  for (const auto& [its_protocol, sample] : samples) {
    protocol = its_protocol;
    for (size_t at = 0; at < sample.size(); ++at) {
      Says(kPeer, Bytes(sample.begin(), sample.begin() + at));
      Bytes damaged = sample;
      damaged[at] = 0xff;
      Says(kPeer, damaged);
      ASSERT_LE(transcript.Save().size(), Transcript::kMaxSize);
    }
  }
}

TEST(Recognition, GoesByPayloadProtocolThenByTheOpeningRequest) {
  Bytes request = Diameter(257, 1);
  EXPECT_EQ(Recognize(request, 0, 1, 2), Protocol::kNone);
  request[3] = request.size();
  EXPECT_EQ(Recognize(request, 0, 1, 2), Protocol::kDiameter);
  EXPECT_EQ(Recognize({}, 60, 2905, 1), Protocol::kNgap);
  EXPECT_EQ(Recognize(request, 47, 1, 3868), Protocol::kUnreplayable);
  const Bytes asp_up = {1, 0, 3, 1, 0, 0, 0, 8}, ng_setup = {0, 21, 0, 3, 0, 0, 0};
  EXPECT_EQ(Recognize(asp_up, 0, 2905, 1), Protocol::kM3ua);
  EXPECT_EQ(Recognize(ng_setup, 0, 1, 38412), Protocol::kNgap);
  EXPECT_EQ(Recognize(ng_setup, 0, 1, 2), Protocol::kNone);
}

TEST(Recognition, AnUnknownPayloadProtocolCountsAsNone) {
  constexpr uint32_t kSwapped = 60 << 24;
  EXPECT_EQ(Recognize(Bytes{0, 21, 0, 3, 0, 0, 0}, kSwapped, 1, 38412), Protocol::kNgap);
  EXPECT_EQ(Recognize(Bytes{0, 46}, kSwapped, 1, 38412, /*known=*/Protocol::kNgap), Protocol::kNgap);
  EXPECT_EQ(Recognize(Bytes{0, 46}, kSwapped, 1, 38412), Protocol::kNone);
}

TEST(Recognition, OnlyAWholeM3uaMessageIsUpkeep) {
  EXPECT_FALSE(IsOpaqueTraffic(Protocol::kM3ua, Bytes{1, 0, 0, 0, 0, 0, 0, 8}));
  EXPECT_FALSE(IsOpaqueTraffic(Protocol::kM3ua, Bytes{1, 0, 3, 3, 0, 0, 0, 13, 0, 9, 0, 5, 7, 0, 0, 0}));
  EXPECT_TRUE(IsOpaqueTraffic(Protocol::kM3ua, Bytes{1, 0, 0, 0, 0, 233, 3, 0}));
  EXPECT_TRUE(IsOpaqueTraffic(Protocol::kM3ua, Bytes{1, 0, 1, 1, 0, 0, 0, 8}));
}

TEST(Recognition, APortAloneIsNoEvidence) {
  Bytes exchange = Diameter(257, 1), accounting = Diameter(271, 1);
  exchange[3] = exchange.size();
  accounting[3] = accounting.size();
  for (const uint16_t port : {2905, 3868, 38412}) {
    EXPECT_EQ(Recognize(exchange, 0, 5000, port), Protocol::kDiameter);
    EXPECT_EQ(Recognize(accounting, 0, 5000, port), Protocol::kNone);
  }
}

}  // namespace
}  // namespace hitless::exec
