#include "mailbox/inspection.h"

#include "sctp/engine.h"

namespace hitless::mailbox {

frame::Inspected Inspect(const Service& service, std::string_view application, const frame::Inspect& question) {
  const AssociationId id = question.association;
  const sctp::Tcb* const tcb = service.associations.table().Find(id);
  if (!tcb || !tcb->is_up() || tcb->application != application) return {id};
  const sctp::AssociationStatus status = service.engine.Describe({id.value - 1}, 1).at(0);
  frame::Inspected answer{.association = id,
                          .peer_window = status.peer_window,
                          .unacknowledged_chunks = static_cast<uint32_t>(status.outstanding_chunks),
                          .queued_bytes = status.queued_bytes,
                          .unread_bytes = status.unread_bytes,
                          .fragment_size = static_cast<uint32_t>(tcb->max_fragment_size()),
                          .opening_window = tcb->peer_window};
  for (const sctp::PeerAddress& address : tcb->addresses.list) {
    // Several of our addresses may lead there.
    const auto rank = [&](const sctp::PathStatus& path) {
      return std::tuple(path.address != address.ip, !path.in_use, path.state);
    };
    const auto best = std::ranges::min_element(status.paths, {}, rank);
    const bool has_path = best != status.paths.end() && best->address == address.ip;
    const sctp::PathStatus path = has_path ? *best : sctp::PathStatus{};
    answer.paths.push_back({address.ip, path.primary, address.confirmed, !address.unreachable, path.round_trip,
                            path.rto, static_cast<uint32_t>(path.congestion_window), tcb->group.path_mtu});
  }
  return answer;
}

}  // namespace hitless::mailbox
