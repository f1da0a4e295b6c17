#include "core/session.h"

#include "base/overloaded.h"

namespace hitless::client {
namespace {

constexpr size_t kMaxBacklog = 32 * kMiB;
constexpr size_t kMinReceiveBuffer = 4 * kKiB;
// A node with an earlier epoch is usually a stale primary, which cannot answer. But it may have restarted from an old
// journal, and only our Attach can tell it so.
constexpr Duration kWaitForLatestEpoch = 2s;
// When a lineage ends, a node that is running soon shows its own copy, or that it has none by starting afresh.
constexpr Duration kWaitForOtherCopy = 250ms;

}  // namespace

Session::Session(Lineage lineage, Origin origin, const Options& options, Inbox& inbox)
    : lineage_(lineage),
      origin_(origin),
      options_(options),
      inbox_(inbox),
      introduced_(origin == Origin::kIncumbent),
      abandoned_(origin == Origin::kLatecomer),
      ledger_(inbox) {
  if (abandoned_) ledger_.OnLost();
}

void Session::Flush(Instant now, std::span<Link> links, mailbox::InstanceId instance) {
  cursor_.Follow(inbox_);
  for (const bool for_sends : {false, true}) {
    if (!IsFull(for_sends) && std::exchange(refused_[for_sends], false)) inbox_.NoteWritable(0);
  }
  Link* link = Choose(now, links);
  if (!link) return;
  if (!IsOn(*link)) {
    if (link->role().last_genuine) {
      const bool was_current = !abandoned_;
      Abandon();
      // No lineage may follow until this store is drained.
      if (was_current) inbox_.Commit(written_off_commits_);
      if (AwaitsOtherCopy(now, links)) return;
    }
    Leave(now);
    Attach(*link, instance);
  }
  if (!attached_) history_.Compare(now, links, owned_in_);
  // An owner that resumes does not wait for the answer, which would add a round trip to every takeover.
  if (!attached_ && is_candidate()) return;
  // A successor that found a checkpoint here would never learn of a loss that this instance has not yet heard of.
  const bool held = !abandoned_ && inbox_.has_own_waiting();
  if (!held) Append(link->output(), backlog_.TakeUnwritten());
  if (!held && cursor_.committed() > committed_there_) {
    committed_there_ = cursor_.committed();
    AppendRecord(link->output(), frame::Consumed{committed_there_});
  }
  if (const int64_t spare = SpareCredit(); spare > credit_ / 4 && spare > 0) {
    credit_ += spare;
    AppendRecord(link->output(), frame::Credit{static_cast<uint32_t>(spare)});
  }
}

Link* Session::Choose(Instant now, std::span<Link> links) {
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
  if (best && best->role().epoch < epoch_ && !abandoned_) {
    behind_since_ = std::min(behind_since_, now);
    return now - behind_since_ >= kWaitForLatestEpoch ? best : nullptr;
  }
  behind_since_ = kNever;
  if (best) epoch_ = best->role().epoch;
  return best;
}

bool Session::AwaitsOtherCopy(Instant now, std::span<const Link> links) {
  comparing_since_ = std::min(comparing_since_, now);
  return now - comparing_since_ < kWaitForOtherCopy && !AllHaveShown(now, links);
}

void Session::Attach(Link& link, mailbox::InstanceId instance) {
  link_ = &link;
  generation_ = link.generation();
  attached_ = false;
  comparing_since_ = kNever;
  adopted_ = false;
  inherited_.clear();
  committed_there_ = {};
  backlog_.Rewind();
  cursor_.MoveTo(history_.Open(link), inbox_.pushed());
  credit_ = 0;  // What the last attachment was given is void, and SpareCredit would count it.
  credit_ = std::max<int64_t>(SpareCredit(), 0);
  AppendRecord(link.output(), frame::Attach{.term = link.role().term,
                                            .instance = instance,
                                            .resuming = !is_candidate(),
                                            .received = cursor_.received(),
                                            .accepted = accepted_,
                                            .credit = static_cast<uint32_t>(credit_),
                                            .former = former_});
}

// Hanging up is the one sure way to end an attachment, or a candidacy, whose answers may be on their way.
void Session::Leave(Instant now) {
  if (link_ && IsOn(*link_)) link_->HangUp(now, 0s);
}

void Session::Abandon() {
  ledger_.OnLost();
  if (std::exchange(abandoned_, true) || !introduced_) return;
  inbox_.PushOwn({Lost{}});
  ledger_.ReportAllFailed();
  const Backlog::Terms open = backlog_.Settle(last_request_);
  inbox_.NoteWrittenOff(open.ticket);
  written_off_commits_ = open.commits;
  committed_there_ = {};  // A commit that was never written has gone with the backlog.
}

int64_t Session::SpareCredit() const {
  const size_t buffer = std::clamp(options_.receive_buffer, kMinReceiveBuffer, frame::kMaxCredit);
  return static_cast<int64_t>(buffer) - static_cast<int64_t>(cursor_.waiting_bytes()) - credit_;
}

// Until Attached names the present term, frames may still be from an earlier one: a Role overtakes the gate.
Session::Verdict Session::OnFrame(const frame::FromGateway& frame, size_t frame_size) {
  const uint32_t term = link_->role().term;
  Verdict verdict = Verdict::kFine;
  std::visit(Overloaded{[&](const frame::Inherited& inherited) {
                          if (inherited.term == term && is_candidate()) inherited_.push_back(inherited);
                        },
                        [&](const frame::Attached& attached) {
                          if (attached.term == term && !attached_) OnAttached(attached);
                        },
                        [&](const frame::Deposed& deposed) {
                          if (deposed.term == term) verdict = Verdict::kDeposed;
                        },
                        [&](const frame::Accepted& accepted) {
                          if (attached_) Accept(accepted.through);
                        },
                        [&](const frame::Confirmed& confirmed) {
                          if (attached_) ledger_.OnConfirmed(confirmed.association, confirmed.through);
                        },
                        [&]<typename Content>(const frame::Delivered<Content>& delivery) {
                          if (attached_) verdict = OnDelivery(delivery, frame_size);
                        },
                        [](const auto&) {}},
             frame);
  return verdict;
}

void Session::OnAttached(const frame::Attached& attached) {
  attached_ = true;
  maybe_seen_ = attached.maybe_seen;
  send_memory_ = attached.send_memory;
  history_.OnOwned();
  const bool commits_are_news = is_candidate() && history_.OnCommitted(attached.committed);
  if (is_candidate() && attached.committed > cursor_.received()) cursor_.MoveTo(attached.committed, inbox_.pushed());

  // We may have had the lineage from a stale copy, or have been deposed and never told.
  const RequestNumber last_known = std::max(accepted_, RequestNumber{first_request_.value - 1});
  const RequestNumber claimed_after = attached.new_owner ? attached.last_request : attached.claimed_after;
  const bool overtaken = introduced_ && abandoned_ && link_->role().epoch >= owned_in_ &&
                         (commits_are_news || claimed_after > std::max(last_known, recovered_));
  owned_in_ = std::max(owned_in_, link_->role().epoch);
  if (!std::exchange(introduced_, true)) Introduce(attached);
  if (overtaken) {
    last_request_ = last_known;
    recovered_ = attached.last_request;
    inbox_.Push({.what = Recovered{attached.checkpoint, Inherit()}, .late = true});
  }
  Accept(attached.last_request);
}

std::vector<Up> Session::Inherit() {
  joined_late_ = abandoned_ || link_->role().standing == frame::Standing::kRetired;
  adopted_ = true;
  std::vector<Up> associations;
  for (const frame::Inherited& inherited : std::exchange(inherited_, {})) {
    ledger_.OnInherited(inherited);
    if (!inherited.up_to_come) associations.push_back(ToUp(inherited.info));
  }
  return associations;
}

void Session::Introduce(const frame::Attached& attached) {
  last_request_ = attached.last_request;
  first_request_ = last_request_.next();
  checkpoint_ = attached.checkpoint;
  std::vector<Up> associations = Inherit();
  if (origin_ == Origin::kLatecomer) {
    inbox_.Push({.what = Recovered{checkpoint_, std::move(associations)}, .late = true});
  } else {
    const bool fresh = attached.last_request == RequestNumber{} && attached.committed == DeliveryNumber{};
    inbox_.Push({Resumed{checkpoint_, std::move(associations), fresh}});
  }
  if (origin_ == Origin::kSuccessor || link_->role().last_genuine) inbox_.Push({Lost{}});
}

void Session::Accept(RequestNumber through) {
  if (abandoned_) return;
  accepted_ = std::max(accepted_, through);
  const Backlog::Terms accepted = backlog_.Settle(through);
  inbox_.NoteAccepted(accepted.ticket);
  inbox_.Commit(accepted.commits);
}

template <typename Content>
Session::Verdict Session::OnDelivery(const frame::Delivered<Content>& delivery, size_t frame_size) {
  if (delivery.number != cursor_.received().next()) return Verdict::kNonsense;
  const Worth worth = history_.Weigh(delivery.number);
  std::optional<Event> event;
  if constexpr (std::is_same_v<Content, mailbox::Received>) {
    const auto& [association, message] = delivery.content;
    if (history_.Admits(delivery.number, worth, association))
      event = {ToMessage(association, message), worth != Worth::kGenuine};
  } else if (worth != Worth::kRepeated) {
    event = ToEvent(delivery.content, worth == Worth::kGenuine);
  }
  if (event) {
    // An earlier instance that outlived the lineage may have had this from another copy, or from its own library.
    event->maybe_seen = event->maybe_seen || delivery.number <= maybe_seen_ || joined_late_ || history_.rewound();
    event->late = abandoned_;
    inbox_.Push(std::move(*event));
  }
  cursor_.Advance(inbox_.pushed(), frame_size);
  credit_ -= static_cast<int64_t>(frame_size);
  return Verdict::kFine;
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
  const bool unearthed = !genuine && link_->role().epoch < owned_in_;
  if (reported || unearthed || !ledger_.OnSendFailed(failed, genuine || adopted_)) return std::nullopt;
  // A deposed primary can fail a send as never sent while its successor is sending it.
  const SendOutcome outcome = link_->role().last_genuine ? SendOutcome::kUnknown : ToOutcome(failed.outcome);
  return Event{SendFailed{ToMessage(failed.association, failed.send.message), failed.send.context, outcome}};
}

std::optional<Event> Session::ToEvent(const mailbox::Down& down, bool genuine) {
  if (down.inbound_may_be_missing) history_.OnEndedWithHole(down.info.id);
  if (!ledger_.OnDown(down, genuine)) return std::nullopt;
  const bool salvaged = link_->role().last_genuine.has_value();
  // A deposed primary sees the peer acknowledge what its successor has sent, and blames the peer.
  const bool misjudged = salvaged && down.reason == sctp::CloseReason::kProtocolViolation;
  const CloseReason reason = misjudged ? CloseReason::kGatewayFailed : ToReason(down.reason);
  return Event{
      Down{down.info.id.value, reason, down.inbound_may_be_missing || salvaged, down.sends_may_be_missing || salvaged}};
}

bool Session::IsFull(bool for_sends) const {
  return backlog_.size() >= kMaxBacklog || (for_sends && ledger_.queued() >= send_memory_);
}

Status Session::HasRoom(bool for_sends) {
  if (!IsFull(for_sends)) return Status::kOk;
  refused_[for_sends] = true;
  return Status::kQueueFull;
}

void Session::Send(Ticket ticket, const Outgoing& outgoing) {
  last_request_ = last_request_.next();
  const frame::Send send{last_request_, ToFrame(outgoing)};
  ledger_.OnSend(send.number, send.outgoing);
  backlog_.Add(send, {last_request_, ticket});
}

void Session::Commit(Ticket ticket, Place through, std::span<const Outgoing> sends,
                     std::optional<ByteView> checkpoint) {
  cursor_.Follow(inbox_);
  frame::Commit commit{.first = last_request_.next(), .through = cursor_.taken()};
  if (checkpoint) commit.checkpoint = checkpoint_ = Bytes(checkpoint->begin(), checkpoint->end());
  if (abandoned_) {
    // There is nowhere to record it. The checkpoint waits for the next lineage.
    for (const Outgoing& outgoing : sends) {
      const frame::Outgoing send = ToFrame(outgoing);
      inbox_.PushOwn({SendFailed{ToMessage(send.association, send.message), send.context, SendOutcome::kNeverSent}});
    }
    inbox_.Commit(through);
    inbox_.NoteWrittenOff(ticket);
    return;
  }
  commit.sends.reserve(sends.size());
  for (const Outgoing& outgoing : sends) {
    last_request_ = last_request_.next();
    ledger_.OnSend(last_request_, commit.sends.emplace_back(ToFrame(outgoing)));
  }
  last_request_ = last_request_.next();
  backlog_.Add(commit, {last_request_, ticket, through});
  committed_there_ = std::max(committed_there_, commit.through);
}

void Session::Close(Ticket ticket, AssociationId id, bool abort) {
  last_request_ = last_request_.next();
  ledger_.OnClosing(id);
  backlog_.Add(frame::Close{last_request_, id, abort}, {last_request_, ticket});
}

}  // namespace hitless::client
