#include "sctp/packets/offer.h"

#include <absl/algorithm/container.h>

#include "sctp/types/addresses.h"

namespace hitless::sctp {
namespace {

using wire::CauseCode;
using wire::ParameterType;

// These bound the size of our reply, whatever the INIT holds.
constexpr size_t kRandomSize = 32;
constexpr size_t kMaxChunkList = 256;
constexpr size_t kMaxHmacList = 32;
constexpr size_t kMaxReportedSize = 64;
constexpr size_t kMaxReportedCount = 4;

bool Lists(ByteView chunk_types, wire::ChunkType type) {
  return absl::c_linear_search(chunk_types, static_cast<uint8_t>(type));
}

void AddAddress(Offer& offer, const wire::Parameter& parameter, const Config& config) {
  const auto address = wire::ParseAddress(parameter);
  if (!address || !IsInScope(config, *address, offer.addresses.front())) return;
  if (offer.addresses.size() < kMaxPeerAddresses && !absl::c_linear_search(offer.addresses, *address)) {
    offer.addresses.push_back(*address);
  }
}

// Returns whether the parameter is one that we know.
bool Note(Offer& offer, const wire::Parameter& parameter, const Config& config) {
  switch (parameter.type()) {
    case ParameterType::kIpv4Address:
    case ParameterType::kIpv6Address:
      AddAddress(offer, parameter, config);
      return true;
    case ParameterType::kSupportedAddressTypes:
      offer.address_types = parameter.value();
      return true;
    case ParameterType::kRandom:
      offer.random = parameter.whole;
      return true;
    case ParameterType::kChunkList:
      offer.chunk_list = parameter.whole;
      return true;
    case ParameterType::kHmacAlgorithms:
      offer.hmac_algorithms = parameter.whole;
      return true;
    case ParameterType::kSupportedExtensions:
      offer.speaks_asconf =
          Lists(parameter.value(), wire::ChunkType::kAsconf) && Lists(parameter.value(), wire::ChunkType::kAsconfAck);
      return true;
    case ParameterType::kStateCookie:         // Found separately.
    case ParameterType::kUnrecognized:        // All that we offer is optional.
    case ParameterType::kCookiePreservative:  // RFC 9260, 3.3.2.1.3 lets us ignore it.
      return true;
    default:
      return false;
  }
}

bool HasSaneAuthentication(const Offer& offer) {
  return (offer.random.empty() || offer.random.size() == wire::kTlvHeaderSize + kRandomSize) &&
         offer.chunk_list.size() <= wire::kTlvHeaderSize + kMaxChunkList &&
         offer.hmac_algorithms.size() <= wire::kTlvHeaderSize + kMaxHmacList;
}

}  // namespace

std::variant<Offer, Objection> Offer::Read(const wire::Init& init, const IpAddress& source, const Config& config) {
  constexpr uint32_t kSmallestWindow = 1500;  // RFC 9260, 3.3.2
  if (init.initiate_tag == VerificationTag{} || init.outbound_streams == 0 || init.inbound_streams == 0 ||
      init.window < kSmallestWindow) {
    return Objection{CauseCode::kInvalidParameter};
  }
  Offer offer{init.initiate_tag, init.window, init.outbound_streams, init.inbound_streams, init.initial_tsn, {source}};
  for (const wire::Parameter parameter : init.parameters) {
    const bool reportable = parameter.whole.size() <= kMaxReportedSize;
    if (parameter.type() == ParameterType::kHostName) {  // RFC 9260, 5.1.2 B
      return Objection{CauseCode::kUnresolvableAddress, reportable ? parameter.whole : ByteView()};
    }
    if (Note(offer, parameter, config)) continue;
    const wire::IfUnrecognized action = wire::ActionFor(parameter.type());
    if (action.report && reportable && offer.unrecognized.size() < kMaxReportedCount) {
      offer.unrecognized.push_back(parameter.whole);
    }
    if (!action.carry_on) break;
  }
  if (!HasSaneAuthentication(offer)) return Objection{CauseCode::kProtocolViolation};  // RFC 4895, 6.1
  // RFC 9260, 3.2.1: an unknown parameter that stops the rest does not excuse us from echoing the cookie.
  if (const auto cookie = init.parameters.Find(ParameterType::kStateCookie)) offer.state_cookie = cookie->value();
  return offer;
}

bool Offer::Supports(Family family) const {
  const auto type = family == Family::kIpv4 ? ParameterType::kIpv4Address : ParameterType::kIpv6Address;
  for (size_t at = 0; at + 2 <= address_types.size(); at += 2) {
    if (ParameterType{wire::Load16(address_types, at)} == type) return true;
  }
  return address_types.empty() || absl::c_any_of(addresses, [&](const IpAddress& ip) { return ip.family() == family; });
}

}  // namespace hitless::sctp
