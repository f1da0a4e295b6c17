#include "site/gateway.h"
#include "site/segment.h"

namespace hitless::sim {

// Only a configuration with spares names the interfaces of the link and the management network.
void Gateway::Broadcast(ByteView message) {
  Do(Effect::kAny, [this, bytes = Bytes(message.begin(), message.end())] {
    const Segment& segment = machine_.around.segment;
    for (Machine* const machine : segment.machines()) {
      const auto connects = [&](Wire wire) {
        return machine_.config.pair.has_spares() && fabric_.Connects({wire, machine_.place, machine->place});
      };
      Gateway* const other = machine->gateway();
      if (!other || machine == &machine_) continue;
      if (!connects(Wire::kLink) && !connects(Wire::kManagement) && !segment.CarriesBroadcast(machine_, *machine))
        continue;
      run_.After(100us, [other, bytes] {
        other->Post(Source::kHeartbeats, [other, bytes] { other->node_->OnBroadcast(other->machine_.now(), bytes); });
      });
    }
  });
}

}  // namespace hitless::sim
