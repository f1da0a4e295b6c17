#include "core/core.h"

#include "sctp/config.h"

namespace hitless::client {
namespace {

using frame::Standing;

static_assert(kMaxMessageSize == sctp::kMaxMessageSize);

constexpr size_t kLineagesRemembered = 16;
// Time for a node that serves to be heard, before we settle for one that has retired.
constexpr Duration kWaitForServingNode = 250ms;
constexpr Duration kDeadlockPatience = 5s;
// Before we vouch for a commit that no node has accepted: as long as a node waits for a silent mate, by default.
constexpr Duration kStrandedPatience = 15s;

bool HasValidSize(const Outgoing& message) {
  return !message.payload.empty() && message.payload.size() <= kMaxMessageSize;
}

mailbox::InstanceId DrawInstance(Random& random) { return {random.Next() | 1}; }

}  // namespace

Core::Core(Options options, Transport& transport, Random& random)
    : options_(std::move(options)),
      random_(random),
      instance_(DrawInstance(random)),
      inbox_(options_.report_acceptance) {
  for (size_t endpoint = 0; endpoint < options_.endpoints.size(); ++endpoint) {
    links_.emplace_back(options_, endpoint, transport);
  }
}

void Core::OnConnected(Instant now, size_t endpoint) { links_[endpoint].OnConnected(now); }

void Core::OnClosed(Instant now, size_t endpoint) { links_[endpoint].OnClosed(now, kRedialSoon); }

void Core::OnRefused(Instant now, size_t endpoint, const std::string& reason) {
  links_[endpoint].OnClosed(now, kRedialAfterRefusal);
  ReportRefusal(endpoint, reason);
}

void Core::ReportRefusal(size_t endpoint, const std::string& reason) {
  if (links_[endpoint].IsNewRefusal(reason)) inbox_.NoteRefused({options_.endpoints[endpoint], reason});
}

void Core::HangUp(Instant now, size_t endpoint, const std::string& reason) {
  links_[endpoint].HangUp(now, kRedialAfterRefusal);
  ReportRefusal(endpoint, reason);
}

void Core::OnBytes(Instant now, size_t endpoint, ByteView bytes) {
  Link& link = links_[endpoint];
  link.Feed(now, bytes);
  while (const std::optional<RawRecord> record = link.NextFrame()) OnFrame(now, endpoint, *record);
  if (link.broken()) HangUp(now, endpoint, "it does not speak the application protocol");
}

void Core::OnFrame(Instant now, size_t endpoint, const RawRecord& record) {
  Link& link = links_[endpoint];
  const auto decoded = DecodeRecord<frame::FromGateway>(record);
  if (!decoded) return HangUp(now, endpoint, "it sent a frame that is unknown or short");
  if (const auto* role = std::get_if<frame::Role>(&*decoded)) return link.OnRole(*role);
  if (const auto* refusal = std::get_if<frame::Refusal>(&*decoded)) return HangUp(now, endpoint, refusal->reason);

  Session* session = current_ && current_->IsOn(link) ? current_.get() : nullptr;
  for (const auto& old : abandoned_) session = old->IsOn(link) ? old.get() : session;
  if (!session) return;
  switch (session->OnFrame(*decoded, record.encoded_size())) {
    case Session::Verdict::kFine:
      return;
    case Session::Verdict::kNonsense:
      return HangUp(now, endpoint, "it sent a delivery out of turn");
    case Session::Verdict::kDeposed:
      return session == current_.get() ? StepDown(now) : session->Leave(now);
  }
}

Instant Core::Flush(Instant now) {
  if (current_ && IsNamedAsDeposed()) StepDown(now);
  FollowLineages(now);
  if (current_) BreakDeadlock(now);
  if (current_) current_->Flush(now, links_, instance_);
  for (const auto& session : abandoned_) session->Flush(now, links_, instance_);
  Instant deadline = kNever;
  for (Link& link : links_) deadline = std::min(deadline, link.Flush(now, instance_));
  return deadline;
}

// The node that deposed us may be gone, and with it all trace of what our successor has committed.
bool Core::IsNamedAsDeposed() const {
  return std::any_of(links_.begin(), links_.end(), [&](const Link& link) {
    const std::vector<mailbox::InstanceId>& deposed = link.role().deposed;
    return std::find(deposed.begin(), deposed.end(), instance_) != deposed.end();
  });
}

void Core::FollowLineages(Instant now) {
  for (const Link& link : links_) {
    const Lineage lineage = link.role().lineage;
    if (link.role().standing == Standing::kServing && Supersedes(now, lineage)) MoveOn(now, lineage);
  }

  // A retired node rejoins only once its mailboxes are empty. That is the owner's job, so there must be one.
  const bool owner = current_ && current_->introduced();
  const bool waiting = current_ && (IsOffered(now, current_->lineage(), Standing::kServing) ||
                                    IsOffered(now, current_->lineage(), Standing::kRetired));
  bool only_retired = false;
  for (const Link& link : links_) {
    const Lineage lineage = link.role().lineage;
    if (link.role().standing != Standing::kRetired || (current_ && current_->lineage() == lineage)) continue;
    if (owner && !HasAbandoned(lineage)) {
      abandoned_.push_back(std::make_unique<Session>(lineage, Session::Origin::kLatecomer, options_, inbox_));
    } else if (!owner && !waiting) {
      only_retired = true;
      only_retired_since_ = std::min(only_retired_since_, now);
      if (now - only_retired_since_ >= kWaitForServingNode) return MoveOn(now, lineage);
    }
  }
  if (!only_retired) only_retired_since_ = kNever;
  for (; abandoned_.size() > kLineagesRemembered; abandoned_.pop_front()) abandoned_.front()->Leave(now);
}

// After several failures, the nodes and this instance can each be left waiting for the other.
void Core::BreakDeadlock(Instant now) {
  const Lineage& lineage = current_->lineage();
  const bool served = IsOffered(now, lineage, Standing::kServing);
  const bool vanished = !served && !IsOffered(now, lineage, Standing::kRetired);
  const Link* const serving = FindAlive(now, Standing::kServing);
  // A retired node starts afresh only after our commit, which waits for a lineage whose only node may be gone for good.
  const bool stranded = vanished && FindAlive(now, Standing::kRetired);
  // A stale copy has told us that the lineage is lost, and then the arbiter has forgotten so.
  const bool misled = served && current_->abandoned();
  // We left one lineage for another, which has vanished, and the first is served after all.
  const bool astray = vanished && serving;
  waiting_since_ = stranded || misled || astray ? std::min(waiting_since_, now) : kNever;
  const bool only_stranded = stranded && !astray;
  if (waiting_since_ > now - (only_stranded ? kStrandedPatience : kDeadlockPatience)) return;
  if (only_stranded) return inbox_.Commit(last_commit_);
  const Lineage next = astray ? serving->role().lineage : lineage;  // a copy: stepping down may hang up on that link
  current_->Abandon();
  StepDown(now);
  if (astray) MoveOn(now, next);
}

const Link* Core::FindAlive(Instant now, Standing standing) const {
  for (const Link& link : links_) {
    if (link.IsAlive(now) && link.role().standing == standing) return &link;
  }
  return nullptr;
}

// Epochs order the lineages of one realm. Between realms there is only what we have seen, and what their nodes say.
bool Core::Supersedes(Instant now, const Lineage& lineage) const {
  if (!current_) return true;
  const Lineage& current = current_->lineage();
  if (lineage.realm == current.realm) return lineage.first_epoch > current.first_epoch && !HasAbandoned(lineage);
  if (IsOffered(now, current, Standing::kServing)) return false;
  return !IsPast(lineage) || IsOffered(now, current, Standing::kRetired);
}

bool Core::HasAbandoned(const Lineage& lineage) const {
  const auto has_it = [&](const auto& session) { return session->lineage() == lineage; };
  return std::any_of(abandoned_.begin(), abandoned_.end(), has_it);
}

bool Core::IsPast(const Lineage& lineage) const {
  return HasAbandoned(lineage) || std::any_of(past_.begin(), past_.end(), [&](const Lineage& past) {
           return past.realm == lineage.realm && past.first_epoch >= lineage.first_epoch;
         });
}

bool Core::IsOffered(Instant now, const Lineage& lineage, Standing standing) const {
  return std::any_of(links_.begin(), links_.end(), [&](const Link& link) {
    return link.Offers(lineage) && link.role().standing == standing && link.IsAlive(now);
  });
}

void Core::MoveOn(Instant now, const Lineage& lineage) {
  if (!current_) {
    current_ = std::make_unique<Session>(lineage, Session::Origin::kCandidate, options_, inbox_);
    return;
  }
  // There may have been another lineage in between, lost without our ever seeing it.
  const bool follows = lineage == Lineage{current_->lineage().realm, current_->epoch().next()};
  const bool may_have_missed_one = !follows && (current_->abandoned() || lineage.realm == current_->lineage().realm);
  current_->Abandon();
  if (current_->introduced() && may_have_missed_one) inbox_.PushOwn({Lost{}});
  // If we took two realms in the wrong order, we have given up on this one, and can only begin again.
  if (IsPast(lineage) && current_->introduced()) StepDown(now);
  // A lineage that has retired is no sign that the one we leave for it is over. One that we never owned can
  // still be taken up.
  if (current_->introduced() && IsOffered(now, lineage, Standing::kServing)) past_.push_back(current_->lineage());
  if (past_.size() > kLineagesRemembered) past_.pop_front();

  current_->introduced() ? CarryOver(lineage) : StandAgain(now, lineage);
}

// Under a new name: the old candidacy may yet succeed, and must not be taken for an ownership that we can resume.
void Core::StandAgain(Instant now, const Lineage& lineage) {
  current_->Leave(now);
  former_instance_ = std::exchange(instance_, DrawInstance(random_));
  current_ = std::make_unique<Session>(lineage, Session::Origin::kSuccessor, options_, inbox_);
}

// The owner of the old lineage goes on as that of the new one, with its checkpoint.
void Core::CarryOver(const Lineage& lineage) {
  const Session& old = *abandoned_.emplace_back(std::move(current_));
  current_ = std::make_unique<Session>(lineage, Session::Origin::kIncumbent, options_, inbox_);
  current_->SetFormerName(former_instance_);
  // What open commits had consumed stays in the old mailbox until their checkpoint is safe, for a twin may depose us.
  if (old.checkpoint().empty()) return inbox_.Commit(old.written_off_commits());
  current_->Commit(last_ticket_, std::max(inbox_.committed(), old.written_off_commits()), {}, old.checkpoint());
}

void Core::StepDown(Instant now) {
  for (const auto& session : std::exchange(abandoned_, {})) session->Leave(now);
  current_->Leave(now);
  current_ = std::make_unique<Session>(current_->lineage(), Session::Origin::kCandidate, options_, inbox_);
  instance_ = DrawInstance(random_);
  last_ticket_before_deposition_ = last_ticket_;
  inbox_.Depose();
}

void Core::Receive(std::vector<Event>& events, size_t limit) {
  if (options_.auto_commit) inbox_.Commit(inbox_.taken());
  inbox_.Take(events, limit);
}

bool Core::readable() const {
  return inbox_.readable() || (options_.auto_commit && inbox_.committed() < inbox_.taken());
}

Result Core::Send(const Outgoing& message) {
  if (!inbox_.owner()) return {Status::kNotOwner};
  if (!HasValidSize(message)) return {Status::kInvalid};
  if (current_->abandoned()) return {Status::kNoAssociation};
  if (const Status status = current_->Admit(message); status != Status::kOk) return {status};
  if (const Status status = current_->HasRoom(/*for_sends=*/true); status != Status::kOk) return {status};
  const Result result = Issue();
  current_->Send(result.ticket, message);
  return result;
}

Result Core::Commit(std::span<const Outgoing> sends, std::optional<ByteView> checkpoint) {
  if (!inbox_.owner()) return {Status::kNotOwner};
  if (sends.size() > kMaxSendsInCommit || (checkpoint && checkpoint->size() > kMaxCheckpointSize)) {
    return {Status::kInvalid};
  }
  size_t bytes = 0;
  for (const Outgoing& message : sends) {
    bytes += message.payload.size();
    if (!HasValidSize(message) || bytes > kMaxBytesInCommit) return {Status::kInvalid};
    const Status status = current_->Admit(message);
    if (status != Status::kOk && status != Status::kNoAssociation) return {status};
  }
  if (const Status status = current_->HasRoom(!sends.empty()); status != Status::kOk) return {status};
  const Result result = Issue();
  last_commit_ = inbox_.taken();
  current_->Commit(result.ticket, last_commit_, sends, checkpoint);
  return result;
}

Result Core::Close(Association association, bool abort) {
  if (!inbox_.owner()) return {Status::kNotOwner};
  if (current_->abandoned() || !current_->IsUp(AssociationId{association})) return {Status::kNoAssociation};
  if (const Status status = current_->HasRoom(/*for_sends=*/false); status != Status::kOk) return {status};
  const Result result = Issue();
  current_->Close(result.ticket, AssociationId{association}, abort);
  return result;
}

Status Core::Acceptance(Ticket ticket) const {
  if (ticket > last_ticket_) return Status::kInvalid;
  if (ticket <= last_ticket_before_deposition_) return Status::kNotOwner;
  if (ticket <= inbox_.accepted()) return Status::kOk;
  return ticket <= inbox_.settled() ? Status::kStateLost : Status::kTimedOut;
}

}  // namespace hitless::client
