#include "replay/reset.h"

#include <gtest/gtest.h>

#include <random>

#include "ngap.h"
#include "replay/radio_nodes.h"
#include "replay/replay.h"

namespace hitless::exec {
namespace {

using enum Party;
using Messages = std::vector<Bytes>;

class ResetTest : public ::testing::Test {
 protected:
  ResetTest() {
    Observe(kPeer, Pdu(0, kSetup));
    Observe(kProgram, Pdu(1, kSetup));
  }

  void Observe(Party from, const Bytes& message) { transcript.Observe(kNgap, from, message, 60, 0); }
  // Returns what the successor sends at first.
  Messages Succeed() {
    transcript = Transcript::Restore(transcript.Save());
    reset.emplace(kNgap, transcript);
    return Run(10ms);
  }
  // Returns what is sent in that time.
  Messages Run(Duration duration) {
    Messages sent;
    for (const Instant end = now + duration; now < end; now += 1ms) {
      const auto inspect = [&] { return std::optional(is_confirmed); };
      reset->Step(now, /*is_held_up=*/false, inspect, transcript);
      while (reset->is_awaited() && Reset::Advance(std::array{&*reset})) {
      }
      for (Letter& letter : reset->TakeDue()) Observe(kProgram, sent.emplace_back(std::move(letter.payload)));
    }
    return sent;
  }
  Messages Sent() { return Run(1ms); }
  void Arrive(const Bytes& message, uint64_t tsn) {
    transcript.OnArrival(message, kFirstTsn + tsn);
    reset->OnArrival(message, kFirstTsn + tsn);
    while (reset->is_awaited() && Reset::Advance(std::array{&*reset})) {
    }
  }
  bool Admits(Bytes message, uint64_t tsn) {
    return reset->Judge(message, 1, kFirstTsn + tsn) == Reset::Fate::kDelivered;
  }
  bool Passes(const Bytes& message, uint64_t tsn) {
    Arrive(message, tsn);
    return Admits(message, tsn);
  }
  void Ignore() {
    ASSERT_EQ(Run(4s), Messages{kLateProbe});
    Arrive(kProbesAnswer, 9);
    Run(1s);
    ASSERT_TRUE(reset->is_ignored());
  }

