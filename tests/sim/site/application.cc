#include "site/application.h"

#include "base/codec.h"
#include "base/overloaded.h"

namespace hitless::sim {
namespace {

client::Options MakeOptions(size_t machines, Place place, bool commits, Dice& dice) {
  std::vector<std::string> endpoints(machines, "gateway");
  if (place != Place::kElsewhere) endpoints[Index(place)] = "/application.sock";
  return {.application = std::string(kApplicationName),
          .endpoints = std::move(endpoints),
          .auto_commit = !commits,
          .report_acceptance = commits,
          .receive_buffer = dice.OneOf({16 * kKiB, 4 * kMiB})};
}

TransactionNumber ReadCheckpoint(ByteView checkpoint) {
  TransactionNumber number = 0;
  Decoder{checkpoint}(number);
  return number;
}

}  // namespace

Letter Correspondence::Draw(Dice& dice, uint16_t streams) const {
  return {.stream = static_cast<uint16_t>(dice.Below(streams)),
          .unordered = dice.Percent(unordered_percent),
          .size = dice.Spread(Letter::kMinSize, largest)};
}

Application::Application(Ledger& ledger, const std::vector<Machine*>& machines, Place place, bool commits,
                         const Correspondence& correspondence)
    : Program(machines.front()->around.run),
      ledger_(ledger),
      place_(place),
      commits_(commits),
      correspondence_(correspondence),
      name_(std::array{"app@A", "app@B", "app"}[Index(place)]),
      endpoints_(*this, place, machines),
      core_(MakeOptions(machines.size(), place, commits, run_.dice), endpoints_, *this) {
  run_.Trace(name_, "starts");
  endpoints_.Serve(core_);
  WakeSoon();
}

void Application::Write(size_t messages) {
  Post(Source::kOperator, [this, messages] {
    if (const auto association = AnyAssociation()) to_write_.insert(to_write_.end(), messages, *association);
  });
}

void Application::WriteToAll() {
  for (const auto& [association, streams] : streams_) to_write_.push_back(association);
  WakeSoon();
}

void Application::ReportAssociations() const {
  for (const auto& [association, streams] : streams_) ledger_.book().OnStillUp(association);
}

void Application::CloseOne(bool abort) {
  Post(Source::kOperator, [this, abort] {
    const auto association = AnyAssociation();
    if (!association || !core_.Close(*association, abort)) return;
    run_.Trace(name_, "asks to {} {:x}", abort ? "abort" : "shut down", *association);
    if (abort) ledger_.book().OnAbortAsked(*association);
  });
}

void Application::SetReading(bool reading) {
  reading_ = reading;
  WakeSoon();
}

void Application::Kill(bool with_machine) {
  run_.Trace(name_, "dies");
  Die();
  DropOwnersState();
  endpoints_.OnDeath(with_machine);
}

std::optional<client::Association> Application::AnyAssociation() {
  if (streams_.empty()) return std::nullopt;
  return std::next(streams_.begin(), run_.dice.Below(streams_.size()))->first;
}

Instant Application::Turn() {
  std::vector<client::Event> events;
  if (reading_) core_.Receive(events, run_.dice.Spread(1, 256));
  for (client::Event& event : events) Handle(std::move(event));
  EndBatch();
  if (ledger_.circumstances().lineage_ended) endpoints_.NoteDoubt();
  const Instant deadline = core_.Flush(run_.now());
  return reading_ && core_.readable() ? run_.now() : deadline;
}

void Application::Handle(client::Event event) {
  ledger_.OnSeen(event);
  if (event.late) run_.Count("application: late event");
  const bool to_commit = std::visit(
      Overloaded{[&](const client::Message& message) {
                   if (run_.dice.Percent(correspondence_.answer_percent)) to_write_.push_back(message.association);
                   return true;
                 },
                 [&](const client::Up& up) {
                   run_.Trace(name_, "up {:x}, port {}{}", up.association, up.peer_port, event.late ? ", late" : "");
                   if (!event.late) streams_[up.association] = up.outbound_streams;
                   return true;
                 },
                 [&](const client::Down& down) {
                   run_.Trace(name_, "down {:x}, reason {}, missing {} in {} out{}", down.association, int(down.reason),
                              down.inbound_may_be_missing, down.sends_may_be_missing, event.late ? ", late" : "");
                   streams_.erase(down.association);
                   return true;
                 },
                 [&](const client::SendFailed& failure) {
                   run_.Trace(name_, "letter {} failed, outcome {}{}{}", failure.context, int(failure.outcome),
                              event.maybe_seen ? ", maybe again" : "", event.late ? ", late" : "");
                   return true;
                 },
                 [&](const auto&) {
                   HandleNews(event);
                   return event.As<client::Recovered>() || event.As<client::Lost>();
                 }},
      event.what);
  if (to_commit && owner_) consumed_.push_back(std::move(event));
}

void Application::HandleNews(const client::Event& event) {
  if (const auto* resumed = event.As<client::Resumed>()) TakeOwnership(*resumed);
  if (const auto* accepted = event.As<client::Accepted>()) OnAccepted(accepted->ticket);
  if (const auto* recovered = event.As<client::Recovered>()) {
    run_.Trace(name_, "recovered transaction {}", ReadCheckpoint(recovered->checkpoint));
    run_.Count("application: recovered");
    ledger_.OnReal(ReadCheckpoint(recovered->checkpoint));
    for (const client::Up& up : recovered->associations) ledger_.book().OnRecovered(up);
  }
  if (event.As<client::Lost>()) {
    run_.Trace(name_, "is told that the state is lost");
    run_.Count("application: lost");
    carried_over_ = ledger_.next_transaction();
    ledger_.book().OnLossAnnounced();
  }
  if (event.As<client::Deposed>()) {
    run_.Trace(name_, "is deposed");
    run_.Count("application: deposed");
    // The library may have to return to a lineage that it had given up. Nothing orders two realms that both serve.
    const Circumstances& circumstances = ledger_.circumstances();
    const bool unordered = circumstances.arbiter_resets >= (circumstances.afterlives.empty() ? 2 : 1);
    run_.Require(commits_ || unordered || circumstances.lineage_outlived_its_end, "the only instance was deposed");
    DropOwnersState();
  }
  if (const auto* refused = event.As<client::Refused>()) throw Violation{"refused: " + refused->reason};
}

void Application::TakeOwnership(const client::Resumed& resumed) {
  DropOwnersState();
  owner_ = true;
  head_ = ReadCheckpoint(resumed.checkpoint);
  run_.Trace(name_, "resumes from transaction {}{}", head_, resumed.fresh ? ", fresh" : "");
  if (head_ != 0) run_.Count("application: resumed from a checkpoint");
  if (resumed.fresh) ledger_.book().OnLossAnnounced();
  ledger_.OnReal(head_);
  for (const client::Up& up : resumed.associations) {
    streams_[up.association] = up.outbound_streams;
    ledger_.book().OnInherited(up);
  }
}

void Application::OnAccepted(client::Ticket ticket) {
  for (; !unaccepted_.empty() && unaccepted_.front().first <= ticket; unaccepted_.pop_front()) {
    run_.Trace(name_, "transaction {} is accepted", unaccepted_.front().second);
    const auto [its_ticket, transaction] = unaccepted_.front();
    transaction > carried_over_&& core_.Acceptance(its_ticket) == client::Status::kOk ? ledger_.OnConfirmed(transaction)
                                                                                      : ledger_.OnAccepted(transaction);
  }
}

void Application::DropOwnersState() {
  owner_ = false;
  streams_.clear();
  consumed_.clear();
  to_write_.clear();
  unaccepted_.clear();
}

// Sends that the library has no room for are given up.
void Application::EndBatch() {
  std::deque<Bytes> payloads;
  std::vector<client::Outgoing> sends;
  for (const client::Association association : std::exchange(to_write_, {})) {
    const auto found = streams_.find(association);
    if (found == streams_.end()) continue;
    const Letter letter = ledger_.WriteOutbound(association, correspondence_.Draw(run_.dice, found->second));
    const client::Outgoing send{association,      payloads.emplace_back(letter.Payload()),
                                letter.stream,    letter.protocol(),
                                letter.unordered, letter.number};
    if (commits_ || core_.Send(send)) sends.push_back(send);
  }
  if (sends.empty() && consumed_.empty()) return;
  if (!commits_) return ledger_.OnAccepted(Propose(sends));
  if (TryCommit(sends)) return;
  run_.Count("application: commit refused");
  if (!consumed_.empty()) TryCommit({});
}

bool Application::TryCommit(std::span<const client::Outgoing> sends) {
  Bytes checkpoint;
  Encoder{checkpoint}(ledger_.next_transaction());
  const client::Result result = core_.Commit(sends, checkpoint);
  if (!result) return false;
  run_.Trace(name_, "commits transaction {} after {}", ledger_.next_transaction(), head_);
  unaccepted_.emplace_back(result.ticket, Propose(sends));
  return true;
}

TransactionNumber Application::Propose(std::span<const client::Outgoing> sends) {
  std::vector<uint32_t> letters;
  for (const client::Outgoing& send : sends) letters.push_back(send.context);
  return head_ = ledger_.Propose(head_, std::exchange(consumed_, {}), std::move(letters));
}

}  // namespace hitless::sim
