#include "world/fabric.h"

namespace hitless::sim {

std::string_view Name(Wire wire) {
  constexpr std::array<std::string_view, kWires> kNames = {"peers", "link", "management", "arbiter", "loopback"};
  return kNames[Index(wire)];
}

void Fabric::Cut(Wire wire, Place place, bool inbound, bool outbound, int change) {
  Ports& ports = ports_[Index(place)];
  if (inbound) ports.inbound_cuts[Index(wire)] += change;
  if (outbound) ports.outbound_cuts[Index(wire)] += change;
}

bool Fabric::Connects(const Path& path) const {
  const Ports& from = ports_[Index(path.from)];
  const Ports& to = ports_[Index(path.to)];
  const auto wire = Index(path.wire);
  return from.powered && to.powered && from.outbound_cuts[wire] == 0 && to.inbound_cuts[wire] == 0;
}

Duration Fabric::Latency(Wire wire) { return weather(wire).latency + run_.dice.Between(0ns, weather(wire).jitter); }

Duration Fabric::Flight(Wire wire) {
  const bool straggles = run_.dice.Percent(weather(wire).straggling);
  const Duration latency = Latency(wire);
  return straggles ? latency + run_.dice.Spread(500us, weather(wire).straggle) : latency;
}

void Fabric::CarryLog(const Path& path, size_t size, Action arrive) {
  const Weather& here = weather(path.wire);
  if (run_.now() < here.log_lost_until) return;
  Instant& busy_until = ports_[Index(path.from)].busy_until[Index(path.wire)];
  const Instant leaves_at = std::max(busy_until, run_.now()) + here.per_byte * size;
  if (leaves_at > run_.now() + here.per_byte * here.queue) return run_.Count("link: its queue overflowed");
  busy_until = leaves_at;
  CarryAfter(std::max(leaves_at, here.streams_wait_until) - run_.now(), path, std::move(arrive));
}

void Fabric::CarryAfter(Duration wait, const Path& path, Action arrive) {
  if (!Connects(path) || run_.dice.Percent(weather(path.wire).loss)) return;
  if (run_.dice.Percent(weather(path.wire).duplication)) run_.After(wait + Flight(path.wire), arrive);
  run_.After(wait + Flight(path.wire), std::move(arrive));
}

}  // namespace hitless::sim
