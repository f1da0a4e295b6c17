#include "site/endpoints.h"

#include "site/gateway.h"
#include "site/side_addresses.h"

namespace hitless::sim {

Endpoints::Endpoints(Program& program, Place place, const std::vector<Machine*>& machines, Wire wire)
    : program_(program),
      run_(machines.front()->around.run),
      fabric_(machines.front()->around.fabric),
      side_addresses_(machines.front()->around.side_addresses),
      place_(place),
      wire_(wire),
      endpoints_(std::min(machines.size(), kSides.size())) {}

void Endpoints::Dial(size_t endpoint) {
  const size_t attempt = ++endpoints_[endpoint].attempt;
  Machine* const machine = &side_addresses_.OwnerOf(sides_[endpoint], Wire::kManagement);
  const Path path{machine->place == place_ ? Wire::kLoopback : wire_, place_, machine->place};
  run_.After(3 * fabric_.Latency(path.wire), [=, this] {
    if (program_.alive() && endpoints_[endpoint].attempt == attempt) Connect(endpoint, *machine, path);
  });
}

void Endpoints::Connect(size_t endpoint, Machine& machine, const Path& path) {
  const size_t attempt = endpoints_[endpoint].attempt;
  const auto on_closed = [=, this] { Tell(endpoint, attempt, [=, this] { core_->OnClosed(run_.now(), endpoint); }); };
  if (!machine.Has(sides_[endpoint]) || !fabric_.Connects(path) || !fabric_.Connects(path.reversed())) {
    return run_.After(3s, on_closed);
  }
  Gateway* gateway = machine.gateway();
  if (!gateway) return on_closed();

  const auto [near, far] = StreamEnd::Connect(run_, fabric_, path);
  const auto on_bytes = [=, this](Bytes bytes) {
    Tell(endpoint, attempt, [=, this, bytes = std::move(bytes)] { core_->OnBytes(run_.now(), endpoint, bytes); });
  };
  near->SetReader({on_bytes, on_closed});
  endpoints_[endpoint].end = near;
  gateway->AcceptApplication(far, std::string(path.wire == Wire::kLoopback ? "" : kApplicationName));
  Tell(endpoint, attempt, [=, this] { core_->OnConnected(run_.now(), endpoint); });
}

void Endpoints::Tell(size_t endpoint, size_t attempt, Action news) {
  program_.Post(Program::Source::kApplications, [=, this, news = std::move(news)] {
    if (endpoints_[endpoint].attempt == attempt) news();
  });
}

void Endpoints::Write(size_t endpoint, ByteView bytes) {
  if (const auto& end = endpoints_[endpoint].end) end->Write(bytes);
}

void Endpoints::HangUp(size_t endpoint) {
  ++endpoints_[endpoint].attempt;
  if (const auto end = std::exchange(endpoints_[endpoint].end, nullptr)) end->Close();
}

void Endpoints::OnDeath(bool with_machine) {
  for (Endpoint& endpoint : endpoints_) {
    if (const auto end = std::exchange(endpoint.end, nullptr)) with_machine ? end->Vanish() : end->Close();
  }
}

}  // namespace hitless::sim
