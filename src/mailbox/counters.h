#pragma once

#include <cstdint>

namespace hitless::mailbox {

struct Counters {
  uint64_t deliveries = 0;
  uint64_t sends = 0;
  uint64_t sends_returned = 0;
  uint64_t commits = 0;
  uint64_t repeated_requests = 0;
  uint64_t attachments = 0;
  uint64_t owner_changes = 0;
  uint64_t refusals = 0;

  static void Each(auto& self, auto&& visit) {
    visit("deliveries", "Messages and notices offered to applications", self.deliveries);
    visit("sends", "Sends accepted from applications", self.sends);
    visit("sends_returned", "Accepted sends that no association could take", self.sends_returned);
    visit("commits", "Commits by applications", self.commits);
    visit("repeated_requests", "Requests that came again after a takeover and were skipped", self.repeated_requests);
    visit("attachments", "Times that an application attached or resumed", self.attachments);
    visit("owner_changes", "Times that another instance took over a mailbox", self.owner_changes);
    visit("refusals", "Connections refused for breaking the application protocol", self.refusals);
  }
};

}  // namespace hitless::mailbox
