#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/bytes.h"

// What the sidecar must know of a signaling protocol in order to replay its opening exchange.
namespace hitless::exec {

// The values are stored.
enum class Protocol : uint8_t {
  kNone,
  kM3ua,
  kDiameter,
  kNgap,
  kS1ap,
  kUnreplayable,  // any other that needs an opening exchange
};

// Between a radio node and its core.
inline bool IsRan(Protocol protocol) { return protocol == Protocol::kNgap || protocol == Protocol::kS1ap; }

// What a peer is to learn when a new program takes its association over.
enum class OnSuccession : uint8_t {
  kKeep,   // nothing, since the program has kept its state
  kReset,  // that the state is gone, by the mildest means that its protocol has
  kClose,  // the same, by the association's end
};

// What one message does in the opening exchange.
struct Move {
  enum class Kind : uint8_t {
    kOther,
    kRequest,
    kAcceptance,
    kRejection,
    kAnnouncement,  // of a state, unasked and unanswered
    kDoubt,         // says that the destinations in its keys are out of reach, or asks whether they are
    kReset,
    kResetAcknowledge,
  };
  // What the procedure does once it is accepted.
  enum class Effect : uint8_t {
    kOpen,   // begins a session, in place of any earlier one
    kClose,  // ends it
    kSet,    // for its keys, within its topic
    kUnset,
  };
  static constexpr uint32_t kAnyProcedure = UINT32_MAX;
  static constexpr uint32_t kOverloaded = 1, kNotOverloaded = 2;  // the states that a core announces to a radio node

  Kind kind = Kind::kOther;
  Effect effect = Effect::kOpen;
  uint32_t procedure = 0;  // the same for a request and its answer
  uint8_t topic = 0;
  std::vector<uint32_t> keys;   // sorted; none stands for all
  bool habitual = true;         // a program that has just started makes this request by itself
  bool reassures = false;       // an announcement that the destinations in its keys are within reach
  bool refuses_others = false;  // an acceptance of only those of the request's keys that it has itself
  uint32_t state = 0;           // that any other announcement gives to its keys
};

// The state that the program has last announced for some keys.
struct Announced {
  std::vector<uint32_t> keys;
  uint32_t state = 0;

  friend bool operator==(const Announced&, const Announced&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.keys, self.state); }
};

// By the payload protocol identifier. If that is none that we know, it is the protocol that is `known` for the
// association, or else that of an opening request. But for Diameter's, that counts only on the protocol's well-known
// port.
Protocol Recognize(ByteView message, uint32_t payload_protocol, uint16_t one_port, uint16_t other_port,
                   Protocol known = Protocol::kNone);
// Whether it is a message of NGAP or S1AP that has a UE's identifiers, or is part of a Reset, by its payload protocol
// or by a well-known port.
bool IsAboutUe(ByteView message, uint32_t payload_protocol, uint16_t one_port, uint16_t other_port);
// Whether the identifier is that of a signaling protocol, each of whose messages stands alone.
bool IsSignaling(uint32_t payload_protocol);
Move Classify(Protocol protocol, ByteView message);
// What any message is for. Only Diameter tells that of all its messages.
enum class Errand : uint8_t { kOpaque, kRequest, kAnswer };
Errand ErrandOf(Protocol protocol, ByteView message);
// Whether it may need an answer, or be one, with nothing in it to tell. The upkeep of a link is no traffic.
bool IsOpaqueTraffic(Protocol protocol, ByteView message);
// M3UA's BEAT, Diameter's watchdog, or the answer to one. It tells nothing but that its sender lives.
bool IsHeartbeat(Protocol protocol, ByteView message);
// What a relay passes on unchanged of M3UA's DATA (RFC 4666, 3.3.1). Any other message has nothing.
ByteView ProtocolDataOf(ByteView message);
// A checksum of what an M3UA request asks for, such as its routing keys or its traffic mode. It leaves out what may
// differ from run to run, and is never zero. Any other protocol's is zero.
uint64_t GistOf(Protocol protocol, ByteView request);
// Makes the answer to an earlier request fit a new one.
void Readdress(Protocol protocol, ByteView request, Bytes& answer);

// One element of what the sender of an opening or an update says that it is, or serves.
struct Name {
  uint32_t element = 0;
  uint32_t checksum = 0;

  friend bool operator==(const Name&, const Name&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.element, self.checksum); }
};
std::vector<Name> NamesIn(Protocol protocol, ByteView message);
uint32_t ChecksumOf(std::span<const Name> names);  // It does not depend on their order.

// The routing context that a signaling gateway has given to a routing key (RFC 4666, 3.6.2).
struct Grant {
  uint32_t key = 0;  // the ASP's Local-RK-Identifier
  uint32_t context = 0;

  static void Fields(auto& self, auto&& visit) { visit(self.key, self.context); }
};
// Those of a registration response, and the identifiers of a request's keys. Any other message has none.
std::vector<Grant> GrantsIn(ByteView response);
std::vector<uint32_t> RoutingKeysIn(ByteView request);
uint32_t PointCodeOf(uint32_t key, ByteView request);
// The same request, in which each of those keys names its context.
Bytes RequestFor(std::span<const Grant> grants, ByteView request);
// Any request, less those routing contexts and the keys with those identifiers.
Bytes RequestWithout(std::span<const uint32_t> contexts, std::span<const uint32_t> keys, ByteView request);

// One for each protocol.
Move ClassifyM3ua(ByteView message);
Move ClassifyDiameter(ByteView message);
Move ClassifyRan(Protocol protocol, ByteView message);
std::vector<Name> NamesInDiameter(ByteView message);
std::vector<Name> NamesInRan(Protocol protocol, ByteView message);
void ReaddressM3ua(ByteView request, Bytes& answer);
size_t StatedSizeOfRan(ByteView message);
ByteView RanNodeOf(Protocol protocol, ByteView message);  // its global identifier, or nothing
void ReaddressDiameter(ByteView request, Bytes& answer);
// A request that is about more than the link, and that a successor may so be given again (RFC 6733, 5.5.4).
bool IsRepeatableRequest(Protocol protocol, ByteView message);
void MarkAsRepeated(Bytes& request);
uint32_t HopByHopOf(ByteView message);  // An answer has that of its request (RFC 6733, 3).
void SetHopByHop(Bytes& message, uint32_t identifier);
uint32_t EndToEndOf(ByteView message);
uint32_t SessionOf(ByteView message);  // a checksum of its Session-Id, or zero
// That identifier, and in the lower half a checksum of the Origin-Host. A relay changes neither.
uint64_t IdentityOfRequest(ByteView request);
// RFC 6733, 5.5.
bool IsWatchdogRequest(ByteView message);
// RFC 6733, 8.16. Zero if the message has none.
uint32_t OriginStateOf(ByteView message);
// Whether a capabilities message offers the relay application (2.4). A relay keeps no sessions.
bool IsOfRelay(ByteView capabilities);
Name OriginHostOf(ByteView message);
// Changes only a message that has a state.
void SetOriginState(Bytes& message, uint32_t state);
// What the peer that sent this capabilities request would answer to a watchdog, but for the identifiers.
Bytes WatchdogAnswerOf(ByteView capabilities);

// The gateway counts real TSNs from 2^32. A message that the operator feeds back has a lower one.
inline bool IsFedBack(uint64_t tsn) { return tsn >> 32 == 0; }

// A number in network order; zero if it lies beyond the end.
uint32_t NumberAt(ByteView bytes, size_t offset, size_t size);

}  // namespace hitless::exec
