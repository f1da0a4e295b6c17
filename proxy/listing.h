#pragma once

#include "base/event_log.h"
#include "mailbox/aside_item.h"
#include "proxy/source_ports.h"
#include "proxy/status.h"

namespace hitless::proxy {

mailbox::AsideItem ItemFor(const Caller& caller, std::string name, mailbox::AsideItem::Reason reason, int64_t time,
                           client::Message message);
std::string NameOf(const client::MessageName& name);
std::string NameOfSend(const client::SendFailed& failed);

// Messages that an end may not have had, on their way to the operator's list (`hitless mailbox`).
//
// To set a message aside is no part of a commit. So the commit that gives a message up puts it in the table, and it
// leaves the table once the pair has said that it is on the list. While that list is full, it stays.
class Listing {
 public:
  Listing(client::Core& core, Batch& batch, TableBudget& budget, Counters& counters, EventLog& log)
      : core_(core), batch_(batch), budget_(budget), counters_(counters), log_(log) {}

  void Load(mailbox::AsideItem item);
  bool has_room() const { return bytes_ < budget_.limit / 2; }
  void Add(mailbox::AsideItem item);
  // Call it while the batch is empty. Returns when it wants the next.
  Instant Step(Instant now, const std::string& pool);
  size_t size() const { return items_.size(); }

 private:
  void Ask();

  client::Core& core_;
  Batch& batch_;
  TableBudget& budget_;
  Counters& counters_;
  EventLog& log_;
  std::deque<mailbox::AsideItem> items_;
  size_t bytes_ = 0;
  size_t chosen_ = 0;          // So many of the first items are to be set aside next,
  client::Ticket commit_ = 0;  // once this commit, which has them, is accepted.
  uint64_t request_ = 0;
  Instant not_before_ = kLongAgo;
};

}  // namespace hitless::proxy
