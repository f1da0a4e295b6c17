#include "proxy/source_ports.h"

namespace hitless::proxy {
namespace {

constexpr uint16_t kFirstEphemeral = 32768;  // Linux's; RFC 6335's begin later.
constexpr size_t kMostIdlePorts = 16384;     // A successor loads them all before it serves.

}  // namespace

void SourcePorts::Load(ByteView stored) {
  Entry entry;
  if (!DecodeFields(stored, entry)) return;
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

std::optional<uint16_t> SourcePorts::FindFormer(const Caller& caller) const {
  if (const auto same = by_caller_.find(caller); same != by_caller_.end()) return same->second;
  if (caller.port < kFirstEphemeral) return std::nullopt;
  for (auto idle = idle_callers_.lower_bound({caller.addresses, kFirstEphemeral});
       idle != idle_callers_.end() && idle->addresses == caller.addresses; ++idle) {
    if (idle->local_port == caller.local_port) return by_caller_.at(*idle);
  }
  return std::nullopt;
}

// The search begins at a hash, so that most peers get the same port even after the pair has lost its state.
std::optional<uint16_t> SourcePorts::FindFree(const Caller& caller) const {
  constexpr uint32_t kCount = PoolSettings::kFirstCheckPort - PoolSettings::kFirstSourcePort;
  const auto is_free = [&](uint16_t port) { return !slots_.contains(port) && IsUsable(port); };
  if (is_free(caller.port)) return caller.port;
  const uint32_t start = Crc32c(caller.addresses.front().octets, caller.port) % kCount;
  for (uint32_t step = 0; step < kCount; ++step) {
    const auto port = static_cast<uint16_t>(PoolSettings::kFirstSourcePort + (start + step) % kCount);
    if (is_free(port)) return port;
  }
  return std::nullopt;
}

std::optional<uint16_t> SourcePorts::Assign(const Caller& caller) {
  std::optional<uint16_t> port = FindFormer(caller);
  const std::string backend = port ? slots_.at(*port).entry.backend : "";
  if (port && slots_.at(*port).idle_since == 0) return port;
  if (port) Forget(*port);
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

void SourcePorts::Hold(uint16_t port) {
  Slot& slot = slots_[port];
  idle_ports_.erase(std::exchange(slot.idle_since, 0));
  idle_callers_.erase(slot.entry.caller);
}

void SourcePorts::Release(uint16_t port) {
  MarkIdle(slots_.at(port));
  if (idle_ports_.size() > kMostIdlePorts) Forget(idle_ports_.begin()->second);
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
