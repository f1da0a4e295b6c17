#include "c/events.h"

namespace hitless::client {
namespace {

template <hitless_event_type kType, typename T>
constexpr bool kIs = std::is_same_v<std::variant_alternative_t<kType, decltype(Event::what)>, T>;

static_assert(kIs<HITLESS_MESSAGE, Message> && kIs<HITLESS_UP, Up> && kIs<HITLESS_DOWN, Down> &&
              kIs<HITLESS_SEND_FAILED, SendFailed> && kIs<HITLESS_RESUMED, Resumed> && kIs<HITLESS_DEPOSED, Deposed> &&
              kIs<HITLESS_LOST, Lost> && kIs<HITLESS_SPOOLED, Spooled> && kIs<HITLESS_ACCEPTED, Accepted> &&
              kIs<HITLESS_WRITABLE, Writable> && kIs<HITLESS_REFUSED, Refused> && kIs<HITLESS_ANSWERED, Answered> &&
              kIs<HITLESS_PATH_CHANGED, PathChanged> && kIs<HITLESS_REACHABILITY, Reachability> &&
              kIs<HITLESS_WAL_RESUMED, WalResumed> && kIs<HITLESS_TABLE_CHANGED, TableChanged> &&
              kIs<HITLESS_SPOOL_WAITS, SpoolWaits>);
static_assert(static_cast<int>(CloseReason::kOperatorAborted) == HITLESS_OPERATOR_ABORTED);

void Flag(hitless_event& flat, bool condition, uint32_t flag) { flat.flags |= condition ? flag : 0; }

void Carry(hitless_event& flat, const Message& message, uint64_t context) {
  flat.association = message.association;
  flat.message = {message.association,      context,        message.payload.data(), message.payload.size(),
                  message.payload_protocol, message.stream, message.unordered};
  flat.name = {message.name.lineage, message.name.local_tag, message.name.peer_tag, message.name.tsn};
}

void Carry(hitless_event& flat, const std::vector<uint8_t>& checkpoint) {
  flat.checkpoint = checkpoint.data();
  flat.checkpoint_size = checkpoint.size();
}

void Carry(hitless_event& flat, const Entries& entries) {
  flat.entries = {entries.packed().data(), entries.packed().size()};
}

void Fill(hitless_event& flat, const TableChanged& table) { Carry(flat, table.changes); }
void Fill(hitless_event& flat, const Message& message) { Carry(flat, message, 0); }
void Fill(hitless_event& flat, const Accepted& accepted) {
  flat.ticket = accepted.ticket;
  flat.first_ticket = accepted.first;
}
void Fill(hitless_event& flat, const Writable& writable) { flat.association = writable.association; }
void Fill(hitless_event& flat, const Up& up) { flat.association = up.association; }
void Fill(hitless_event&, const Deposed&) {}
void Fill(hitless_event&, const Lost&) {}

void Fill(hitless_event& flat, const Down& down) {
  flat.association = down.association;
  flat.reason = static_cast<hitless_close_reason>(down.reason);
  Flag(flat, down.inbound_may_be_missing, HITLESS_INBOUND_MAY_BE_MISSING);
  Flag(flat, down.sends_may_be_missing, HITLESS_SENDS_MAY_BE_MISSING);
  Flag(flat, down.unconfirmed, HITLESS_UNCONFIRMED);
  flat.abort_cause = down.abort_cause;
  flat.abort_information = down.abort_information.data();
  flat.abort_information_size = down.abort_information.size();
}

void Fill(hitless_event& flat, const PathChanged& path) {
  flat.association = path.association;
  flat.peer_address = path.peer_address.c_str();
  Flag(flat, path.up, HITLESS_PATH_UP);
}

void Fill(hitless_event& flat, const SendFailed& failed) {
  Carry(flat, failed.message, failed.context);
  flat.send_name = failed.name;
  Flag(flat, failed.outcome == SendOutcome::kNeverSent, HITLESS_NEVER_SENT);
}

void Fill(hitless_event& flat, const Resumed& resumed) {
  Carry(flat, resumed.checkpoint);
  Carry(flat, resumed.table);
  Flag(flat, resumed.fresh, HITLESS_FRESH);
  flat.generation = resumed.generation;
  flat.workers = resumed.workers;
  flat.worker = resumed.worker;
}

void Fill(hitless_event& flat, const Refused& refused) {
  flat.endpoint = refused.endpoint.c_str();
  flat.refusal = refused.reason.c_str();
}

void Fill(hitless_event& flat, const Reachability& reachability) {
  flat.refusal = reachability.reason.c_str();
  Flag(flat, reachability.reachable, HITLESS_REACHABLE);
}

void Fill(hitless_event& flat, const SpoolWaits& waits) { flat.refusal = waits.reason.c_str(); }

void Fill(hitless_event& flat, const WalResumed& resumed) { flat.generation = resumed.number; }

void Fill(hitless_event& flat, const Answered& answered) {
  flat.answer = static_cast<hitless_answer>(answered.answer);
  flat.contexts = &answered.context;
}

void Fill(hitless_event& flat, const Spooled& spooled) {
  Carry(flat, spooled.checkpoint);
  flat.name.lineage = spooled.lineage;
  flat.spooled_messages = spooled.messages;
  flat.spooled_sends = spooled.sends;
  Flag(flat, spooled.exact, HITLESS_EXACT);
  Flag(flat, spooled.late, HITLESS_LATE);
  Flag(flat, spooled.damaged, HITLESS_DAMAGED);
}

std::string Joined(const std::vector<std::string>& addresses) {
  std::string joined;
  for (const std::string& address : addresses) joined += (joined.empty() ? "" : " ") + address;
  return joined;
}

}  // namespace

void FlatEvents::List(hitless_event& flat, std::span<const Up> associations) {
  std::vector<hitless_association>& list = lists_.emplace_back();
  std::vector<uint64_t>& contexts = contexts_.emplace_back();
  std::vector<const char*>& local_addresses = address_lists_.emplace_back();
  std::vector<const char*>& unreachable_addresses = address_lists_.emplace_back();
  std::vector<hitless_progress>& progress = progress_.emplace_back();
  for (const Up& up : associations) {
    progress.push_back({up.association, 0, up.checkpoint.data(), up.checkpoint.size()});
    contexts.push_back(up.context);
    local_addresses.push_back(addresses_.emplace_back(Joined(up.local_addresses)).c_str());
    unreachable_addresses.push_back(addresses_.emplace_back(Joined(up.unreachable_addresses)).c_str());
    const std::string& addresses = addresses_.emplace_back(Joined(up.peer_addresses));
    list.push_back({up.association, up.restart_of, addresses.c_str(), up.peer_port, up.local_port, up.inbound_streams,
                    up.outbound_streams});
  }
  flat.associations = list.data();
  flat.contexts = contexts.data();
  flat.local_addresses = local_addresses.data();
  flat.unreachable_addresses = unreachable_addresses.data();
  flat.progress = progress.data();
  flat.association_count = list.size();
}

void FlatEvents::Assign(const std::vector<Event>& events) {
  events_.clear();
  lists_.clear();
  contexts_.clear();
  address_lists_.clear();
  progress_.clear();
  addresses_.clear();
  for (const Event& event : events) {
    hitless_event& flat = events_.emplace_back();
    flat.type = static_cast<hitless_event_type>(event.what.index());
    flat.sequence = event.sequence;
    Flag(flat, event.maybe_seen, HITLESS_MAYBE_SEEN);
    std::visit([&](const auto& what) { Fill(flat, what); }, event.what);
    if (const auto* up = event.As<Up>()) List(flat, {up, 1});
    if (const auto* resumed = event.As<Resumed>()) List(flat, resumed->associations);
  }
}

}  // namespace hitless::client
