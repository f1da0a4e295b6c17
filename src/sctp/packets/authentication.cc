#include "sctp/packets/authentication.h"

#include "sctp/packets/hmac.h"
#include "wire/asconf.h"

namespace hitless::sctp {
namespace {

using wire::ChunkType;
using wire::ParameterType;

constexpr uint8_t kOurDemands[] = {static_cast<uint8_t>(ChunkType::kAsconfAck),
                                   static_cast<uint8_t>(ChunkType::kAsconf)};
constexpr uint16_t kEmptySharedKey = 0;

bool IsSupported(uint16_t hmac_id) {
  return HmacAlgorithm{hmac_id} == HmacAlgorithm::kSha1 || HmacAlgorithm{hmac_id} == HmacAlgorithm::kSha256;
}

// The first in the peer's list that we have (RFC 4895, 6.1).
std::optional<HmacAlgorithm> ChooseAlgorithm(ByteView parameter) {
  for (size_t at = wire::kTlvHeaderSize; at + 2 <= parameter.size(); at += 2) {
    if (IsSupported(wire::Load16(parameter, at))) return HmacAlgorithm{wire::Load16(parameter, at)};
  }
  return std::nullopt;
}

// The three parameters with their headers and without their padding (RFC 4895, 6.1).
Bytes OurKeyVector(const Secret& secret, VerificationTag local_tag) {
  Bytes offered;
  wire::Writer writer(offered);
  WriteAuthenticationOffer(writer, secret, local_tag);
  const wire::Parameters parameters = *wire::Parameters::Parse(offered);
  Bytes vector;
  for (const wire::Parameter parameter : parameters) Append(vector, parameter.whole);
  return vector;
}

}  // namespace

void WriteAuthenticationOffer(wire::Writer& writer, const Secret& secret, VerificationTag local_tag) {
  const auto tag = std::bit_cast<std::array<uint8_t, sizeof local_tag>>(local_tag);
  writer.PutParameter(ParameterType::kRandom, Hmac(HmacAlgorithm::kSha256, secret, {AsBytes("random"), tag}));
  writer.PutParameter(ParameterType::kChunkList, kOurDemands);
  writer.NestParameter(ParameterType::kHmacAlgorithms, [&] {
    writer.Put16(static_cast<uint16_t>(HmacAlgorithm::kSha256));
    writer.Put16(static_cast<uint16_t>(HmacAlgorithm::kSha1));
  });
}

Authentication AgreeOnAuthentication(const Offer& offer, const Secret& secret, VerificationTag local_tag) {
  const auto algorithm = ChooseAlgorithm(offer.hmac_algorithms);
  if (offer.random.empty() || !algorithm) return {};

  Bytes first = OurKeyVector(secret, local_tag);
  Bytes second;
  for (const ByteView parameter : {offer.random, offer.chunk_list, offer.hmac_algorithms}) Append(second, parameter);
  // The smaller as a number goes first. Neither begins with a zero, so the longer is the larger.
  if (first.size() != second.size() ? first.size() > second.size() : first > second) std::swap(first, second);
  Append(first, second);

  Authentication agreed{.key = std::move(first), .algorithm = *algorithm};
  if (!offer.chunk_list.empty()) Append(agreed.peer_demands, wire::Parameter{offer.chunk_list}.value());
  // These go without saying, which usually leaves no list to search for each chunk that we send.
  for (const uint8_t type : kOurDemands) std::erase(agreed.peer_demands, type);
  return agreed;
}

bool PeerDemandsAuth(const Authentication& authentication, ChunkType type) {
  // RFC 4895, 3.2 exempts the one, and RFC 5061, 4.1 requires the others, whatever the peer has listed.
  if (authentication.key.empty() || type == ChunkType::kShutdownComplete) return false;
  if (type == ChunkType::kAsconf || type == ChunkType::kAsconfAck) return true;
  const Bytes& demands = authentication.peer_demands;
  return std::find(demands.begin(), demands.end(), static_cast<uint8_t>(type)) != demands.end();
}

size_t AuthChunkSize(const Authentication& authentication) {
  return wire::Auth::kHeaderSize + DigestSize(authentication.algorithm);
}

void WriteBlankAuth(wire::Writer& writer, const Authentication& authentication) {
  writer.NestChunk(ChunkType::kAuth, 0, [&] {
    writer.Put16(kEmptySharedKey);
    writer.Put16(static_cast<uint16_t>(authentication.algorithm));
    writer.Put(Digest(DigestSize(authentication.algorithm)));
  });
}

void Sign(const Authentication& authentication, std::span<uint8_t> from_auth_on) {
  const Digest digest = Hmac(authentication.algorithm, authentication.key, {from_auth_on});
  std::copy(digest.begin(), digest.end(), from_auth_on.begin() + wire::Auth::kHeaderSize);
}

// RFC 4895, 6.3.
Authenticity Verify(const Authentication& authentication, const wire::Chunks& from_auth_on) {
  const auto auth = wire::Auth::Parse(from_auth_on.front());
  if (!auth || authentication.key.empty() || auth->key_id != kEmptySharedKey) return Authenticity::kForged;
  if (!IsSupported(auth->hmac_id)) return Authenticity::kUnsupportedHmac;
  const HmacAlgorithm algorithm{auth->hmac_id};
  const ByteView bytes = from_auth_on.bytes();
  const Digest expected = Hmac(algorithm, authentication.key,
                               {bytes.first(wire::Auth::kHeaderSize), Digest(DigestSize(algorithm)),
                                bytes.subspan(wire::Auth::kHeaderSize + auth->hmac.size())});
  return DigestsMatch(expected, auth->hmac) ? Authenticity::kGenuine : Authenticity::kForged;
}

}  // namespace hitless::sctp
