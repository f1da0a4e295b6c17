// Associations with long send queues end while a follower is amid a snapshot.
#include <gtest/gtest.h>

#include <random>

#include "log/follower.h"
#include "small_pair.h"
#include "spool/extract.h"

namespace hitless::node {
namespace {

using mailbox::DeliveryNumber;

class LeftOutSends : public testing::Test {
 protected:
  static constexpr size_t kSends = 1000;
  static constexpr size_t kSize = 1000;

  LeftOutSends() {
    fuzz::SmallPair pair;
    pair.Form();
    for (pair.peer_port = 6000; pair.peer_port < 6006; ++pair.peer_port) pair.Open(Side::kA);
    const sctp::Store& store = pair.node(Side::kA).store();
    secret_ = store.secret();
    for (const sctp::Tcb* tcb = store.table().After({}); tcb; tcb = store.table().After(tcb->id))
      images_.push_back(tcb->ToImage());
  }

  // The follower's batches go to an empty copy, and to one that has all, as a WAL's earlier segments do.
  void Begin(FormatLevel format = kLatestFormat) {
    follower.reset();
    log.reset();
    for (auto* replica : {&original, &copy, &whole_copy}) *replica = std::make_unique<Replica>();
    log.emplace(*original);
    follower.emplace(*log, replication::Position{}, /*steps_per_turn=*/1);
    log->Record(sctp::Founded{secret_, images_.front().control.id});
    log->RaiseFormat(format);
    ids.clear();
    for (const sctp::Image& image : images_) {
      log->Record(sctp::Opened{image});
      ids.push_back(image.control.id);
      for (size_t count = 0; count < kSends; ++count) Queue(ids.back());
    }
    ASSERT_TRUE(whole_copy->Apply(Seal()));
    original->whole = whole_copy->whole = true;
    follower->BeginSnapshot();
  }
  void Queue(AssociationId id) {
    request_ = request_.next();
    log->Record(sctp::SendQueued{id, {request_, 0, {Payload(Bytes(kSize, static_cast<uint8_t>(request_.value)))}}});
  }
  void Receive(AssociationId id) {
    const sctp::Tsn next = original->associations.table().Find(id)->inbound.received.cumulative().next();
    log->Record(sctp::MessageReceived{id, next, {.payload = Payload(AsBytes("x"))}});
  }
  void End(AssociationId id) { log->Record(sctp::Closed{id, sctp::CloseReason::kPeerAborted}); }
  // Returns the size of the batch.
  size_t EndTurn() {
    const Bytes facts = Seal();
    EXPECT_TRUE(copy->Apply(facts));
    EXPECT_TRUE(whole_copy->Apply(facts));
    return facts.size();
  }
  void ExpectEqualCopiesAtTheEnd() {
    while (follower->is_restating()) EndTurn();
    for (const Replica* each : {copy.get(), whole_copy.get()}) {
      EXPECT_TRUE(each->whole);
      EXPECT_TRUE(each->mailboxes == original->mailboxes);
      EXPECT_TRUE(each->associations == original->associations);
    }
  }
  void Commit(size_t count, auto&& stays) {
    const mailbox::Position position = mailbox().position();
    mailbox::Committed commit{"echo", std::min(position.last, position.committed + count)};
    for (DeliveryNumber number = position.committed.next(); number <= commit.through; number = number.next()) {
      if (stays()) commit.selection.set_aside.push_back(number);
    }
    log->Record(mailbox::Offered{"echo", commit.through});
    log->Record(commit);
  }
  const mailbox::Mailbox& mailbox() const { return *original->mailboxes.Find("echo"); }
  size_t SendsInSpoolOfCopy() const {
    const spool::Extract extract(spool::Copy{.mailboxes = &copy->mailboxes, .associations = &copy->associations},
                                 "echo");
    size_t sends = 0;
    for (uint32_t block = 1; block <= extract.blocks(); ++block) {
      for (const sctp::Send& send : extract.Block(block).sends) {
        EXPECT_EQ(send.message.payload.size(), kSize);
        ++sends;
      }
    }
    return sends;
  }

  std::unique_ptr<Replica> original, copy, whole_copy;
  std::optional<Log> log;
  std::optional<Follower> follower;
  std::vector<AssociationId> ids;

