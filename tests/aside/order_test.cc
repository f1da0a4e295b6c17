#include "aside/order.h"

#include <gmock/gmock.h>

namespace hitless::aside {
namespace {

TEST(OrderOfArrival, ImportedCopiesGoAheadOfTheirAssociationsLaterMessages) {
  const auto message = [](uint64_t tags, uint64_t tsn) { return mailbox::NameOfMessage(1, tags, tsn); };
  const std::vector<mailbox::AsideItem> listed = {
      {message(7, 0x10)}, {"send-2"}, {message(3, 5)}, {"send-1"}, {message(7, 9)}};
  std::vector<const mailbox::AsideItem*> items;
  items.reserve(listed.size());
  for (const mailbox::AsideItem& each : listed) items.push_back(&each);
  PutInOrderOfArrival(items);
  EXPECT_THAT(items, ::testing::ElementsAre(&listed[4], &listed[1], &listed[2], &listed[3], listed.data()));
}

}  // namespace
}  // namespace hitless::aside
