#include "proxy/backends.h"

namespace hitless::proxy {
namespace {

constexpr size_t kMostBackends = 256;

}  // namespace

void Backends::Load(ByteView stored) {
  Backend::Record record;
  if (!DecodeFields(stored, record)) return;
  Backend& backend = backends_[record.settings.name];
  backend.record = record;
  backend.check.Inherit(now_, record.check, record.health == Health::kHealthy);
}

Backend& Backends::Named(const std::string& name) {
  return backends_.try_emplace(name, Backend{{{name}, Mode::kRemoved}}).first->second;
}

void Backends::Save(Backend& backend) {
  backend.record.check = backend.check.association();
  batch_.Put(Kind::kBackend, backend.name(), backend.record);
  has_news_ = true;
}

void Backends::Reconfigure() {
  for (auto& [name, backend] : backends_) {
    backend.is_configured = std::ranges::count(settings_.backends, name, &BackendSettings::name) != 0;
    const bool stays = backend.is_configured || (backend.record.is_added && !settings_.ports.empty());
    if (stays || backend.record.mode == Mode::kRemoved) continue;
    backend.record.mode = Mode::kRemoved;
    Save(backend);
  }
  for (const BackendSettings& configured : settings_.backends) {
    Backend& backend = backends_[configured.name];
    backend.is_configured = true;
    if (backend.record.settings == configured && !backend.record.is_added) continue;
    if (!backend.record.settings.IsAt(configured)) {
      backend.check.Stop(batch_);
      backend.record.health = Health::kUnknown;
    }
    backend.record.settings = configured;
    backend.record.is_added = false;
    Save(backend);
  }
}

std::optional<std::string> Backends::Add(const BackendSettings& added) {
  for (const auto& [name, other] : backends_) {
    const bool is_there = other.record.mode != Mode::kRemoved || other.is_configured || other.peers != 0;
    if (name == added.name && is_there && other.record.settings != added)
      return fmt::format("the pool has a backend named '{}' already, with other settings", name);
    if (name != added.name && is_there && other.record.settings.IsAt(added))
      return fmt::format("the backend '{}' has that address and port already", name);
  }
  if (backends_.size() >= kMostBackends) return fmt::format("a pool has at most {} backends", kMostBackends);
  Backend& backend = backends_[added.name];
  backend.record.settings = added;
  backend.record.mode = Mode::kServing;
  backend.record.is_added = !backend.is_configured;
  Save(backend);
  return std::nullopt;
}

std::optional<std::string> Backends::Execute(const Command& command) {
  using enum Command::Kind;
  if (command.kind == kAdd) return Add(command.backend);
  const auto found = backends_.find(command.backend.name);
  if (found == backends_.end() || found->second.record.settings.addresses.empty())
    return fmt::format("the pool '{}' has no backend named '{}'", settings_.name, command.backend.name);
  Backend& backend = found->second;
  if (command.kind == kResume) return Add(BackendSettings(backend.record.settings));
  const Mode asked = command.kind == kDrain   ? Mode::kDraining
                     : command.kind == kEmpty ? Mode::kEmptying
                                              : Mode::kRemoved;
  backend.record.mode = std::max(backend.record.mode, asked);
  Save(backend);
  return std::nullopt;
}

Backend* Backends::Choose(const std::string& former) {
  const bool spreads = settings_.balance == Balance::kSpread;
  if (const auto found = backends_.find(former); spreads && found != backends_.end() && found->second.takes_peers())
    return &found->second;
  const auto is_better = [&](const Backend& one, const Backend& other) {
    const uint64_t weight = one.record.settings.weight, other_weight = other.record.settings.weight;
    if (spreads) return (one.peers + 1) * other_weight < (other.peers + 1) * weight;
    return std::tuple(one.peers, one.name() == former, weight) >
           std::tuple(other.peers, other.name() == former, other_weight);
  };
  Backend* best = nullptr;
  for (auto& [name, backend] : backends_) {
    if (backend.takes_peers() && (!best || is_better(backend, *best))) best = &backend;
  }
  return best;
}

bool Backends::takes_peers() const {
  return std::ranges::any_of(backends_, [](const auto& each) { return each.second.takes_peers(); });
}

// One association can fail by bad luck. So a backend whose messages still come is not given up for dead.
void Backends::Note(Backend& backend, std::optional<Health> health) {
  if (!health) return;
  has_news_ = true;
  if (health == Health::kSilent && now_ >= backend.check.heard_at + settings_.dead_after / 2) backend.died_at = now_;
  if (std::exchange(backend.record.health, *health) == *health) return;
  Save(backend);
  const bool is_up = health == Health::kHealthy;
  log_.Write(is_up ? Severity::kInfo : Severity::kWarning, is_up ? "backend_up" : "backend_down",
             fmt::format("The backend '{}' of the pool '{}' {}.", backend.name(), settings_.name,
                         is_up                       ? "is healthy"
                         : health == Health::kSilent ? "does not answer"
                                                     : "refuses associations"));
}

bool Backends::Watches(Association association) const {
  return std::ranges::any_of(backends_,
                             [&](const auto& each) { return each.second.check.association() == association; });
}

bool Backends::OnUp(const client::Up& up) {
  for (auto& [name, backend] : backends_) {
    if (!backend.check.Awaits(up.context)) continue;
    Note(backend, backend.check.OnUp(now_, up.association, batch_));
    return true;
  }
  return false;
}

bool Backends::OnAnswered(const client::Answered& answered) {
  for (auto& [name, backend] : backends_) {
    if (!backend.check.Awaits(answered.context)) continue;
    Note(backend, backend.check.OnAnswered(now_, answered.answer));
    return true;
  }
  return false;
}

bool Backends::OnDown(const client::Down& down) {
  for (auto& [name, backend] : backends_) {
    if (backend.check.association() != down.association) continue;
    Note(backend, backend.check.OnDown(now_, down));
    return true;
  }
  return false;
}

// It gets no peers until its own check has succeeded again. That alone decides whether it is dead.
void Backends::OnFailedDial(Backend& backend) {
  constexpr Duration kRest = 500ms;
  if (backend.record.health == Health::kHealthy) Note(backend, Health::kRefusing);
  backend.check.Confirm(now_ + kRest);
}

Instant Backends::Step(Random& random) {
  Instant due = kNever;
  for (auto each = backends_.begin(); each != backends_.end();) {
    Backend& backend = each->second;
    const bool is_gone = backend.record.mode == Mode::kRemoved && backend.peers == 0;
    if (is_gone) {
      backend.check.Stop(batch_);
      backend.record.health = Health::kUnknown;
    } else if (!backend.record.settings.addresses.empty()) {
      due = std::min(due, backend.check.Step(now_, backend.record.settings, settings_.dead_after, random, batch_));
    }
    if (backend.record.check != backend.check.association()) Save(backend);
    if (is_gone && !backend.is_configured) {
      batch_.Delete(Kind::kBackend, backend.name());
      each = backends_.erase(each);
    } else {
      ++each;
    }
  }
  return due;
}

std::vector<BackendStatus> Backends::status() const {
  std::vector<BackendStatus> all;
  for (const auto& [name, backend] : backends_) {
    const Backend::Record& record = backend.record;
    all.push_back({record.settings, record.mode, record.health, backend.is_configured, backend.peers});
  }
  return all;
}

}  // namespace hitless::proxy
