#include <algorithm>
#include <utility>

#include "base/checksum.h"
#include "replay/protocol.h"

// 3GPP TS 38.413, 8.7: NG Setup, and the configuration updates that amend it. The encoding is aligned PER. An update
// replaces the information elements that it has, so their identifiers are its keys.
namespace hitless::exec {
namespace {

constexpr uint32_t kAmfConfigurationUpdate = 0, kErrorIndication = 9, kNgSetup = 21, kRanConfigurationUpdate = 35;
constexpr size_t kNgapLengthAt = 3;  // past the choice, the procedure code and the criticality

// X.691, 11.9. Returns the length, and moves past it.
size_t TakeLength(ByteView message, size_t& at) {
  const size_t size = (NumberAt(message, at, 1) & 0x80) != 0 ? 2 : 1;
  const size_t length = NumberAt(message, at, size) & 0x3fff;
  at += size;
  return length;
}

// `visit` is given each information element's identifier, and all its bytes.
void EachElement(ByteView message, auto&& visit) {
  size_t at = kNgapLengthAt;
  TakeLength(message, at);
  size_t left = NumberAt(message, at + 1, 2);
  for (at += 3; left > 0 && at + 4 <= message.size(); --left) {
    const size_t begin = std::exchange(at, at + 3);
    const size_t length = TakeLength(message, at);
    at = std::min(at + length, message.size());
    visit(NumberAt(message, begin, 2), message.subspan(begin, at - begin));
  }
}

// The lists of TNL associations to add, remove and update replace nothing, but change one common list. So each has that
// list's key, and one made of its own bytes.
std::vector<uint32_t> KeysOfUpdate(ByteView message) {
  constexpr uint32_t kListChanges[] = {6, 7, 8, 167}, kBeyondIdentifiers = 1U << 31;
  std::vector<uint32_t> keys;
  EachElement(message, [&](uint32_t identifier, ByteView element) {
    if (std::ranges::count(kListChanges, identifier) == 0) return keys.push_back(identifier);
    keys.insert(keys.end(), {kListChanges[0], kBeyondIdentifiers | Crc32c(element)});
  });
  return keys;
}

}  // namespace

size_t StatedSizeOfNgap(ByteView message) {
  size_t at = kNgapLengthAt;
  const size_t length = TakeLength(message, at);
  return at + length;
}

ByteView RanNodeOf(ByteView message) {
  constexpr uint32_t kGlobalRanNodeId = 27;
  ByteView node;
  EachElement(message, [&](uint32_t identifier, ByteView element) {
    if (identifier == kGlobalRanNodeId) node = element.subspan(3);  // Its criticality differs between procedures.
  });
  return node;
}

Move ClassifyNgap(ByteView message) {
  constexpr Move::Kind kChoices[] = {Move::Kind::kRequest, Move::Kind::kAcceptance, Move::Kind::kRejection};
  if (message.size() < 4 || message[0] >> 5 >= 3) return {};
  const Move::Kind kind = kChoices[message[0] >> 5];
  const uint32_t procedure = message[1];
  if (procedure == kErrorIndication) return {.kind = Move::Kind::kRejection, .procedure = Move::kAnyProcedure};
  if (procedure == kNgSetup) return {.kind = kind, .effect = Move::Effect::kOpen, .procedure = procedure};
  if (procedure != kRanConfigurationUpdate && procedure != kAmfConfigurationUpdate) return {};
  Move update{.kind = kind, .effect = Move::Effect::kSet, .procedure = procedure, .habitual = false};
  if (kind != Move::Kind::kRequest) return update;
  update.keys = KeysOfUpdate(message);
  return update.keys.empty() ? Move{} : update;  // One without elements changes nothing.
}

}  // namespace hitless::exec
