#include <gtest/gtest.h>

#include <map>
#include <random>

#include "mailbox/checkpoints.h"
#include "mailbox/deliveries.h"

namespace hitless::mailbox {
namespace {

// The model has each delivery's association, by its number.
class DeliveriesAndModel : public ::testing::Test {
 protected:
  static Delivery Make(uint64_t association, size_t size = 1) {
    return Delivery(Received{.association = {association}, .message = {Payload(Bytes(size))}});
  }
  void PushBack(size_t size) {
    ++last;
    deliveries.PushBack({last}, Make(model[last] = last, size), 0);
  }
  void Remove(std::vector<DeliveryNumber> numbers) {
    std::ranges::sort(numbers);
    numbers.erase(std::unique(numbers.begin(), numbers.end()), numbers.end());
    std::map<uint64_t, uint64_t> expected, picked;
    for (const DeliveryNumber number : numbers) expected.insert(model.extract(number.value));
    const std::vector<Stretch> stretches = deliveries.Pick(numbers);
    deliveries.Remove(stretches);
    for (const Stretch& stretch : stretches)
      stretch.Each(
          [&](DeliveryNumber number, const Delivery& each) { picked[number.value] = each.association().value; });
    ASSERT_EQ(picked, expected);
  }
  void CompareAround(uint64_t number) const {
    const auto first = model.lower_bound(number);
    const auto after = model.upper_bound(number);
    const Deliveries::Iterator found = deliveries.From({number});
    ASSERT_EQ(deliveries.Find({number}) != nullptr, model.contains(number));
    ASSERT_EQ(found.at_end() ? 0 : (*found).number.value, first == model.end() ? 0 : first->first);
    ASSERT_EQ(deliveries.LastThrough({number}).value_or(DeliveryNumber{}).value,
              after == model.begin() ? 0 : std::prev(after)->first);
  }
  void CompareAll() const {
    std::map<uint64_t, uint64_t> all;
    for (const auto [number, delivery] : deliveries.From({})) all[number.value] = delivery.association().value;
    ASSERT_EQ(all, model);
  }

  Deliveries deliveries;
  std::map<uint64_t, uint64_t> model;
  uint64_t last = 1000;
};

TEST_F(DeliveriesAndModel, AgreeAsDeliveriesOutlastTheirRunsOrAreRestated) {
  std::mt19937_64 random(1);
  const auto some_number = [&] { return last - random() % (random() % 20 == 0 ? last : 20); };
  for (int step = 0; step < 20'000 && !HasFailure(); ++step) {
    for (int count = 0; count < 3; ++count) PushBack(random() % 4 == 0 ? mailbox::Run::kMostBytes / 2 : 1);
    if (const uint64_t old = 1 + random() % 1000; model.emplace(old, old).second) deliveries.AddOld({old}, Make(old));
    Remove({{some_number()}, {some_number()}, {some_number()}, {some_number()}, {last + 1}});
    deliveries.OnCursorMoved({last});
    CompareAround(some_number() + 3);
    if (step % 2000 == 1999) CompareAll();
  }
}

TEST_F(DeliveriesAndModel, AgreeAfterARangeIsCutOutOfTheMiddleOfRuns) {
  while (last < 1300) PushBack(1);
  Deliveries other;
  for (auto cut = deliveries.Cut({1050}, {1199}); !cut.empty(); cut.pop_back()) other.PushFront(std::move(cut.back()));
  other.PushFront({1049}, Make(7));
  deliveries.CloseUp({1050}, {1199});
  for (uint64_t number = 1050; number <= 1300; ++number) number <= 1150 ? model[number] += 150 : model.erase(number);
  CompareAll();
  EXPECT_EQ(other.Find({1049})->association().value, 7);
  EXPECT_EQ(other.Find({1199})->association().value, 1199);
  EXPECT_EQ(other.Find({1200}), nullptr);
}

TEST_F(DeliveriesAndModel, OldOnesAreWalkedCountedAndPickedInRunsOfBoundedSize) {
  std::mt19937_64 random(2);
  for (uint64_t number = 1; number <= last; ++number) {
    const size_t size = random() % 8 == 0 ? mailbox::Run::kMostBytes / 2 : 1;
    if (random() % 4 != 0) deliveries.AddOld({number}, Make(model[number] = number, size));
  }
  while (last < 1200) PushBack(1);
  const auto is_wanted = [](const Delivery& delivery) { return delivery.association().value % 3 == 0; };
  const auto wanted_of = [&](const Stretch& stretch, Marks marks) {
    Marks wanted = 0;
    EachMark(marks, [&](size_t index) { wanted |= Marks{is_wanted(stretch[index])} << index; });
    return wanted;
  };
  for (int round = 0; round < 300 && !HasFailure(); ++round) {
    const DeliveryNumber after{random() % last}, through = after + random() % 200;
    std::vector<DeliveryNumber> expected, walked, range;
    for (DeliveryNumber number = after.next(); number <= through; number = number.next()) {
      range.push_back(number);
      if (model.contains(number.value) && number.value % 3 == 0) expected.push_back(number);
    }
    DeliveryNumber passed = after;
    deliveries.EachStretch(after, through, is_wanted, [&](const Stretch& stretch, Marks marks) {
      size_t bytes = 0;
      EachMark(wanted_of(stretch, marks), [&](size_t index) {
        EXPECT_GT(walked.emplace_back(stretch.first + index), passed);
        bytes += stretch[index].charge();
      });
      EXPECT_LE(bytes, mailbox::Run::kMostBytes);
      passed = stretch.last();
      return true;
    });
    EXPECT_EQ(walked, expected);
    EXPECT_EQ(deliveries.Count(range, is_wanted, wanted_of), expected.size());
    if (round % 30 == 0) Remove(expected);
  }
  CompareAll();
}

TEST_F(DeliveriesAndModel, OneThatStaysDoesNotKeepItsRunForEver) {
  PushBack(1);
  const std::weak_ptr<mailbox::Run> run = deliveries.Pick({{DeliveryNumber{last}}}).front().run;
  for (size_t count = 0; count <= (Deliveries::kMostStretchesPassed + 1) * mailbox::Run::kMostPlaces; ++count) {
    PushBack(1);
    if (last % mailbox::Run::kMostPlaces != 0) Remove({{last}});
    deliveries.OnCursorMoved({last});
  }
  EXPECT_TRUE(run.expired());
  CompareAll();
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
  const auto replaced = changed.Replace(second);
  before.Settle();
  changed.Settle();
  EXPECT_TRUE(std::ranges::equal(changed.Of({1}), large));
  EXPECT_FALSE(changed.contains({3}));
  EXPECT_FALSE(changed == before);
  changed.Undo(*replaced);
  EXPECT_TRUE(changed == before);
}

}  // namespace
}  // namespace hitless::mailbox
