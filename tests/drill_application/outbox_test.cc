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
  Outbox::Bookmark committed_bookmark = Outbox::BookmarkAt(0);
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
      committed_bookmark = outbox.MakeBookmark();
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

TEST(Outbox, BookmarkOfTheMostQueuesFitsInACheckpointAndRestoresEachHead) {
  constexpr uint32_t kQueues = Outbox::kMostQueuesInBookmark;
  std::vector<peer::Entry> schedule;
  for (uint32_t association = 0; association < kQueues; ++association) {
    const size_t run = association < 3 ? UINT16_MAX - 1 + association : 1 + association % 7;
    schedule.insert(schedule.end(), run, {.association = association});
  }
  Outbox outbox(schedule, kQueues), restored(schedule, kQueues);
  while (outbox.Next() != nullptr) outbox.QueueNext();
  const Outbox::Bookmark bookmark = outbox.MakeBookmark();
  EXPECT_LT(std::span(bookmark).size_bytes(), 60 * 1024);
  restored.Restore(bookmark);
  EXPECT_EQ(restored.queued(), schedule.size());
  EXPECT_EQ(restored.MakeBookmark(), bookmark);
}

}  // namespace
}  // namespace hitless::drill
