// The fence with real processes and a real filter. The test decides the fate of the work.
#include "fence/fence.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <filesystem>
#include <fstream>
#include <map>

#include "channel.h"
#include "fence/standard_error.h"

namespace hitless::exec {
namespace {

using Fate = OpenWork::Fate;
namespace fs = std::filesystem;

struct ScriptedWork : OpenWork {
  bool IsAllSafe() const override { return FateOf(mark) == Fate::kSafe; }
  bool HasOpenSends() override { return has_open_sends; }
  Fate FateOf(uint64_t of) const override { return fates.contains(of) ? fates.at(of) : Fate::kOpen; }
  uint64_t Await(Urgency urgency) override {
    ++(urgency == Urgency::kEffect ? effects : outputs);
    return mark;
  }
  void FenceEverySend(std::string_view why) override { unseen = why; }
  void NoteStir() override {}

  uint64_t mark = 1;
  std::map<uint64_t, Fate> fates;
  bool has_open_sends = false;
  int effects = 0, outputs = 0;
  std::string unseen;
};

std::string TextOf(const fs::path& file) { return {std::istreambuf_iterator(std::ifstream(file).rdbuf()), {}}; }
void Put(int descriptor, std::string_view text) { syscall(SYS_write, descriptor, text.data(), text.size()); }

// The first fence looks up what the sidecar has inherited, so this must be open before any test.
const int kInheritedInput = open("/proc/self/exe", O_RDONLY);

class FenceTest : public ::testing::Test {
 protected:
  FenceTest() {
    fs::create_directory(folder);
    fflush(nullptr);
    const Descriptor output(open((folder / "output").c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600));
    dup2(output.get(), STDERR_FILENO);
    fence.emplace(poller, work, commons, commons_file.get(), [](Descriptor, pid_t) {});
  }
  ~FenceTest() override {
    if (child != 0) kill(child, SIGKILL), waitpid(child, nullptr, 0);
    fence.reset();
    fflush(nullptr);
    if (HasFailure()) Put(own_output.get(), Output());
    dup2(own_output.get(), STDERR_FILENO);
    fs::remove_all(folder);
  }

  void Start(const std::function<void()>& program) {
    if ((child = fork()) == 0) {
      fence->Confine();
      program();
      _exit(0);
    }
    fence->OnStarted();
  }
  // Until the program has ended, or the condition holds.
  void RunUntil(const std::function<bool()>& condition) {
    for (const Instant deadline = Now() + 30s; child != 0 && !condition();) {
      ASSERT_LT(Now(), deadline);
      if (!poller.Wait(Now() + 1ms).empty()) fence->OnCalls();
      fence->Turn();
      if (waitpid(child, nullptr, WNOHANG) == child) child = 0;
    }
  }
  bool IsStopped(const std::function<void()>& program) {
    Start(program);
    RunUntil([&] { return work.effects != 0; });
    return child != 0;
  }
  void RunToEnd() {
    RunUntil([] { return false; });
  }
  void MakeSafe() {
    work.fates[work.mark] = Fate::kSafe;
    RunToEnd();
  }
  bool Post(std::string text, uint64_t mark) {
    const iovec piece{text.data(), text.size()};
    return commons.posted.Post({&piece, 1}, mark);
  }
  std::string Output() const {
    FlushStandardError();
    return TextOf(folder / "output");
  }
  Descriptor Ledger() const { return Descriptor(open(ledger.c_str(), O_RDWR | O_CREAT, 0600)); }

