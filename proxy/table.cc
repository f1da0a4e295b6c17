#include "proxy/table.h"

#include "proxy/bridge.h"

namespace hitless::proxy {

std::vector<mailbox::AsideItem> MessagesIn(const client::Entries& table, uint64_t lineage) {
  using Reason = mailbox::AsideItem::Reason;
  std::map<uint16_t, Caller> callers;
  ForEach<SourcePorts::Entry>(table, Kind::kSourcePort, std::mem_fn(&SourcePorts::Entry::port),
                              [&](SourcePorts::Entry entry) { callers[entry.port] = std::move(entry.caller); });
  std::map<Association, Bridge::Heading> bridges;
  ForEach<Bridge::Heading>(table, Kind::kBridge, std::mem_fn(&Bridge::Heading::peer),
                           [&](Bridge::Heading heading) { bridges[heading.peer] = std::move(heading); });

  std::vector<mailbox::AsideItem> items;
  const auto add = [&](Association peer, std::string name, Reason reason, client::Message message) {
    items.push_back(ItemFor(callers[bridges[peer].source_port], std::move(name), reason, 0, std::move(message)));
  };
  ForEach<Owed::Item>(table, Kind::kOwed, std::mem_fn(&Owed::Item::name), [&](Owed::Item item) {
    std::string name = mailbox::NameOfMessage(lineage, bridges[item.peer].tags, item.message.name.tsn);
    add(item.peer, std::move(name), item.times == 0 ? Reason::kUnread : Reason::kUnanswered, std::move(item.message));
  });
  std::ranges::sort(items, {}, &mailbox::AsideItem::name);
  ForEach<Parked::Item>(table, Kind::kParked, std::mem_fn(&Parked::Item::name), [&](Parked::Item item) {
    std::string name = NameOf(item.message.name);
    add(item.peer, std::move(name), Reason::kUnsent, std::move(item.message));
  });
  ForEach<mailbox::AsideItem>(table, Kind::kListed, std::mem_fn(&mailbox::AsideItem::name),
                              [&](mailbox::AsideItem item) { items.push_back(std::move(item)); });
  return items;
}

}  // namespace hitless::proxy
