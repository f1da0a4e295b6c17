// Which backends there are, and which of them a peer gets. backends_health.cc says whether each lives.
#include "proxy/backends.h"

namespace hitless::proxy {
namespace {

constexpr size_t kMostBackends = 256;

bool IsThere(const Backend& backend) { return backend.record.mode != Mode::kRemoved || backend.is_configured; }

}  // namespace

bool Backend::IsAt(const client::Up& up) const {
  const auto is_its = [&](const IpAddress& each) {
    return std::ranges::count(up.peer_addresses, each.ToString()) != 0;
  };
  return up.peer_port == record.settings.port && std::ranges::any_of(record.settings.addresses, is_its);
}

void Backends::Load(Backend::Record record) {
  Backend& backend = backends_[record.id];
  backend.check.Inherit(now_, record.check, record.check_terms, record.health == Health::kHealthy);
  backend.record = std::move(record);
  if (backend.record.is_meeting_place) meeting_place_ = &backend;
}

Backend& Backends::WithId(const std::string& id) {
  return backends_.try_emplace(id, Backend{{.settings = {id}, .mode = Mode::kRemoved, .id = id}}).first->second;
}

void Backends::Save(Backend& backend) {
  backend.record.check = backend.check.association();
  backend.record.check_terms = backend.check.terms();
  batch_.Put(Kind::kBackend, backend.id(), backend.record);
  has_news_ = true;
}

// It passes over one that another backend of the file has claimed already.
Backend* Backends::FindAt(const BackendSettings& settings) {
  for (auto& [id, backend] : backends_) {
    if (!backend.is_configured && backend.record.settings.IsAt(settings)) return &backend;
  }
  return nullptr;
}

Backend& Backends::Create(const BackendSettings& settings) {
  std::string id = settings.name;
  while (backends_.contains(id)) id += '+';
  Backend& backend = backends_[id];
  backend.record.id = id;
  return backend;
}

void Backends::Reconfigure() {
  for (auto& [id, backend] : backends_) backend.is_configured = false;
  for (const BackendSettings& configured : settings_.backends) {
    Backend* const known = FindAt(configured);
    Backend& backend = known ? *known : Create(configured);
    backend.is_configured = true;
    if (backend.record.settings == configured && !backend.record.is_added && !backend.record.has_left_file) continue;
    if (std::exchange(backend.record.has_left_file, false)) backend.record.mode = Mode::kServing;
    backend.record.settings = configured;
    backend.record.is_added = false;
    Save(backend);
  }
  for (auto& [id, backend] : backends_) {
    const bool is_replaced = std::ranges::count(settings_.backends, backend.name(), &BackendSettings::name) != 0;
    const bool stays = backend.is_configured || (backend.record.is_added && !is_replaced && !settings_.ports.empty());
    if (stays || std::exchange(backend.record.has_left_file, true)) continue;
    backend.record.mode = Mode::kRemoved;
    Save(backend);
  }
  if (settings_.balance == Balance::kSpread) SetMeetingPlace(nullptr);
}

std::optional<std::string> Backends::Add(const BackendSettings& added) {
  Backend* known = nullptr;
  for (auto& [id, other] : backends_) {
    const bool is_at_it = other.record.settings.IsAt(added), has_name = other.name() == added.name;
    if (IsThere(other) && has_name && other.record.settings != added)
      return fmt::format("the pool has a backend named '{}' already, with other settings", other.name());
    if (IsThere(other) && !has_name && is_at_it)
      return fmt::format("the backend '{}' has that address and port already", other.name());
    if (is_at_it && (!known || IsThere(other))) known = &other;
  }
  if (!known && backends_.size() >= kMostBackends) return fmt::format("a pool has at most {} backends", kMostBackends);
  Backend& backend = known ? *known : Create(added);
  backend.record.settings = added;
  backend.record.mode = Mode::kServing;
  backend.record.has_left_file = false;
  backend.record.is_added = !backend.is_configured;
  Save(backend);
  return std::nullopt;
}

std::optional<std::string> Backends::Execute(const Command& command) {
  using enum Command::Kind;
  if (command.kind == kAdd) return Add(command.backend);
  Backend* named = nullptr;  // One that is being removed may still have the name of its replacement.
  for (auto& [id, each] : backends_) {
    if (each.name() == command.backend.name && (!named || IsThere(each))) named = &each;
  }
  if (!named || named->record.settings.addresses.empty())
    return fmt::format("the pool '{}' has no backend named '{}'", settings_.name, command.backend.name);
  if (command.kind == kResume) return Add(BackendSettings(named->record.settings));
  const Mode asked = command.kind == kDrain   ? Mode::kDraining
                     : command.kind == kEmpty ? Mode::kEmptying
                                              : Mode::kRemoved;
  named->record.mode = std::max(named->record.mode, asked);
  Save(*named);
  return std::nullopt;
}

Backend* Backends::ChooseToSpread(const std::string& former, const std::string& shunned) {
  const auto is_better = [&](const Backend& one, const Backend& other) {
    const uint64_t load = (one.peers + 1) * other.record.settings.weight;
    const uint64_t other_load = (other.peers + 1) * one.record.settings.weight;
    return std::tuple(one.id() == shunned, one.id() != former, load) <
           std::tuple(other.id() == shunned, other.id() != former, other_load);
  };
  Backend* best = nullptr;
  for (auto& [id, backend] : backends_) {
    if (backend.takes_peers() && (!best || is_better(backend, *best))) best = &backend;
  }
  return best;
}

Backend* Backends::ChooseMeetingPlace(const std::string& former) {
  const auto rank = [&](const Backend& backend) {
    return std::tuple(backend.record.is_meeting_place, backend.legs_together, backend.id() == former,
                      backend.record.settings.weight);
  };
  Backend* best = nullptr;
  for (auto& [id, backend] : backends_) {
    const bool keeps_them = backend.legs_together != 0 && !backend.sheds_peers() && !backend.is_given_up;
    if ((backend.takes_peers() || keeps_them) && (!best || rank(backend) > rank(*best))) best = &backend;
  }
  if (best) SetMeetingPlace(best);
  return best;
}

void Backends::SetMeetingPlace(Backend* backend) {
  Backend* const former = std::exchange(meeting_place_, backend);
  if (former == backend) return;
  for (Backend* const each : {former, backend}) {
    if (!each) continue;
    each->record.is_meeting_place = each == backend;
    Save(*each);
  }
}

bool Backends::takes_peers() const {
  return std::ranges::any_of(backends_, [](const auto& each) { return each.second.takes_peers(); });
}

bool Backends::HasOneAt(const client::Up& up) const {
  return std::ranges::any_of(backends_, [&](const auto& each) { return each.second.IsAt(up); });
}

void Backends::GiveTurns(const std::function<void(Backend&, Association)>& give) {
  for (auto& [id, backend] : backends_) {
    while (const Association peer = backend.pace.TakeTurn(now_)) give(backend, peer);
  }
}

Instant Backends::Step(Random& random) {
  Instant due = kNever;
  for (auto each = backends_.begin(); each != backends_.end();) {
    Backend& backend = each->second;
    const bool is_gone = backend.record.mode == Mode::kRemoved && backend.peers == 0;
    if (is_gone) {
      if (const Association check = backend.check.Stop()) spent_checks_.push_back(check);
      // Nobody will see it end.
      if (std::exchange(backend.record.health, Health::kUnknown) != Health::kUnknown) readers_.OnDeathOf(backend.id());
    } else if (!backend.record.settings.addresses.empty()) {
      due = std::min({due, backend.check.Step(now_, backend.record.settings, settings_.dead_after, random, batch_),
                      backend.pace.next_turn_at()});
    }
    if (backend.record.check != backend.check.association()) Save(backend);
    if (is_gone && !backend.is_configured) {
      if (&backend == meeting_place_) meeting_place_ = nullptr;
      batch_.Delete(Kind::kBackend, backend.id());
      each = backends_.erase(each);
    } else {
      ++each;
    }
  }
  return due;
}

std::vector<BackendStatus> Backends::status() const {
  std::vector<BackendStatus> all;
  for (const auto& [id, backend] : backends_) {
    const Backend::Record& record = backend.record;
    all.push_back({record.settings, record.mode, record.health, backend.is_configured, backend.peers});
    const auto has_its_name = [&](const auto& other) { return other.second.name() == record.settings.name; };
    // The metrics need names that differ.
    if (!IsThere(backend) && std::ranges::count_if(backends_, has_its_name) > 1)
      all.back().settings.name = fmt::format("{} (former {})", backend.name(), all.size());
  }
  std::ranges::sort(all, {}, [](const BackendStatus& each) -> const std::string& { return each.settings.name; });
  return all;
}

}  // namespace hitless::proxy
