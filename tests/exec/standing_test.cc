// A peer believes only what is still true of the program.
#include <gtest/gtest.h>

#include "ngap.h"
#include "replay/replay.h"

namespace hitless::exec {
namespace {

using Treatment = Replay::Treatment;

constexpr uint8_t kGuamis = 96, kPlmns = 80, kCapacity = 86, kStatusIndication = 1;
constexpr uint32_t kCapabilities = 257, kCreditControl = 272, kWatchdog = 280;

class StandingTest : public ::testing::Test {
 protected:
  void Says(Party party, const Bytes& message) {
    transcript.Observe(protocol, party, message, 0, 0);
    transcript = Transcript::Restore(transcript.Save());
  }
  Treatment SucceedWith(const Bytes& opening, bool keeps_state = false) {
    replay = Replay(transcript);
    const Treatment treatment = replay.OnWritten(opening);
    transcript.OnWithheld(opening, keeps_state);
    transcript = Transcript::Restore(transcript.Save());
    return treatment;
  }

  Protocol protocol = Protocol::kNone;
  Transcript transcript;
  Replay replay;
};

class CoresStanding : public StandingTest {
 protected:
  CoresStanding() {
    protocol = kNgap;
    Says(Party::kPeer, Pdu(0, kSetup));
    Says(Party::kProgram, Response(1));
  }

  static Bytes Response(uint8_t plmns) {
    return Pdu(1, kSetup, {{kGuamis, {7}}, {kCapacity, {255}}, {kPlmns, {plmns}}});
  }
  std::vector<Bytes> News() {
    std::vector<Bytes> news;
    for (Letter& letter : replay.TakeNews()) Says(Party::kProgram, news.emplace_back(std::move(letter.payload)));
    return news;
  }
};

TEST_F(CoresStanding, AnUpdateReplacesOnlyTheElementsThatItHas) {
  Says(Party::kProgram, Pdu(0, kCoresUpdate, {{kPlmns, {1}}}));
  EXPECT_EQ(SucceedWith(Response(1)), Treatment::kSwallow);
  Says(Party::kProgram, Pdu(0, kCoresUpdate, {{kPlmns, {2}}}));
  EXPECT_EQ(SucceedWith(Response(1)), Treatment::kChanged);
  EXPECT_EQ(SucceedWith(Response(2)), Treatment::kSwallow);
}

TEST_F(CoresStanding, ACapacityOfZeroIsUndoneOnceAndTheProgramSeesNothingOfIt) {
  Says(Party::kProgram, Pdu(0, kCoresUpdate, {{kCapacity, {0}}}));
  SucceedWith(Response(1));
  EXPECT_EQ(News(), std::vector<Bytes>{Pdu(0, kCoresUpdate, {{kCapacity, {255}}})});
  EXPECT_TRUE(replay.TakeAnswerToNews(Pdu(1, kCoresUpdate)));
  EXPECT_FALSE(replay.TakeAnswerToNews(Pdu(1, kCoresUpdate)));
  SucceedWith(Response(1));
  EXPECT_TRUE(News().empty());
}

TEST_F(CoresStanding, GuamisThatWereUnavailableAreListedAgain) {
  const Bytes indication = Pdu(0, kStatusIndication, {{120, {7}}});
  EXPECT_TRUE(Transcript::Heeds(kNgap, indication));
  Says(Party::kProgram, indication);
  SucceedWith(Response(1));
  EXPECT_EQ(News(), std::vector<Bytes>{Pdu(0, kCoresUpdate, {{kGuamis, {7}}})});
}

class DiameterStanding : public StandingTest {
 protected:
  DiameterStanding() {
    protocol = Protocol::kDiameter;
    Bytes request = Answer(kCapabilities, "peer", 1);
    request[4] = 0x80;
    Says(Party::kPeer, request);
    Says(Party::kProgram, Answer(kCapabilities, "host", 100));
  }

  // The host has four letters.
  static Bytes Answer(uint32_t command, std::string_view host, uint32_t state) {
    Bytes message;
    for (const uint32_t word : {0x01000038U, command, 0U, 0U, 0U, 268U, 12U, 2001U, 278U, 12U, state, 264U, 12U}) {
      for (const int shift : {24, 16, 8, 0}) message.push_back(static_cast<uint8_t>(word >> shift));
    }
    Append(message, AsBytes(host));
    return message;
  }
  uint32_t StateSeenIn(Bytes message) const {
    transcript.standing().Restate(message);
    return OriginStateOf(message);
  }
};

TEST_F(DiameterStanding, AnotherOriginHostIsNoticedAndAnotherCaseIsNot) {
  EXPECT_EQ(SucceedWith(Answer(kCapabilities, "else", 100)), Treatment::kChanged);
  EXPECT_EQ(SucceedWith(Answer(kCapabilities, "HOST", 100)), Treatment::kSwallow);
}

TEST_F(DiameterStanding, TheStateRisesAtEachSuccessionThoughASpareHasALowerOne) {
  for (const auto& [own, seen] : {std::pair{50U, 101U}, {50U, 101U}, {100U, 102U}, {200U, 200U}}) {
    SucceedWith(Answer(kCapabilities, "host", own));
    EXPECT_EQ(StateSeenIn(Answer(kWatchdog, "host", own)), seen);
  }
}

TEST_F(DiameterStanding, KeepHidesTheRestartInEveryMessageOfTheProgramsOwn) {
  SucceedWith(Answer(kCapabilities, "host", 200), /*keeps_state=*/true);
  EXPECT_EQ(StateSeenIn(Answer(kCreditControl, "host", 200)), 100);
  EXPECT_EQ(StateSeenIn(Answer(kCreditControl, "else", 200)), 200) << "It has only relayed that one.";
  EXPECT_EQ(StateSeenIn(Answer(kCapabilities, "host", 200)), 200);
}

}  // namespace
}  // namespace hitless::exec
