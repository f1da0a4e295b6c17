#include "sctp/handshake/dialer.h"
#include "sctp/handshake/admission.h"

namespace hitless::sctp {
namespace {

// The answers to a burst of INITs must fit a socket's buffer, ours and the peer's.
constexpr size_t kVisitsPerRound = 32;
constexpr Duration kRound = 1ms;

}  // namespace

void Dialer::OnReconfigured() {
  first_unvisited_ = 0;
  open_.clear();
  redials_.clear();
  held_.clear();
}

void Dialer::OnReleased() {
  std::erase_if(held_, [&](size_t index) {
    const bool released = !context_.store.orders().Holds(context_.config.dials[index]);
    if (released) redials_.emplace(context_.now, index);
    return released;
  });
}

void Dialer::OnClosed(AssociationId id) {
  const auto [begin, end] = open_.equal_range(id);
  for (auto entry = begin; entry != end; ++entry) {
    redials_.emplace(context_.now + context_.config.dials[entry->second].redial_after, entry->second);
  }
  open_.erase(begin, end);
}

Instant Dialer::Flush() {
  const auto next_visit = [&] {
    if (first_unvisited_ < context_.config.dials.size()) return context_.now;
    return redials_.empty() ? kNever : redials_.begin()->first;
  };
  if (next_round_ <= context_.now && next_visit() <= context_.now) {
    next_round_ = context_.now + kRound;
    for (size_t visits = 0; visits < kVisitsPerRound && next_visit() <= context_.now; ++visits) {
      const bool first_time = first_unvisited_ < context_.config.dials.size();
      Visit(first_time ? first_unvisited_++ : redials_.extract(redials_.begin()).value().second);
    }
  }
  return std::max(next_round_, next_visit());
}

void Dialer::Visit(size_t index) {
  const Dial& dial = context_.config.dials[index];
  const TcbTable& table = context_.store.table();
  for (const IpAddress& address : dial.addresses) {
    const PeerEndpoint endpoint{address, dial.port, dial.local_port, dial.transport};
    const Tcb* const current = table.FindByEndpoint(endpoint);
    if (const Tcb* const tcb = current ? current : table.FindByFormerEndpoint(endpoint)) {
      open_.emplace(tcb->id, index);
      return;
    }
  }
  if (context_.store.orders().Holds(dial)) {
    held_.push_back(index);
  } else if (table.size() < context_.config.max_associations &&
             !context_.common.absent.Refuses(dial.application, dial.port) &&
             Admit(context_, dial.addresses, dial.port, dial.local_port) == Admission::kGranted) {
    open_.emplace(initiator_.Open(dial), index);
  } else {
    redials_.emplace(context_.now + dial.redial_after + kRound, index);
  }
}

}  // namespace hitless::sctp
