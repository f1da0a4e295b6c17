#include "host/streams/loan.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <map>

#include "frozen_thread.h"

namespace hitless::host {
namespace {

class LoanTest : public testing::Test {
 protected:
  // Returns a stream with more to write than its socket holds.
  std::shared_ptr<Stream> Overfull() {
    std::array<int, 2> ends;
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
    readers_.emplace_back(ends[1]);
    auto stream = std::make_shared<Stream>(FileDescriptor(ends[0]), nullptr);
    stream->Send(Bytes(8 * kMiB));
    return stream;
  }

  void Lend(const std::shared_ptr<Stream>& stream) {
    streams_.push_back(stream);
    loans_.try_emplace(stream.get(), pool_, 0us, *stream, bell_);
    pool_.Dispatch(Now());
  }
  bool IsLent(const std::shared_ptr<Stream>& stream) const { return loans_.contains(stream.get()); }
  void ChangeHands(const std::shared_ptr<Stream>& stream) {
    if (!IsLent(stream)) return Lend(stream);
    if (loans_.at(stream.get()).job().Stop()) loans_.erase(stream.get());
  }
  // As the owner does before it reads.
  void ReadAheadUnlessLent(const std::shared_ptr<Stream>& stream) {
    if (!IsLent(stream) && stream->wants_input()) stream->ReadAhead(*scratch_, 0);
  }

  static bool Eventually(auto&& condition) {
    for (const Instant limit = Now() + 5s; Now() < limit; std::this_thread::sleep_for(100us)) {
      if (condition()) return true;
    }
    return false;
  }

