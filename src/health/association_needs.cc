#include "health/association_needs.h"

#include <absl/algorithm/container.h>

#include "sctp/types/addresses.h"

namespace hitless::health {

void AssociationNeeds::Step(const sctp::TcbTable& table) {
  constexpr Duration kPause = 4ms;
  constexpr size_t kAtOnce = 32;
  if (context_.watch.AwakeSince(stepped_at_) < kPause) return;
  stepped_at_ = context_.watch.awake();

  const sctp::Config& config = context_.config.sctp;
  const auto is_ours = [&](const IpAddress& address) { return sctp::SideOf(config, address) == config.side; };
  const auto is_unknown = [&](const IpAddress& address) { return !sctp::SideOf(config, address); };
  for (const size_t end = std::min(table.size(), next_place_ + kAtOnce); next_place_ < end; ++next_place_) {
    const sctp::Tcb& tcb = table.At(next_place_);
    this_pass_.bare_ip |= tcb.identity.transport == sctp::Transport::kIp;
    this_pass_.unknown_address |=
        std::ranges::none_of(tcb.local_addresses, is_ours) && std::ranges::any_of(tcb.local_addresses, is_unknown);
    for (const IpAddress& address : tcb.local_addresses) {
      if (is_unknown(address))
        this_pass_.unknown_addresses |= uint64_t{1} << absl::c_accumulate(address.octets, 0) % 64;
    }
  }
  if (next_place_ < table.size()) return;
  next_place_ = 0;
  last_pass_ = std::exchange(this_pass_, {});
}

}  // namespace hitless::health
