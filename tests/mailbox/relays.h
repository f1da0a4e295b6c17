#pragma once

#include <map>

#include "site.h"

namespace hitless::mailbox::testing {

using Copy = std::map<std::pair<client::Association, std::string>, std::string>;

inline void ApplyTo(Copy& copy, const client::Entries& entries) {
  for (const client::Entry& entry : entries) {
    const Copy::key_type name(entry.association, Text(entry.key));
    copy.erase(name);
    if (entry.value) copy[name] = Text(*entry.value);
  }
}

inline client::Entries Put(AssociationId id, std::string_view key, std::string_view value) {
  client::Entries changes;
  changes.Put(id.value, AsBytes(key), AsBytes(value));
  return changes;
}

inline client::Entries Delete(AssociationId id, std::string_view key) {
  client::Entries changes;
  changes.Delete(id.value, AsBytes(key));
  return changes;
}

// An instance that keeps its own copy of the table, as an application does.
struct Keeper {
  Lines Receive() {
    Lines lines;
    for (client::Event& event : application->Take()) {
      if (auto* resumed = std::get_if<client::Resumed>(&event.what)) {
        resumed->table.Compact();
        copy.clear();
        ApplyTo(copy, resumed->table);
        EXPECT_EQ(std::ranges::distance(resumed->table), copy.size()) << "each entry comes once";
      }
      if (const auto* changed = event.As<client::TableChanged>()) ApplyTo(copy, changed->changes);
      lines.push_back(Line(event).substr(0, 100));
    }
    return lines;
  }
  client::Result Commit(const client::Entries& changes, std::vector<client::Outgoing> sends = {}) {
    client::Result result = application->core.Commit(sends, std::nullopt, changes.packed());
    if (result) ApplyTo(copy, changes);
    return result;
  }
  client::Status Relay(AssociationId id, std::string_view text) {
    return Commit({}, {{id.value, AsBytes(text)}}).status;
  }

  Application* application = nullptr;
  Copy copy;
};

// Two workers, with an association each.
class Relays : public Site {
 protected:
  Relays() {
    first.application = &StartOwner({.worker = true});
    second.application = &Start({.worker = true});
    Run(50ms);
    firsts = a().replica->Open();
    seconds = a().replica->Open();
    if (firsts.value % 2 != 0) std::swap(firsts, seconds);
    Settle();
  }

  void Settle(Duration duration = 100ms) {
    for (const Instant end = now + duration; now < end; Run(5ms)) {
      for (Keeper* const keeper : {&first, &second}) {
        if (keeper->application != nullptr && !keeper->Receive().empty()) std::ignore = keeper->Commit({});
      }
    }
  }
  static const Table& TableOf(Gateway& gateway) { return *gateway.replica->mailboxes.FindTable("app"); }

  Keeper first;
  Keeper second;
  AssociationId firsts;
  AssociationId seconds;
};

}  // namespace hitless::mailbox::testing
