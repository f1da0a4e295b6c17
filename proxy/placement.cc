#include "proxy/placement.h"

namespace hitless::proxy {
namespace {

// A dial may be refused a few times while the backend's accept queue is full.
constexpr uint32_t kFailuresByBadLuck = 16;

// An STP routes between its ASPs, and a core hands a UE over between its radio nodes.
bool RoutesBetweenPeers(exec::Protocol protocol) { return protocol == exec::Protocol::kM3ua || exec::IsRan(protocol); }

}  // namespace

void Placement::Begin(const Peer& peer) {
  peer_ = peer;
  BeginSeeking();
  if (backend_id.empty()) return;
  backend_ = &shared_.backends.WithId(backend_id);
  ++backend_->peers;
}

void Placement::NoteProtocol(exec::Protocol protocol) {
  shared_.goes_together[peer_.listener] = routes_.emplace(RoutesBetweenPeers(protocol));
}

bool Placement::goes_together() const {
  if (shared_.settings.balance != Balance::kByProtocol) return shared_.settings.balance == Balance::kTogether;
  if (routes_) return *routes_;
  const auto seen = shared_.goes_together.find(peer_.listener);
  return seen != shared_.goes_together.end() && seen->second;
}

void Placement::Reconsider() {
  if (!backend_ || follows_others == goes_together()) return;
  follows_others = goes_together();
  is_changed_ = true;
  if (follows_others) shared_.backends.ChooseMeetingPlace(backend_id);
}

bool Placement::is_misplaced() const {
  const Backend* const meeting_place = shared_.backends.meeting_place();
  return follows_others && meeting_place && meeting_place != backend_;
}

void Placement::Count(bool stays, size_t owed_bytes) {
  if (!backend_) return;
  if (shared_.settings.balance == Balance::kSpread) is_changed_ |= std::exchange(follows_others, false);
  const Counted before = std::exchange(counted_, {stays, stays && goes_together(), owed_bytes});
  backend_->legs += size_t{counted_.leg} - size_t{before.leg};
  backend_->legs_together += size_t{counted_.leg_together} - size_t{before.leg_together};
  backend_->owed_bytes += counted_.owed_bytes - before.owed_bytes;
}

void Placement::SetBackend(Backend* backend) {
  if (backend == backend_) return;
  Count(/*stays=*/false, 0);
  if (backend_) --backend_->peers;
  if (backend) ++backend->peers;
  backend_ = backend;
  backend_id = backend ? backend->id() : "";
  dial_ = 0;
  awaits_turn_ = false;
  is_changed_ = true;
}

void Placement::BeginSeeking() {
  seeking_since_ = shared_.now;
  none_since_.reset();
  failures_ = 0;
  shunned_.clear();
}

// A dial that is under way is awaited, or its leg would have to be closed as soon as it is up.
void Placement::Choose() {
  if (backend_ && dial_ != 0 && !backend_->sheds_peers() && backend_->died_at < dialled_at_) return;
  const std::string& former = shared_.source_ports.Find(peer_.source_port)->backend;
  is_changed_ |= std::exchange(follows_others, goes_together()) != goes_together();
  if (follows_others) return SetBackend(shared_.backends.ChooseMeetingPlace(former));
  if (backend_ && backend_->takes_peers() && backend_id != shunned_) return;
  Backend* const before = backend_;
  if (before) --before->peers;
  Backend* const chosen = shared_.backends.ChooseToSpread(former, shunned_);
  if (before) ++before->peers;
  SetBackend(chosen);
}

// With no backend at all, a peer waits for as long as one may take to restart. Otherwise it waits for as long as its
// backend takes other peers, unless that turns this one away again and again.
Placement::Progress Placement::Seek() {
  const Instant now = shared_.now;
  const Duration patience = shared_.settings.dead_after;
  Choose();
  if (!backend_) {
    none_since_ = none_since_.value_or(now);
    return {*none_since_ + patience, now >= *none_since_ + patience ? "no backend takes peers" : nullptr};
  }
  none_since_.reset();
  const bool is_turned_away = failures_ > 2 * kFailuresByBadLuck;
  const Instant deadline = std::max(seeking_since_, is_turned_away ? kLongAgo : backend_->took_peer_at) + 4 * patience;
  if (now >= deadline) return {.why_hopeless = "no backend has taken it"};
  if (dial_ != 0 || awaits_turn_) return {deadline};
  if (now < dial_at_) return {dial_at_};
  awaits_turn_ = true;
  backend_->pace.Enqueue(peer_.association);
  return {deadline};
}

// The context ends in the source port.
void Placement::OnTurn(const Backend& backend) {
  if (&backend != backend_ || !std::exchange(awaits_turn_, false)) return;
  dial_ = (shared_.random.Next() << 16 | peer_.source_port) | uint64_t{1} << 63;
  dialled_at_ = shared_.now;
  backend_->pace.OnDialled(shared_.now, dial_);
  shared_.batch.Order(
      {.kind = sctp::Order::Kind::kConnect,
       .context = dial_,
       .local_port = peer_.source_port,
       .addresses = backend.record.settings.addresses,
       .port = backend.record.settings.port,
       .tuning = {.outbound_streams = peer_.inbound_streams, .inbound_streams = peer_.outbound_streams}});
}

// An earlier leg between the same ports may still be closing.
void Placement::OnFailedDial(client::Answer answer) {
  constexpr Duration kRedialAfter = 100ms;
  constexpr uint8_t kMostPortsInUse = 100;
  dial_ = 0;
  dial_at_ = shared_.now + kRedialAfter;
  shared_.backends.OnFailedDial(*backend_, answer);
  ports_in_use_ = answer == client::Answer::kInUse ? ports_in_use_ + 1 : 0;
  if (ports_in_use_ == kMostPortsInUse) {  // Another application has it.
    shared_.source_ports.Ban(peer_.source_port);
    ports_in_use_ = 0;
  }
  // While it refuses others too, it is only busy.
  const bool is_busy = answer == client::Answer::kRefused &&
                       std::exchange(backend_->last_refused, peer_.association) != peer_.association;
  if (ports_in_use_ == 0 && !is_busy && ++failures_ % kFailuresByBadLuck == 0) shunned_ = backend_id;
}

// A leg is known by its ports and address, since it may be a predecessor's dial that has opened it.
bool Placement::Adopt(const client::Up& up) {
  if (!backend_ || !backend_->IsAt(up)) return false;
  dial_ = 0;
  awaits_turn_ = false;
  shared_.source_ports.NoteBackend(peer_.source_port, backend_id);
  shared_.backends.OnLegUp(*backend_);
  return true;
}

}  // namespace hitless::proxy
