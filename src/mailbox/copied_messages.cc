#include "mailbox/copied_messages.h"

#include <fmt/core.h>

#include "base/overloaded.h"
#include "sctp/state/store.h"

namespace hitless::mailbox {

bool HasMessage(const Mailbox& mailbox, DeliveryNumber after, DeliveryNumber through) {
  if (after >= through) return false;
  bool finds_message = false;
  mailbox.Walk(after, std::min(through, mailbox.position().last), [&](DeliveryNumber, const Delivery& delivery) {
    delivery.Visit(Overloaded{[&](const Received&) { finds_message = true; }, [](const auto&) {}});
    return !finds_message;
  });
  return finds_message;
}

CopiedMessages::CopiedMessages(const Store& store, const sctp::Store& associations, EventLog& log, bool was_long_away)
    : store_(store), associations_(associations), log_(log) {
  const auto covers_held = [](const auto& named) { return named.second.position().doubt.covers_held; };
  if (!was_long_away && std::ranges::none_of(store.mailboxes(), covers_held)) return;
  MarkCopies();
  DoubtCopies();
}

void CopiedMessages::Step(bool is_followed, bool may_be_given_up) {
  const Standing unfollowed = may_be_given_up ? Standing::kCutOff : Standing::kAlone;
  const Standing before = std::exchange(standing_, is_followed ? Standing::kWithMate : unfollowed);
  if (standing_ == before) return;
  has_reported_ = false;
  if (before == Standing::kWithMate) MarkCopies();
  if (standing_ == Standing::kCutOff) DoubtCopies();
}

void CopiedMessages::MarkCopies() {
  for (const auto& [application, mailbox] : store_.mailboxes()) {
    Marks& marks = marks_[application];
    marks.last = mailbox.position().last;
    if (marks.doubted.empty()) marks.seen = marks.last;
  }
  for (size_t place = 0; associations_.held_bytes() > 0 && place < associations_.table().size(); ++place) {
    const sctp::Tcb& tcb = associations_.table().At(place);
    if (!tcb.held.empty()) marks_[tcb.application].copied[tcb.id] = tcb.held.chunks().rbegin()->first;
  }
}

void CopiedMessages::DoubtCopies() {
  for (auto& [application, marks] : marks_) {
    marks.offered = store_.PositionOf(application).offered;
    marks.doubted = marks.copied;
    marks.is_doubt_due = true;
  }
}

bool CopiedMessages::RecordDoubts(Recorder& recorder) {
  bool has_changed = false;
  for (auto& [application, marks] : marks_) {
    if (!marks.is_doubt_due && marks.copied.empty()) continue;
    const Mailbox* const mailbox = store_.Find(application);
    if (mailbox == nullptr) continue;
    const Position& position = mailbox->position();
    const DeliveryNumber after = std::exchange(marks.seen, position.last);
    DeliveryNumber last = marks.last;
    FollowHeld(*mailbox, after, marks.copied, last);
    // Otherwise one peer that completes a message so late would stop the whole application.
    if (standing_ != Standing::kCutOff) marks.last = last;

    Doubt doubt = position.doubt;
    if (std::exchange(marks.is_doubt_due, false)) doubt.through = std::max(doubt.through, marks.last);
    FollowHeld(*mailbox, after, marks.doubted, doubt.through);
    doubt.covers_held = !marks.doubted.empty();
    if (doubt == position.doubt) continue;
    recorder.Record(Offered{application, position.offered, doubt});
    has_changed = true;
  }
  return has_changed;
}

// Moves `last` to each new message that has one of those chunks, and forgets the associations that hold no more.
void CopiedMessages::FollowHeld(const Mailbox& mailbox, DeliveryNumber after, Held& held, DeliveryNumber& last) const {
  if (held.empty()) return;
  Held met;
  mailbox.Walk(after, mailbox.position().last, [&](DeliveryNumber number, const Delivery& delivery) {
    const auto found = held.find(delivery.association());
    if (found == held.end()) return true;
    met.insert(*found);
    delivery.Visit(Overloaded{[&](const Received& message) {
                                if (message.tsns.first <= found->second) last = std::max(last, number);
                              },
                              [](const auto&) {}});
    return true;
  });
  for (const auto& [id, through] : met) {
    const sctp::Tcb* const tcb = associations_.table().Find(id);
    if (tcb == nullptr || tcb->held.empty() || tcb->held.chunks().begin()->first > through) held.erase(id);
  }
}

// What an earlier instance was offered, and left unconsumed, comes flagged anyway. It must not hold up all the rest.
bool CopiedMessages::AreWithheld(const std::string& application, DeliveryNumber delivered) {
  if (standing_ != Standing::kCutOff) return false;
  const Marks& marks = marks_[application];
  const Mailbox& mailbox = *store_.Find(application);
  const DeliveryNumber after = std::max(delivered, std::min(marks.offered, mailbox.position().maybe_seen));
  const bool finds_message = HasMessage(mailbox, after, marks.last);
  if (finds_message && !std::exchange(has_reported_, true)) {
    log_.Write(Severity::kAlarm, "messages_withheld",
               fmt::format("Application '{}' may have had its next messages from the mate's spool. They wait until the "
                           "mate or the arbiter confirms this primary.",
                           application));
  }
  return finds_message;
}

}  // namespace hitless::mailbox
