#include "site/lookout.h"

namespace hitless::sim {

Lookout::Lookout(Machine& machine)
    : Program(machine.around.run),
      machine_(machine),
      spare_({{.names = {machine.NameAs(Side::kA), machine.NameAs(Side::kB)},
               .poll = machine.config.pair.arbiter_poll,
               .timeout = machine.config.pair.arbiter_timeout,
               .cold_start_after = machine.config.pair.cold_start_after}}) {
  run_.Trace(Name(machine.place), "is a spare");
  WakeSoon();
  OfferSpools();
}

void Lookout::OfferSpools() {
  if (!alive()) return;
  if (may_be_awaited_ || !machine_.disk.spools.files.empty()) {
    spool_thread_.Push(spool::View{.calls = true, .hands_in_as = machine_.config.other_names});
    spool_thread_.Push(spool::Inspect{});
  }
  run_.After(1s, [this] { OfferSpools(); });
}

Instant Lookout::Turn() {
  while (const auto asked = spare_.PollRequest(machine_.now())) {
    machine_.around.arbiter.Ask(machine_.place, asked->request, [this](const pair::ArbiterReply& reply) {
      Post(Source::kArbiter, [this, reply] {
        spare_.OnReply(machine_.now(), 0, reply);
        if (reply.reading) may_be_awaited_ = reply.reading->MayAwait(machine_.config.other_names);
      });
    });
  }
  if (!spare_.place()) return machine_.clock.Global(spare_.deadline());
  run_.After(run_.dice.Spread(100us, 300ms), [this] {
    if (alive()) machine_.TakeSide(spare_.place()->side);
  });
  return kNever;
}

}  // namespace hitless::sim