 private:
  Bytes Seal() {
    log->EndTurn();
    const replication::Batch* const batch = follower->Seal({});
    if (batch == nullptr) return {};
    Bytes facts;
    Append(facts, batch->facts.Flat());
    EXPECT_TRUE(follower->feed().OnAcknowledged(batch->position, {}));
    return facts;
  }

  sctp::Secret secret_;
  std::vector<sctp::Image> images_;
  RequestNumber request_;
};

TEST_F(LeftOutSends, EndsAddLittleToTheirBatchAndTheSnapshotBringsTheRest) {
  Begin();
  for (const AssociationId id : ids) End(id);
  EXPECT_LT(EndTurn(), kSends * kSize / 4);
  EXPECT_TRUE(copy->mailboxes.lacks_deliveries());
  while (follower->is_restating()) EXPECT_LT(EndTurn(), kSends * kSize / 4);
  EXPECT_LT(follower->restated_in_all(), ids.size() * kSends * kSize * 11 / 10);
  ExpectEqualCopiesAtTheEnd();
}

TEST_F(LeftOutSends, AreNeverRestatedIfTheApplicationHasReadTheirNotices) {
  Begin();
  for (const AssociationId id : ids) End(id);
  Commit(ids.size() * (kSends + 2), [] { return false; });
  ExpectEqualCopiesAtTheEnd();
  EXPECT_LT(follower->restated_in_all(), kSends * kSize / 4);
}

TEST_F(LeftOutSends, NoneIsLeftOutForAMateThatCouldNotFollow) {
  Begin(FormatLevel::k3_0);
  End(ids[0]);
  EXPECT_GT(EndTurn(), kSends * kSize);
  ExpectEqualCopiesAtTheEnd();
}

TEST_F(LeftOutSends, NoneIsLeftOutThatMayHaveNoOtherCopy) {
  Begin();
  Unreplicated unreplicated;
  unreplicated.send_bytes[ids[0]] = kSends * sctp::Charge(kSize);
  follower->RestateFirst(unreplicated);
  End(ids[0]);
  EndTurn();
  EXPECT_EQ(SendsInSpoolOfCopy(), kSends);
}

TEST_F(LeftOutSends, SpoolOfAPartialCopyHasTheLiveSendsAndNoBlank) {
  Begin();
  for (size_t count = 0; count < 100; ++count) Queue(ids[0]);
  End(ids[0]);
  EndTurn();
  EXPECT_GE(SendsInSpoolOfCopy(), 100U);
  EXPECT_LT(SendsInSpoolOfCopy(), kSends);
}

TEST_F(LeftOutSends, CopiesEndUpEqualWhateverTheMailboxDoesMeanwhile) {
  for (uint64_t seed = 1; seed <= 30 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    Begin();
    for (; follower->is_restating(); EndTurn()) {
      const mailbox::Position position = mailbox().position();
      const uint64_t choice = random() % 8;
      if (choice == 0 && ids.size() > 1) {
        End(ids.back());
        ids.pop_back();
      } else if (choice == 1) {
        Queue(ids.back());
      } else if (choice == 2) {
        Commit(random() % 100, [&] { return random() % 2 == 0; });
      } else if (choice == 3) {
        const DeliveryNumber after = position.offered + random() % (position.last - position.offered + 1);
        mailbox::Overtaken move{"echo", after};
        for (const auto [number, delivery] : mailbox().deliveries().From(after.next())) {
          if (delivery.received()) move.by.push_back(number);
        }
        if (!move.by.empty()) log->Record(move);
      } else {
        Receive(ids.front());
      }
    }
    ExpectEqualCopiesAtTheEnd();
  }
}

TEST_F(LeftOutSends, AreFilledInThoughTheyHaveLongBeenPassed) {
  Begin();
  End(ids[0]);
  for (size_t count = 0; count < 65 * mailbox::Deliveries::kMostStretchesPassed; ++count) Receive(ids[1]);
  Commit(mailbox().size(), [] { return true; });
  ExpectEqualCopiesAtTheEnd();
}

}  // namespace
}  // namespace hitless::node
