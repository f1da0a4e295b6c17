#include "host/retained/archive.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "host/retained/archive_calls.h"
#include "host/retained/hand_in.h"

namespace hitless::host {
namespace {

struct ArchiveFolder : spool::Folder {
  std::optional<std::vector<std::string>> List() override {
    std::vector<std::string> names;
    std::ranges::transform(files, std::back_inserter(names), [](const auto& file) { return file.first; });
    return names;
  }
  std::optional<Bytes> Read(const std::string& name, uint64_t offset, size_t size) override {
    if (!files.contains(name) || (unreadable_byte >= offset && unreadable_byte < offset + size)) return std::nullopt;
    const ByteView rest = ByteView(files.at(name)).subspan(std::min<size_t>(offset, files.at(name).size()));
    return Bytes(rest.begin(), rest.begin() + std::min(size, rest.size()));
  }
  Error Append(const std::string& name, uint64_t, ByteView bytes) override {
    files[name] = {bytes.begin(), bytes.end()};
    return failure;
  }
  Error Rename(const std::string& from, const std::string& to) override {
    files[to] = files.extract(from).mapped();
    return {};
  }
  Error Remove(const std::string& name) override {
    if (is_read_only) return "it is read-only";
    files.erase(name);
    return {};
  }
  std::optional<uint64_t> Room() override { return room; }

  std::map<std::string, Bytes> files;
  std::optional<uint64_t> unreadable_byte;
  Error failure;
  bool is_read_only = false;
  uint64_t room = 0;
};

class Archiving : public ::testing::Test {
 protected:
  Archiving() { archive.Open(now); }

  Archive::File Add(uint32_t run, uint32_t second, const char* application = "my-app") {
    Archive::File file{archive.last_serial() + 1, {application, run}, second, static_cast<uint32_t>(contents.size())};
    EXPECT_EQ(archive.Add(now, file, contents).ok(), !folder.failure);
    return file;
  }
  std::vector<Archive::File> Files() const { return archive.List(0).files; }

