#include "sctp/context/context.h"

#include <fmt/core.h>

namespace hitless::sctp {

void Context::Complain(std::string_view event, std::string_view what, const Route& route) {
  constexpr Duration kQuietTime = 1s;
  auto last = std::find_if(last_complaints.begin(), last_complaints.end(),
                           [&](const auto& complaint) { return complaint.first == event; });
  if (last == last_complaints.end()) last = last_complaints.emplace(last, event, kLongAgo);
  if (now - last->second < kQuietTime) return;
  last->second = now;
  const NamedPeer* const named = FindNamedPeer(config, route.remote);
  log.Write(Severity::kWarning, event,
            fmt::format("{}{} sent {}.", route.remote.ToString(), named ? " (" + named->name + ")" : "", what));
}

Outcome Context::Accuse(const Tcb& witness, std::string_view testimony) {
  bool& condemned = exclusive().condemned;
  std::optional<std::string>& accuser = exclusive().accuser;
  if (condemned) return std::nullopt;
  const std::string peer = witness.peer.ToString();
  condemned = accuser.value_or(peer) != peer || store.accounts().peers_with_associations() == 1;
  if (condemned) {
    log.Write(Severity::kAlarm, "wal_rolled_back",
              fmt::format("The peer of {} {}. The WAL was put back or cut short, so every association ends.",
                          NameOf(witness), testimony));
    return std::nullopt;
  }
  if (!std::exchange(accuser, peer)) {
    log.Write(Severity::kAlarm, "wal_disputed",
              fmt::format("The peer of {} {}. Either it is wrong, or the WAL was put back or cut short.",
                          NameOf(witness), testimony));
  }
  constexpr std::string_view kWhy = "the peer knows of more than the WAL holds";
  return Ending{CloseReason::kGatewayFailed, kWhy, Objection{wire::CauseCode::kProtocolViolation, AsBytes(kWhy)},
                /*state_in_doubt=*/true};
}

std::string NameOf(const Tcb& tcb) {
  return fmt::format("association {} ({}{} port {})", tcb.id.value, tcb.peer.name.empty() ? "" : tcb.peer.name + ", ",
                     tcb.addresses.list.front().ip.ToString(), tcb.identity.peer_port);
}

}  // namespace hitless::sctp
