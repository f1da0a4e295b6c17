#include "health/confirmations.h"

#include "base/promise.h"
#include "sctp/prober.h"
#include "sctp/types/addresses.h"

namespace hitless::health {

void Confirmations::Step(const sctp::Store& store, bool all_miss_a_machine) {
  constexpr size_t kAtOnce = 1024;
  const auto misses_peers = [&](Side side) { return context_.verdict.Fails(side, pair::Check::kSomePeers); };
  if (all_miss_a_machine || std::ranges::any_of(kSides, misses_peers)) {
    if (std::exchange(done_, false)) {
      all_missed_ = false;
      missed_since_ = context_.watch.awake() - 1s;  // The verdict follows the rounds that it rests on.
    }
    all_missed_ |= all_miss_a_machine;
    reachable_since_ = context_.watch.awake();
    first_since_ = store.next_id();
    walked_ = {};
    return;
  }
  done_ |= context_.watch.AwakeSince(reachable_since_) >= kPromisedStall;
  for (size_t visits = 0; !done_ && visits < kAtOnce; ++visits) {
    const sctp::Tcb* const tcb = store.table().After(walked_);
    done_ = !tcb || tcb->id >= first_since_;
    if (done_ || IsAwaited(*tcb)) return;
    walked_ = tcb->id;
  }
}

bool Confirmations::IsAwaited(const sctp::Tcb& tcb) const {
  const auto is_unconfirmed = [&](const IpAddress& address) {
    const std::optional<Side> side = sctp::SideOf(context_.config.sctp, address);
    return side && !tcb.steering.HasReached(*side);
  };
  if (sctp::IsOurs(context_.config.sctp, sctp::NameOfPeer(tcb))) return false;
  return tcb.is_up() && std::ranges::any_of(tcb.local_addresses, is_unconfirmed) &&
         (all_missed_ || context_.PeerOf(tcb).blamed_at >= missed_since_);
}

}  // namespace hitless::health
