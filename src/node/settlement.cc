#include "node/settlement.h"

namespace hitless::node {

// What a primary has inherited is no work of its own, and no successor can part from it there.
Settlement::Settlement(Log& log) : log_(log) {
  for (const auto& [application, mailbox] : log_.replica().mailboxes.mailboxes()) {
    const mailbox::Position& position = mailbox.position();
    if (position.settled.through < position.last) unsettled_[application].push_back({{}, position.last});
  }
}

void Settlement::EndTurn(replication::LogIndex committed, bool mirrored) {
  if (std::exchange(mirrored_, mirrored) != mirrored || log_.turn_has_facts()) Note(committed);
}

void Settlement::Note(replication::LogIndex committed) {
  for (const auto& [application, mailbox] : log_.replica().mailboxes.mailboxes()) {
    const mailbox::Position& position = mailbox.position();
    mailbox::Settled settled{position.settled.through, mirrored_.value_or(position.settled.mirrored)};
    if (settled.through < position.last) {
      std::deque<Mark>& marks = unsettled_[application];
      if (marks.empty() || marks.back().last < position.last) marks.push_back({log_.latest(), position.last});
      for (; !marks.empty() && marks.front().index <= committed; marks.pop_front()) {
        settled.through = marks.front().last;
      }
    }
    if (settled != position.settled) log_.Record(mailbox::Offered{application, position.offered, settled});
  }
}

}  // namespace hitless::node
