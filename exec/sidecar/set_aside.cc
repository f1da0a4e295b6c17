#include "sidecar/set_aside.h"

#include "sidecar/context.h"

namespace hitless::exec {
namespace {

constexpr size_t kMostNamed = 20;  // in the log, at one time

std::string NameOf(const client::MessageName& name) {
  return mailbox::NameOfMessage(name.lineage, uint64_t{name.local_tag} << 32 | name.peer_tag, name.tsn);
}

std::string NameOfUnsent(uint64_t number) { return fmt::format("unsent-{:016x}", number); }

aside::Item ItemFor(const client::Up& up, const client::Message& message, Reason reason) {
  return {.name = NameOf(message.name),
          .reason = reason,
          .time = time(nullptr),
          .peer_address = up.peer_addresses.empty() ? "" : up.peer_addresses.front(),
          .peer_port = up.peer_port,
          .local_port = up.local_port,
          .stream = message.stream,
          .payload_protocol = message.payload_protocol,
          .unordered = message.unordered,
          .payload = message.payload};
}

}  // namespace

void SetAside::Add(const Association& association, const client::Message& message, Reason reason) {
  unsaved_.push_back(ItemFor(association.up, message, reason));
}

void SetAside::Add(const OpenReads::Stored& read, Reason reason) {
  const client::Up up{
      .peer_addresses = {read.peer_address}, .peer_port = read.peer_port, .local_port = read.local_port};
  unsaved_.push_back(ItemFor(up, read.message, reason));
}

void SetAside::Withdraw(const client::MessageName& name) {
  finished_[context_.commits.collected()].push_back(NameOf(name));
}

void SetAside::Save() {
  if (unsaved_.empty()) return;
  context_.counters.messages_set_aside += unsaved_.size();
  for (const aside::Item& item : std::span(unsaved_).first(std::min(unsaved_.size(), kMostNamed))) {
    Log("Set aside ({}): {}, peer {} port {}, stream {}, {} bytes.", aside::NameOf(item.reason), item.name,
        item.peer_address, item.peer_port, item.stream, item.payload.size());
  }
  Log("{} messages are set aside. See `hitless mailbox list`.", unsaved_.size());
  outbox_.Add(std::exchange(unsaved_, {}));
}

void SetAside::Close() {
  Save();
  outbox_.Close();
}

void SetAside::SaveLastCopies() {
  for (const auto& [id, read] : context_.receipts.open().all()) {
    if (!read.is_unread) last_copies_read_.insert(read.message.name);
  }
  context_.receipts.OnStateLost();
  for (const Socket& socket : context_.sockets.all()) {
    for (const Record& record : socket.pipe.records()) {
      const bool is_one = record.is_message() && !record.association->forgotten;
      if (is_one) Add(*record.association, record.CopyMessage(), Reason::kStateLost);
    }
  }
  for (const AssociationRef& association : context_.associations.OldestFirst()) {
    for (const client::Event& event : association->waiting) {
      const auto* const message = event.As<client::Message>();
      const bool is_finished =
          event.sequence != 0 && association->reads.InheritedFateOf(event.sequence) == ReadMark::Fate::kFinished;
      if (message && !is_finished) Add(*association, *message, Reason::kStateLost);
    }
  }
  if (!unsaved_.empty()) Log("The messages that the program has not finished are set aside until it has.");
  Save();
}

// A heartbeat is on its way to almost every peer that dies, and is of no use afterwards.
void SetAside::AddUnsent(const Association& association, const client::SendFailed& failed) {
  const client::Message& message = failed.message;
  const Protocol protocol = association.ProtocolOf(context_.settings.replay, message.payload, message.payload_protocol);
  if (IsHeartbeat(protocol, message.payload)) return;
  aside::Item& item = unsaved_.emplace_back(ItemFor(association.up, message, Reason::kUnsent));
  item.name = NameOfUnsent(failed.name != 0 ? failed.name : context_.random());
  if (!association.peers.empty()) item.peer_address = association.peers.front().ToString();
}

Instant SetAside::Turn() {
  Save();
  outbox_.Turn();
  if (context_.succession.is_over()) WithdrawFinished();
  if (spool_ == Spool::kNone || !context_.uplink) return kNever;
  // A spool is released only once all of it is kept elsewhere. Otherwise it stays for `hitless spool`.
  if (!outbox_.empty()) return context_.now + 1ms;
  if (spool_ == Spool::kReading || outbox_.has_failed()) {
    ReadSpool();
  } else if (context_.uplink->client().ReleaseSpool(0s) != client::Status::kTimedOut) {
    spool_ = Spool::kNone;
  }
  return context_.now + 1ms;
}

void SetAside::ReadSpool() {
  std::vector<client::Event> events;
  const client::Status status =
      outbox_.has_failed() ? client::Status::kNoSpool : context_.uplink->client().ReadSpool(events, 0s);
  for (const client::Event& event : events) {
    if (const auto* const up = event.As<client::Up>()) spooled_[up->association] = *up;
    if (const auto* const message = event.As<client::Message>();
        message && !last_copies_read_.contains(message->name)) {
      unsaved_.push_back(ItemFor(spooled_[message->association], *message, Reason::kStateLost));
    }
    if (const auto* const table = event.As<client::TableChanged>()) {
      for (const client::Entry& entry : table->changes) spooled_table_.Add(entry);
    }
    if (const auto* const failed = event.As<client::SendFailed>()) {
      unsaved_.push_back(ItemFor(spooled_[failed->message.association], failed->message, Reason::kUnsent));
      unsaved_.back().name = NameOfUnsent(failed->name);
    }
  }
  const bool has_more = status == client::Status::kOk || status == client::Status::kTimedOut;
  if (!has_more) AddSpooledReads();
  Save();
  if (has_more) return;
  spooled_.clear();
  const bool is_damaged = status == client::Status::kSpoolDamaged;
  spool_ = status == client::Status::kEndOfSpool || is_damaged ? Spool::kReleasing : Spool::kNone;
  if (is_damaged)
    return Log("All that can be read of a damaged spool is set aside. Its file stays: see `hitless spool`.");
  spool_ == Spool::kReleasing ? Log("All of the spool is set aside.")
                              : Log("The spool could not be set aside whole, and stays: see `hitless spool`.");
}

// The reads that were open when the lineage ended.
void SetAside::AddSpooledReads() {
  spooled_table_.Compact();
  for (const auto& [id, read] : OpenReads::Decode(std::exchange(spooled_table_, {}))) {
    if (read.request == 0 && !last_copies_read_.contains(read.message.name)) Add(read, Reason::kStateLost);
  }
}

void SetAside::WithdrawFinished() {
  std::vector<std::string> names;
  for (; !finished_.empty(); finished_.erase(finished_.begin())) {
    auto& [mark, finished] = *finished_.begin();
    const Commits::Fate fate = context_.commits.FateOf(mark);
    if (fate == Commits::Fate::kOpen) break;
    if (fate == Commits::Fate::kSafe) std::ranges::move(finished, std::back_inserter(names));
  }
  if (names.empty()) return;
  Save();
  outbox_.Withdraw(names);
}

void SetAside::Tick() {
  WithdrawFinished();
  if (context_.uplink && !context_.succession.is_leaving()) outbox_.PassFileOn();
}

}  // namespace hitless::exec
