#include "replay/reset.h"

#include <gtest/gtest.h>

#include <random>

namespace hitless::exec {
namespace {

using enum Party;
constexpr Protocol kNgap = Protocol::kNgap;
constexpr uint8_t kSetup = 21, kReset = 20, kInitial = 15, kUplink = 46, kRelease = 41, kError = 9, kOverloadStart = 22;

Bytes Pdu(uint8_t choice, uint8_t procedure, const std::vector<std::pair<uint8_t, Bytes>>& elements = {}) {
  Bytes message = {static_cast<uint8_t>(choice << 5), procedure, 0, 0, 0, 0, static_cast<uint8_t>(elements.size())};
  for (const auto& [identifier, value] : elements) {
    Append(message, Bytes{0, identifier, 0, static_cast<uint8_t>(value.size())});
    Append(message, value);
  }
  message[3] = message.size() - 4;
  return message;
}

Bytes Opening(uint8_t ue) { return Pdu(0, kInitial, {{85, {0, ue}}}); }
Bytes About(uint8_t ue, uint8_t procedure = kUplink) { return Pdu(0, procedure, {{10, {0, 1}}, {85, {0, ue}}}); }
const Bytes kAcknowledgement = Pdu(1, kReset);

class ResetTest : public ::testing::Test {
 protected:
  ResetTest() {
    Observe(kPeer, Pdu(0, kSetup));
    Observe(kProgram, Pdu(1, kSetup));
  }

  void Observe(Party from, const Bytes& message) { transcript.Observe(kNgap, from, message, 60, 0); }
  // Returns what the successor sends at once.
  std::vector<Bytes> Succeed() {
    transcript = Transcript::Restore(transcript.Save());
    reset.emplace(kNgap, transcript);
    return Sent();
  }
  std::vector<Bytes> Sent() {
    std::vector<Bytes> sent;
    for (Letter& letter : reset->TakeDue()) Observe(kProgram, sent.emplace_back(std::move(letter.payload)));
    return sent;
  }
  bool Passes(Bytes message, uint64_t tsn) {
    transcript.OnArrival(message, tsn);
    reset->OnArrival(message, tsn);
    return reset->Admits(message, 1, tsn);
  }

