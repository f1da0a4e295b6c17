#pragma once

#include "replay/protocol.h"

namespace hitless::proxy {

// Whether a backend says with that message whom it can reach: M3UA's DUNA, DRST and DAVA, or the state of an AS.
inline bool IsRoutingNews(exec::Protocol protocol, ByteView message) {
  if (protocol != exec::Protocol::kM3ua) return false;
  const exec::Move::Kind kind = exec::Classify(protocol, message).kind;
  return kind == exec::Move::Kind::kAnnouncement || kind == exec::Move::Kind::kDoubt;
}

// The DAUD that asks about the same destinations, which has the same parameters (RFC 4666, 3.4). Nothing for an AS.
inline std::optional<Bytes> AuditOf(ByteView news) {
  constexpr size_t kClassAt = 2, kTypeAt = 3;
  constexpr uint8_t kNetworkManagement = 2, kAudit = 3;
  if (exec::NumberAt(news, kClassAt, 1) != kNetworkManagement) return std::nullopt;
  Bytes audit(news.begin(), news.end());
  audit.at(kTypeAt) = kAudit;
  return audit;
}

// The BEAT with which the proxy asks whether a backend still has a leg, and its answer (RFC 4666, 3.5.5).
inline Bytes ProbeMessage(bool is_answer) {
  return {1,   0,   3,  is_answer ? uint8_t{6} : uint8_t{3}, 0, 0, 0, 20, 0, 9, 0, 12, 'h', 'i', 't', 'l', 'e',
          's', 's', '?'};
}

}  // namespace hitless::proxy
