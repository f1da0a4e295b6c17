#include "replay/own_requests.h"

#include "base/codec.h"

namespace hitless::exec {

Bytes OwnRequests::Request::Save() const {
  Bytes saved;
  Encoder{saved}(*this);
  return saved;
}

void OwnRequests::Load(ByteView saved_request) {
  if (Request request; DecodeFields(saved_request, request)) open_.insert(request);
}

std::optional<OwnRequests::Request> OwnRequests::OnWritten(ByteView message) {
  constexpr size_t kMostOpen = 1 << 16;
  if (ErrandOf(Protocol::kDiameter, message) != Errand::kRequest) return std::nullopt;
  if (open_.size() >= kMostOpen) {
    open_.clear();
    knows_all_ = false;
  }
  return *open_.insert({HopByHopOf(message), EndToEndOf(message), SessionOf(message)});
}

// The answer to a capabilities request is the Replay's, and an error need not name its session.
OwnRequests::Match OwnRequests::OnArriving(ByteView message, uint64_t tsn) {
  if (ErrandOf(Protocol::kDiameter, message) != Errand::kAnswer || IsFedBack(tsn)) return {};
  const Request answered{HopByHopOf(message), EndToEndOf(message), SessionOf(message)};
  const auto has_its_hop = [&](auto each) { return each != open_.end() && each->hop_by_hop == answered.hop_by_hop; };
  for (auto each = open_.lower_bound({answered.hop_by_hop, answered.end_to_end}); has_its_hop(each); ++each) {
    const Request request = *each;
    if (request.end_to_end != answered.end_to_end) break;
    if (request.session != answered.session && request.session != 0 && answered.session != 0) continue;
    open_.erase(each);
    return {.request = request};
  }
  const bool is_mistakable = has_its_hop(open_.lower_bound({answered.hop_by_hop}));
  return {.is_anothers = (knows_all_ || is_mistakable) && NamesIn(Protocol::kDiameter, message).empty()};
}

}  // namespace hitless::exec
