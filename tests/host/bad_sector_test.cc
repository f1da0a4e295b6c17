// One bad sector in a file of the WAL costs nothing, even beside a write that a power cut has torn.
#include <fcntl.h>

#include <random>

#include "../node/damaged_wal.h"
#include "host/wal/wal_folder.h"
#include "loopback_pair.h"

namespace hitless::host {
namespace {

constexpr size_t kDiskSector = 512;
constexpr size_t kParityOffset = WalFile::kSize - ParityBlocks::kSize;

enum class Harm : uint8_t { kZeros, kNoise, kFlippedBit };

class BadSector : public testing::Test {
 protected:
  // Returns the file as it then is.
  Bytes AppendAndSync(ByteView bytes) {
    EXPECT_TRUE(file_.Append(bytes).ok() && file_.Sync().ok());
    Append(stream_, bytes);
    return Load();
  }
  Bytes Load() const {
    std::string content(WalFile::kSize, 0);
    std::ifstream(file_.path()).read(content.data(), WalFile::kSize);
    return {AsBytes(content).data(), AsBytes(content).data() + content.size()};
  }
  Bytes Noise(size_t size) {
    Bytes noise(size);
    for (uint8_t& byte : noise) byte = static_cast<uint8_t>(1 + dice_() % 255);
    return noise;
  }
  Bytes Spoilt(Bytes content, size_t offset, size_t size, Harm harm = Harm::kZeros) {
    if (harm == Harm::kFlippedBit) {
      content[offset + size / 2] ^= 4;
    } else {
      std::ranges::copy(harm == Harm::kNoise ? Noise(size) : Bytes(size), &content[offset]);
    }
    return content;
  }
  // The first `size` bytes of the stream, or nothing if the recovery reports a loss.
  std::optional<Bytes> RecoverFrom(const Bytes& content, size_t size) {
    const FileDescriptor file(open(file_.path().c_str(), O_WRONLY | O_CLOEXEC));
    EXPECT_EQ(pwrite(file.get(), content.data(), 64 * kKiB, 0), 64 * kKiB);
    EXPECT_EQ(pwrite(file.get(), &content[kParityOffset], ParityBlocks::kSize, kParityOffset), ParityBlocks::kSize);
    Bytes found;
    const auto take = [&](ByteView piece) { Append(found, piece); };
    const WalFolder surveyed = *WalFolder::Survey(folder_.path());
    if (surveyed.segments.contains(1) && !surveyed.segments.at(1).Read(1, take, log_, has_end_).ok())
      return std::nullopt;
    found.resize(size);
    return found;
  }
  // The gateway's WAL goes through a real file, which loses the sector with that byte of it.
  void RestartWithout(node::DamagedWal& site, size_t offset) {
    fuzz::SmallPair::Wal wal = site.pair.wal(Side::kA);
    const Bytes content =
        Spoilt(AppendAndSync(site.segment()), offset / node::DamagedWal::kSector * kDiskSector, kDiskSector);
    wal.rbegin()->second = RecoverFrom(content, stream_.size()).value_or(Bytes());
    site.RestartWith(wal);
  }

