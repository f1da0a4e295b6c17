#include "base/shared_bytes.h"

#include <gtest/gtest.h>

#include <array>
#include <random>

namespace hitless {
namespace {

TEST(SharedBytes, PassesLargePiecesOnByReferenceAndJoinsNeighbours) {
  SharedBytes writer(Bytes(2000, 1));
  const uint8_t* const place = writer.front().data();
  SharedBytes reader;
  Append(reader, writer.Take());
  Append(writer, AsBytes("more"));
  Append(reader, writer.Take());
  EXPECT_EQ(reader.front().data(), place);
  EXPECT_EQ(reader.front().size(), 2004u);
}

TEST(SharedBytes, FreesABlockThatNobodyNeeds) {
  SharedBytes bytes(Bytes(100'000, 1));
  Append(bytes, AsBytes("rest"));
  const std::weak_ptr<const void> first = bytes.pieces().front().block;
  bytes.Pop(100'000);
  EXPECT_TRUE(first.expired());
}

TEST(SharedBytes, BehavesAsVectorsWouldWhateverItsCopiesDo) {
  std::mt19937 random(1);  // NOLINT(cert-*)
  std::array<SharedBytes, 3> shared;
  std::array<Bytes, 3> plain;
  for (int step = 0; step < 5000; ++step) {
    const size_t one = random() % 3;
    const size_t other = (one + 1 + random() % 2) % 3;
    Bytes some(random() % (size_t{2} << random() % 16));
    for (uint8_t& byte : some) byte = static_cast<uint8_t>(random());
    switch (plain[one].size() > 200'000 ? 0 : random() % 7) {
      case 0:
        some.resize(shared[one].PopInto(some).size());
        ASSERT_TRUE(std::equal(some.begin(), some.end(), plain[one].begin()));
        plain[one].erase(plain[one].begin(), plain[one].begin() + std::ssize(some));
        break;
      case 1:
        Append(shared[one], shared[other].Take());
        Append(plain[one], std::exchange(plain[other], {}));
        break;
      case 2:
        shared[other] = shared[one];
        plain[other] = plain[one];
        break;
      case 3:
        some.push_back(1);
        Append(shared[one], some);
        shared[one].Retract(some.size());
        break;
      default:
        Append(shared[one], some);
        Append(plain[one], some);
    }
    for (size_t each = 0; each < shared.size(); ++each)
      ASSERT_TRUE(shared[each].size() == plain[each].size() && shared[each].Flat() == plain[each]) << step;
  }
}

}  // namespace
}  // namespace hitless
