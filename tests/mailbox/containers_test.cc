#include <gtest/gtest.h>

#include <random>
#include <set>

#include "mailbox/checkpoints.h"
#include "mailbox/deliveries_aside.h"

namespace hitless::mailbox {
namespace {

// Each delivery bears its own number as its association.
class AsideAndModel : public ::testing::Test {
 protected:
  void Add(uint64_t number) {
    if (model.insert(number).second) aside.Add({number}, Delivery(Received{.association = {number}}));
  }
  void Take(uint64_t number) {
    const std::optional<Delivery> taken = aside.Take({number});
    ASSERT_EQ(taken ? taken->association().value : 0, model.erase(number) * number);
  }
  void CompareAround(uint64_t number) const {
    const auto first = model.lower_bound(number);
    const auto after = model.upper_bound(number);
    ASSERT_EQ(aside.contains({number}), model.contains(number));
    ASSERT_EQ(aside.FirstFrom({number}).value_or(DeliveryNumber{}).value, first == model.end() ? 0 : *first);
    ASSERT_EQ(aside.LastThrough({number}).value_or(DeliveryNumber{}).value,
              after == model.begin() ? 0 : *std::prev(after));
  }
  void CompareAll() const {
    std::vector<uint64_t> numbers;
    for (const auto [number, delivery] : aside) {
      ASSERT_EQ(delivery.association().value, number.value);
      numbers.push_back(number.value);
    }
    ASSERT_TRUE(std::ranges::equal(numbers, model));
    ASSERT_EQ(aside.size(), model.size());
  }

  DeliveriesAside aside;
  std::set<uint64_t> model;
};

TEST_F(AsideAndModel, AgreeAsDeliveriesOutlastTheirSlotsOrComeOutOfOrder) {
  std::mt19937_64 random(1);
  uint64_t cursor = 10 * DeliveriesAside::kMostSlots;
  const auto distance = [&] { return random() % (random() % 100 == 0 ? 2 * DeliveriesAside::kMostSlots : 20); };
  for (int step = 0; step < 10'000 && !HasFailure(); ++step) {
    Add(cursor += distance());
    Add(cursor - distance());
    for (int count = 0; count < 5; ++count) Take(cursor - distance());
    if (const auto old = model.lower_bound(cursor - distance()); old != model.end()) Take(*old);
    CompareAround(cursor + 3 - distance());
    if (step % 1000 == 999) CompareAll();
  }
}

TEST(Checkpoints, UndoTakesBackAdditionsRemovalsAndRepeats) {
  const Bytes large(5000, 1);
  const std::vector<AssociationCheckpoint> first{{{1}, AsBytes("one")}, {{2}, large}, {{3}, AsBytes("three")}};
  const std::vector<AssociationCheckpoint> second{
      {{1}, AsBytes("ONE")}, {{1}, large}, {{2}, AsBytes("two")}, {{3}, {}}, {{4}, AsBytes("four")}};
  Checkpoints before;
  Checkpoints changed;
  before.Replace(first);
  changed.Replace(first);
  const ByteBuffer replaced = changed.Replace(second);
  EXPECT_TRUE(std::ranges::equal(changed.Of({1}), large));
  EXPECT_FALSE(changed.contains({3}));
  EXPECT_FALSE(changed == before);
  changed.Undo(replaced);
  EXPECT_TRUE(changed == before);
}

}  // namespace
}  // namespace hitless::mailbox
