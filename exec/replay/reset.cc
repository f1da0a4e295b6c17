#include "replay/reset.h"

#include <algorithm>

namespace hitless::exec {

Reset::Reset(Protocol protocol, const Transcript& transcript)
    : protocol_(protocol),
      is_from_node_(std::ranges::any_of(
          transcript.steps(),
          [](const Step& step) { return step.effect == Move::Effect::kOpen && step.asker == Party::kProgram; })),
      owed_(transcript.open_resets() + 1),
      last_acknowledgement_(transcript.last_reset_acknowledgement()) {
  due_.push_back({ResetOfAll(protocol), PayloadProtocolOfRan(protocol)});
  // A Reset leaves an overload in force, and the new program would never end it.
  if (std::ranges::count(transcript.announced(), Move::kOverloaded, &Announced::state) != 0)
    due_.push_back({OverloadStop(protocol), PayloadProtocolOfRan(protocol)});
}

// A peer that sets the interface up anew has dropped its UE connections too (8.7.1.1).
void Reset::OnArrival(ByteView payload, uint64_t tsn) {
  if (owed_ == 0) return;
  const Move move = Classify(protocol_, payload);
  const bool acknowledges = move.kind == Move::Kind::kResetAcknowledge && tsn > last_acknowledgement_;
  if (acknowledges) {
    last_acknowledgement_ = tsn;
    --owed_;
  }
  const bool sets_up = move.kind == Move::Kind::kRequest && move.effect == Move::Effect::kOpen;
  if (owed_ != 0 && !sets_up) return;
  stage_ = Stage::kDone;
  void_through_ = tsn;
  opened_.clear();
}

bool Reset::IsUndecided(ByteView payload) const {
  return is_awaited() && UeConnectionOf(protocol_, payload).role != UeConnection::Role::kNone;
}

bool Reset::Admits(Bytes& payload, uint16_t stream, uint64_t tsn) {
  const Move::Kind kind = Classify(protocol_, payload).kind;
  if (kind == Move::Kind::kResetAcknowledge) return tsn > last_acknowledgement_;
  if (tsn > void_through_) return true;
  // The peer's own Reset needs the program's answer, but may list old identifiers.
  if (kind == Move::Kind::kReset && stage_ != Stage::kIgnored) payload = ResetOfAll(protocol_);
  const UeConnection connection = UeConnectionOf(protocol_, payload);
  if (connection.role == UeConnection::Role::kNone) return true;
  return stage_ == Stage::kIgnored && AdmitsThoughIgnored(connection, stream);
}

bool Reset::AdmitsThoughIgnored(const UeConnection& connection, uint16_t stream) {
  const Bytes id(connection.nodes_id.begin(), connection.nodes_id.end());
  const auto place = std::ranges::lower_bound(opened_, id);
  const bool is_open = place != opened_.end() && *place == id;
  if (connection.role == UeConnection::Role::kOpens && !is_open) opened_.insert(place, id);
  if (connection.role == UeConnection::Role::kEnds && is_open) opened_.erase(place);
  if (is_open || connection.role == UeConnection::Role::kOpens) return true;
  if (connection.role == UeConnection::Role::kEnds) return false;
  if (connection.role == UeConnection::Role::kComplains) return false;  // It may be about a release of ours.
  if (std::optional<Bytes> release = ReleaseOf(protocol_, connection))
    due_.push_back({*std::move(release), PayloadProtocolOfRan(protocol_), stream});
  return false;
}

}  // namespace hitless::exec