  const fs::path folder = fs::temp_directory_path() / fmt::format("hitless-fence-{}", getpid());
  const fs::path ledger = folder / "ledger";
  const Descriptor own_output{dup(STDERR_FILENO)};
  const Descriptor commons_file{memfd_create("commons", 0)};
  Poller poller;
  ScriptedWork work;
  FenceCommons commons{};
  std::optional<Fence> fence;
  pid_t child = 0;
};

TEST_F(FenceTest, StdioReachesAFileOnlyOnceTheEarlierWorkIsSafe) {
  const Descriptor file = Ledger();
  ASSERT_TRUE(IsStopped([&] { dprintf(file.get(), "entry"); }));
  EXPECT_EQ(TextOf(ledger), "");
  MakeSafe();
  EXPECT_EQ(TextOf(ledger), "entry");
}

TEST_F(FenceTest, EffectBehindAHeldLineGoesOnAsSoonAsThatIsWritten) {
  ASSERT_TRUE(IsStopped([&] {
    Put(STDERR_FILENO, "line\n");
    mkdir(ledger.c_str(), 0700);
  }));
  poller.Wait(Now());
  work.fates[1] = Fate::kSafe;
  fence->Turn();
  EXPECT_EQ(Output(), "line\n");
  EXPECT_FALSE(poller.Wait(Now()).empty());
  RunToEnd();
  EXPECT_TRUE(fs::exists(ledger));
}

TEST_F(FenceTest, EffectOfUndoneWorkNeverHappens) {
  ASSERT_TRUE(IsStopped([&] { mkdir(ledger.c_str(), 0700); }));
  work.fates[1] = Fate::kVoid;
  fence->Turn();
  EXPECT_TRUE(fence->must_end_program());
  EXPECT_FALSE(fs::exists(ledger));
}

TEST_F(FenceTest, CreatingAFileIsAnEffect) {
  EXPECT_TRUE(IsStopped([&] { Ledger(); }));
  EXPECT_FALSE(fs::exists(ledger));
}

TEST_F(FenceTest, SignalToAnotherProgramIsAnEffect) {
  EXPECT_TRUE(IsStopped([] { kill(getppid(), SIGWINCH); }));
}

TEST_F(FenceTest, SignalToAChildThatHasBeenReapedIsNoEffect) {
  EXPECT_FALSE(IsStopped([] {
    const pid_t reaped = fork();
    if (reaped == 0) _exit(0);
    waitpid(reaped, nullptr, 0);
    kill(reaped, SIGWINCH);
  }));
}

TEST_F(FenceTest, InheritedPipeLeadsOutsideThoughTheProgramHasBothEnds) {
  int ends[2];
  ASSERT_EQ(pipe(ends), 0);
  const Descriptor reading(ends[0]), writing(ends[1]);
  EXPECT_TRUE(IsStopped([&] { Put(writing.get(), "x"); }));
}

TEST_F(FenceTest, InheritedInputIsNotTakenAheadOfAnOpenSend) {
  const off_t before = lseek(kInheritedInput, 0, SEEK_CUR);
  work.has_open_sends = true;
  ASSERT_TRUE(IsStopped([] {
    char byte = 0;
    syscall(SYS_read, kInheritedInput, &byte, 1);
  }));
  EXPECT_EQ(lseek(kInheritedInput, 0, SEEK_CUR), before);
  MakeSafe();
  EXPECT_EQ(lseek(kInheritedInput, 0, SEEK_CUR), before + 1);
}

TEST_F(FenceTest, NetworkSocketLeadsOutside) {
  EXPECT_TRUE(IsStopped([] {
    const sockaddr_in discard{AF_INET, htons(9), {htonl(INADDR_LOOPBACK)}};
    sendto(socket(AF_INET, SOCK_DGRAM, 0), "x", 1, 0, reinterpret_cast<const sockaddr*>(&discard), sizeof discard);
  }));
}

TEST_F(FenceTest, WhatStaysInsideTheProgramDoesNotWait) {
  EXPECT_FALSE(IsStopped([] {
    int ends[2], pair[2];
    if (pipe(ends) != 0 || socketpair(AF_UNIX, SOCK_STREAM, 0, pair) != 0) pause();
    for (const int each : {ends[1], pair[0], eventfd(0, 0), open("/dev/null", O_WRONLY)}) Put(each, "12345678");
    raise(SIGWINCH);
    TextOf("/proc/self/status");
  }));
  EXPECT_EQ(work.unseen, "");
}

TEST_F(FenceTest, ChildThatReadsAPipeWaitsInItsTurn) {
  const Descriptor file = Ledger();
  ASSERT_TRUE(IsStopped([&] {
    int ends[2];
    if (pipe(ends) != 0) return;
    if (char byte = 0; fork() == 0) {
      if (read(ends[0], &byte, 1) == 1) Put(file.get(), {&byte, 1});
      return;
    }
    close(ends[0]);
    Put(ends[1], "x");
    wait(nullptr);
  }));
  EXPECT_EQ(TextOf(ledger), "");
  MakeSafe();
  EXPECT_EQ(TextOf(ledger), "x");
  EXPECT_EQ(work.effects, 1);
}

TEST_F(FenceTest, OutputReturnsAtOnceAndIsPassedOnAfterTheCommit) {
  EXPECT_FALSE(IsStopped([] {
    Put(STDERR_FILENO, "one\n");
    const iovec pieces[] = {{const_cast<char*>("tw"), 2}, {const_cast<char*>("o\n"), 2}};
    syscall(SYS_writev, dup(STDERR_FILENO), pieces, 2);
  }));
  EXPECT_EQ(work.outputs, 2);
  EXPECT_EQ(Output(), "");
  work.fates[1] = Fate::kSafe;
  fence->Finish();
  EXPECT_EQ(Output(), "one\ntwo\n");
}

TEST_F(FenceTest, OutputThatIsLeftAtADeathIsMarkedLineByLine) {
  Start([] { Put(STDERR_FILENO, "one\ntw"), Put(STDERR_FILENO, "o\nthr"); });
  RunToEnd();
  fence->Finish();
  EXPECT_EQ(Output(), fmt::format("{0}one\n{0}two\n{0}thr\n", HeldOutput::kUndone));
}

TEST_F(FenceTest, OutputThatIsTooLongToHoldWaitsAndKeepsItsPlace) {
  const std::string much(5 << 20, 'x');
  ASSERT_TRUE(IsStopped([&] { Put(STDERR_FILENO, "first"), Put(STDERR_FILENO, much), Put(STDERR_FILENO, "last"); }));
  MakeSafe();
  fence->Finish();
  EXPECT_TRUE(Output() == "first" + much + "last");
}

TEST_F(FenceTest, PostedLineHasTheFateOfItsOwnMarkAndKeepsItsPlace) {
  ASSERT_TRUE(Post("one\n", 1) && Post("two\n", 2));
  work.mark = 2;
  work.fates[1] = Fate::kSafe;
  Start([] { Put(STDERR_FILENO, "three\n"); });
  RunToEnd();
  ASSERT_TRUE(Post("four\n", 2));
  fence->Finish();
  EXPECT_EQ(Output(), fmt::format("one\n{0}two\n{0}three\n{0}four\n", HeldOutput::kUndone));
}

TEST_F(FenceTest, PostedLinesComeWholeThoughTheirMemoryFillsAgainAndAgain) {
  work.fates[1] = Fate::kSafe;
  std::string all;
  for (int round = 0, number = 0; round < 3; ++round) {
    for (std::string line; Post(line = fmt::format("line {}\n", ++number), 1);) all += line;
    fence->Turn();
  }
  EXPECT_GT(all.size(), PostedOutput::kSize);
  EXPECT_TRUE(Output() == all);
}

TEST_F(FenceTest, PostedLineOutlivesAKilledSidecar) {
  ASSERT_TRUE(Post("one\n", 1));
  HeldOutput::Salvage(commons);
  EXPECT_EQ(Output(), fmt::format("{}one\n", HeldOutput::kInDoubt));
}

TEST_F(FenceTest, FileInPlaceOfStandardOutputIsNoOutput) {
  const Descriptor file = Ledger();
  EXPECT_TRUE(IsStopped([&] { dup2(file.get(), STDERR_FILENO), Put(STDERR_FILENO, "entry"); }));
}

TEST_F(FenceTest, SharedMappingWaitsAndMakesEverySendWait) {
  const Descriptor file = Ledger();
  EXPECT_TRUE(IsStopped([&] { static_cast<void>(mmap(nullptr, 1, PROT_READ, MAP_SHARED, file.get(), 0)); }));
  EXPECT_EQ(work.unseen, "it has a shared mapping of a file");
}

TEST_F(FenceTest, MappingsThatCannotReachTheOutsideChangeNothing) {
  EXPECT_FALSE(IsStopped([&] {
    static_cast<void>(mmap(nullptr, 1, PROT_READ, MAP_SHARED, open("/proc/self/exe", O_RDONLY), 0));
    static_cast<void>(mmap(nullptr, 1, PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    static_cast<void>(mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, commons_file.get(), 0));
  }));
  EXPECT_EQ(work.unseen, "");
}

TEST_F(FenceTest, ASharedMappingOfDevZeroIsAnonymous) {
  const Descriptor zeros(open("/dev/zero", O_RDWR));
  EXPECT_FALSE(IsStopped([&] { static_cast<void>(mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, zeros.get(), 0)); }));
  EXPECT_EQ(work.unseen, "");
}

TEST_F(FenceTest, IoUringMakesEverySendWait) {
  EXPECT_TRUE(IsStopped([] { syscall(SYS_io_uring_setup, 1, nullptr); }));
  EXPECT_EQ(work.unseen, "it uses io_uring");
}

TEST_F(FenceTest, SpliceMakesEverySendWait) {
  EXPECT_TRUE(IsStopped([] { splice(-1, nullptr, -1, nullptr, 1, 0); }));
  EXPECT_EQ(work.unseen, "it splices");
}

TEST_F(FenceTest, TeeMakesEverySendWait) {
  EXPECT_TRUE(IsStopped([] { tee(-1, -1, 1, 0); }));
  EXPECT_EQ(work.unseen, "it splices");
}

TEST_F(FenceTest, SendfileFromASocketMakesEverySendWait) {
  EXPECT_TRUE(IsStopped([] { syscall(SYS_sendfile, -1, socket(AF_UNIX, SOCK_STREAM, 0), nullptr, 1); }));
  EXPECT_EQ(work.unseen, "it splices");
}

TEST_F(FenceTest, SendfileFromAFileIsAnOrdinaryEffect) {
  EXPECT_TRUE(IsStopped([] { syscall(SYS_sendfile, -1, open("/proc/self/exe", O_RDONLY), nullptr, 1); }));
  EXPECT_EQ(work.unseen, "");
}

TEST_F(FenceTest, DescriptorThatIsPassedOutMakesEverySendWait) {
  EXPECT_TRUE(IsStopped([] {
    msghdr message{};
    Enclosure enclosure;
    enclosure.Enclose(message, eventfd(0, 0));
    sendmsg(socket(AF_UNIX, SOCK_DGRAM, 0), &message, 0);
  }));
  EXPECT_EQ(work.unseen, "it has passed a descriptor to another program");
}

}  // namespace
}  // namespace hitless::exec
