#include "sctp/state/standing_orders.h"

#include <absl/algorithm/container.h>

namespace hitless::sctp {

PeerGroup Tuning::AppliedTo(PeerGroup group) const {
  // Shorter timers would let one application spend everyone's processor.
  static constexpr Duration kShortestTimer = 10ms;
  const auto set_timer = [](Duration& timer, uint32_t milliseconds, Duration longest) {
    if (milliseconds != 0) timer = std::clamp<Duration>(milliseconds * 1ms, kShortestTimer, longest);
  };
  const auto set_count = [](uint16_t& count, uint16_t wanted) { count = wanted != 0 ? wanted : count; };

  if (inbound_streams != 0) group.inbound_streams = std::min(inbound_streams, group.inbound());
  if (outbound_streams != 0) {
    group.inbound_streams = group.inbound();
    group.streams = std::min(outbound_streams, group.streams);
  }
  set_count(group.path_max_retransmissions, path_max_retransmissions);
  set_count(group.association_max_retransmissions, association_max_retransmissions);
  set_count(group.init_max_retransmissions, init_max_retransmissions);
  set_timer(group.rto_initial, rto_initial_ms, 10min);
  set_timer(group.rto_min, rto_min_ms, 10min);
  set_timer(group.rto_max, rto_max_ms, 10min);
  set_timer(group.heartbeat_interval, heartbeat_interval_ms, 24h);
  if (rto_min_ms == 0) group.rto_min = std::min(group.rto_min, group.rto_max);
  group.rto_max = std::max(group.rto_max, group.rto_min);
  group.rto_initial = std::clamp(group.rto_initial, group.rto_min, group.rto_max);
  return group;
}

bool Order::IsValid() const {
  if (kind <= Kind::kStopListening) return local_port != 0;
  return kind <= Kind::kReleaseDial && port != 0 && !addresses.empty() && addresses.size() <= kMaxAddresses &&
         (kind != Kind::kConnect || context != 0);
}

bool StandingOrders::Holds(const Dial& dial) const {
  return !holds.empty() && absl::c_any_of(dial.addresses, [&](const IpAddress& address) {
    return holds.contains({dial.application, address, dial.port});
  });
}

}  // namespace hitless::sctp
