#include "support/lossy_network.h"

namespace hitless::sctp::testing {

LossyNetwork::LossyNetwork(uint64_t seed, uint16_t associations) : generator_(seed) {
  const PeerGroup group{
      .association_max_retransmissions = 30, .streams = 4, .receive_window = 64 * kKiB, .send_buffer = 256 * kKiB};
  Config listening = ListeningConfig();
  listening.listeners[0].group = group;
  Config dialling{.addresses = {{{kPeer}, {kPeerSecond}}}};
  for (uint16_t port = 1; port <= associations; ++port) {
    dialling.dials.push_back(
        {.addresses = {kSideA}, .port = kServicePort, .local_port = port, .redial_after = 20ms, .group = group});
  }
  ends = {std::make_unique<Gateway>(listening, generator_()), std::make_unique<Gateway>(dialling, generator_())};
}

void LossyNetwork::Step() {
  ++step_;
  while (!in_transit_.empty() && in_transit_.begin()->first <= step_) {
    auto [to, packet] = in_transit_.extract(in_transit_.begin()).mapped();
    std::swap(packet.route.local, packet.route.remote);
    to->Receive(packet.route, packet.bytes);
  }
  for (const size_t from : {0, 1}) {
    ends[from]->Advance(1ms);
    for (const SentPacket& packet : std::exchange(ends[from]->sent, {})) {
      const size_t copies = Draw(100) < loss_percent ? 0 : Draw(100) < loss_percent ? 2 : 1;
      for (size_t copy = 0; copy < copies; ++copy) {
        const size_t detour = Draw(100) < loss_percent ? Draw(30) : 0;
        in_transit_.emplace(step_ + 1 + detour, std::pair(ends[1 - from].get(), packet));
      }
    }
  }
}

void LossyNetwork::SendSomething(Gateway& from, AssociationId id, size_t largest) {
  const auto sending = from.store().SendingOf(id);
  if (!sending || !sending->open || sending->queued >= sending->buffer) return;
  std::vector<Message>& record = accepted[&from == ends[0].get() ? 0 : 1];
  const size_t size = 1 + Draw(Draw(20) == 0 ? largest : 300);
  const Message message{.payload = Payload::Build(size,
                                                  [&](std::span<uint8_t> bytes) {
                                                    for (size_t i = 0; i < size; ++i)
                                                      bytes[i] = static_cast<uint8_t>(record.size() + i + i / 251);
                                                  }),
                        .payload_protocol = static_cast<uint32_t>(record.size()),
                        .stream = static_cast<uint16_t>(Draw(4)),
                        .unordered = Draw(10) == 0};
  record.push_back(message);
  from.Send(id, message);
}

}  // namespace hitless::sctp::testing
