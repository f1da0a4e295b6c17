#include "proxy/source_ports.h"

namespace hitless::proxy {
namespace {

constexpr uint16_t kFirstEphemeral = 32768;  // Linux's; RFC 6335's begin later.
constexpr size_t kMostIdlePorts = 16384;     // A successor loads them all before it serves.

}  // namespace

Caller Caller::Of(const client::Up& up) {
  Caller caller{.port = up.peer_port, .local_port = up.local_port};
  for (const std::string& text : up.peer_addresses) caller.addresses.push_back(IpAddress::Parse(text).value());
  if (!caller.addresses.empty()) caller.origin = caller.addresses.front();
  std::ranges::sort(caller.addresses);
  return caller;
}

std::string Caller::address() const {
  return origin ? origin->ToString() : addresses.empty() ? "" : addresses.front().ToString();
}

void SourcePorts::Load(const Entry& entry) {
  Enter(entry);
  MarkIdle(slots_.at(entry.port));
}

void SourcePorts::Enter(const Entry& entry) {
  slots_[entry.port] = {entry};
  by_caller_[entry.caller] = entry.port;
}

void SourcePorts::MarkIdle(Slot& slot) {
  idle_ports_[slot.idle_since = ++releases_] = slot.entry.port;
  idle_callers_.insert(slot.entry.caller);
}

bool SourcePorts::IsUsable(uint16_t port) const {
  return port >= PoolSettings::kFirstSourcePort && port < PoolSettings::kFirstCheckPort && !banned_.contains(port) &&
         std::ranges::count(settings_.reserved_ports, port) == 0;
}

// A peer may come back with other addresses. Two hosts may list one private address, so it is not enough that the
// lists overlap.
bool SourcePorts::MayTakeOwn(const Caller& caller) const {
  if (!IsUsable(caller.port)) return false;
  const auto found = slots_.find(caller.port);
  if (found == slots_.end()) return true;
  const Caller& holder = found->second.entry.caller;
  const bool is_same_host = std::ranges::binary_search(holder.addresses, *caller.origin) ||
                            std::ranges::includes(caller.addresses, holder.addresses);
  return found->second.idle_since != 0 && holder.port == caller.port && holder.local_port == caller.local_port &&
         is_same_host;
}

// A peer that dials from an ephemeral port has probably had another before.
std::string SourcePorts::FormerBackendOf(const Caller& caller) const {
  if (const auto same = by_caller_.find(caller); same != by_caller_.end()) return slots_.at(same->second).entry.backend;
  if (caller.port < kFirstEphemeral) return "";
  const auto idle = idle_callers_.lower_bound({caller.addresses, kFirstEphemeral});
  const bool is_of_host = idle != idle_callers_.end() && idle->addresses == caller.addresses;
  return is_of_host ? slots_.at(by_caller_.at(*idle)).entry.backend : "";
}

// The search begins at a hash, so that most peers get the same port even after the pair has lost its state.
std::optional<uint16_t> SourcePorts::FindFree(const Caller& caller) const {
  constexpr uint32_t kCount = PoolSettings::kFirstCheckPort - PoolSettings::kFirstSourcePort;
  const auto is_free = [&](uint16_t port) { return !slots_.contains(port) && IsUsable(port); };
  const uint32_t start = Crc32c(caller.addresses.front().octets, caller.port) % kCount;
  for (uint32_t step = 0; step < kCount; ++step) {
    const auto port = static_cast<uint16_t>(PoolSettings::kFirstSourcePort + (start + step) % kCount);
    if (is_free(port)) return port;
  }
  return std::nullopt;
}

std::optional<uint16_t> SourcePorts::Assign(const Caller& caller) {
  std::string backend = FormerBackendOf(caller);
  std::optional<uint16_t> port;
  if (const auto same = by_caller_.find(caller); same != by_caller_.end()) {
    port = same->second;
    if (slots_.at(*port).idle_since == 0) return port;
    Forget(*port);
  }
  if (MayTakeOwn(caller)) {
    port = caller.port;
    if (const Entry* const former = Find(*port)) {
      backend = former->backend;
      Forget(*port);
    }
  }
  if (!port || !IsUsable(*port)) port = FindFree(caller);
  if (!port && !idle_ports_.empty()) {
    Forget(idle_ports_.begin()->second);
    port = FindFree(caller);
  }
  if (!port) return std::nullopt;
  Enter({*port, caller, backend});
  batch_.Put(Kind::kSourcePort, *port, slots_.at(*port).entry);
  return port;
}

std::optional<uint16_t> SourcePorts::Replace(uint16_t port) {
  Entry entry = slots_.at(port).entry;
  const std::optional<uint16_t> next = FindFree(entry.caller);
  if (!next) return std::nullopt;
  Forget(std::exchange(entry.port, *next));
  Enter(entry);
  batch_.Put(Kind::kSourcePort, *next, entry);
  return next;
}

void SourcePorts::Hold(uint16_t port) {
  Slot& slot = slots_[port];
  idle_ports_.erase(std::exchange(slot.idle_since, 0));
  idle_callers_.erase(slot.entry.caller);
}

void SourcePorts::Release(uint16_t port) {
  MarkIdle(slots_.at(port));
  if (idle_ports_.size() > kMostIdlePorts) Forget(idle_ports_.begin()->second);
}

bool SourcePorts::ForgetIdle() {
  while (!idle_ports_.empty() && !batch_.is_full()) Forget(idle_ports_.begin()->second);
  return idle_ports_.empty();
}

void SourcePorts::Forget(uint16_t port) {
  Hold(port);
  by_caller_.erase(slots_.at(port).entry.caller);
  slots_.erase(port);
  batch_.Delete(Kind::kSourcePort, port);
}

const SourcePorts::Entry* SourcePorts::Find(uint16_t port) const {
  const auto found = slots_.find(port);
  return found == slots_.end() ? nullptr : &found->second.entry;
}

void SourcePorts::NoteBackend(uint16_t port, const std::string& backend) {
  Entry& entry = slots_.at(port).entry;
  if (std::exchange(entry.backend, backend) != backend) batch_.Put(Kind::kSourcePort, port, entry);
}

}  // namespace hitless::proxy
