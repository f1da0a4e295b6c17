#include "replay/ran.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/checksum.h"

// NGAP (3GPP TS 38.413) and S1AP (TS 36.413), which differ here only in their numbers. The encoding is aligned PER.
//
// The opening exchange is the Setup, and the configuration updates that amend it (8.7). An update replaces the
// information elements that it has, so their identifiers are its keys.
namespace hitless::exec {
namespace {

struct Numbers {
  uint32_t payload_protocol;
  // Procedure codes.
  uint8_t setup, nodes_update, cores_update, error_indication, reset, overload_start, overload_stop;
  uint8_t initial_ue_message, ue_context_release;
  // Identifiers of information elements.
  uint8_t global_node_id, cores_ue_id, nodes_ue_id, ue_ids, cause, reset_type, capacity, diagnostics;
  std::array<uint8_t, 4> introduction;  // the node's identity and areas, and the core's
  uint8_t unspecified_cause;            // of the group "misc", encoded
};

constexpr Numbers kNgap = {.payload_protocol = 60,
                           .setup = 21,
                           .nodes_update = 35,
                           .cores_update = 0,
                           .error_indication = 9,
                           .reset = 20,
                           .overload_start = 22,
                           .overload_stop = 23,
                           .initial_ue_message = 15,
                           .ue_context_release = 41,
                           .global_node_id = 27,
                           .cores_ue_id = 10,
                           .nodes_ue_id = 85,
                           .ue_ids = 114,
                           .cause = 15,
                           .reset_type = 88,
                           .capacity = 86,
                           .diagnostics = 19,
                           .introduction = {27, 102, 96, 80},
                           .unspecified_cause = 0x8a};
constexpr Numbers kS1ap = {.payload_protocol = 18,
                           .setup = 17,
                           .nodes_update = 29,
                           .cores_update = 30,
                           .error_indication = 15,
                           .reset = 14,
                           .overload_start = 34,
                           .overload_stop = 35,
                           .initial_ue_message = 12,
                           .ue_context_release = 23,
                           .global_node_id = 59,
                           .cores_ue_id = 0,
                           .nodes_ue_id = 8,
                           .ue_ids = 99,
                           .cause = 2,
                           .reset_type = 92,
                           .capacity = 87,
                           .diagnostics = 58,
                           .introduction = {59, 64, 105, 105},
                           .unspecified_cause = 0x44};

constexpr size_t kLengthAt = 3;  // past the choice, the procedure code and the criticality
constexpr uint32_t kServedGuamis = 96;
constexpr uint8_t kReject = 0x00, kIgnore = 0x40;

const Numbers& NumbersOf(Protocol protocol) { return protocol == Protocol::kS1ap ? kS1ap : kNgap; }

// X.691, 11.9. Returns the length, and moves past it. Of a message in fragments, that is the first one's.
size_t TakeLength(ByteView message, size_t& at) {
  constexpr size_t kFragment = 16 << 10;
  const uint32_t first = NumberAt(message, at++, 1);
  if (first >= 0xc0) return (first & 0x3f) * kFragment;
  return first < 0x80 ? first : (first & 0x3f) << 8 | NumberAt(message, at++, 1);
}

// `visit` is given each information element's identifier, all its bytes, and its value.
void EachElement(ByteView message, auto&& visit) {
  size_t at = kLengthAt;
  TakeLength(message, at);
  size_t left = NumberAt(message, at + 1, 2);
  for (at += 3; left > 0 && at + 4 <= message.size(); --left) {
    const size_t begin = std::exchange(at, at + 3);
    const size_t length = TakeLength(message, at);
    const size_t value = std::min(at, message.size());
    at = std::min(at + length, message.size());
    visit(NumberAt(message, begin, 2), message.subspan(begin, at - begin), message.subspan(value, at - value));
  }
}

ByteView ValueOf(ByteView message, uint32_t wanted) {
  ByteView found;
  EachElement(message, [&](uint32_t identifier, ByteView, ByteView value) {
    if (identifier == wanted) found = value;
  });
  return found;
}

// NGAP's lists of TNL associations to add, remove and update replace nothing, but change one common list. So each has
// that list's key, and one made of its own bytes.
std::vector<uint32_t> KeysOfUpdate(Protocol protocol, ByteView message) {
  constexpr uint32_t kListChanges[] = {6, 7, 8, 167}, kBeyondIdentifiers = 1U << 31;
  std::vector<uint32_t> keys;
  EachElement(message, [&](uint32_t identifier, ByteView element, ByteView) {
    if (protocol != Protocol::kNgap || std::ranges::count(kListChanges, identifier) == 0)
      return keys.push_back(identifier);
    keys.insert(keys.end(), {kListChanges[0], kBeyondIdentifiers | Crc32c(element)});
  });
  return keys;
}

struct Element {
  uint8_t identifier;
  uint8_t criticality;
  Bytes value;
};

// X.691, 11.9, for less than 16 KiB.
void AppendSized(Bytes& to, ByteView value) {
  if (value.size() >= 0x80) to.push_back(static_cast<uint8_t>(0x80 | value.size() >> 8));
  to.push_back(static_cast<uint8_t>(value.size()));
  Append(to, value);
}

// An initiating message.
Bytes Encode(uint8_t procedure, const std::vector<Element>& elements) {
  Bytes body = {0, 0, static_cast<uint8_t>(elements.size())};
  for (const Element& each : elements) {
    Append(body, Bytes{0, each.identifier, each.criticality});
    AppendSized(body, each.value);
  }
  Bytes message = {0, procedure, kReject};
  AppendSized(message, body);
  return message;
}

Element UnspecifiedCause(const Numbers& numbers) { return {numbers.cause, kIgnore, {numbers.unspecified_cause}}; }

}  // namespace

uint32_t PayloadProtocolOfRan(Protocol protocol) { return NumbersOf(protocol).payload_protocol; }

size_t StatedSizeOfRan(ByteView message) {
  size_t at = kLengthAt;
  const size_t length = TakeLength(message, at);
  return at + length;
}

ByteView RanNodeOf(Protocol protocol, ByteView message) { return ValueOf(message, NumbersOf(protocol).global_node_id); }

Move ClassifyRan(Protocol protocol, ByteView message) {
  using enum Move::Kind;
  constexpr Move::Kind kChoices[] = {kRequest, kAcceptance, kRejection};
  if (message.size() < 4 || message[0] >> 5 >= 3) return {};
  const Numbers& numbers = NumbersOf(protocol);
  const Move::Kind kind = kChoices[message[0] >> 5];
  const uint32_t procedure = message[1];
  if (procedure == numbers.error_indication) {
    // Its Criticality Diagnostics may begin with the procedure that it is about (TS 38.413, 9.3.1.3).
    constexpr uint32_t kHasProcedure = 0x40;
    const ByteView diagnostics = ValueOf(message, numbers.diagnostics);
    const bool names_one = diagnostics.size() > 1 && (diagnostics[0] & kHasProcedure) != 0;
    if (names_one && (diagnostics[1] == numbers.nodes_update || diagnostics[1] == numbers.cores_update))
      return {.kind = kRejection, .effect = Move::Effect::kSet, .procedure = diagnostics[1]};
    const bool is_about_ue = UeConnectionOf(protocol, message).role != UeConnection::Role::kNone;
    return is_about_ue ? Move{} : Move{.kind = kRejection, .procedure = Move::kAnyProcedure};
  }
  if (procedure == numbers.setup) return {.kind = kind, .effect = Move::Effect::kOpen, .procedure = procedure};
  if (procedure == numbers.reset) return {.kind = kind == kRequest ? kReset : kResetAcknowledge};
  if (procedure == numbers.overload_start || procedure == numbers.overload_stop) {
    const uint32_t state = procedure == numbers.overload_start ? Move::kOverloaded : Move::kNotOverloaded;
    return {.kind = kAnnouncement, .procedure = numbers.overload_start, .state = state};
  }
  if (procedure != numbers.nodes_update && procedure != numbers.cores_update) return {};
  Move update{.kind = kind, .effect = Move::Effect::kSet, .procedure = procedure, .habitual = false};
  if (kind != kRequest) return update;
  update.keys = KeysOfUpdate(protocol, message);
  return update.keys.empty() ? Move{} : update;  // One without elements changes nothing.
}

UeConnection UeConnectionOf(Protocol protocol, ByteView message) {
  const Numbers& numbers = NumbersOf(protocol);
  UeConnection connection{ValueOf(message, numbers.cores_ue_id), ValueOf(message, numbers.nodes_ue_id)};
  if (connection.cores_id.empty() && connection.nodes_id.empty() && ValueOf(message, numbers.ue_ids).empty()) return {};
  using enum UeConnection::Role;
  connection.role = message[1] == numbers.initial_ue_message   ? kOpens
                    : message[1] == numbers.ue_context_release ? kEnds
                    : message[1] == numbers.error_indication   ? kComplains
                                                               : kUses;
  return connection;
}

std::vector<Name> NamesInRan(Protocol protocol, ByteView message) {
  std::vector<Name> names;
  EachElement(message, [&](uint32_t identifier, ByteView, ByteView value) {
    if (std::ranges::count(NumbersOf(protocol).introduction, identifier) != 0)
      names.push_back({identifier, Crc32c(value)});
  });
  return names;
}

// TS 23.501, 5.21.2: a GUAMI that an AMF Status Indication has named stays unavailable until the core lists it again.
std::vector<Announced> ReadinessIn(Protocol protocol, ByteView message) {
  constexpr uint32_t kStatusIndication = 1, kAvailable = 0x100, kUnavailable = 0x101, kNoCapacity = 0x200;
  const Numbers& numbers = NumbersOf(protocol);
  if (!IsRan(protocol) || message.size() < 2) return {};
  const bool is_ngap = protocol == Protocol::kNgap;
  if (is_ngap && message[0] == 0 && message[1] == kStatusIndication) return {{{kServedGuamis}, kUnavailable}};
  if (message[1] != (message[0] == 0 ? numbers.cores_update : numbers.setup)) return {};
  std::vector<Announced> states;
  if (is_ngap && !ValueOf(message, kServedGuamis).empty()) states.push_back({{kServedGuamis}, kAvailable});
  if (const ByteView capacity = ValueOf(message, numbers.capacity); capacity.size() == 1)
    states.push_back({{numbers.capacity}, kNoCapacity + capacity.front()});
  return states;
}

// The criticalities are those of the Setup Response in NGAP, and "reject" in S1AP (TS 36.413, 9.1.8.10).
Bytes UpdateFrom(Protocol protocol, ByteView setup_response, std::span<const uint32_t> elements) {
  std::vector<Element> chosen;
  EachElement(setup_response, [&](uint32_t identifier, ByteView element, ByteView value) {
    if (std::ranges::count(elements, identifier) == 0) return;
    const uint8_t criticality = protocol == Protocol::kNgap ? element[2] : kReject;
    chosen.push_back({static_cast<uint8_t>(identifier), criticality, {value.begin(), value.end()}});
  });
  return Encode(NumbersOf(protocol).cores_update, chosen);
}

Bytes ResetOfAll(Protocol protocol) {
  const Numbers& numbers = NumbersOf(protocol);
  return Encode(numbers.reset, {UnspecifiedCause(numbers), {numbers.reset_type, kReject, {0}}});
}

Bytes UpdateOfNothing(Protocol protocol, bool is_from_node) {
  const Numbers& numbers = NumbersOf(protocol);
  return Encode(is_from_node ? numbers.nodes_update : numbers.cores_update, {});
}

// It lists the TNL association with 0.0.0.0 as one to update, and gives that neither a usage nor a weight (TS 38.413,
// 9.2.6.7). UERANSIM rejects this, whereas it fails to encode its acknowledgement of an empty update.
Bytes UpdateOfNoAssociation() {
  constexpr uint8_t kAssociationsToUpdate = 8;
  return Encode(kNgap.cores_update, {{kAssociationsToUpdate, kIgnore, {0x00, 0x03, 0xe0, 0, 0, 0, 0}}});
}

bool IsUpdateOfNothing(Protocol protocol, ByteView message) {
  constexpr size_t kEmpty = 7, kOfNoAssociation = 18;
  if (protocol == Protocol::kNgap && message.size() == kOfNoAssociation)
    return std::ranges::equal(message, UpdateOfNoAssociation());
  if (!IsRan(protocol) || message.size() != kEmpty) return false;
  return std::ranges::equal(message, UpdateOfNothing(protocol, message[1] == NumbersOf(protocol).nodes_update));
}

bool AnswersUpdate(const Move& move) {
  return (move.kind == Move::Kind::kAcceptance || move.kind == Move::Kind::kRejection) &&
         move.effect == Move::Effect::kSet;
}

Bytes OverloadStop(Protocol protocol) { return Encode(NumbersOf(protocol).overload_stop, {}); }

// In the pair of identifiers, four bits of zeros precede the length of the first, which shares their octet.
std::optional<Bytes> ReleaseOf(Protocol protocol, const UeConnection& connection) {
  constexpr size_t kLongestId = 6;
  for (const ByteView id : {connection.cores_id, connection.nodes_id}) {
    if (id.empty() || id.size() > kLongestId) return std::nullopt;
  }
  Bytes pair(connection.cores_id.begin(), connection.cores_id.end());
  pair[0] >>= 4;
  Append(pair, connection.nodes_id);
  const Numbers& numbers = NumbersOf(protocol);
  return Encode(numbers.ue_context_release, {{numbers.ue_ids, kReject, std::move(pair)}, UnspecifiedCause(numbers)});
}

}  // namespace hitless::exec
