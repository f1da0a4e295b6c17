#include "application/outbox.h"

#include <gtest/gtest.h>

#include <random>

namespace hitless::drill {
namespace {

constexpr uint32_t kAssociations = 7;

std::vector<peer::Entry> DrawSchedule(std::mt19937& random) {
  std::vector<peer::Entry> schedule(5000);
  std::vector<uint64_t> next_id(kAssociations);
  for (peer::Entry& message : schedule) {
    message.association = random() % kAssociations;
    message.id = next_id[message.association]++;
    message.size = 100'000;  // So that a batch often ends in the middle of a queue.
  }
  return schedule;
}

TEST(Outbox, GivesEachMessageOnceAndInOrderThroughRefusalsAndRestarts) {
  std::mt19937 random(1);
  const std::vector<peer::Entry> schedule = DrawSchedule(random);
  Outbox outbox(schedule, kAssociations);
  std::vector<Outbox::Position> committed_bookmark{0};
  std::vector<uint64_t> next_id(kAssociations);
  std::vector<Outbox::Position> batch;
  size_t committed = 0;
  while (!outbox.at_end() || outbox.queued() > 0) {
    for (size_t due = random() % 8; due > 0 && outbox.Next() != nullptr; --due) outbox.QueueNext();
    if (random() % 4 == 0) outbox.Unblock(random() % kAssociations);
    const size_t queues = outbox.Take(1 + random() % kAssociations, batch);
    if (random() % 20 == 0) {
      outbox.Restore(committed_bookmark);
    } else if (random() % 2 == 0) {
      outbox.PutBack(batch);
      if (queues == 1) outbox.BlockFirst();
    } else {
      for (const Outbox::Position at : batch) ASSERT_EQ(outbox[at].id, next_id[outbox[at].association]++);
      committed += batch.size();
      outbox.WriteBookmark(committed_bookmark);
    }
  }
  EXPECT_EQ(committed, schedule.size());
}

TEST(Outbox, ABlockedAssociationHoldsUpNoOther) {
  const std::vector<peer::Entry> schedule{{.association = 0}, {.association = 1}, {.association = 0}};
  Outbox outbox(schedule, 2);
  while (outbox.Next() != nullptr) outbox.QueueNext();
  outbox.BlockFirst();
  std::vector<Outbox::Position> batch;
  outbox.Take(2, batch);
  EXPECT_EQ(batch, std::vector<Outbox::Position>{1});
}

}  // namespace
}  // namespace hitless::drill
