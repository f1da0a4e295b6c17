#include "asp.h"

#include <algorithm>
#include <iostream>

namespace m3ua {
namespace {

// The checkpoint is the serial number, then each link's association, state and streams.
constexpr size_t kSerialSize = 8;
constexpr size_t kLinkSize = 8 + 1 + 2;

// Protocol Data begins with the two point codes, and its label ends with the link selection (3.3.1).
constexpr size_t kPointCodeSize = 4;
constexpr size_t kLabelSize = 12;
constexpr size_t kMaxProtocolData = 4096;
constexpr size_t kMaxMessage = 64 << 10;  // A heartbeat is returned whole, and many answers must fit one commit.

}  // namespace

Asp::Asp(uint32_t routing_context, std::span<const uint8_t> checkpoint) {
  Put(routing_context_, routing_context, 4);
  if (checkpoint.size() >= kSerialSize) served_ = Get(checkpoint, 0, kSerialSize);
  for (size_t at = kSerialSize; at + kLinkSize <= checkpoint.size(); at += kLinkSize) {
    links_[Get(checkpoint, at, 8)] = {static_cast<State>(checkpoint[at + 8]),
                                      static_cast<uint16_t>(Get(checkpoint, at + 9, 2))};
  }
}

Bytes Asp::Checkpoint() const {
  Bytes checkpoint;
  Put(checkpoint, served_, kSerialSize);
  for (const auto& [association, link] : links_) {
    Put(checkpoint, association, 8);
    Put(checkpoint, static_cast<uint8_t>(link.state), 1);
    Put(checkpoint, link.streams, 2);
  }
  return checkpoint;
}

bool Asp::OnUp(const hitless::client::Up& up) {
  if (kSerialSize + (links_.size() + 1) * kLinkSize > hitless::client::kMaxCheckpointSize) return false;
  links_[up.association].streams = up.outbound_streams;
  Enter(up.association, State::kDown);
  return true;
}

void Asp::OnMessage(const hitless::client::Message& received) {
  const Association association = received.association;
  if (received.payload.size() > kMaxMessage) return;
  const std::optional<Message> message = Message::Parse(received.payload);
  if (!message || !links_.contains(association)) return;
  switch (message->kind) {
    case Kind::kAspDownAck:
      return Enter(association, State::kDown);
    case Kind::kAspUpAck:
    case Kind::kAspInactiveAck:
      return Enter(association, State::kInactive);
    case Kind::kAspActiveAck:
      return Enter(association, State::kActive);
    case Kind::kHeartbeat:  // 3.5.6
      return Send(association, {Kind::kHeartbeatAck, message->parameters});
    case Kind::kData:
      return Serve(association, *message);
    case Kind::kError:
      std::cerr << "the signalling gateway reports an error\n";
      return;
    default:  // Notify, and the state of other destinations: nothing that this service depends on.
      return;
  }
}

// From either lower state it asks for the next (4.3.4.1, 4.3.4.3).
void Asp::Enter(Association association, State state) {
  constexpr const char* kNames[] = {"ASP-DOWN", "ASP-INACTIVE", "ASP-ACTIVE"};
  std::cout << kNames[static_cast<size_t>(state)] << std::endl;
  links_[association].state = state;
  if (state == State::kDown) Send(association, {Kind::kAspUp});
  if (state == State::kInactive) Send(association, {Kind::kAspActive, {{Tag::kRoutingContext, routing_context_}}});
}

void Asp::Serve(Association association, Message data) {
  const Link& link = links_[association];
  Bytes& unit = data.parameters[Tag::kProtocolData];
  // DATA has a stream of its own, so it may overtake the acknowledgement that makes us active.
  if (link.state == State::kDown || unit.size() < kLabelSize || unit.size() > kMaxProtocolData) return;
  std::swap_ranges(unit.begin(), unit.begin() + kPointCodeSize, unit.begin() + kPointCodeSize);
  Put(unit, ++served_, kSerialSize);
  // Stream 0 is for management, and messages with one link selection must stay in order (1.4.7).
  const auto stream = static_cast<uint16_t>(link.streams > 1 ? 1 + unit[kLabelSize - 1] % (link.streams - 1) : 0);
  Send(association, {Kind::kData, {{Tag::kRoutingContext, routing_context_}, {Tag::kProtocolData, unit}}}, stream);
}

void Asp::Send(Association association, const Message& message, uint16_t stream) {
  output_.push_back({association, message.Encode(), stream, kPayloadProtocol});
}

size_t Asp::active_links() const {
  return std::count_if(links_.begin(), links_.end(),
                       [](const auto& link) { return link.second.state == State::kActive; });
}

}  // namespace m3ua
