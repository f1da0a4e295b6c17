#include "host/datagrams/reliable_channel.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "host/datagrams/packet_cipher.h"

namespace hitless::host {
namespace {

struct Side {
  ReliableChannel channel{100};
  Bytes sent, received;
  std::multimap<Instant, Bytes> arriving;
};

TEST(ReliableChannel, CarriesBothStreamsWholeThroughLossRepeatsReorderingAndDamage) {
  for (unsigned seed = 1; seed <= 30; ++seed) {
    std::mt19937 random(seed);
    PacketCipher sealer({}, true), opener({}, false);
    std::array<Side, 2> sides;
    for (Instant now; now < Instant(5s); now += now < Instant(50ms) ? 50us : 500us) {
      for (size_t index : {0, 1}) {
        Side& side = sides[index];
        if (now < Instant(50ms) && random() % 8 == 0) {
          const Bytes piece(random() % 500 + 1, static_cast<uint8_t>(random()));
          side.channel.Send(piece);
          Append(side.sent, piece);
        }
        for (; !side.arriving.empty() && side.arriving.begin()->first <= now;
             side.arriving.erase(side.arriving.begin())) {
          if (const auto packet = opener.Open(side.arriving.begin()->second))
            side.channel.Receive(now, *packet, side.received);
        }
        while (const auto packet = side.channel.Poll(now)) {
          Bytes datagram(packet->body.size() + PacketCipher::kOverhead);
          sealer.Seal(*packet, datagram.data());
          if (random() % 100 < seed) datagram[random() % datagram.size()] ^= 1;
          do sides[1 - index].arriving.emplace(now + 1us * (random() % (20 * seed)), datagram);
          while (random() % 20 == 0);
        }
      }
    }
    for (size_t index : {0, 1}) {
      ASSERT_TRUE(sides[index].sent == sides[1 - index].received) << "seed " << seed;
      ASSERT_EQ(sides[index].channel.deadline(), kNever) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace hitless::host
