// Feeds any bytes to the packet parser. What parses must print, and must be written back unchanged.

#include <algorithm>

#include "sctp/packets/offer.h"
#include "wire/data.h"
#include "wire/packet.h"
#include "wire/print.h"
#include "wire/sack.h"

namespace hitless::wire {
namespace {

template <typename Parsed>
void CheckRoundTrip(const Chunk& chunk) {
  const auto parsed = Parsed::Parse(chunk);
  if (!parsed) return;
  Bytes written;
  Writer writer(written);
  parsed->Write(writer);
  const ByteView value = Chunk{written}.value();
  HITLESS_ASSERT(std::equal(value.begin(), value.end(), chunk.value().begin(), chunk.value().end()));
}

void CheckOffer(const Chunk& chunk) {
  const auto init = Init::Parse(chunk);
  if (!init) return;
  const auto read = sctp::Offer::Read(*init, *IpAddress::Parse("192.0.2.9"), {});
  if (const auto* const offer = std::get_if<sctp::Offer>(&read)) {
    HITLESS_ASSERT(offer->addresses.size() <= sctp::kMaxPeerAddresses && offer->Supports(Family::kIpv4));
  }
}

void Check(ByteView bytes) {
  HITLESS_ASSERT(!PrintPacket(bytes).empty());
  const auto packet = Packet::Parse(bytes);
  if (!packet) return;
  for (const Chunk chunk : packet->chunks) {
    CheckRoundTrip<Data>(chunk);
    CheckRoundTrip<Sack>(chunk);
    CheckRoundTrip<Shutdown>(chunk);
    CheckOffer(chunk);
  }
}

}  // namespace
}  // namespace hitless::wire

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  hitless::wire::Check({data, size});
  return 0;
}
