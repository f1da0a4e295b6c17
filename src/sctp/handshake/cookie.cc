#include "sctp/handshake/cookie.h"

#include "base/codec.h"
#include "sctp/packets/hmac.h"

namespace hitless::sctp {
namespace {

constexpr HmacAlgorithm kAlgorithm = HmacAlgorithm::kSha256;

Digest Signature(const Secret& secret, ByteView body) { return Hmac(kAlgorithm, secret, {AsBytes("cookie"), body}); }

}  // namespace

void Cookie::Seal(const Secret& secret, Bytes& out) const {
  out.clear();
  Encoder{out}(*this);
  out.resize(wire::Padded(out.size()));  // So that no padding follows it, to be mistaken for part of it.
  Append(out, Signature(secret, out));
}

std::optional<Cookie> Cookie::Open(const Secret& secret, ByteView sealed) {
  if (sealed.size() < DigestSize(kAlgorithm)) return std::nullopt;
  const ByteView body = sealed.first(sealed.size() - DigestSize(kAlgorithm));
  if (!DigestsMatch(Signature(secret, body), sealed.subspan(body.size()))) return std::nullopt;
  Cookie cookie;
  Decoder decoder(body);
  decoder(cookie);
  if (!decoder.ok()) return std::nullopt;
  return cookie;
}

}  // namespace hitless::sctp
