#include "host/streams/bulk_writer.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "frozen_thread.h"

namespace hitless::host {
namespace {

class BulkWriterTest : public testing::Test {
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

  static bool Eventually(auto&& condition) {
    for (const Instant limit = Now() + 5s; Now() < limit; std::this_thread::sleep_for(100us)) {
      if (condition()) return true;
    }
    return false;
  }

  std::vector<FileDescriptor> readers_;
  BulkWriter writer_{"write"};
};

TEST_F(BulkWriterTest, ReaderThatHasStoppedHoldsUpNoOther) {
  const std::shared_ptr<Stream> stopped = Overfull(), reading = Overfull();
  writer_.Take(stopped);
  writer_.Take(reading);
  Bytes space(kMiB);
  EXPECT_TRUE(Eventually([&] { return read(readers_[1].get(), space.data(), space.size()) < 0 && !reading->lent(); }));
  EXPECT_EQ(reading->backlog(), 0);
  EXPECT_TRUE(stopped->lent());
}

TEST_F(BulkWriterTest, LetsGoOfAFullStreamThatIsAbandonedOrBroken) {
  const std::shared_ptr<Stream> abandoned = Overfull(), broken = Overfull();
  writer_.Take(abandoned);
  writer_.Take(broken);
  abandoned->Abandon();
  readers_.pop_back();
  EXPECT_TRUE(Eventually([&] { return abandoned.use_count() == 1 && broken.use_count() == 1; }));
}

TEST_F(BulkWriterTest, HangsOnlyWhileItsThreadStandsStillWithAStream) {
  std::optional<FrozenThread> frozen("write");
  const Instant start = Now();
  EXPECT_FALSE(writer_.Hangs(start - 1s));
  writer_.Take(Overfull());
  EXPECT_FALSE(writer_.Hangs(start));
  EXPECT_TRUE(writer_.Hangs(start + 200ms));

  frozen.reset();
  for (Instant now = start + 1s; now < start + 4s; now += 1s) {
    EXPECT_TRUE(Eventually([&] { return !writer_.Hangs(now); })) << "A full socket is no hang.";
  }
}

}  // namespace
}  // namespace hitless::host
