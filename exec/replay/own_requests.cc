#include "replay/own_requests.h"

namespace hitless::exec {

void OwnRequests::OnWritten(ByteView message) {
  constexpr size_t kMostOpen = 1 << 16;
  if (ErrandOf(Protocol::kDiameter, message) != Errand::kRequest) return;
  if (open_.size() == kMostOpen) {
    open_.clear();
    knows_all_ = false;
  }
  open_.insert({HopByHopOf(message), EndToEndOf(message), SessionOf(message)});
}

// The answer to a capabilities request is the Replay's, and an error need not name its session.
bool OwnRequests::IsAnothersAnswer(ByteView message, uint64_t tsn) {
  if (ErrandOf(Protocol::kDiameter, message) != Errand::kAnswer || IsFedBack(tsn)) return false;
  const uint32_t hop_by_hop = HopByHopOf(message), end_to_end = EndToEndOf(message), session = SessionOf(message);
  bool is_mistakable = false;
  for (auto each = open_.lower_bound({hop_by_hop, 0, 0}); each != open_.end() && get<0>(*each) == hop_by_hop; ++each) {
    const auto [its_hop, its_end_to_end, its_session] = *each;
    if (its_end_to_end == end_to_end && (its_session == session || its_session == 0 || session == 0)) {
      open_.erase(each);
      return false;
    }
    is_mistakable = true;
  }
  return (knows_all_ || is_mistakable) && NamesIn(Protocol::kDiameter, message).empty();
}

}  // namespace hitless::exec
