#include "proxy/pool.h"

namespace hitless::proxy {

Pool::Checkpoint Pool::Decode(ByteView stored) {
  Checkpoint checkpoint;
  return DecodeFields(stored, checkpoint) ? checkpoint : Checkpoint{};
}

Pool::Pool(const Host& host, Instant now, int64_t time, size_t table_limit, client::Resumed resumed)
    : host_(host),
      now_(now),
      time_(time),
      budget_{table_limit},
      checkpoint_(Decode(resumed.checkpoint)),
      copies_(host.core, host.random, host.settings.retain_for, now, checkpoint_.copies),
      shared_{host.settings, now_,        time_,         host.core.lineage().number(),
              host.random,   host.log,    host.counters, batch_,
              budget_,       backends_,   source_ports_, listing_,
              copies_,       successions_} {
  resumed.table.Compact();
  Load(resumed.table);
  backends_.Reconfigure();
  // The predecessor was about to close these.
  for (const client::Up& up : resumed.associations) {
    if (!legs_.contains(up.association) && !backends_.Watches(up.association))
      batch_.Close(up.association, /*aborts=*/false);
  }
}

// Each kind may name those before it.
void Pool::Load(const client::Entries& table) {
  std::array<std::vector<ByteView>, static_cast<size_t>(Kind::kListed) + 1> by_kind;
  for (const client::Entry& entry : table) {
    if (!entry.key.empty() && entry.key.front() < by_kind.size()) by_kind[entry.key.front()].push_back(*entry.value);
  }
  const auto all = [&](Kind kind) -> const auto& { return by_kind[static_cast<size_t>(kind)]; };
  for (const ByteView stored : all(Kind::kBackend)) backends_.Load(stored);
  for (const ByteView stored : all(Kind::kSourcePort)) source_ports_.Load(stored);
  for (const ByteView stored : all(Kind::kBridge)) {
    if (auto bridge = std::make_unique<Bridge>(shared_); bridge->Load(stored)) Enter(std::move(bridge));
  }
  for (const ByteView stored : all(Kind::kOwed)) {
    Owed::Item item;
    const auto slot = DecodeFields(stored, item) ? slots_.find(item.peer) : slots_.end();
    if (slot != slots_.end()) slot->second.bridge->LoadOwed(std::move(item));
  }
  for (const ByteView stored : all(Kind::kListed)) listing_.Load(stored);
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
  for (Slot* const earlier : std::span(users).first(users.size() - 1)) {
    earlier->bridge->Hurry();
    Wake(*earlier);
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
    Wake(*users.front());
  }
  timers_.erase({slot.wake_at, peer});
  legs_.erase(peer);
  slots_.erase(peer);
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
  Caller caller{.port = up.peer_port, .local_port = up.local_port};
  for (const std::string& text : up.peer_addresses) caller.addresses.push_back(IpAddress::Parse(text).value());
  std::ranges::sort(caller.addresses);
  if (const std::optional<uint16_t> port = source_ports_.Assign(caller)) {
    Enter(std::make_unique<Bridge>(shared_, up, caller, *port));
    return;
  }
  host_.log.Write(Severity::kAlarm, "pool_full",
                  fmt::format("The pool '{}' has no source port left, and turns {} away.", host_.settings.name,
                              up.peer_addresses.front()));
  batch_.Close(up.association, /*aborts=*/true);
}

void Pool::OnDialled(const client::Up& up) {
  if (backends_.OnUp(up)) return;
  Slot* const slot = HolderOf(up.local_port);
  if (!slot || !slot->bridge->Adopt(up)) return batch_.Close(up.association, /*aborts=*/false);
  FollowLeg(*slot);
  Wake(*slot);
}

// The context of a bridge's dial ends in its source port.
void Pool::OnAnswered(const client::Answered& answered) {
  batch_.ConsumeAnswers();
  if (backends_.OnAnswered(answered)) return;
  Slot* const slot = HolderOf(static_cast<uint16_t>(answered.context));
  if (!slot || slot->bridge->dial() != answered.context) return;
  slot->bridge->OnFailedDial(answered.answer);
  Wake(*slot);
}

void Pool::OnStray(client::Event& event) {
  if (const auto* const down = event.As<client::Down>()) backends_.OnDown(*down);
  const auto* const failed = event.As<client::SendFailed>();
  if (failed && std::bit_cast<Label>(failed->context).tsn != 0) return strays_.push_back(std::move(event));
  // What a backend says on an association that is no peer's is for nobody.
  const auto is_ahead = [&](const client::Event& each) { return each.association() == event.association(); };
  if (std::ranges::any_of(strays_, is_ahead)) return strays_.push_back(std::move(event));
  batch_.Consume(event.association(), event.sequence);
}

// A send can come back after its leg is forgotten.
void Pool::DrainStrays() {
  using Reason = mailbox::AsideItem::Reason;
  for (; !strays_.empty() && !batch_.is_full() && listing_.has_room(); strays_.pop_front()) {
    client::Event& event = strays_.front();
    batch_.Consume(event.association(), event.sequence);
    auto* const failed = std::get_if<client::SendFailed>(&event.what);
    const auto label = std::bit_cast<Label>(failed ? failed->context : 0);
    if (label.tsn == 0) continue;
    const SourcePorts::Entry* const entry = source_ports_.Find(label.source_port);
    ++host_.counters.messages_set_aside;
    std::string name = NameOfSend(*failed);
    listing_.Add(ItemFor(entry ? entry->caller : Caller{}, std::move(name),
                         label.is_to_peer ? Reason::kUnsent : Reason::kInDoubt, time_, std::move(failed->message)));
  }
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
  const Instant wake_at = bridge.Step(HolderOf(bridge.source_port()) == &slot);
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
  for (const Association peer : std::exchange(successions_.woken, {})) {
    if (const auto found = slots_.find(peer); found != slots_.end()) Wake(found->second);
  }
  if (were_moving && successions_.moving.empty()) WakeAll(/*only_held_up=*/true);
}

// While no backend takes peers, the pair refuses their handshakes, so that they turn to another node.
void Pool::FollowListening() {
  static const std::vector<uint16_t> kNone;
  const std::vector<uint16_t>& wanted = backends_.takes_peers() ? host_.settings.ports : kNone;
  if (std::exchange(has_told_listening_, true) && wanted == checkpoint_.listening) return;
  for (const std::vector<uint16_t>* const ports : {&std::as_const(checkpoint_.listening), &host_.settings.ports}) {
    for (const uint16_t port : *ports) {
      const bool listens = std::ranges::count(wanted, port) != 0;
      batch_.Order({listens ? sctp::Order::Kind::kListen : sctp::Order::Kind::kStopListening, 0, port});
    }
  }
  if (wanted.empty() && !checkpoint_.listening.empty() && !host_.settings.ports.empty()) {
    host_.log.Write(
        Severity::kAlarm, "pool_refuses",
        fmt::format("No backend of the pool '{}' takes peers, so new associations are refused.", host_.settings.name));
  }
  checkpoint_.listening = wanted;
  batch_.SetCheckpoint(checkpoint_);
}

client::Result Pool::Step(Instant now, int64_t time, Instant& due) {
  constexpr Duration kTryAgain = 1ms;
  now_ = now;
  time_ = time;
  due = kNever;
  if (!is_held_up_) {
    DrainStrays();
    StepBridges();
    due = backends_.Step(host_.random);
    FollowListening();
    if (copies_.Save(now, time)) {
      checkpoint_.copies = copies_.position();
      batch_.SetCheckpoint(checkpoint_);
    }
  }
  client::Result result = batch_.Commit();
  is_held_up_ = result.status == client::Status::kQueueFull;
  if (!result) {
    due = now + kTryAgain;
    return is_held_up_ ? client::Result{} : result;
  }
  due = std::min(due, listing_.Step(now, host_.settings.name));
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
  return events_.empty() && strays_.empty() && listing_.is_empty() && successions_.moving.empty() &&
         std::ranges::all_of(slots_, is_settled);
}

Status Pool::status() const {
  Status status{backends_.status(), backends_.takes_peers(), slots_.size()};
  for (const auto& [peer, slot] : slots_) status.open_requests += slot.bridge->open_requests();
  return status;
}

}  // namespace hitless::proxy