  std::vector<FileDescriptor> readers_;
  const std::unique_ptr<Stream::Scratch> scratch_ = std::make_unique<Stream::Scratch>();
  EventLoop loop_;
  Watch bell_{loop_, Urgency::kLoad, [] {}};
  Pool pool_{2};
  std::vector<std::shared_ptr<Stream>> streams_;
  std::map<Stream*, Loan> loans_;
};

TEST_F(LoanTest, ReaderThatHasStoppedHoldsUpNoOther) {
  const std::shared_ptr<Stream> stopped = Overfull(), reading = Overfull();
  Lend(stopped);
  Lend(reading);
  Bytes space(kMiB);
  const auto has_read_all = [&] {
    return read(readers_[1].get(), space.data(), space.size()) < 0 && reading->backlog() == 0;
  };
  EXPECT_TRUE(Eventually(has_read_all));
  EXPECT_GT(stopped->backlog(), 0);
}

TEST_F(LoanTest, BytesStayInOrderAndTheEndComesLastHoweverOftenTheStreamChangesHands) {
  const std::shared_ptr<Stream> stream = Overfull();
  Bytes sent(6 * kMiB), received;
  for (size_t i = 0; i < sent.size(); ++i) sent[i] = static_cast<uint8_t>(i % 251);
  size_t written = 0;
  for (int round = 0; !stream->ended() && round < 10'000'000; ++round) {
    written +=
        std::max<ssize_t>(send(readers_[0].get(), sent.data() + written, sent.size() - written, MSG_NOSIGNAL), 0);
    if (written == sent.size()) shutdown(readers_[0].get(), SHUT_WR);
    ReadAheadUnlessLent(stream);
    Append(received, stream->Read(*scratch_));
    if (round % 7 == 0) ChangeHands(stream);
  }
  EXPECT_TRUE(stream->ended());
  EXPECT_TRUE(received == sent);
}

// It would otherwise miss the acknowledgements of what it sends.
TEST_F(LoanTest, StreamOfTheMateIsReadFarAheadOfAnOwnerThatIsLate) {
  const std::shared_ptr<Stream> stream = Overfull();
  const Bytes sent(64 * kKiB);
  for (int round = 0; round < 200; ++round) {
    send(readers_[0].get(), sent.data(), sent.size(), MSG_NOSIGNAL);
    ReadAheadUnlessLent(stream);
  }
  EXPECT_GT(stream->unread(), 4 * kMiB);
}

TEST_F(LoanTest, EachFrameComesWithItsLastByteHoweverOftenTheStreamChangesHands) {
  const std::shared_ptr<Stream> stream = Overfull();
  stream->DecodeFrames();
  const auto payload_of = [](size_t number) { return Bytes(1 + number * number * 37 % 70'000, number % 251); };
  Bytes sent;
  std::vector<size_t> ends;
  while (sent.size() < 6 * kMiB) {
    AppendRecord(sent, mailbox::frame::Send{{2 * ends.size()}, {.payload = payload_of(ends.size())}});
    ends.push_back(sent.size());
  }
  std::vector<mailbox::ReadFrame> frames;
  for (size_t round = 0, written = 0, read = 0; !stream->ended() && round < 10'000'000; ++round) {
    written +=
        std::max<ssize_t>(send(readers_[0].get(), sent.data() + written, sent.size() - written, MSG_NOSIGNAL), 0);
    if (written == sent.size()) shutdown(readers_[0].get(), SHUT_WR);
    ReadAheadUnlessLent(stream);
    read += stream->ReadFrames(round % 3 == 0 ? 2000 : SIZE_MAX, frames);
    ASSERT_EQ(frames.size(), std::ranges::upper_bound(ends, read) - ends.begin());
    if (round % 7 == 0) ChangeHands(stream);
  }
  ASSERT_EQ(frames.size(), ends.size());
  for (size_t number = 0; number < frames.size(); ++number)
    ASSERT_TRUE(std::ranges::equal(frames[number].sends->all.at(0).payload, payload_of(number)));
}

class Deferred final : public DeferredBytes {
 public:
  Deferred(ByteView bytes, std::atomic<int>& living) : bytes_(bytes), living_(living) { ++living_; }
  ~Deferred() override { --living_; }
  size_t size() const override { return bytes_.size(); }
  void WriteTo(uint8_t* to) const override { std::ranges::copy(bytes_, to); }

 private:
  ByteView bytes_;
  std::atomic<int>& living_;
};

TEST_F(LoanTest, DeferredBytesKeepTheirPlaceAndNoneOutlivesItsFinishing) {
  const std::shared_ptr<Stream> stream = Overfull();
  Bytes sent(2 * kMiB), received, space(64 * kKiB);
  for (size_t i = 0; i < sent.size(); ++i) sent[i] = static_cast<uint8_t>(i % 251);
  const auto receive = [&] {
    const ssize_t size = recv(readers_[0].get(), space.data(), space.size(), 0);
    Append(received, ByteView(space).first(std::max<ssize_t>(size, 0)));
    return size > 0;
  };
  std::atomic<int> living = 0;
  ByteView rest = sent;
  for (size_t round = 0; !rest.empty() || stream->backlog() > 0; ++round, receive()) {
    const ByteView next = rest.first(std::min(rest.size(), 1 + round * 97 % 9000));
    rest = rest.subspan(next.size());
    round % 3 == 0 || next.empty() ? stream->Send(next) : stream->Send(std::make_unique<Deferred>(next, living));
    if (round % 7 == 0) ChangeHands(stream);
    if (round % 11 == 0) {
      stream->FinishDeferred();
      EXPECT_EQ(living, 0);
    }
    if (!IsLent(stream)) stream->Write(kMiB);
  }
  while (receive()) continue;
  stream->FinishDeferred();
  EXPECT_EQ(living, 0);
  EXPECT_TRUE(std::ranges::equal(ByteView(received).last(sent.size()), sent));
}

TEST_F(LoanTest, FullStreamCanBeTakenBackAndABrokenOneRingsWithItsEnd) {
  const std::shared_ptr<Stream> full = Overfull(), broken = Overfull();
  Lend(full);
  Lend(broken);
  readers_.pop_back();
  EXPECT_TRUE(loop_.Wait(Now() + 5s, Urgency::kLoad));
  EXPECT_TRUE(broken->ended());
  for (const auto& stream : {full, broken})
    EXPECT_TRUE(Eventually([&] { return ChangeHands(stream), !IsLent(stream); }));
}

TEST_F(LoanTest, HangsOnlyWhileTheWorkersStandStillWithAStream) {
  std::optional<FrozenThread> frozen("pool");
  const Instant start = Now() + 1s;
  EXPECT_FALSE(pool_.Hangs(start - 1s));
  Lend(Overfull());
  EXPECT_FALSE(pool_.Hangs(start));
  EXPECT_TRUE(pool_.Hangs(start + 200ms));

  frozen.reset();
  for (Instant now = start + 1s; now < start + 4s; now += 1s) {
    EXPECT_TRUE(Eventually([&] { return !pool_.Hangs(now); })) << "A full socket is no hang.";
  }
}

}  // namespace
}  // namespace hitless::host
