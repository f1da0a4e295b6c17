#include "host/pools/pools.h"

#include "host/config/pools.h"

namespace hitless::host {
namespace {

using PoolJson = nlohmann::ordered_json;

constexpr std::array<std::string_view, 5> kBackendVerbs = {"add", "resume", "drain", "empty", "remove"};  // by Kind

// Returns the objection, if there is one.
std::optional<std::string> ReadAddition(const PoolJson& body, const std::string& pool, const Config& config,
                                        proxy::BackendSettings& backend) {
  const std::string address = body.value("address", "");
  const std::optional<proxy::BackendSettings> parsed = ParseBackend(address);
  if (!parsed) return fmt::format("'{}' is no numeric address and port, such as 192.0.2.11:2905", address);
  if (!backend.name.empty() && !IsName(backend.name)) return "a name is 1 to 64 letters, digits, '-' and '_'";
  const int64_t weight = body.value("weight", int64_t{1});
  if (weight < 1 || weight > proxy::BackendSettings::kMostWeight)
    return fmt::format("a weight is from 1 to {}", proxy::BackendSettings::kMostWeight);
  backend = {backend.name.empty() ? parsed->name : backend.name, parsed->addresses, parsed->port,
             static_cast<uint32_t>(weight)};
  const std::optional<std::string> objection = ObjectionTo(backend, pool, config);
  return objection ? std::optional(fmt::format("the backend {} {}", address, *objection)) : std::nullopt;
}

PoolJson ToJson(const proxy::BackendStatus& backend) {
  PoolJson addresses = PoolJson::array();
  for (const IpAddress& address : backend.settings.addresses) addresses.push_back(address.ToString());
  return {{"name", backend.settings.name},
          {"addresses", addresses},
          {"port", backend.settings.port},
          {"weight", backend.settings.weight},
          {"mode", kBackendModeNames.at(static_cast<size_t>(backend.mode))},
          {"health", kBackendHealthNames.at(static_cast<size_t>(backend.health))},
          {"configured", backend.is_configured},
          {"peers", backend.peers}};
}

}  // namespace

std::shared_ptr<PoolThread> Pools::Find(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  const auto found = threads_.find(name);
  return found == threads_.end() ? nullptr : found->second;
}

absl::Status Pools::Follow(const Config& config) {
  const std::lock_guard changing(changing_);
  for (const proxy::PoolSettings& former : config_.pools) {
    const std::shared_ptr<PoolThread> thread = Find(former.name);
    if (!thread || std::ranges::count(config.pools, former.name, &proxy::PoolSettings::name) != 0) continue;
    thread->Reconfigure({.name = former.name});
    const std::lock_guard lock(mutex_);
    retired_.insert(former.name);
  }
  const bool has_same_key_file = std::exchange(config_, config).key_file == config.key_file;
  for (const proxy::PoolSettings& pool : config.pools) {
    {
      const std::lock_guard lock(mutex_);
      retired_.erase(pool.name);
    }
    if (const std::shared_ptr<PoolThread> thread = Find(pool.name); thread && has_same_key_file) {
      thread->Reconfigure(pool);
      continue;
    }
    if (absl::Status started = Start(pool); !started.ok()) return started;
  }
  return absl::OkStatus();
}

absl::Status Pools::Start(const proxy::PoolSettings& pool) {
  absl::StatusOr<std::unique_ptr<PoolThread>> started = PoolThread::Start(config_, pool, log_);
  if (!started.ok()) return started.status();
  std::shared_ptr<PoolThread> thread = *std::move(started);
  const std::lock_guard lock(mutex_);
  thread->SetFormat(format_);
  thread->SetBesidePrimary(is_beside_primary_);
  threads_[pool.name].swap(thread);
  return absl::OkStatus();
}

// The file may have given its name to an application.
void Pools::Retire(const std::string& name) {
  const std::lock_guard changing(changing_);
  const bool is_applications = config_.node.sctp.Applications().contains(name) ||
                               std::ranges::count(config_.applications, name, &ApplicationConfig::name) != 0;
  if (is_applications || Runs(name) || !Start({.name = name}).ok()) return;
  const std::lock_guard lock(mutex_);
  retired_.insert(name);
}

void Pools::End(const std::string& name) {
  const std::lock_guard changing(changing_);
  const std::shared_ptr<PoolThread> thread = Find(name);  // It is joined outside the next lock.
  const std::lock_guard lock(mutex_);
  if (retired_.erase(name) != 0) threads_.erase(name);
}

std::set<std::string> Pools::retired() const {
  const std::lock_guard lock(mutex_);
  return retired_;
}

AdminReply Pools::Execute(const AdminRequest& request) try {
  const PoolJson body = PoolJson::parse(request.body);
  const std::string pool = body.value("pool", "");
  const auto* const verb = std::ranges::find(kBackendVerbs, body.value("verb", ""));
  if (verb == kBackendVerbs.end()) return AdminReply::Error(400, "there is no such verb");
  proxy::Command command{static_cast<proxy::Command::Kind>(verb - kBackendVerbs.begin()), {body.value("backend", "")}};
  const std::lock_guard changing(changing_);
  const std::shared_ptr<PoolThread> thread = Find(pool);
  if (!thread || std::ranges::count(config_.pools, pool, &proxy::PoolSettings::name) == 0)
    return AdminReply::Error(409, fmt::format("the primary has no pool named '{}'", pool));
  std::optional<std::string> objection;
  if (command.kind == proxy::Command::Kind::kAdd) objection = ReadAddition(body, pool, config_, command.backend);
  if (!objection) objection = thread->Execute(command);
  if (objection) return AdminReply::Error(409, *objection);
  log_.Write(
      Severity::kWarning, "backend_changed",
      fmt::format("The operator has asked the pool '{}' to {} the backend '{}'.", pool, *verb, command.backend.name));
  return {.body = PoolJson{{"backend", command.backend.name}}.dump()};
} catch (const PoolJson::exception& error) {
  return AdminReply::Error(400, error.what());
}

void Pools::SetFormat(FormatLevel format) {
  if (format_ == format) return;
  const std::lock_guard lock(mutex_);
  format_ = format;
  for (const auto& [name, thread] : threads_) thread->SetFormat(format);
}

void Pools::SetBesidePrimary(bool is_beside_primary) {
  const std::lock_guard lock(mutex_);
  is_beside_primary_ = is_beside_primary;
  for (const auto& [name, thread] : threads_) thread->SetBesidePrimary(is_beside_primary);
}

std::vector<PoolReport> Pools::reports() const {
  const std::lock_guard lock(mutex_);
  std::vector<PoolReport> all;
  for (const auto& [name, thread] : threads_) {
    PoolReport report = thread->report();
    const bool is_gone = report.status && report.status->backends.empty() && report.status->peers == 0;
    if (!is_gone) all.push_back(std::move(report));
  }
  return all;
}

PoolJson ToJson(std::span<const PoolReport> reports) {
  PoolJson pools = PoolJson::array();
  for (const auto& [name, status, counters] : reports) {
    if (!status) continue;
    PoolJson pool = {{"name", name},
                     {"accepts", status->accepts},
                     {"peers", status->peers},
                     {"open_requests", status->open_requests},
                     {"waiting_for_list", status->waiting_for_list},
                     {"backends", PoolJson::array()}};
    for (const proxy::BackendStatus& backend : status->backends) pool["backends"].push_back(ToJson(backend));
    proxy::Counters::Each(counters, [&](const char* counter, const char*, uint64_t value) { pool[counter] = value; });
    pools.push_back(std::move(pool));
  }
  return pools;
}

}  // namespace hitless::host
