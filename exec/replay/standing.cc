#include "replay/standing.h"

#include <algorithm>
#include <utility>

namespace hitless::exec {

// An update replaces only the elements that it has (3GPP TS 38.413, 8.7.3.2).
void Standing::Amend(std::span<const Name> names) {
  for (const Name& name : names) {
    std::erase_if(later_.names, [&](const Name& each) { return each.element == name.element; });
    later_.names.push_back(name);
  }
  checksum_ = ChecksumOf(later_.names);
}

bool Standing::OnTold(Protocol protocol, const Move& move, ByteView message) {
  const bool opens = move.effect == Move::Effect::kOpen;
  if (protocol == Protocol::kDiameter && opens) {
    origin_state_ = OriginStateOf(message);
    later_.programs_state = 0;
  }
  const std::vector<Name> names = NamesIn(protocol, message);
  if (names.empty()) return false;
  if (opens) later_.names.clear();
  // Version 3.0.0 has kept only the checksum, which cannot be taken apart. No successor then fits a partial update.
  Amend(names);
  return true;
}

// RFC 6733, 8.16: only a higher state tells the peer that the sessions are gone. A spare that was started earlier has a
// lower one. A relay has no sessions, and a program that goes on with its predecessor's state says that it has kept
// them.
bool Standing::OnWithheld(Protocol protocol, ByteView opening, bool keeps_state) {
  const std::vector<Name> names = NamesIn(protocol, opening);
  if (names.empty()) return false;
  if (checksum_ == 0 || checksum_ == ChecksumOf(names)) Amend(names);
  if (protocol != Protocol::kDiameter) return true;
  const uint32_t predecessors = later_.programs_state != 0 ? later_.programs_state : origin_state_;
  const uint32_t own = later_.programs_state = OriginStateOf(opening);
  if (origin_state_ == 0) {
    origin_state_ = own;
  } else if (!keeps_state && !IsOfRelay(opening) && own != predecessors && own != 0) {
    origin_state_ = std::max(own, origin_state_ + 1);
  }
  return true;
}

// A relay's other messages bear the states of their own origins.
void Standing::Restate(Bytes& message) const {
  if (!restates() || !NamesIn(Protocol::kDiameter, message).empty()) return;  // A new opening tells the truth.
  const bool is_own =
      OriginStateOf(message) == later_.programs_state && std::ranges::count(later_.names, OriginHostOf(message)) != 0;
  if (is_own || IsHeartbeat(Protocol::kDiameter, message)) SetOriginState(message, origin_state_);
}

void Standing::AssumeRestated() {
  if (later_.programs_state == 0) later_.programs_state = ~origin_state_;
}

void Standing::Join(const Standing& opener) {
  const std::vector<Name> own = std::exchange(later_.names, opener.later_.names);
  checksum_ = opener.checksum_;
  if (!own.empty()) Amend(own);
}

}  // namespace hitless::exec
