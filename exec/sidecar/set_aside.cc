#include "sidecar/set_aside.h"

#include "sidecar/context.h"

namespace hitless::exec {
namespace {

constexpr Duration kLookEvery = 250ms;  // for what the operator wants fed back
constexpr size_t kMostNamed = 20;       // in the log, at one time

// As `hitless spool export` names it.
std::string NameOf(const client::MessageName& name) {
  return fmt::format("{:016x}-{:08x}-{:08x}-{:016x}", name.lineage, name.local_tag, name.peer_tag, name.tsn);
}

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

void SetAside::Park(const Association& association, const client::Message& message) {
  parked_.emplace(message.name, ItemFor(association.up, message, Reason::kUnanswered));
}

void SetAside::Unpark(const client::MessageName& name) { parked_.erase(name); }

void SetAside::KeepParked() {
  for (auto& [name, item] : std::exchange(parked_, {})) unsaved_.push_back(std::move(item));
}

aside::Store* SetAside::OpenStore() {
  if (store_) return &*store_;
  absl::StatusOr<aside::Store> store = aside::Store::Open(context_.settings.aside_file);
  if (!store.ok()) context_.complaints.Add(fmt::format("Cannot use {}.", std::string(store.status().message())));
  return store.ok() ? &store_.emplace(*std::move(store)) : nullptr;
}

bool SetAside::Save() {
  if (unsaved_.empty()) return true;
  const std::vector<aside::Item> items = std::exchange(unsaved_, {});
  context_.counters.messages_set_aside += items.size();
  const absl::Status status = OpenStore() ? store_->Add(items) : absl::UnavailableError("it is not open");
  if (!status.ok()) {
    Log("Cannot set {} messages aside ({}). `hitless exec aside import` takes them from these lines:", items.size(),
        std::string(status.message()));
    for (const aside::Item& item : items) Log("{}", aside::Export(item));
    return false;
  }
  for (const aside::Item& item : std::span(items).first(std::min(items.size(), kMostNamed))) {
    Log("Set aside ({}): {}, peer {} port {}, stream {}, {} bytes.", aside::NameOf(item.reason), item.name,
        item.peer_address, item.peer_port, item.stream, item.payload.size());
  }
  Log("{} messages are set aside in {}. See `hitless exec aside list`.", items.size(), context_.settings.aside_file);
  return true;
}

void SetAside::SaveLastCopies() {
  for (const AssociationRef& association : context_.associations.OldestFirst()) {
    for (const Reads::Entry& entry : association->reads.entries()) {
      if (entry.state == Reads::Entry::State::kNoMessage) continue;
      last_copies_read_.insert(entry.message.name);
      if (entry.state != Reads::Entry::State::kFresh && entry.state != Reads::Entry::State::kHeld) continue;
      Add(*association, entry.message, Reason::kStateLost);
      OnRead(NameOf(entry.message.name));
    }
  }
  for (const Socket& socket : context_.sockets.all()) {
    for (const Record& record : socket.pipe.records()) {
      const bool is_one = record.is_message() && record.aside_name.empty() && !record.association->forgotten;
      if (is_one) Add(*record.association, record.CopyMessage(), Reason::kStateLost);
    }
  }
  for (const AssociationRef& association : context_.associations.OldestFirst()) {
    for (const client::Event& event : association->waiting) {
      const auto* const message = event.As<client::Message>();
      if (!message || association->reads.InheritedFateOf(event.sequence) == ReadMark::Fate::kFinished) continue;
      Add(*association, *message, Reason::kStateLost);
    }
  }
  if (!unsaved_.empty()) Log("The messages that the program has not finished are set aside until it has.");
  Save();
}

void SetAside::OnLastCopyRead(const client::MessageName& name) {
  last_copies_read_.insert(name);
  OnRead(NameOf(name));
}

void SetAside::OnFinished(uint64_t mark) {
  if (!in_progress_.empty()) finished_.emplace_back(mark, std::exchange(in_progress_, {}));
}

Instant SetAside::Turn() {
  Save();
  if (spool_ == Spool::kNone || !context_.uplink) return kNever;
  if (spool_ == Spool::kReading) ReadSpool();
  if (spool_ == Spool::kReleasing && context_.uplink->client().ReleaseSpool(0s) != client::Status::kTimedOut) {
    spool_ = Spool::kNone;
  }
  return context_.now + 1ms;
}

// A spool is released only once the store has all of it. Otherwise it stays for `hitless spool`.
void SetAside::ReadSpool() {
  std::vector<client::Event> events;
  const client::Status status =
      OpenStore() ? context_.uplink->client().ReadSpool(events, 0s) : client::Status::kNoSpool;
  for (const client::Event& event : events) {
    if (const auto* const up = event.As<client::Up>()) spooled_[up->association] = *up;
    if (const auto* const message = event.As<client::Message>();
        message && !last_copies_read_.contains(message->name)) {
      unsaved_.push_back(ItemFor(spooled_[message->association], *message, Reason::kStateLost));
    }
    if (const auto* const failed = event.As<client::SendFailed>()) {
      unsaved_.push_back(ItemFor(spooled_[failed->message.association], failed->message, Reason::kUnsent));
      unsaved_.back().name = fmt::format("unsent-{:016x}", context_.random());
    }
  }
  const bool is_saved = Save();
  if (is_saved && (status == client::Status::kOk || status == client::Status::kTimedOut)) return;
  spooled_.clear();
  spool_ = is_saved && status == client::Status::kEndOfSpool ? Spool::kReleasing : Spool::kNone;
  spool_ == Spool::kReleasing ? Log("All of the spool is set aside.")
                              : Log("The spool could not be set aside whole, and stays: see `hitless spool`.");
}

void SetAside::Tick() {
  std::vector<std::string> names;
  for (; !finished_.empty(); finished_.pop_front()) {
    const Commits::Fate fate = context_.commits.FateOf(finished_.front().first);
    if (fate == Commits::Fate::kOpen) break;
    if (fate == Commits::Fate::kSafe) std::ranges::move(finished_.front().second, std::back_inserter(names));
  }
  if (!names.empty() && store_) store_->Remove(names).IgnoreError();  // They would only stay on the list.
  if (!context_.succession.Is<Serving>() || context_.now < next_look_) return;
  next_look_ = context_.now + kLookEvery;
  if (store_ || access(context_.settings.aside_file.c_str(), F_OK) == 0) FeedBack();
}

// The association that it came on, or else the one that the same peer has made since.
Association* SetAside::FindFor(const aside::Item& item) const {
  const std::optional<IpAddress> peer = IpAddress::Parse(item.peer_address);
  std::vector<Association*> with_one_port;
  for (const auto& [id, each] : context_.associations.all) {
    const bool is_open = each->state == Association::State::kOpen && !each->is_ending() && !each->is_replaying();
    if (!is_open || !peer || !each->IsMeantBy(*peer)) continue;
    const bool same_local = each->up.local_port == item.local_port, same_peer = each->up.peer_port == item.peer_port;
    if (same_local && same_peer) return each.get();
    if (each->up.context == 0 ? same_local : same_peer) with_one_port.push_back(each.get());
  }
  return with_one_port.size() == 1 ? with_one_port.front() : nullptr;
}

// The store says first that they have been fed, so that a crash cannot have one fed twice.
void SetAside::FeedBack() {
  constexpr size_t kMostAtOnce = 4096;
  std::vector<std::pair<aside::Item, Association*>> due;
  std::vector<std::string> names;
  const auto choose = [&](aside::Item item) {
    if (due.size() == kMostAtOnce) return;
    if (Association* const association = FindFor(item)) {
      names.push_back(item.name);
      due.emplace_back(std::move(item), association);
    } else {
      context_.complaints.Add(fmt::format("Messages wait to be fed back until {} port {} has one association.",
                                          item.peer_address, item.peer_port));
    }
  };
  if (!OpenStore() || !store_->ForEach(aside::Item::State::kToFeed, choose).ok() || due.empty()) return;
  if (const absl::Status status = store_->SetState(names, aside::Item::State::kFed).status(); !status.ok()) {
    return context_.complaints.Add(fmt::format("Cannot feed messages back: {}.", std::string(status.message())));
  }
  Log("Feeding back {} messages that were set aside.", due.size());
  context_.counters.messages_fed_back += due.size();
  for (auto& [item, association] : due) {
    Letter letter{std::move(item.payload), item.payload_protocol, item.stream};
    if (item.reason == Reason::kUnsent) {
      if (context_.outflow.SendOwn(*association, std::move(letter), item.unordered)) OnRead(item.name);
      continue;
    }
    Record record = MessageRecord(*association->socket, *association, std::move(letter), item.unordered);
    record.aside_name = item.name;
    context_.sockets.Give(*association->socket, std::move(record));
  }
}

}  // namespace hitless::exec
