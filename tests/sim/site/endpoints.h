#pragma once

#include "core/core.h"
#include "site/machine.h"
#include "world/program.h"
#include "world/stream.h"

namespace hitless::sim {

inline constexpr std::string_view kApplicationName = "switch";

// The client library's connections to the gateways.
class Endpoints final : public client::Transport {
 public:
  Endpoints(Program& program, Place place, const std::vector<Machine*>& machines, Wire wire = Wire::kManagement);
  void Serve(client::Core& core) { core_ = &core; }
  void PutFirst(Side side) { sides_ = {side, Other(side)}; }

  void Dial(size_t endpoint) override;
  void Write(size_t endpoint, ByteView bytes) override;
  void HangUp(size_t endpoint) override;
  void OnDeath(bool with_machine);

 private:
  struct Endpoint {
    std::shared_ptr<StreamEnd> end;
    size_t attempt = 0;
  };

  void Connect(size_t endpoint, Machine& machine, const Path& path);
  // Dropped if the library has hung up meanwhile.
  void Tell(size_t endpoint, size_t attempt, Action news);

  Program& program_;
  Run& run_;
  Fabric& fabric_;
  const SideAddresses& side_addresses_;
  Place place_;
  Wire wire_;                                      // to other places
  std::array<Side, 2> sides_{Side::kA, Side::kB};  // by endpoint
  client::Core* core_ = nullptr;
  std::vector<Endpoint> endpoints_;
};

}  // namespace hitless::sim