  Instant now{1s};
  bool is_confirmed = true;  // All that has been sent is.
  Transcript transcript;
  std::optional<Reset> reset;
};

TEST_F(ResetTest, ItLeavesOnlyWhenThePeerHasAllEarlierSends) {
  is_confirmed = false;
  EXPECT_EQ(Succeed(), Messages{});
  EXPECT_EQ(Run(60s), Messages{});
  EXPECT_TRUE(reset->holds_replay());
  is_confirmed = true;
  EXPECT_EQ(Run(100ms), Messages{ResetOfAll(kNgap)});
  EXPECT_FALSE(reset->holds_replay());
}

TEST_F(ResetTest, TimeCountsOnlyOnceItHasReachedThePeer) {
  reset.emplace(kNgap, transcript);
  while (Sent().empty()) {
  }
  is_confirmed = false;
  Arrive(Opening(1), 10);
  EXPECT_EQ(Run(60s), Messages{});
  EXPECT_TRUE(reset->IsUndecided(Opening(1), kFirstTsn + 10));
}

TEST_F(ResetTest, ANodeThatIsPausedIsNotTakenToIgnoreIt) {
  Succeed();
  Run(60s);
  Arrive(Opening(1), 10);
  Run(1s);
  EXPECT_TRUE(reset->IsUndecided(Opening(1), kFirstTsn + 10));
  EXPECT_FALSE(Passes(kAcknowledgement, 11));
  EXPECT_FALSE(Admits(Opening(1), 10));
  EXPECT_FALSE(Passes(kProbesAnswer, 12));
  EXPECT_TRUE(Passes(Opening(1), 13));
  EXPECT_TRUE(Passes(kProbesAnswer, 14)) << "That one is the program's.";
}

TEST_F(ResetTest, ANodeThatIgnoresItIsServedFromItsAnswerToTheProbeOn) {
  Succeed();
  Arrive(Opening(1), 10);
  Run(4s);
  Arrive(Opening(2), 11);
  Arrive(Pdu(2, kCoresUpdate), 12);
  Arrive(Opening(3), 13);
  Run(1s);
  EXPECT_FALSE(Admits(Opening(1), 10));
  EXPECT_FALSE(Admits(Opening(2), 11));
  EXPECT_TRUE(Admits(Opening(3), 13));
}

TEST_F(ResetTest, AnAcknowledgementThatEndsConnectionsOfTheProgramEndsTheAssociation) {
  Succeed();
  Ignore();
  EXPECT_TRUE(Passes(Opening(1), 10));
  EXPECT_FALSE(reset->failure());
  Arrive(kAcknowledgement, 11);
  EXPECT_TRUE(reset->failure());
}

TEST_F(ResetTest, NodeThatSendsForLongWithoutReadingIsNotTakenToIgnoreIt) {
  Succeed();
  Run(4s);
  Arrive(Opening(1), 10);
  Run(4s);
  EXPECT_FALSE(Admits(Opening(1), 10));
  EXPECT_TRUE(reset->failure());
}

TEST_F(ResetTest, AnAssociationThatFailsWithTheResetUnreadTakesItsNodesOthersWithIt) {
  Transcript others = transcript;
  Reset other(kNgap, others);
  reset.emplace(kNgap, transcript);
  for (; !other.failure(); now += 10ms) {
    for (Reset* const each : {&*reset, &other}) {
      each->Step(
          now, /*is_held_up=*/false, [] { return std::optional(true); }, others);
    }
    Reset::Advance(std::array{&*reset, &other});
    other.TakeDue();
    if (!reset->TakeDue().empty()) reset->OnArrival(kProbesAnswer, kFirstTsn + 10);
  }
  EXPECT_TRUE(reset->failure());
}

TEST_F(ResetTest, AResetThatWasNeverAnsweredDoesNotCountForEver) {
  Observe(kProgram, Pdu(0, kReset, {{88, {0x40, 0, 0x40, 1}}}));
  Succeed();
  Arrive(Opening(1), 10);
  Arrive(kAcknowledgement, 11);
  Arrive(Opening(1), 12);
  EXPECT_EQ(Run(600ms), Messages{kLateProbe});
  Arrive(kProbesAnswer, 13);
  Run(600ms);
  EXPECT_FALSE(Admits(Opening(1), 10));
  EXPECT_TRUE(Admits(Opening(1), 12));
  EXPECT_EQ(transcript.open_resets(), 0);
}

TEST_F(ResetTest, AMessageAboutAUeThatIsFedBackIsRefusedAndAnyOtherIsDelivered) {
  Succeed();
  Arrive(kAcknowledgement, 10);
  Bytes opening = Opening(1), acknowledgement = kAcknowledgement;
  EXPECT_EQ(reset->Judge(opening, 1, /*tsn=*/1), Reset::Fate::kRefused);
  EXPECT_EQ(reset->Judge(acknowledgement, 0, /*tsn=*/2), Reset::Fate::kDelivered);
}

// Its fields were the protocol, who is the node, the stage, two of acknowledgements, the line, the UEs and what is due.
TEST_F(ResetTest, OneThatVersion3HasStoredGoesOn) {
  Bytes stored;
  Encoder{stored}(kNgap, false, uint8_t{0}, uint32_t{1}, uint64_t{0}, UINT64_MAX, uint32_t{0}, uint32_t{0});
  ASSERT_TRUE(DecodeFields(stored, reset.emplace()));
  EXPECT_EQ(Run(1s), Messages{});
  EXPECT_FALSE(Passes(Opening(1), 10));
  EXPECT_FALSE(Passes(kAcknowledgement, 11));
  EXPECT_TRUE(Passes(Opening(1), 12));
}

TEST_F(ResetTest, AMessageThatTheAcknowledgementHasOvertakenIsVoid) {
  Succeed();
  EXPECT_FALSE(Passes(kAcknowledgement, 11));
  EXPECT_FALSE(Passes(About(1), 10));
  EXPECT_TRUE(Passes(Opening(2), 12));
}

TEST_F(ResetTest, AMessageThatHasOvertakenTheAcknowledgementWaitsAndCounts) {
  Succeed();
  Bytes opening = Opening(2);
  EXPECT_TRUE(reset->IsUndecided(opening, kFirstTsn + 12));
  Arrive(kAcknowledgement, 11);
  EXPECT_FALSE(reset->IsUndecided(opening, kFirstTsn + 12));
  EXPECT_TRUE(Admits(opening, 12));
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
  EXPECT_EQ(reset->Judge(partial, 0, kFirstTsn + 10), Reset::Fate::kDelivered);
  EXPECT_EQ(partial, ResetOfAll(kNgap));
}

TEST_F(ResetTest, APredecessorsOverloadIsEndedOnce) {
  Observe(kProgram, Pdu(0, kOverloadStart));
  for (const Messages& expected : {Messages{OverloadStop(kNgap)}, Messages{}}) {
    Replay replay(transcript);
    replay.OnWritten(Pdu(1, kSetup));
    replay.EndQuiet();
    Messages sent;
    for (Letter& letter : replay.TakeNews()) Observe(kProgram, sent.emplace_back(std::move(letter.payload)));
    EXPECT_EQ(sent, expected);
  }
}

TEST_F(ResetTest, IfItIsIgnoredAConnectionCountsFromItsOpeningToItsRelease) {
  Succeed();
  Ignore();
  EXPECT_TRUE(Passes(Opening(2), 10));
  EXPECT_TRUE(Passes(About(2), 11));
  EXPECT_TRUE(Passes(About(2, kRelease), 12));
  EXPECT_FALSE(Passes(About(1, kError), 13));
  EXPECT_FALSE(Passes(About(1, kRelease), 14));
  EXPECT_TRUE(Sent().empty());
  EXPECT_FALSE(Passes(About(2), 15));
  EXPECT_EQ(Sent().size(), 1);
}

TEST(RadioNodesTest, ALaterSetupLeavesTheFormerAssociationsBehind) {
  std::array<int, 5> links{};
  RadioNodes<int> nodes;
  const std::array<uint8_t, 5> procedures = {kNodesUpdate, kSetup, kNodesUpdate, kSetup, kNodesUpdate};
  for (size_t number = 0; number < links.size(); ++number) {
    Transcript transcript;
    transcript.Observe(kNgap, kPeer, Pdu(0, procedures[number], {{27, {1}}}), 60, 0);
    transcript.Observe(kNgap, kProgram, Pdu(1, procedures[number]), 60, 0);
    nodes.Enter(links[number], number, transcript);
  }
  const std::vector former{links.data(), &links[1], &links[2]}, later{&links[3], &links[4]};
  for (int* const link : former) EXPECT_EQ(nodes.With(*link), former);
  for (int* const link : later) EXPECT_EQ(nodes.With(*link), later);
  EXPECT_EQ(nodes.JoinedBy(kNgap, Pdu(0, kNodesUpdate, {{27, {1}}})), later);
  EXPECT_TRUE(nodes.JoinedBy(kNgap, Pdu(0, kNodesUpdate, {{27, {2}}})).empty());
}

TEST(AboutUe, AResetIsSinceItEndsConnectionsThatMayBeNewOnes) {
  for (const Bytes& each : {About(1), Pdu(0, kReset, {{88, {0x40, 0, 0x40, 1}}}), kAcknowledgement}) {
    EXPECT_TRUE(IsAboutUe(each, 60, 1, 2));
    EXPECT_TRUE(IsAboutUe(each, 0, 1, 38412));
  }
  EXPECT_FALSE(IsAboutUe(kProbe, 60, 1, 2));
}

// Fails with: is fed like any other
TEST(AboutUe, KnownBugMessageWithNeitherAPayloadProtocolNorTheWellKnownPortIsKnown) {
  EXPECT_TRUE(IsAboutUe(About(1), 0, 1, 2)) << "It is fed like any other.";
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
  Ignore();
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
