#include "sctp/handshake/order_desk.h"

#include <absl/algorithm/container.h>

#include "sctp/handshake/admission.h"
#include "sctp/types/addresses.h"

namespace hitless::sctp {
namespace {

Ending Withdrawal() {
  return {CloseReason::kApplicationAborted, "the application withdrew it",
          Objection{wire::CauseCode::kUserInitiatedAbort}};
}

bool HasListener(const Config& config, const std::string& application, uint16_t port) {
  return absl::c_any_of(config.listeners,
                        [&](const Listener& each) { return each.application == application && each.port == port; });
}

bool HasPermit(const Config& config, const std::string& application, uint16_t port) {
  return absl::c_any_of(config.permits,
                        [&](const Permit& each) { return each.application == application && each.Covers(port); });
}

}  // namespace

Answer OrderDesk::Take(const std::string& application, const Order& order) {
  switch (order.kind) {
    case Order::Kind::kListen:
      return Listen(application, order.local_port, order.tuning);
    case Order::Kind::kStopListening:
      return StopListening(application, order.local_port);
    case Order::Kind::kConnect:
      return Connect(application, order);
    case Order::Kind::kHoldDial:
    case Order::Kind::kReleaseDial:
      return HoldDial({application, order.addresses.front(), order.port}, order.kind == Order::Kind::kHoldDial);
  }
  return Answer::kNotPermitted;
}

Answer OrderDesk::Listen(const std::string& application, uint16_t port, const Tuning& tuning) {
  const Config& config = context_.config;
  const auto& listening = context_.store.orders().listening;
  if (HasListener(config, application, port)) {
    // Applications may share a configured port. The first to ask gets to tune its associations.
    if (HasOthersOrder(application, port)) return Answer::kDone;
  } else if (!HasPermit(config, application, port)) {
    return Answer::kNotPermitted;
  } else if (IsOthers(application, port)) {
    return Answer::kInUse;
  }
  if (!listening.contains(port) && listening.size() >= StandingOrders::kMaxListening) return Answer::kNoRoom;
  context_.recorder.Record(ListeningChanged{port, Listening{application, tuning}});
  return Answer::kDone;
}

Answer OrderDesk::StopListening(const std::string& application, uint16_t port) {
  const auto& listening = context_.store.orders().listening;
  if (const auto found = listening.find(port); found != listening.end() && found->second.application == application) {
    context_.recorder.Record(ListeningChanged{port, std::nullopt});
  }
  return Answer::kDone;
}

Answer OrderDesk::HoldDial(const DialHold& hold, bool held) {
  const auto& holds = context_.store.orders().holds;
  if (holds.contains(hold) == held) return Answer::kDone;
  const auto is_named = [&](const Dial& dial) {
    return dial.port == hold.port && dial.application == hold.application &&
           absl::c_linear_search(dial.addresses, hold.address);
  };
  if (held && absl::c_none_of(context_.config.dials, is_named)) return Answer::kNotPermitted;
  if (held && holds.size() >= StandingOrders::kMaxHolds) return Answer::kNoRoom;
  context_.recorder.Record(HoldChanged{hold, held});
  for (const Dial& dial : context_.config.dials) {
    if (!held || !is_named(dial)) continue;
    const Tcb* const tcb =
        context_.store.table().FindByEndpoint({dial.addresses.front(), dial.port, dial.local_port, dial.transport});
    if (tcb && !tcb->is_up()) association_table_.Close(*tcb, Withdrawal());
  }
  if (!held) dialer_.OnReleased();
  return Answer::kDone;
}

Answer OrderDesk::Connect(const std::string& application, const Order& order) {
  const Config& config = context_.config;
  const Permit* const permit = FindPermit(application, order);
  if (!permit) return Answer::kNotPermitted;
  Dial dial{.port = order.port,
            .local_port = order.local_port,
            .udp_port = permit->udp_port,
            .transport = permit->transport,
            .application = application,
            .group = order.tuning.AppliedTo(permit->group),
            .local_addresses = permit->local_addresses};
  const LocalAddresses ours = Arrange(config, dial.local_addresses, {});
  absl::c_copy_if(order.addresses, std::back_inserter(dial.addresses), [&](const IpAddress& address) {
    return absl::c_any_of(ours, [&](const IpAddress& own) { return own.family() == address.family(); });
  });
  if (dial.addresses.empty()) return Answer::kUnreachable;
  if (dial.local_port == 0) dial.local_port = DrawPort(dial, *permit).value_or(0);
  if (dial.local_port == 0 || IsOthers(application, dial.local_port)) return Answer::kInUse;

  // Whoever asked for an earlier attempt between the same ports has given up, or is gone.
  for (const IpAddress& address : dial.addresses) {
    const Tcb* const tcb = context_.store.table().FindByEndpoint({address, dial.port, dial.local_port, dial.transport});
    if (tcb && !tcb->is_up() && tcb->connect_context != 0 && tcb->application == application) {
      association_table_.Close(*tcb, Withdrawal());
    }
  }
  if (IsTaken(dial)) return Answer::kInUse;
  const Admission admission = Admit(context_, dial.addresses, dial.port, dial.local_port, /*replaces=*/false,
                                    config.pools.contains(application));
  if (admission == Admission::kBlocked) return Answer::kNotPermitted;
  if (admission != Admission::kGranted || context_.store.table().size() >= config.max_associations)
    return Answer::kNoRoom;
  initiator_.Open(dial, order.context);
  return Answer::kDone;
}

const Permit* OrderDesk::FindPermit(const std::string& application, const Order& order) const {
  for (const Permit& permit : context_.config.permits) {
    const auto allows = [&](const IpAddress& address) { return IsUnicast(address) && permit.Allows(address); };
    if (permit.application == application && (order.local_port == 0 || permit.Covers(order.local_port)) &&
        absl::c_all_of(order.addresses, allows)) {
      return &permit;
    }
  }
  return nullptr;
}

// Whether another application listens there.
bool OrderDesk::IsOthers(const std::string& application, uint16_t port) const {
  bool others = false;
  for (const Listener& listener : context_.config.listeners) {
    if (listener.port == port && listener.application == application) return false;
    others = others || listener.port == port;
  }
  return others || HasOthersOrder(application, port);
}

// An order holds its port only for as long as the configuration allows it, as Acceptor::FindOwner has it too.
bool OrderDesk::HasOthersOrder(const std::string& application, uint16_t port) const {
  const auto& listening = context_.store.orders().listening;
  const auto order = listening.find(port);
  if (order == listening.end() || order->second.application == application) return false;
  const std::string& other = order->second.application;
  return HasListener(context_.config, other, port) || HasPermit(context_.config, other, port);
}

bool OrderDesk::IsTaken(const Dial& dial) const {
  return absl::c_any_of(dial.addresses, [&](const IpAddress& address) {
    return context_.store.table().FindByEndpoint({address, dial.port, dial.local_port, dial.transport}) != nullptr;
  });
}

// From the dynamic ports (RFC 6335, 6) if the permit has any.
std::optional<uint16_t> OrderDesk::DrawPort(Dial dial, const Permit& permit) {
  constexpr uint16_t kFirstDynamic = 49152;
  constexpr uint32_t kLongestSearch = 256;
  const uint16_t first = permit.Covers(kFirstDynamic) ? kFirstDynamic : permit.first_port;
  const uint32_t count = permit.last_port - first + 1;
  const auto start = static_cast<uint32_t>(context_.random.Next() % count);
  for (uint32_t step = 0; step < std::min(count, kLongestSearch); ++step) {
    dial.local_port = static_cast<uint16_t>(first + (start + step) % count);
    if (!IsTaken(dial) && !IsOthers(dial.application, dial.local_port)) return dial.local_port;
  }
  return std::nullopt;
}

}  // namespace hitless::sctp
