#include "proxy/routing_news.h"

#include <gtest/gtest.h>

namespace hitless::proxy {
namespace {

using enum exec::Protocol;

// As osmo-stp writes a DUNA: the routing context 2, and the affected point code 1.
Bytes M3ua(uint8_t message_class, uint8_t type) {
  return {1, 0, message_class, type, 0, 0, 0, 24, 0, 0x06, 0, 8, 0, 0, 0, 2, 0, 0x12, 0, 8, 0, 0, 0, 1};
}

TEST(RoutingNews, IsTheLossOfADestinationAsWellAsItsReturn) {
  EXPECT_TRUE(IsRoutingNews(kM3ua, M3ua(2, 1)));  // DUNA
  EXPECT_TRUE(IsRoutingNews(kM3ua, M3ua(2, 6)));  // DRST
  EXPECT_TRUE(IsRoutingNews(kM3ua, M3ua(2, 2)));  // DAVA
}

TEST(RoutingNews, IsNeverDataOrAnAnswer) {
  EXPECT_FALSE(IsRoutingNews(kM3ua, M3ua(1, 1)));  // DATA
  EXPECT_FALSE(IsRoutingNews(kM3ua, M3ua(4, 3)));  // ASP Active Ack
  EXPECT_FALSE(IsRoutingNews(kM3ua, M3ua(0, 0)));  // Error
  EXPECT_FALSE(IsRoutingNews(kNone, M3ua(2, 1)));
}

}  // namespace
}  // namespace hitless::proxy
