// Two builds must pair during an upgrade, and a library may be older than its gateway. So a record never needs more
// bytes than it did: a new field goes last, and is marked Appended. A new type of record adds an entry below.

#include <gtest/gtest.h>

#include <map>

#include "log/link.h"
#include "mailbox/facts.h"
#include "mailbox/protocol.h"
#include "sctp/state/facts.h"

namespace hitless::log {
namespace {

using LeastSizes = std::map<int, size_t>;  // by type

template <typename T>
size_t LeastSizeOf() {
  const Bytes zeros(kKiB);
  size_t size = 0;
  while (size < zeros.size() && !DecodeRecordAs<T>({T::kType, ByteView(zeros).first(size)})) ++size;
  return size;
}

template <typename... Ts>
LeastSizes LeastSizesOf(std::type_identity<std::variant<Ts...>>) {
  return {{Ts::kType, LeastSizeOf<Ts>()}...};
}

template <typename Variant>
const LeastSizes kLeastSizes = LeastSizesOf(std::type_identity<Variant>());

TEST(Compatibility, FactsOfAssociationsNeedNoMoreThanEarlierBuildsWrite) {
  EXPECT_EQ(kLeastSizes<sctp::Fact>,
            (LeastSizes{{1, 40},  {2, 260}, {3, 9},   {4, 17},  {5, 27},  {6, 31},   {7, 24},  {8, 16},  {9, 35},
                        {10, 16}, {11, 24}, {12, 13}, {13, 16}, {14, 16}, {24, 3},   {25, 23}, {26, 30}, {27, 8},
                        {28, 10}, {29, 12}, {30, 4},  {31, 8},  {32, 16}, {33, 260}, {34, 31}, {35, 45}}));
}

TEST(Compatibility, FactsOfMailboxesNeedNoMoreThanEarlierBuildsWrite) {
  EXPECT_EQ(kLeastSizes<mailbox::Fact>,
            (LeastSizes{{64, 12},  {65, 12},  {66, 12},  {67, 25},  {68, 39},  {70, 64}, {71, 64},
                        {72, 47},  {73, 48},  {74, 81},  {80, 21},  {81, 37},  {90, 13}, {91, 16},
                        {92, 8},   {93, 16},  {94, 16},  {95, 39},  {110, 48}, {111, 8}, {112, 40},
                        {113, 12}, {114, 33}, {115, 32}, {116, 24}, {120, 16}, {121, 5}, {126, 12}}));
}

TEST(Compatibility, MessagesOnTheLinkNeedNoMoreThanEarlierBuildsWrite) {
  EXPECT_EQ(
      kLeastSizes<link::Message>,
      (LeastSizes{
          {1, 34}, {2, 16}, {3, 12}, {4, 42}, {5, 44}, {6, 25}, {7, 4}, {8, 5}, {11, 30}, {12, 4}, {13, 8}, {14, 8}}));
}

// As 2.0.1 has it.
struct ReleasedHello {
  static constexpr uint8_t kType = 1;
  std::array<uint8_t, 34 + 20> first_fields{};
  bool moves = false;
  static void Fields(auto& self, auto&& visit) { visit(self.first_fields, self.moves); }
};

template <typename Read>
std::optional<Read> ReadAs(const auto& written) {
  Bytes bytes;
  AppendRecord(bytes, written);
  ByteView rest = bytes;
  return DecodeRecordAs<Read>(TakeRecord(rest).value());
}

TEST(Compatibility, HelloMeansTheSameToTheLastReleaseAndFromIt) {
  for (const bool moves : {false, true}) {
    EXPECT_EQ(ReadAs<ReleasedHello>(link::Hello{.moves = moves}).value().moves, moves);
    EXPECT_EQ(ReadAs<link::Hello>(ReleasedHello{.moves = moves}).value().moves, moves);
  }
}

TEST(Compatibility, FramesFromALibraryNeedNoMoreThanEarlierBuildsWrite) {
  EXPECT_EQ(kLeastSizes<mailbox::frame::FromLibrary>,
            (LeastSizes{{1, 10},  {2, 17}, {3, 99},  {4, 4},   {5, 8},   {6, 35},  {7, 22},  {8, 17},
                        {9, 8},   {10, 0}, {11, 26}, {12, 17}, {16, 51}, {17, 13}, {18, 20}, {19, 4},
                        {20, 28}, {21, 4}, {22, 40}, {23, 0},  {27, 29}, {28, 8},  {29, 8},  {30, 2}}));
}

TEST(Compatibility, FramesFromAGatewayNeedNoMoreThanEarlierBuildsWrite) {
  EXPECT_EQ(kLeastSizes<mailbox::frame::FromGateway>,
            (LeastSizes{{32, 27}, {33, 5},  {34, 77}, {35, 49}, {36, 4},  {37, 8},  {38, 16}, {39, 60}, {40, 43},
                        {41, 44}, {42, 77}, {47, 17}, {48, 17}, {49, 33}, {50, 40}, {51, 0},  {52, 59}, {53, 14},
                        {54, 9},  {55, 4},  {60, 8},  {61, 16}, {62, 33}, {63, 9},  {64, 9},  {65, 33}}));
}

}  // namespace
}  // namespace hitless::log
