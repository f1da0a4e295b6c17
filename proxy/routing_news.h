#pragma once

#include "replay/protocol.h"

namespace hitless::proxy {

// Whether a backend says with that message whom it can reach: M3UA's DUNA, DRST and DAVA, or the state of an AS.
inline bool IsRoutingNews(exec::Protocol protocol, ByteView message) {
  if (protocol != exec::Protocol::kM3ua) return false;
  const exec::Move::Kind kind = exec::Classify(protocol, message).kind;
  return kind == exec::Move::Kind::kAnnouncement || kind == exec::Move::Kind::kDoubt;
}

}  // namespace hitless::proxy
