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

std::string NameOf(const Tcb& tcb) {
  return fmt::format("association {} ({}{} port {})", tcb.id.value, tcb.peer.name.empty() ? "" : tcb.peer.name + ", ",
                     tcb.addresses.list.front().ip.ToString(), tcb.identity.peer_port);
}

}  // namespace hitless::sctp
