// No release is forgotten for its size, or while a machine that may need it is away.
#include "mailbox/snapshot.h"
#include "spools.h"

namespace hitless::mailbox::testing {
namespace {

constexpr size_t kManySends = ReleasedNames::kMostItems + 1000;

class ManyReleases : public Spools {
 protected:
  // The owner has read all but the last two sends.
  ManyReleases() {
    wal = a().replica->log;
    for (uint64_t number = 1; number <= kManySends; ++number)
      AppendRecord(wal, Returned{"app", id, {{100 + number}, number, {Payload(AsBytes("x"))}}});
    Lose();
    Succeed();
    ComeBack(wal, /*exact=*/false);
    application->Receive();
    EXPECT_EQ(Read(kManySends).size(), kManySends);
  }

  size_t CountAsSuccessor() {
    Succeed();
    application->Receive();
    return Read().size();
  }

  static constexpr size_t kUpAndLastTwo = 3;
  Bytes wal;
};

TEST_F(ManyReleases, HoldEvenAfterTheirOwnLineageHasEnded) {
  Release();
  const Bytes second = b().replica->log;
  const sim::SpoolFolder unreleased = WithoutCursors(b().folder);
  Reboot(0);
  Reboot(1);
  a().Serve(now, {.cluster_id = 1, .first_epoch = {9}}, {9});
  b().folder = unreleased;
  b().more_to_come = true;
  for (int copy = 0; copy < 2; ++copy) b().Spool(now, kSecond, kSecond.first_epoch, second, /*exact=*/false);
  b().more_to_come = false;
  EXPECT_EQ(CountAsSuccessor(), kUpAndLastTwo);
  size_t items = 0;
  for (const Releases::Names& piece : a().replica->mailboxes.releases().Of("app")) items += piece->items.size();
  EXPECT_LE(items, kManySends) << "two copies pass each name on once";
}

TEST_F(ManyReleases, OneThatIsCutOffBetweenItsPartsReleasesNothing) {
  ASSERT_EQ(application->core.ReleaseSpool(), Status::kOk);
  while (b().replica->mailboxes.releases().pieces().size() < 3) Run(1ms);
  Application* const paused = std::exchange(application, nullptr);
  paused->silent = true;
  application = &StartOwner({.auto_commit = false});
  paused->silent = false;
  Run(600ms);
  EXPECT_EQ(paused->core.SpoolRelease(), Status::kNoSpool);
  application->Receive();
  EXPECT_EQ(Read().size(), kManySends + 2);
}

class Forgetting : public ::testing::Test {
 protected:
  static Lineage Nth(uint32_t number) { return {.cluster_id = 1, .first_epoch = {number}}; }

  // A mebibyte of names, for each of those lineages.
  void Release(uint32_t first, uint32_t last) {
    for (uint32_t lineage = first; lineage <= last; ++lineage) {
      for (int piece = 0; piece < 8; ++piece) ReleasePiece(lineage, ReleasedNames::kInPiece);
      if (lineage > 8) replica.Record(ReleasesForgotten{"app", Nth(lineage - 7)});
    }
  }
  void ReleasePiece(uint32_t lineage, size_t size) {
    Settle({.lineage = Nth(lineage), .items = std::vector(size, SpoolDigest{releases().last() + 1})});
  }
  void Settle(const ReleasedNames& names) {
    const uint64_t sequence = releases().last() + 1;
    replica.Record(SpoolReleased{.sequence = sequence, .application = "app", .names = names});
    replica.Record(ReleasesSettled{sequence});
  }
  const Releases& releases() const { return replica.mailboxes.releases(); }

  Replica replica;
};

TEST_F(Forgetting, SnapshotRestatesThePiecesOneAtATimeWhileTheyChange) {
  Release(1, 9);
  Replica follower;
  Snapshot snapshot(replica.mailboxes, follower);
  for (uint32_t step = 0; snapshot.StepPayloads(); ++step) {
    EXPECT_LT(follower.log.size(), 256 * kKiB);
    replica.log.clear();
    if (step % 20 == 0 && step < 100) Release(10 + step, 10 + step);
    if (step % 7 == 0) ReleasePiece(1, 3);
    follower.Replay(replica.log);
    follower.log.clear();
  }
  const ReleasesImage image = releases().Image();
  EXPECT_LT(EncodedSize(image, image.pieces), 2 * kMiB);
  follower.mailboxes.RestateReleases(image);
  const auto are_equal = [](const Releases::Names& one, const Releases::Names& other) { return *one == *other; };
  EXPECT_TRUE(std::ranges::equal(follower.mailboxes.releases().Of("app"), releases().Of("app"), are_equal));
}

TEST(ReleasesImage, OfAWalFromBeforeThePiecesStillOpens) {
  Releases releases;
  releases.Restate({.last = 1, .whole = {{"app", {{.lineage = kFirst, .items = {{7}}}}}}});
  EXPECT_THAT(releases.Of("app", kFirst), SizeIs(1));
}

}  // namespace
}  // namespace hitless::mailbox::testing