  ScratchFolder folder_;
  RecordingLog log_;
  WalFile file_ = *WalFile::Create(folder_.path(), {1, 0});
  Bytes stream_;
  bool has_end_ = false;
  std::minstd_rand dice_;  // NOLINT(cert-*): The tests are to repeat.
};

TEST_F(BadSector, SparesTheOtherMessagesOfItsBatch) {
  node::DamagedWal site;
  site.Receive(1);
  const size_t begin = site.segment().size();
  while (site.tsn < 20)
    site.pair.FromPeer(Side::kA, site.tag, fuzz::DataChunk(++site.tsn, sim::kUnordered | fuzz::kWholeMessage, 300));
  site.Receive(5);
  RestartWithout(site, begin + 3000);
  EXPECT_EQ(site.spooled.size(), 25U);
}

TEST_F(BadSector, AtTheVeryEndLosesNothingAfterAPowerCut) {
  node::DamagedWal site;
  site.Receive(5);
  RestartWithout(site, site.places.rbegin()->second.first + 200);
  EXPECT_EQ(site.spooled.size(), 5U);
}

TEST_F(BadSector, AnywhereAndOfAnyKindIsRestored) {
  for (const size_t size : {100, 3836, 5000}) {
    const Bytes sound = AppendAndSync(Noise(size));
    for (const size_t width : {kDiskSector, kDiskBlockSize}) {
      const size_t end = (stream_.size() / (8 * node::DamagedWal::kSector) + 1) * kDiskBlockSize;
      for (size_t at = 0; at < WalFile::kSize; at = at + width == end ? kParityOffset : at + width) {
        for (const Harm harm : {Harm::kZeros, Harm::kNoise, Harm::kFlippedBit})
          ASSERT_TRUE(RecoverFrom(Spoilt(sound, at, width, harm), stream_.size()) == stream_) << width << " at " << at;
      }
    }
  }
}

TEST_F(BadSector, IsRestoredWhicheverBlocksOfTheNextWriteHaveLanded) {
  AppendAndSync(Noise(3000));
  const Bytes before = AppendAndSync(Noise(3000));
  const Bytes synced = stream_;
  const Bytes after = AppendAndSync(Noise(7000));
  const std::array written{kDiskBlockSize, 2 * kDiskBlockSize, 3 * kDiskBlockSize, kParityOffset};
  for (unsigned landed = 0; landed < 1U << written.size(); ++landed) {
    Bytes torn = before;
    for (size_t each = 0; each < written.size(); ++each) {
      if ((landed >> each & 1) != 0) std::copy_n(&after[written[each]], kDiskBlockSize, &torn[written[each]]);
    }
    for (const size_t at : {size_t{0}, kDiskBlockSize, kParityOffset + kDiskBlockSize})
      ASSERT_TRUE(RecoverFrom(Spoilt(torn, at, kDiskBlockSize), synced.size()) == synced) << landed << ", " << at;
  }
}

TEST_F(BadSector, IsMendedOnTheDiskSoThatTheNextOneCostsNothingEither) {
  const Bytes sound = AppendAndSync(Noise(10'000));
  RecoverFrom(Spoilt(sound, 2 * kDiskBlockSize, kDiskBlockSize), 0);
  EXPECT_TRUE(Load() == sound);
}

TEST_F(BadSector, TwoInTheVeryLastSyncAreTold) {
  AppendAndSync(Noise(100));
  const Bytes sound = AppendAndSync(Noise(10'000));
  EXPECT_FALSE(RecoverFrom(Spoilt(sound, kDiskBlockSize, 2 * kDiskBlockSize), 0)) << "the loss is not reported";
}

class BadSectorInAPrimedFile : public BadSector {
 protected:
  // The file is full of zeros at first, as in the stock of version 2.0.0.
  BadSectorInAPrimedFile() {
    std::filesystem::remove(file_.path());
    const auto path = folder_.Write(NewWalFilePath(folder_.path()).filename().string(), std::string(WalFile::kSize, 0));
    EXPECT_TRUE(Prime(path).ok());
    file_ = *WalFile::Overwrite(path, {1, 0}, WalFile::Ground::kPrimed);
    AppendAndSync(Noise(3000));
    before_ = AppendAndSync(Noise(3000));
    synced_ = stream_;
    after_ = AppendAndSync(Noise(7000));
  }

  static constexpr std::array kOfLastSync{kDiskBlockSize, 2 * kDiskBlockSize, 3 * kDiskBlockSize, kParityOffset};
  Bytes before_;
  Bytes synced_;
  Bytes after_;
};

TEST_F(BadSectorInAPrimedFile, AnyTwoOfTheVeryLastSyncAreTold) {
  for (const Harm harm : {Harm::kZeros, Harm::kNoise}) {
    for (const size_t one : kOfLastSync) {
      for (const size_t other : kOfLastSync) {
        const Bytes spoilt = Spoilt(Spoilt(after_, one, kDiskBlockSize, harm), other, kDiskBlockSize, harm);
        const std::optional<Bytes> expected = one == other ? std::optional(stream_) : std::nullopt;
        EXPECT_TRUE(RecoverFrom(spoilt, stream_.size()) == expected) << one << ", " << other;
      }
    }
  }
}

TEST_F(BadSectorInAPrimedFile, IsNotWhatATornWriteIsCalled) {
  for (unsigned round = 0; round < 60; ++round) {
    Bytes torn = after_;
    for (const size_t block : kOfLastSync) {
      for (size_t at = block; at < block + kDiskBlockSize; at += kDiskSector) {
        if (dice_() % (2 + round % 15) == 0) std::copy_n(&before_[at], kDiskSector, &torn[at]);
      }
    }
    ASSERT_TRUE(RecoverFrom(torn, synced_.size()) == synced_) << round;
  }
}

TEST_F(BadSector, ThatIsOneOfManyAtTheEndDoesNotPassForATornWrite) {
  AppendAndSync(Noise(10'000));
  const Bytes sound = AppendAndSync(Noise(100));
  EXPECT_FALSE(RecoverFrom(Spoilt(sound, kDiskBlockSize, 2 * kDiskBlockSize), 0));
  EXPECT_FALSE(has_end_);
  EXPECT_FALSE(RecoverFrom(Spoilt(sound, 0, 2 * kDiskBlockSize), 0));
  EXPECT_TRUE(has_end_);
}

}  // namespace
}  // namespace hitless::host
