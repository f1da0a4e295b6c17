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
Bytes UpdateOfNoAssociation();  // An AMF's. It changes nothing either, and more nodes answer it.
bool IsUpdateOfNothing(Protocol protocol, ByteView message);  // either of those
bool AnswersUpdate(const Move& move);
Bytes OverloadStop(Protocol protocol);
uint32_t PayloadProtocolOfRan(Protocol protocol);

// What a core says in this message of its readiness for new UEs, but for an overload: its relative capacity, and
// whether its GUAMIs are available. The key of each state is the element that sets it.
std::vector<Announced> ReadinessIn(Protocol protocol, ByteView message);
// The core's Configuration Update with those elements of its Setup Response.
Bytes UpdateFrom(Protocol protocol, ByteView setup_response, std::span<const uint32_t> elements);

}  // namespace hitless::exec
