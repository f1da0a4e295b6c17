#include "site/courier.h"

#include "site/gateway.h"
#include "site/side_addresses.h"

namespace hitless::sim {
namespace {

constexpr Duration kConnectTimeout = 1s;
constexpr Duration kReplyTimeout = 8s;

// A call that has timed out may still arrive.
void CallSide(Machine& caller, Side side, Bytes message, std::function<void(Bytes)> on_reply) {
  Run& run = caller.around.run;
  Fabric& fabric = caller.around.fabric;
  Machine& called = caller.around.side_addresses.OwnerOf(side, Wire::kManagement);
  const Path path{Wire::kManagement, caller.place, called.place};
  const auto finish = [waiting = std::make_shared<std::function<void(Bytes)>>(std::move(on_reply))](Bytes reply) {
    if (*waiting) std::exchange(*waiting, nullptr)(std::move(reply));
  };
  if (&called == &caller) return finish({});
  const bool connects = called.Has(side) && fabric.Connects(path) && fabric.Connects(path.reversed());
  run.After(connects ? kReplyTimeout : kConnectTimeout, [finish] { finish({}); });
  if (!connects) return;
  run.After(3 * fabric.Latency(path.wire), [=, &run, &fabric, &called] {
    if (called.gateway() == nullptr) return finish({});
    called.gateway()->AcceptSpoolCall(message, [=, &run, &fabric](Bytes reply) {
      if (fabric.Connects(path.reversed())) run.After(fabric.Latency(path.wire), [=] { finish(reply); });
    });
  });
}

}  // namespace

void CallPrimary(Machine& caller, Bytes message, std::function<void(Bytes)> on_reply) {
  const Side first = Other(caller.side());
  CallSide(caller, first, message, [=, &caller](Bytes reply) {
    if (!reply.empty()) return on_reply(std::move(reply));
    CallSide(caller, Other(first), message, on_reply);
  });
}

}  // namespace hitless::sim
