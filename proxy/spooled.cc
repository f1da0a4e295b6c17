#include "proxy/spooled.h"

#include "mailbox/spool_releases.h"
#include "proxy/bridge.h"
#include "proxy/table.h"

namespace hitless::proxy {
namespace {

client::Message ContentsOf(const sctp::Message& message) {
  client::Message contents{
      .stream = message.stream, .payload_protocol = message.payload_protocol, .unordered = message.unordered};
  Append(contents.payload, message.payload.Flat().view());
  return contents;
}

}  // namespace

Spooled::Spooled(const client::Entries& table, Source source) : source_(source) {
  ForEach<SourcePorts::Entry>(table, Kind::kSourcePort, std::mem_fn(&SourcePorts::Entry::port),
                              [&](SourcePorts::Entry entry) { callers_[entry.port] = std::move(entry.caller); });
  const auto peer_of = [](const Bridge::Heading& bridge) { return bridge.peer.id; };
  ForEach<Bridge::Heading>(table, Kind::kBridge, peer_of, [&](const Bridge::Heading& bridge) {
    const auto known = callers_.find(bridge.source_port);  // Only that entry has the caller's origin.
    Link link{known != callers_.end() ? known->second : bridge.caller, bridge.peer.id, bridge.tags};
    legs_[bridge.peer.id] = link;
    link.is_to_backend = true;
    if (bridge.backend.id != 0) legs_[bridge.backend.id] = std::move(link);
  });
  if (!source.is_superseded) LoadMessages(table);
}

void Spooled::LoadMessages(const client::Entries& table) {
  ForEach<mailbox::AsideItem>(table, Kind::kListed, std::mem_fn(&mailbox::AsideItem::name),
                              [&](mailbox::AsideItem item) {
                                messages_.push_back({{0, std::move(item)}});
                              });
  ForEach<Owed::Item>(table, Kind::kOwed, std::mem_fn(&Owed::Item::name), [&](Owed::Item owed) {
    const Link& link = legs_[owed.peer];
    const uint64_t tsn = owed.message.name.tsn;
    Add(link, Stage::kPassedOn, tsn, mailbox::NameOfMessage(source_.lineage, link.tags, tsn),
        owed.times == 0 ? Reason::kUnread : Reason::kUnanswered, std::move(owed.message));
  });
  std::map<std::pair<Association, uint64_t>, client::Message> parked;
  ForEach<Parked::Item>(table, Kind::kParked, std::mem_fn(&Parked::Item::name), [&](Parked::Item item) {
    parked[{item.peer, item.name().number}] = std::move(item.message);
  });
  for (auto& [place, message] : parked) {
    std::string name = NameOf(message.name);
    Add(legs_[place.first], Stage::kParked, 0, std::move(name), Reason::kUnsent, std::move(message));
  }
}

// A leg that the pool has dialled, and that no bridge has, is nobody's.
std::optional<Spooled::Link> Spooled::LinkOf(const sctp::AssociationInfo& association) const {
  if (const auto leg = legs_.find(association.id.value); leg != legs_.end()) return leg->second;
  if (!source_.is_pools) return std::nullopt;
  if (association.context != 0) return Link{.is_to_backend = true};
  return Link{{association.peer_addresses, association.peer_port, association.local_port}, association.id.value};
}

bool Spooled::Take(const sctp::AssociationInfo& association, const mailbox::SpooledMessage& spooled) {
  const std::optional<Link> link = LinkOf(association);
  if (!link) return false;
  if (link->is_to_backend && association.local_port >= PoolSettings::kFirstCheckPort) return true;
  Add(*link, Stage::kWaiting, 0, mailbox::NameOfMessage(source_.lineage, association.tags(), spooled.tsns.first.value),
      link->is_to_backend ? Reason::kUnsent : Reason::kStateLost, ContentsOf(spooled.message));
  return true;
}

bool Spooled::Take(const sctp::AssociationInfo& association, const sctp::Send& send) {
  std::optional<Link> link = LinkOf(association);
  if (!link) return false;
  const bool has_label = send.context != 0 && send.context != mailbox::kFedBackContext;
  const auto label = std::bit_cast<Label>(send.context);
  if (has_label && label.tsn == 0) return true;  // The proxy has written it.
  if (has_label && link->caller.addresses.empty()) {
    const auto known = callers_.find(label.source_port);
    link = Link{.caller = known != callers_.end() ? known->second : Caller{}, .is_to_backend = label.is_to_peer == 0};
  }
  const uint64_t tsn = has_label && link->is_to_backend && link->tags != 0 ? label.tsn : 0;
  Add(*link, Stage::kPassedOn, tsn,
      tsn != 0 ? mailbox::NameOfMessage(source_.lineage, link->tags, tsn)
               : fmt::format("unsent-{:016x}", mailbox::DigestOfSend(association.id, send).value),
      link->is_to_backend ? Reason::kInDoubt : Reason::kUnsent, ContentsOf(send.message));
  return true;
}

void Spooled::Add(const Link& link, Stage stage, uint64_t tsn, std::string name, Reason reason,
                  client::Message message) {
  messages_.push_back({{link.peer, ItemFor(link.caller, std::move(name), reason, 0, std::move(message))}, stage, tsn});
}

// An open request is in the table, and may still be in its leg's queue too.
std::vector<Spooled::Message> Spooled::InOrder() && {
  std::ranges::stable_sort(messages_, {},
                           [](const Placed& each) { return std::tuple(each.message.peer, each.stage, each.tsn); });
  std::set<std::string> names;
  std::vector<Message> all;
  for (Placed& each : messages_) {
    if (names.insert(each.message.item.name).second) all.push_back(std::move(each.message));
  }
  return all;
}

}  // namespace hitless::proxy
