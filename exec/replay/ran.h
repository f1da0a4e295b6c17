#pragma once

#include "replay/protocol.h"

// NGAP and S1AP.
namespace hitless::exec {

// The UE-associated logical connection that a message of NGAP or S1AP is about.
struct UeConnection {
  enum class Role : uint8_t { kNone, kOpens, kUses, kComplains, kEnds };

  ByteView cores_id;  // encoded; either may be empty
  ByteView nodes_id;
  Role role = Role::kNone;
};
UeConnection UeConnectionOf(Protocol protocol, ByteView message);
// The UE Context Release Command for it, if it has both identifiers.
std::optional<Bytes> ReleaseOf(Protocol protocol, const UeConnection& connection);
Bytes ResetOfAll(Protocol protocol);
// A Configuration Update without elements, of a radio node or of a core. It changes nothing, and must be answered.
Bytes UpdateOfNothing(Protocol protocol, bool is_from_node);
bool IsUpdateOfNothing(Protocol protocol, ByteView message);
bool AnswersUpdate(const Move& move);
Bytes OverloadStop(Protocol protocol);
uint32_t PayloadProtocolOfRan(Protocol protocol);

// A checksum of the identities and areas that the sender of a Setup or an update says it serves. Zero if it has none.
uint32_t IntroductionIn(Protocol protocol, ByteView message);

}  // namespace hitless::exec
