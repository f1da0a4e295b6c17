#include "proxy/pool.h"

#include "proxy/table.h"

namespace hitless::proxy {

namespace {

const std::string& IdOf(Backend::Record& record) {
  if (record.id.empty()) record.id = record.settings.name;
  return record.id;
}

}  // namespace

bool Pool::IsOwnCheckpoint(ByteView stored) {
  constexpr Second kMostSeconds = UINT32_MAX / 2;
  Checkpoint checkpoint;
  return DecodeFields(stored, checkpoint) && checkpoint.copies.second < kMostSeconds && checkpoint.copies.run % 2 == 1;
}

bool Pool::IsOwnTable(const client::Entries& oldest) {
  bool has_any = false;
  const auto note = [&](const auto&) { has_any = true; };
  ForEach<Backend::Record>(oldest, Kind::kBackend, IdOf, note);
  ForEach<SourcePorts::Entry>(oldest, Kind::kSourcePort, std::mem_fn(&SourcePorts::Entry::port), note);
  return has_any;
}

Pool::Checkpoint Pool::CheckpointIn(const client::Resumed& resumed) {
  Checkpoint checkpoint;
  if (IsOwnCheckpoint(resumed.checkpoint)) DecodeFields(resumed.checkpoint, checkpoint);
  return checkpoint;
}

Pool::Pool(const Host& host, Instant now, int64_t time, size_t table_limit, client::Resumed resumed)
    : host_(host),
      now_(now),
      time_(time),
      budget_{table_limit},
      checkpoint_(CheckpointIn(resumed)),
      shared_{host.settings, now_,        time_,         host.core.lineage().number(),
              clock_,        host.log,    host.counters, batch_,
              budget_,       backends_,   listing_,      readers_,
              copies_,       placements_, successions_} {
  readers_.doubted_through = checkpoint_.doubted_through;
  resumed.table.Compact();
  Load(resumed.table);
  strays_.Load(resumed.table);
  readers_.CloseUninherited();
  backends_.Reconfigure();
  for (const client::Up& up : resumed.associations) {
    if (const auto slot = slots_.find(up.association); slot != slots_.end())
      slot->second.bridge->NoteOrigin(*Caller::Of(up).origin);
    if (legs_.contains(up.association)) continue;
    strays_.OnUp(up);
    if (!backends_.Watches(up.association)) strays_.CloseLater(up.association);
  }
}

// Each kind may name those before it.
void Pool::Load(const client::Entries& table) {
  ForEach<Backend::Record>(table, Kind::kBackend, IdOf, std::bind_front(&Backends::Load, &backends_));
  ForEach<SourcePorts::Entry>(table, Kind::kSourcePort, std::mem_fn(&SourcePorts::Entry::port),
                              std::bind_front(&SourcePorts::Load, &source_ports_));
  ForEach<Readers::Record>(table, Kind::kReader, std::mem_fn(&Readers::Record::leg),
                           std::bind_front(&Readers::Load, &readers_));
  ForEach<MoveNotes::Entry>(table, Kind::kMoveNote, std::identity(),
                            std::bind_front(&MoveNotes::Load, &successions_.move_notes));
  for (const client::Entry& entry : table) {
    if (!MayBeOfKind(entry, Kind::kBridge)) continue;
    auto bridge = std::make_unique<Bridge>(shared_);
    if (!bridge->Load(*entry.value) || !HasKey(entry, Kind::kBridge, bridge->peer())) continue;
    bridge->OnLoaded();
    Enter(std::move(bridge));
  }
  ForEach<Owed::Item>(table, Kind::kOwed, std::mem_fn(&Owed::Item::name), [&](Owed::Item item) {
    if (const auto slot = slots_.find(item.peer); slot != slots_.end()) slot->second.bridge->LoadOwed(std::move(item));
  });
  ForEach<Parked::Item>(table, Kind::kParked, std::mem_fn(&Parked::Item::name), [&](Parked::Item item) {
    if (const auto slot = slots_.find(item.peer); slot != slots_.end())
      slot->second.bridge->LoadParked(std::move(item));
  });
  ForEach<mailbox::AsideItem>(table, Kind::kListed, std::mem_fn(&mailbox::AsideItem::name),
                              std::bind_front(&Listing::Load, &listing_));
}

Pool::Slot& Pool::Enter(std::unique_ptr<Bridge> bridge) {
  Slot& slot = slots_[bridge->peer()];
  slot.bridge = std::move(bridge);
  legs_[slot.bridge->peer()] = &slot;
  FollowLeg(slot);
  source_ports_.Hold(slot.bridge->source_port());
  std::vector<Slot*>& users = by_source_port_[slot.bridge->source_port()];
  const auto peer_of = [](const Slot* each) { return each->bridge->peer(); };
  users.insert(std::ranges::upper_bound(users, slot.bridge->peer(), {}, peer_of), &slot);
  if (users.size() > 1) {
    for (Slot* const earlier : std::span(users).first(users.size() - 1)) earlier->bridge->NoteReturnOfPeer();
    Wake(*users.front());
  }
  Wake(slot);
  return slot;
}

void Pool::FollowLeg(Slot& slot) {
  const Association leg = slot.bridge->backend_leg();
  if (leg == slot.backend_leg) return;
  legs_.erase(std::exchange(slot.backend_leg, leg));
  if (leg != 0) legs_[leg] = &slot;
}

void Pool::Remove(Slot& slot) {
  const Association peer = slot.bridge->peer();
  const uint16_t port = slot.bridge->source_port();
  std::vector<Slot*>& users = by_source_port_.at(port);
  std::erase(users, &slot);
  if (users.empty()) {
    by_source_port_.erase(port);
    source_ports_.Release(port);
  } else {
    users.front()->bridge->placement().BeginSeeking();  // It may have waited long for the port.
    Wake(*users.front());
  }
  timers_.erase({slot.wake_at, peer});
  legs_.erase(peer);
  slots_.erase(peer);
}

// A listener or another application has taken it. Only the first of its users has had a leg.
void Pool::ReplaceSourcePort(uint16_t port) {
  const std::optional<uint16_t> next = source_ports_.Replace(port);
  if (!next) return;
  by_source_port_.emplace(*next, std::move(by_source_port_.extract(port).mapped()));
  for (Slot* const user : by_source_port_.at(*next)) user->bridge->SetSourcePort(*next);
}

Pool::Slot* Pool::HolderOf(uint16_t source_port) {
  const auto found = by_source_port_.find(source_port);
  return found == by_source_port_.end() ? nullptr : found->second.front();
}

void Pool::OnEvents(Instant now, int64_t time, std::span<client::Event> events) {
  now_ = now;
  time_ = time;
  for (; !events_.empty() && !batch_.is_full(); events_.pop_front()) OnEvent(events_.front());
  for (client::Event& event : events)
    events_.empty() && !batch_.is_full() ? OnEvent(event) : events_.push_back(std::move(event));
}

void Pool::OnEvent(client::Event& event) {
  if (const auto* const writable = event.As<client::Writable>()) {
    const auto found = legs_.find(writable->association);
    if (found != legs_.end()) Wake(*found->second);
    if (writable->association == 0) WakeAll(/*only_held_up=*/true);
    return;
  }
  if (const auto* const answered = event.As<client::Answered>()) return OnAnswered(*answered);
  const Association association = event.association();
  if (association == 0) return;
  if (const auto* const up = event.As<client::Up>()) {
    up->context == 0 ? OnPeer(*up) : OnDialled(*up);
    return batch_.Consume(association, event.sequence);
  }
  const auto found = legs_.find(association);
  if (found == legs_.end()) return OnStray(event);
  Slot& slot = *found->second;
  slot.bridge->OnEvent(association, std::move(event));
  Wake(slot);
}

void Pool::OnPeer(const client::Up& up) {
  const Caller caller = Caller::Of(up);
  if (const auto port = source_ports_.Assign(caller)) {
    Enter(std::make_unique<Bridge>(shared_, up, caller, *port));
    return;
  }
  host_.log.Write(Severity::kAlarm, "pool_full",
                  fmt::format("The pool '{}' has no source port left, and turns {} away.", host_.settings.name,
                              up.peer_addresses.front()));
  strays_.OnUp(up);
  batch_.Close(up.association, /*aborts=*/true);
}

void Pool::OnDialled(const client::Up& up) {
  if (backends_.OnUp(up)) return strays_.OnUp(up);
  Slot* const slot = HolderOf(up.local_port);
  if (!slot || !slot->bridge->Adopt(up)) {
    strays_.OnUp(up);
    return strays_.CloseLater(up.association);
  }
  FollowLeg(*slot);
  Wake(*slot);
}

// The context of a bridge's dial ends in its source port.
void Pool::OnAnswered(const client::Answered& answered) {
  batch_.ConsumeAnswers();
  if (batch_.OnAnswered(answered) || listeners_.OnAnswered(now_, answered) || backends_.OnAnswered(answered)) return;
  Slot* const slot = HolderOf(static_cast<uint16_t>(answered.context));
  if (!slot || slot->bridge->placement().dial() != answered.context) return;
  slot->bridge->placement().OnFailedDial(answered.answer);
  Wake(*slot);
}

void Pool::OnStray(client::Event& event) {
  if (const auto* const down = event.As<client::Down>()) backends_.OnDown(*down);
  strays_.OnEvent(std::move(event));
}

void Pool::Wake(Slot& slot) {
  if (!std::exchange(slot.is_due, true)) due_.push_back(&slot);
}

void Pool::WakeAll(bool only_held_up) {
  for (auto& [peer, slot] : slots_) {
    if (!only_held_up || slot.bridge->is_held_up()) Wake(slot);
  }
}

void Pool::StepBridge(Slot& slot) {
  Bridge& bridge = *slot.bridge;
  const bool has_port = HolderOf(bridge.source_port()) == &slot;
  if (has_port && bridge.backend_leg() == 0 && !source_ports_.IsUsable(bridge.source_port()))
    ReplaceSourcePort(bridge.source_port());
  const Instant wake_at = bridge.Step(has_port);
  FollowLeg(slot);
  if (bridge.is_over()) return Remove(slot);
  if (wake_at <= now_) return Wake(slot);
  if (wake_at >= slot.wake_at) return;
  timers_.erase({std::exchange(slot.wake_at, wake_at), bridge.peer()});
  timers_.emplace(wake_at, bridge.peer());
}

// Each has at most one step in a batch, in the order in which they fell due.
void Pool::StepBridges() {
  if (backends_.TakeNews()) WakeAll(/*only_held_up=*/false);
  for (; !timers_.empty() && timers_.begin()->first <= now_; timers_.erase(timers_.begin())) {
    Slot& slot = slots_.at(timers_.begin()->second);
    slot.wake_at = kNever;
    Wake(slot);
  }
  const bool were_moving = !successions_.moving.empty();
  for (size_t left = due_.size(); left > 0 && !batch_.is_full(); --left) {
    Slot& slot = *due_.front();
    due_.pop_front();
    slot.is_due = false;
    StepBridge(slot);
  }
  successions_.move_notes.Step();
  for (const Association peer : std::exchange(successions_.woken, {})) {
    if (const auto found = slots_.find(peer); found != slots_.end()) Wake(found->second);
  }
  if (were_moving && successions_.moving.empty()) WakeAll(/*only_held_up=*/true);
}

// The pool has left the file, and nothing more can come.
bool Pool::IsSpent() const {
  return host_.settings.ports.empty() && backends_.size() == 0 && slots_.empty() && events_.empty() &&
         !strays_.has_any() && listing_.size() == 0 && checkpoint_.listening.empty();
}

// The run of its copies ends with it, and so stays whole without any hold. Returns whether the table is clear.
bool Pool::ForgetAll() {
  readers_.ForgetAll();
  readers_.Store();
  return source_ports_.ForgetIdle() && readers_.is_stored();
}

// Fills the batch, and returns when it wants the next.
Instant Pool::Decide() {
  const bool is_new_second = clock_.Tick(now_);
  if (is_new_second) readers_.OnTick();
  StepBridges();
  backends_.GiveTurns([&](const Backend& backend, Association peer) {
    if (const auto found = slots_.find(peer); found != slots_.end()) found->second.bridge->placement().OnTurn(backend);
  });
  Instant due = backends_.Step(host_.random);
  for (const Association check : backends_.TakeSpentChecks()) strays_.CloseLater(check);
  due = std::min(due, strays_.Step());
  readers_.Store();
  const bool listens_anew = listeners_.Step(now_, backends_.takes_peers());
  const bool has_moved_on = copies_.Save(is_new_second, time_) || listens_anew;
  if (IsSpent()) {
    if (!ForgetAll()) return now_;
    if (std::exchange(has_checkpoint_, false)) batch_.ClearCheckpoint();
  } else if (!std::exchange(has_checkpoint_, true) || has_moved_on) {
    checkpoint_.copies = copies_.position();
    checkpoint_.doubted_through = readers_.doubted_through;
    batch_.SetCheckpoint(checkpoint_);
  }
  return backends_.has_news() || !readers_.is_stored() ? now_
                                                       : std::min({due, listeners_.next_step(), clock_.next_tick()});
}

client::Result Pool::Step(Instant now, int64_t time, Instant& due) {
  constexpr Duration kTryAgain = 1ms;
  now_ = now;
  time_ = time;
  due = is_held_up_ ? now : Decide();
  client::Result result = batch_.Commit();
  is_held_up_ = result.status == client::Status::kQueueFull;
  if (!result) {
    due = now + kTryAgain;
    return is_held_up_ ? client::Result{} : result;
  }
  due = std::min({due, readers_.Step(now), listing_.Step(now, host_.settings.name)});
  if (!timers_.empty()) due = std::min(due, timers_.begin()->first);
  if (!due_.empty() || !events_.empty()) due = now;
  return result;
}

void Pool::Reconfigure() { backends_.Reconfigure(); }

std::optional<std::string> Pool::Execute(const Command& command) { return backends_.Execute(command); }

bool Pool::is_at_rest() const {
  const auto is_settled = [](const auto& each) {
    return !each.second.bridge->is_held_up() && each.second.bridge->backend_leg() != 0;
  };
  return events_.empty() && strays_.is_empty() && listing_.size() == 0 && successions_.moving.empty() &&
         std::ranges::all_of(slots_, is_settled);
}

Status Pool::status() const {
  Status status{backends_.status(), listeners_.accepts(), slots_.size()};
  status.waiting_for_list = listing_.size();
  for (const auto& [peer, slot] : slots_) status.open_requests += slot.bridge->open_requests();
  return status;
}

}  // namespace hitless::proxy
