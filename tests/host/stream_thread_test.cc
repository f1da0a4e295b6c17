#include "host/streams/stream_thread.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "frozen_thread.h"

namespace hitless::host {
namespace {

class StreamThreadTest : public testing::Test {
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
    ASSERT_TRUE(stream->Lend());
    thread_.Take(stream, /*urgent=*/false);
  }

  static bool Eventually(auto&& condition) {
    for (const Instant limit = Now() + 5s; Now() < limit; std::this_thread::sleep_for(100us)) {
      if (condition()) return true;
    }
    return false;
  }

  std::vector<FileDescriptor> readers_;
  StreamThread thread_;
};

TEST_F(StreamThreadTest, ReaderThatHasStoppedHoldsUpNoOther) {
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

TEST_F(StreamThreadTest, BytesStayInOrderAndTheEndComesLastHoweverOftenTheStreamChangesHands) {
  const std::shared_ptr<Stream> stream = Overfull();
  const auto scratch = std::make_unique<Stream::Scratch>();
  Bytes sent(6 * kMiB), received;
  for (size_t i = 0; i < sent.size(); ++i) sent[i] = static_cast<uint8_t>(i % 251);
  size_t written = 0;
  for (int round = 0; !stream->ended() && round < 10'000'000; ++round) {
    written +=
        std::max<ssize_t>(send(readers_[0].get(), sent.data() + written, sent.size() - written, MSG_NOSIGNAL), 0);
    if (written == sent.size()) shutdown(readers_[0].get(), SHUT_WR);
    Append(received, stream->Read(*scratch));
    if (round % 7 == 0) stream->lent() ? stream->Reclaim() : Lend(stream);
    if (stream->PollNews()) thread_.Wake();
  }
  EXPECT_TRUE(stream->ended());
  EXPECT_TRUE(received == sent);
}

TEST_F(StreamThreadTest, EachFrameComesWithItsLastByteHoweverOftenTheStreamChangesHands) {
  const std::shared_ptr<Stream> stream = Overfull();
  stream->DecodeFrames();
  const auto scratch = std::make_unique<Stream::Scratch>();
  const auto payload_of = [](size_t number) { return Bytes(1 + number * number * 37 % 70'000, number % 251); };
  Bytes sent;
  std::vector<size_t> ends;
  while (sent.size() < 6 * kMiB) {
    AppendRecord(sent, mailbox::frame::Send{{ends.size()}, {.payload = payload_of(ends.size())}});
    ends.push_back(sent.size());
  }
  std::vector<mailbox::ReadFrame> frames;
  for (size_t round = 0, written = 0, read = 0; !stream->ended() && round < 10'000'000; ++round) {
    written +=
        std::max<ssize_t>(send(readers_[0].get(), sent.data() + written, sent.size() - written, MSG_NOSIGNAL), 0);
    if (written == sent.size()) shutdown(readers_[0].get(), SHUT_WR);
    read += stream->ReadFrames(*scratch, round % 3 == 0 ? 2000 : SIZE_MAX, frames);
    ASSERT_EQ(frames.size(), std::ranges::upper_bound(ends, read) - ends.begin());
    if (round % 7 == 0) stream->lent() ? stream->Reclaim() : Lend(stream);
    if (stream->PollNews()) thread_.Wake();
  }
  ASSERT_EQ(frames.size(), ends.size());
  for (size_t number = 0; number < frames.size(); ++number)
    ASSERT_TRUE(frames[number].payloads.at(0) == Payload(payload_of(number)));
}

// It demands to be destroyed on the thread that made it.
class Deferred final : public DeferredBytes {
 public:
  Deferred(ByteView bytes, int& living) : bytes_(bytes), living_(++living) {}
  ~Deferred() override {
    EXPECT_EQ(maker_, std::this_thread::get_id());
    --living_;
  }
  size_t size() const override { return bytes_.size(); }
  void WriteTo(uint8_t* to) const override { std::ranges::copy(bytes_, to); }

 private:
  ByteView bytes_;
  int& living_;
  std::thread::id maker_ = std::this_thread::get_id();
};

TEST_F(StreamThreadTest, DeferredBytesKeepTheirPlaceAndAreDestroyedByTheOwner) {
  const std::shared_ptr<Stream> stream = Overfull();
  Bytes sent(2 * kMiB), received, space(64 * kKiB);
  for (size_t i = 0; i < sent.size(); ++i) sent[i] = static_cast<uint8_t>(i % 251);
  const auto receive = [&] {
    const ssize_t size = recv(readers_[0].get(), space.data(), space.size(), 0);
    Append(received, ByteView(space).first(std::max<ssize_t>(size, 0)));
    return size > 0;
  };
  int living = 0;
  ByteView rest = sent;
  for (size_t round = 0; !rest.empty() || stream->backlog() > 0; ++round, receive()) {
    const ByteView next = rest.first(std::min(rest.size(), 1 + round * 97 % 9000));
    rest = rest.subspan(next.size());
    round % 3 == 0 || next.empty() ? stream->Send(next) : stream->Send(std::make_unique<Deferred>(next, living));
    if (round % 7 == 0) stream->lent() ? stream->Reclaim() : Lend(stream);
    if (stream->PollNews()) thread_.Wake();
    round % 11 == 0 ? stream->FinishDeferred() : stream->ReleaseDeferred();
    if (!stream->lent()) stream->Write(kMiB);
  }
  while (receive()) continue;
  stream->Abandon();
  EXPECT_EQ(living, 0);
  EXPECT_TRUE(std::ranges::equal(ByteView(received).last(sent.size()), sent));
}

TEST_F(StreamThreadTest, LetsGoOfAFullStreamThatIsAbandonedOrBroken) {
  const std::shared_ptr<Stream> abandoned = Overfull(), broken = Overfull();
  Lend(abandoned);
  Lend(broken);
  abandoned->Abandon();
  readers_.pop_back();
  const auto scratch = std::make_unique<Stream::Scratch>();
  EXPECT_TRUE(Eventually([&] { return broken->Read(*scratch).empty() && broken->ended(); }));
  broken->Abandon();
  EXPECT_TRUE(Eventually([&] { return abandoned.use_count() == 1 && broken.use_count() == 1; }));
}

TEST_F(StreamThreadTest, HangsOnlyWhileItsThreadStandsStillWithAStream) {
  std::optional<FrozenThread> frozen("streams");
  const Instant start = Now();
  EXPECT_FALSE(thread_.Hangs(start - 1s));
  Lend(Overfull());
  EXPECT_FALSE(thread_.Hangs(start));
  EXPECT_TRUE(thread_.Hangs(start + 200ms));

  frozen.reset();
  for (Instant now = start + 1s; now < start + 4s; now += 1s) {
    EXPECT_TRUE(Eventually([&] { return !thread_.Hangs(now); })) << "A full socket is no hang.";
  }
}

}  // namespace
}  // namespace hitless::host