  Transcript transcript;
  std::optional<Reset> reset;
};

TEST_F(ResetTest, AMessageThatTheAcknowledgementHasOvertakenIsVoid) {
  Succeed();
  EXPECT_FALSE(Passes(kAcknowledgement, 11));
  EXPECT_FALSE(Passes(About(1), 10));
  EXPECT_TRUE(Passes(Opening(2), 12));
}

TEST_F(ResetTest, AMessageThatHasOvertakenTheAcknowledgementWaitsAndCounts) {
  Succeed();
  Bytes opening = Opening(2);
  EXPECT_TRUE(reset->IsUndecided(opening));
  reset->OnArrival(kAcknowledgement, 11);
  EXPECT_FALSE(reset->IsUndecided(opening));
  EXPECT_TRUE(reset->Admits(opening, 1, 12));
}

TEST_F(ResetTest, AnAcknowledgementThatAPredecessorHasCountedIsNotTakenForOurs) {
  Succeed();
  EXPECT_FALSE(Passes(kAcknowledgement, 10));
  Succeed();
  EXPECT_FALSE(Passes(kAcknowledgement, 10));
  EXPECT_FALSE(Passes(Opening(1), 11));
  EXPECT_FALSE(Passes(kAcknowledgement, 12));
  EXPECT_TRUE(Passes(Opening(2), 13));
}

TEST_F(ResetTest, OnlyTheAcknowledgementOfTheProgramsOwnResetReachesIt) {
  Observe(kProgram, ResetOfAll(kNgap));
  Succeed();
  Observe(kProgram, ResetOfAll(kNgap));
  EXPECT_FALSE(Passes(kAcknowledgement, 10));
  EXPECT_FALSE(Passes(About(1), 11));
  EXPECT_FALSE(Passes(kAcknowledgement, 12));
  EXPECT_TRUE(Passes(kAcknowledgement, 13));
  EXPECT_EQ(transcript.open_resets(), 0);
}

TEST_F(ResetTest, ANewSetupEndsItAndALateAcknowledgementVoidsNothing) {
  Succeed();
  EXPECT_TRUE(Passes(Pdu(0, kSetup), 10));
  EXPECT_FALSE(reset->is_awaited());
  EXPECT_FALSE(Passes(kAcknowledgement, 11));
  EXPECT_TRUE(Passes(Opening(1), 12));
}

TEST_F(ResetTest, ACrossingResetOfThePeerNamesNoOldUe) {
  Succeed();
  Bytes partial = Pdu(0, kReset, {{88, {0x40, 0, 0x40, 1}}});
  EXPECT_TRUE(reset->Admits(partial, 0, 10));
  EXPECT_EQ(partial, ResetOfAll(kNgap));
}

TEST_F(ResetTest, APredecessorsOverloadIsEndedOnce) {
  Observe(kProgram, Pdu(0, kOverloadStart));
  EXPECT_EQ(Succeed(), (std::vector{ResetOfAll(kNgap), OverloadStop(kNgap)}));
  EXPECT_EQ(Succeed(), std::vector<Bytes>{ResetOfAll(kNgap)});
}

TEST_F(ResetTest, IfItIsIgnoredAConnectionCountsFromItsOpeningToItsRelease) {
  Succeed();
  reset->TakeForIgnored();
  EXPECT_TRUE(Passes(Opening(2), 10));
  EXPECT_TRUE(Passes(About(2), 11));
  EXPECT_TRUE(Passes(About(2, kRelease), 12));
  EXPECT_FALSE(Passes(About(1, kError), 13));
  EXPECT_FALSE(Passes(About(1, kRelease), 14));
  EXPECT_TRUE(Sent().empty());
  EXPECT_FALSE(Passes(About(2), 15));
  EXPECT_EQ(Sent().size(), 1);
}

// As Wireshark decodes them: the identifiers are 0x010203 and 0x0405.
TEST(Release, HasBothIdentifiersWhateverTheirLengths) {
  const Bytes ngap = Pdu(0, kUplink, {{10, {0x40, 1, 2, 3}}, {85, {0x40, 4, 5}}});
  EXPECT_EQ(ReleaseOf(kNgap, UeConnectionOf(kNgap, ngap)),
            (Bytes{0, 41, 0, 19, 0, 0, 2, 0, 114, 0, 7, 4, 1, 2, 3, 0x40, 4, 5, 0, 15, 0x40, 1, 0x8a}));
  const Bytes s1ap = Pdu(0, 13, {{0, {0x80, 1, 2, 3}}, {8, {0x40, 4, 5}}});
  EXPECT_EQ(ReleaseOf(Protocol::kS1ap, UeConnectionOf(Protocol::kS1ap, s1ap)),
            (Bytes{0, 23, 0, 19, 0, 0, 2, 0, 99, 0, 7, 8, 1, 2, 3, 0x40, 4, 5, 0, 2, 0x40, 1, 0x44}));
}

TEST_F(ResetTest, AMessageInFragmentsIsKnownByItsFirstElements) {
  Succeed();
  Bytes large = About(1);
  large[3] = 0xc1;
  large.resize(20'000);
  EXPECT_FALSE(Passes(large, 10));
}

TEST_F(ResetTest, DamagedMessagesBringOnlyWellFormedReleases) {
  Succeed();
  reset->TakeForIgnored();
  std::mt19937 random(1);
  size_t releases = 0;
  for (uint64_t tsn = 10; tsn < 100'000; ++tsn) {
    Bytes message = About(1);
    for (int damage = 0; damage < 3; ++damage) message[2 + random() % (message.size() - 2)] = random();
    message.resize(random() % (message.size() + 2));
    Passes(message, tsn);
    for (const Bytes& release : Sent()) {
      ASSERT_EQ(StatedSizeOfRan(release), release.size());
      ++releases;
    }
  }
  EXPECT_GT(releases, 0);
}

}  // namespace
}  // namespace hitless::exec
