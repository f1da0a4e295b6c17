// Associations that have used many of their streams, and so have large images.
#include <gtest/gtest.h>

#include "log/follower.h"
#include "small_pair.h"

namespace hitless::node {
namespace {

class ManyStreams : public testing::Test {
 protected:
  static constexpr uint16_t kStreams = 65535;

  ManyStreams() {
    fuzz::SmallPair pair;
    pair.Form();
    pair.Open(Side::kA);
    const sctp::Store& store = pair.node(Side::kA).store();
    sctp::Image image = store.table().After({})->ToImage();
    image.inbound.next_ssn = sctp::SsnByStream(kStreams);
    id = image.control.id;
    log.Record(sctp::Founded{store.secret(), id});
    log.Record(sctp::Opened{image});
    for (uint16_t stream = 0; stream < kStreams; stream += 15) Receive(stream);
    log.Record(mailbox::Offered{"echo", copy.mailboxes.PositionOf("echo").last});
    log.Record(mailbox::Committed{"echo", copy.mailboxes.PositionOf("echo").last});
  }
  void Receive(uint16_t stream) {
    const sctp::Tsn next = copy.associations.table().Find(id)->inbound.received.cumulative().next();
    log.Record(sctp::MessageReceived{id, next, {.payload = Payload(AsBytes("x")), .stream = stream}});
  }

  Replica copy;
  Log log{copy};
  AssociationId id;
};

TEST_F(ManyStreams, ImageCountsInTheSnapshotAndNotInTheBacklog) {
  Follower follower(log, {});
  follower.BeginSnapshot();
  Receive(0);
  follower.Seal({});
  ASSERT_GT(follower.restated_in_all(), 100 * kKiB);
  EXPECT_GT(follower.snapshot_size(), follower.restated_in_all() * 9 / 10);
  EXPECT_LT(follower.feed().live_backlog(), kKiB);
}

TEST_F(ManyStreams, CountNoMoreOnceTheirAssociationHasEnded) {
  log.Record(sctp::Closed{id, sctp::CloseReason::kPeerAborted});
  EXPECT_EQ(copy.associations.stream_bytes(), 0U);
}

}  // namespace
}  // namespace hitless::node
