#include "core/session.h"

// What a session does once its lineage is lost: whose copy of it to read, and what in there is news.
namespace hitless::client {
namespace {

// When a lineage ends, a node that is running soon shows its own copy, or that it has none by starting afresh.
constexpr Duration kWaitForOtherCopy = 250ms;

}  // namespace

void Session::Abandon() {
  ledger_.OnLost();
  if (std::exchange(abandoned_, true) || !introduced_) return;
  inbox_.PushOwn({Lost{}});
  ledger_.ReportAllFailed();
  const Backlog::Terms open = backlog_.Settle(last_request_);
  inbox_.NoteWrittenOff(open.ticket);
  written_off_commits_ = open.commits;
  attachment_.committed = {};  // A commit that was never written has gone with the backlog.
}

// No lineage may follow until the salvaged store is drained, so what the open commits consumed cannot wait for one.
void Session::AbandonForSalvage() {
  const bool was_current = !abandoned_;
  Abandon();
  if (was_current) inbox_.Commit(written_off_commits_);
}

Link* Session::BestCopy(std::span<Link> links) {
  const auto rank = [&](const Link& link) { return std::pair(Extent(link.role()), IsOn(link)); };
  Link* best = nullptr;
  for (Link& link : links) {
    if (!link.Offers(lineage_)) continue;
    history_.Hear(link.role());
    if (!best || rank(link) > rank(*best)) best = &link;
  }
  // What the best copy lacks may be in the other, which must then come first.
  for (Link& link : links) {
    const bool retired = link.Offers(lineage_) && link.role().standing == frame::Standing::kRetired;
    if (retired && history_.FacesHole(best->role()) && !history_.FacesHole(link.role())) best = &link;
  }
  return best;
}

bool Session::AwaitsOtherCopy(Instant now, std::span<const Link> links) {
  comparing_since_ = std::min(comparing_since_, now);
  return now - comparing_since_ < kWaitForOtherCopy && !AllHaveShown(now, links);
}

// Of the requests that have taken effect: our own, or those that we inherited.
RequestNumber Session::last_known_request() const {
  return std::max(accepted_, RequestNumber{first_request_.value - 1});
}

// Whether the copy shows work of another owner's that the application has not been told of. We may have had the
// lineage from a stale copy, or have been deposed and never told.
bool Session::WasOvertaken(const frame::Attached& attached, bool commits_are_news) const {
  if (!abandoned_ || role().epoch < owned_in_) return false;
  const RequestNumber last_of_others = attached.new_owner ? attached.last_request : attached.claimed_after;
  return commits_are_news || last_of_others > std::max(last_known_request(), recovered_);
}

void Session::Recover(const frame::Attached& attached) {
  last_request_ = last_known_request();  // In this copy, later numbers are the other owner's.
  recovered_ = attached.last_request;
  inbox_.Push({.what = Recovered{attached.checkpoint, Inherit()}, .late = true});
}

std::optional<Event> Session::ToEvent(DeliveryNumber number, const mailbox::Received& received, Worth worth) {
  if (!history_.Admits(number, worth, received.association)) return std::nullopt;
  return Event{.what = ToMessage(received.association, received.message), .maybe_seen = worth != Worth::kGenuine};
}

std::optional<Event> Session::ToEvent(const mailbox::Up& up, bool genuine) {
  // A journal that has forgotten the end of a dial's handshake makes the association a second time.
  if (!genuine || ledger_.IsReported(up.info.id)) return std::nullopt;
  ledger_.OnUp(up.info);
  return Event{ToUp(up.info)};
}

std::optional<Event> Session::ToEvent(const mailbox::SendFailed& failed, bool genuine) {
  const bool reported = abandoned_ && first_request_ <= failed.send.number && failed.send.number <= last_request_;
  // An earlier epoch's tail may hold commits that were never accepted. They count only if we go on from one of them.
  const bool unearthed = !genuine && role().epoch < owned_in_;
  if (reported || unearthed || !ledger_.OnSendFailed(failed, genuine || attachment_.adopted)) return std::nullopt;
  // A deposed primary can fail a send as never sent while its successor is sending it.
  const SendOutcome outcome = role().salvaged() ? SendOutcome::kUnknown : ToOutcome(failed.outcome);
  return Event{SendFailed{ToMessage(failed.association, failed.send.message), failed.send.context, outcome}};
}

std::optional<Event> Session::ToEvent(const mailbox::Down& down, bool genuine) {
  if (down.inbound_may_be_missing) history_.OnEndedWithHole(down.info.id);
  if (!ledger_.OnDown(down, genuine)) return std::nullopt;
  const bool salvaged = role().salvaged();
  // A deposed primary sees the peer acknowledge what its successor has sent, and blames the peer.
  const bool misjudged = salvaged && down.reason == sctp::CloseReason::kProtocolViolation;
  const CloseReason reason = misjudged ? CloseReason::kGatewayFailed : ToReason(down.reason);
  return Event{
      Down{down.info.id.value, reason, down.inbound_may_be_missing || salvaged, down.sends_may_be_missing || salvaged}};
}

}  // namespace hitless::client
