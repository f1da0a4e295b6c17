#pragma once

#include <cmath>
#include <cstring>
#include <numeric>
#include <random>

#include "base/assert.h"
#include "base/bytes.h"
#include "base/time.h"

namespace hitless::speed {

inline constexpr uint16_t kStreams = 16;

// One direction of the traffic of `surge`, with Poisson arrivals. A message carries its association and its number
// in its stream at both ends of its payload, and the receiver checks them.
class Traffic {
 public:
  struct Message {
    uint32_t association;
    uint16_t stream;
    uint16_t size;
    uint32_t number;

    void Write(uint8_t* payload) const {
      std::memcpy(payload, this, sizeof *this);
      std::memcpy(payload + size - sizeof *this, this, sizeof *this);
    }
  };

  Traffic(size_t associations, double per_second, double skew, uint64_t seed)
      : generator_(seed), per_second_(per_second), offered_(associations), received_(associations) {
    std::vector<double> weights(associations);
    for (size_t rank = 0; rank < associations; ++rank) weights[rank] = std::pow(rank + 1, -skew);
    association_ = {weights.begin(), weights.end()};
  }

  // Hands `offer` the messages that fall due in the next `duration`.
  void Draw(Duration duration, auto&& offer) {
    std::poisson_distribution<size_t> arrivals(per_second_ * std::chrono::duration<double>(duration).count());
    for (size_t count = arrivals(generator_); count > 0; --count, ++under_way) {
      const uint32_t association = association_(generator_);
      const uint16_t stream = generator_() % kStreams;
      offer(Message{association, stream, kSizes[generator_() % kSizes.size()], offered_[association][stream]++});
    }
  }

  void Check(uint32_t association, uint16_t stream, ByteView payload) {
    const Message due{association, stream, static_cast<uint16_t>(payload.size()), received_[association][stream]++};
    HITLESS_ASSERT(std::memcmp(payload.data(), &due, sizeof due) == 0);
    HITLESS_ASSERT(std::memcmp(payload.last(sizeof due).data(), &due, sizeof due) == 0);
    --under_way;
    ++delivered;
  }

  uint64_t delivered = 0;
  uint64_t under_way = 0;

 private:
  static constexpr std::array<uint16_t, 10> kSizes{64, 64, 64, 64, 250, 250, 250, 250, 250, 1000};

  std::mt19937_64 generator_;
  double per_second_;
  std::discrete_distribution<uint32_t> association_;
  std::vector<std::array<uint32_t, kStreams>> offered_;
  std::vector<std::array<uint32_t, kStreams>> received_;
};

}  // namespace hitless::speed
