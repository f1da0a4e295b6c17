// One bad block in the only copy of a spool.
#include "base/parity.h"
#include "spools.h"

namespace hitless::mailbox::testing {
namespace {

class BadBlockInASpool : public Spools {
 protected:
  void SpoolMessages(size_t count, size_t size, char fill = 'x') {
    const Bytes wal = Strand(Lines(messages_ = count, std::string(size, fill)));
    Lose();
    SpoolOnPrimary(wal, /*exact=*/true);
    sound_ = b().folder;
  }
  size_t file_size() const { return sound_.files.begin()->second.size(); }
  sim::SpoolFolder WithZerosAt(std::initializer_list<size_t> offsets) const {
    sim::SpoolFolder folder = sound_;
    Bytes& file = folder.files.begin()->second;
    for (const size_t offset : offsets) std::fill_n(&file[offset], std::min(kDiskBlockSize, file.size() - offset), 0);
    return folder;
  }
  bool GivesAll(sim::SpoolFolder folder) {
    RestartPrimaryWith(std::move(folder));
    Succeed();
    names.clear();
    EXPECT_THAT(application->Receive(), ElementsAre("spooled 'state' late"));
    Read();
    return status == Status::kEndOfSpool && names.size() == messages_;
  }

  sim::SpoolFolder sound_;
  size_t messages_ = 0;
};

TEST_F(BadBlockInASpool, AnywhereCostsNothing) {
  SpoolMessages(100, 700);
  for (size_t offset = 0; offset < file_size(); offset += kDiskBlockSize) {
    ASSERT_TRUE(GivesAll(WithZerosAt({offset}))) << offset;
    sim::SpoolFolder failing = sound_;
    failing.unreadable_byte = offset;
    ASSERT_TRUE(GivesAll(failing)) << offset;
  }
}

TEST_F(BadBlockInASpool, ThatHadOnlyZerosCostsNothing) {
  SpoolMessages(3, 4 * kDiskBlockSize, '\0');
  sim::SpoolFolder failing = sound_;
  failing.unreadable_byte = 2 * kDiskBlockSize;
  EXPECT_TRUE(GivesAll(failing));
}

// The file alone says whose it is.
TEST_F(BadBlockInASpool, ThatLeavesNothingOfItIsTold) {
  SpoolMessages(7, 700);
  RestartPrimaryWith(WithZerosAt({0, kDiskBlockSize}));
  Succeed();
  EXPECT_THAT(application->Receive(), Contains(::testing::EndsWith("damaged"))) << "nobody is told";
  EXPECT_THAT(Read(), IsEmpty());
  EXPECT_EQ(status, Status::kSpoolDamaged);
  Release();
  RestartPrimaryWith(b().folder);
  Succeed();
  EXPECT_THAT(application->Receive(), IsEmpty());
  EXPECT_EQ(b().folder.files, WithZerosAt({0, kDiskBlockSize}).files);
}

TEST_F(BadBlockInASpool, ThatHasHiddenAllOfItIsNotToldIfTheDiskRecoversFirst) {
  SpoolMessages(7, 700);
  RestartPrimaryWith(WithZerosAt({0, kDiskBlockSize}));
  Run(1s);
  ASSERT_THAT(b().folder.files, SizeIs(2));
  sound_.files.merge(b().folder.files);
  EXPECT_TRUE(GivesAll(sound_));
}

TEST_F(BadBlockInASpool, AmongTheParitiesBetweenTwoStripesCostsNothing) {
  SpoolMessages(80, 70'000);
  const Bytes& file = sound_.files.begin()->second;
  const size_t second = SizeOfFrames(file) / kDiskBlockSize * kDiskBlockSize + 3 * kDiskBlockSize;
  ASSERT_TRUE(std::equal(&file[0], &file[8], &file[second]));
  for (size_t offset = second - 3 * kDiskBlockSize; offset <= second; offset += kDiskBlockSize) {
    sim::SpoolFolder failing = sound_;
    failing.unreadable_byte = offset + kDiskBlockSize - 1;
    ASSERT_TRUE(GivesAll(failing)) << offset;
  }
}

TEST_F(BadBlockInASpool, InEachStripeCostsNothing) {
  SpoolMessages(80, 70'000);
  EXPECT_TRUE(GivesAll(WithZerosAt({kMiB, 5 * kMiB})));
}

}  // namespace
}  // namespace hitless::mailbox::testing