  const Instant now{};
  const Bytes contents = Archive::Pack(std::vector<Bytes>{{1, 2, 3}, {4, 5}});
  const Archive::File drop_note{.run = {"my-app@1"}, .last_second = 1};  // of Add(1, 0)
  ArchiveFolder folder;
  Archive archive{folder};
};

TEST_F(Archiving, TheStoredFormOpens) {
  folder.files = {{"5-7-9-9-my-app", {0x52, 0xd0, 0x16, 0xa0, 1, 0, 0, 0, 1}}, {"draft-1", {}}};
  Archive next(folder);
  next.Open(now);
  const Archive::File file{5, {"my-app", 7}, 9, 9};
  EXPECT_TRUE(Archive::Unpack(file, next.Read(file).value()).is_whole);
  EXPECT_FALSE(folder.files.contains("draft-1"));
}

TEST_F(Archiving, AFileThatHasGoneFromTheFolderIsDamagedUntilItIsReleased) {
  const Archive::File file = Add(1, 0);
  ASSERT_EQ(folder.files.erase("1-1-0-21-my-app"), 1U);
  Archive next(folder);
  next.Open(now);
  next.CheckNext();
  EXPECT_TRUE(next.HasDamaged(file));
  ASSERT_TRUE(next.Drop(now, {"my-app"}).ok());
  EXPECT_EQ(folder.List(), std::vector<std::string>{"0-0-1-0-my-app@1"});  // the drop's note
}

class Trimming : public Archiving {
 protected:
  // One file for each second. Returns their size.
  size_t AddRun(uint32_t run, uint32_t seconds, std::optional<mailbox::RingSize> ring) {
    Bytes block;
    mailbox::AddToBlock(block, 0, {.payload = Bytes(kKiB)});
    if (ring) mailbox::AddToBlock(block, 0, mailbox::BlockNotes{.run = run, .ring = *ring});
    const Bytes packed = Archive::Pack({&block, 1});
    for (uint32_t second = 0; second < seconds; ++second) {
      const Archive::File file{archive.last_serial() + 1, {"app", run}, second, static_cast<uint32_t>(packed.size())};
      EXPECT_TRUE(archive.Add(now, file, packed).ok());
    }
    return packed.size();
  }
  // How many files each run has left.
  std::map<uint32_t, int> Trim(uint64_t room) {
    folder.room = room;
    EXPECT_TRUE(archive.Trim(now, 0).ok());
    std::map<uint32_t, int> left;
    for (const Archive::File& file : Files()) ++left[file.run.number];
    return left;
  }
};

TEST_F(Trimming, EndedRunsShareOneRingAndEachKeepsItsLastSeconds) {
  const size_t size = AddRun(1, 10, {{2, 10 * kKiB}});
  ASSERT_EQ(10 * kKiB / size, 9U);
  AddRun(3, 7, {{2, 10 * kKiB}});
  EXPECT_EQ(Trim(1024 * kMiB), (std::map<uint32_t, int>{{1, 3}, {3, 7}}));
}

TEST_F(Trimming, ARingWithoutALimitGivesWayOnlyToAFullDisk) {
  AddRun(1, 10, {{2}});
  EXPECT_EQ(Trim(1024 * kMiB), (std::map<uint32_t, int>{{1, 10}}));
  EXPECT_EQ(Trim(0), (std::map<uint32_t, int>{{1, 3}}));
}

TEST_F(Trimming, ARunOfTheLastReleaseStaysWhole) {
  AddRun(1, 100, std::nullopt);
  AddRun(3, 5, {{0, 0}});
  EXPECT_EQ(Trim(0), (std::map<uint32_t, int>{{1, 100}, {3, 1}}));
}

TEST_F(Archiving, AFailedWriteLeavesNothing) {
  folder.failure = "no space";
  Add(1, 0);
  EXPECT_TRUE(archive.empty() && folder.files.empty());
}

TEST_F(Archiving, DamageCostsItsBlockAndIsNoticed) {
  Bytes damaged = contents;
  damaged[9] ^= 1;
  const Archive::Blocks blocks = Archive::Unpack(Add(1, 0), damaged);
  EXPECT_EQ(blocks.intact.size(), 1U);
  EXPECT_FALSE(blocks.is_whole);
}

TEST_F(Archiving, OneBadSectorAnywhereCostsNoRead) {
  const Bytes large = Archive::Pack(std::vector<Bytes>(20, Bytes(1000, 7)));
  const Archive::File file{1, {"my-app", 1}, 0, static_cast<uint32_t>(large.size())};
  ASSERT_TRUE(archive.Add(now, file, large).ok());
  Bytes& stored = folder.files.begin()->second;
  for (size_t offset = 0; offset < stored.size(); offset += 512) {
    folder.unreadable_byte = offset;
    EXPECT_TRUE(archive.Read(file) == large) << offset;
    folder.unreadable_byte.reset();
    stored[offset] ^= 1;
    EXPECT_TRUE(archive.Read(file) == large) << offset;
    EXPECT_TRUE(archive.HasDamaged(file));
    stored[offset] ^= 1;
  }
}

TEST_F(Archiving, AFileThatWasFoundIsUncheckedUntilItIsReadAndDamagedUntilItIsReplaced) {
  const Archive::File damaged = Add(1, 0);
  folder.files.begin()->second.resize(contents.size() - 1);
  Add(1, 1);
  Archive next(folder);
  next.Open(now);
  EXPECT_TRUE(next.CheckNext());
  const Archive::Inventory meanwhile = next.List(0);
  EXPECT_TRUE(meanwhile.has_unchecked);
  EXPECT_FALSE(next.CheckNext());
  EXPECT_EQ(next.List(meanwhile.edition).damaged, std::vector{damaged});
  ASSERT_TRUE(next.Add(now, damaged, contents).ok());
  EXPECT_FALSE(next.HasDamaged(damaged));
}

TEST_F(Archiving, AFileThatIsOnlyExpectedExpiresToo) {
  const Archive::File lost{5, {"my-app", 7}, 9, 9};
  archive.Expect(now, {lost});
  archive.Expire(now + 71h);
  EXPECT_TRUE(archive.Lacks(lost));
  archive.Expire(now + 72h);
  EXPECT_FALSE(archive.Lacks(lost));
}

TEST_F(Archiving, AReleasedFileGoesAndIsNotFetchedAgain) {
  const Archive::File ended = Add(1, 0), old = Add(3, 1), young = Add(3, 2);
  ASSERT_TRUE(archive.Apply(now, std::vector<Archive::Release>{{old.run, 2}}).ok());
  EXPECT_EQ(Files(), (std::vector{ended, young}));
  EXPECT_FALSE(archive.Lacks(old));
  EXPECT_EQ(folder.files.size(), 4U);  // with their markers
}

TEST_F(Archiving, AReleasedFileCountsNoLongerThoughItIsStillThere) {
  const Archive::File file = Add(1, 0);
  folder.is_read_only = true;
  EXPECT_FALSE(archive.Drop(now, {"my-app"}).ok());
  EXPECT_FALSE(archive.Has(file));
  EXPECT_EQ(archive.ListBeyond({}), std::vector{drop_note});
}

TEST_F(Archiving, AnotherMachinesFileIsNeedlessOnlyOnceBothDisksHaveItOrItIsReleased) {
  const Archive::File released = Add(1, 0), shared = Add(1, 1), sole = Add(1, 2), lacking{99, sole.run, 3, sole.size};
  ASSERT_TRUE(archive.Apply(now, std::vector<Archive::Release>{{sole.run, 1}}).ok());
  const ArchiveOfferReply reply = ReplyToOffer({{released, shared, sole, lacking}}, archive, {.files = {shared}});
  EXPECT_EQ(reply.needless, (std::vector{released, shared}));
  EXPECT_EQ(reply.wanted, lacking);
}

TEST_F(Archiving, TheFirstFileNeverGoes) {
  const Archive::File first = Archive::File::FirstOf("my-app");
  EXPECT_TRUE(archive.Add(now, first, {}).ok());
  EXPECT_TRUE(archive.Drop(now, {"my-app", 1}).ok());
  archive.Expire(now + 1000h);
  EXPECT_TRUE(archive.Has(first));
}

TEST_F(Archiving, ADropSparesTheRunAtWorkAndOtherApplications) {
  Add(1, 0);
  const Archive::File at_work = Add(3, 0), others = Add(1, 0, "other");
  ASSERT_TRUE(archive.Drop(now, at_work.run).ok());
  EXPECT_EQ(Files(), (std::vector{drop_note, at_work, others}));
}

TEST_F(Archiving, ADropSparesTheFilesThatMayHaveAPoolsHeldCopies) {
  Add(1, 0);
  const Archive::File lasting = Add(4, 0);
  ASSERT_TRUE(archive.Drop(now, {"my-app", 3}, {}, /*keeps_lasting=*/true).ok());
  EXPECT_EQ(Files(), (std::vector{drop_note, lasting}));
}

TEST_F(Archiving, ADropOutlastsARestartAndAnyTime) {
  const Archive::File dropped = Add(1, 0), unseen{99, dropped.run, 1, dropped.size};
  ASSERT_TRUE(archive.Drop(now, {"my-app"}).ok());
  Archive next(folder);
  next.Open(now);
  next.Expire(now + 1000h);
  const ArchiveOfferReply reply = ReplyToOffer({{dropped, unseen}}, next, {});
  EXPECT_EQ(reply.needless, std::vector{dropped});
  EXPECT_EQ(reply.wanted, unseen);
}

TEST_F(Archiving, ADropReachesAMachineThatNeverHadItsFiles) {
  const Archive::File dropped = Add(1, 0);
  ASSERT_TRUE(archive.Drop(now, {"my-app"}).ok());
  ArchiveFolder new_disk;
  Archive mate(new_disk);
  mate.Open(now);
  for (const Archive::File& file : Files()) ASSERT_TRUE(mate.Add(now, file, {}).ok());
  EXPECT_FALSE(mate.Lacks(dropped));
}

TEST_F(Archiving, FilesExpireThreeDaysAfterTheirRunWasAtWork) {
  const Archive::File ended = Add(1, 0), at_work = Add(3, 0);
  archive.NoteAtWork(now + 1h, std::vector{at_work.run});
  archive.Expire(now + 71h);
  EXPECT_EQ(Files(), (std::vector{ended, at_work}));
  archive.Expire(now + 72h);
  EXPECT_EQ(Files(), std::vector{at_work});
}

TEST_F(Archiving, TheFilesTakeHalfOfTheRoomAndLeaveTheWalIts) {
  const Archive::File file = Add(1, 0);
  folder.room = 3 * contents.size();
  EXPECT_TRUE(archive.CheckRoom(file, 0).ok());
  EXPECT_FALSE(archive.CheckRoom(file, folder.room).ok());
  --folder.room;
  EXPECT_FALSE(archive.CheckRoom(file, 0).ok());
}

TEST(ArchiveCalls, AQuestionThatIsNotSealedIsRefused) {
  for (const std::string& question : {std::string(), std::string("?"), absl::WebSafeBase64Escape(std::string(37, 0))}) {
    const auto answer = [](const ArchiveQuestion&) { return ArchiveAnswer{}; };
    EXPECT_EQ(AnswerForArchive({{{"question", question}}}, std::vector<Key>(1), answer).status, 401);
  }
}

}  // namespace
}  // namespace hitless::host
