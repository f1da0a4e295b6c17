#include "sctp/sweeps/peer_sweep.h"

#include <absl/algorithm/container.h>
#include <fmt/core.h>

namespace hitless::sctp {
namespace {

constexpr size_t kPeerVisitsPerStep = 256;
constexpr size_t kVisitsForAnEnding = 8;
constexpr Duration kPeerSweepStep = 1ms;
constexpr Duration kAfterTheTakeover = 1s;  // Names can wait until the backlog has gone.

bool HasNothingToEnforce(const Context& context) {
  const Directives& directives = context.store.directives();
  return directives.resets.empty() && directives.blocks.size() + context.config.known_blocks.size() == 0;
}

// If `whom` is one association, these are all the addresses from which its peer may come back.
std::vector<IpNetwork> AddressesOfAssociation(const TcbTable& table, const Selector& whom) {
  Block all;
  for (const Transport transport : {Transport::kUdp, Transport::kIp}) {
    const PeerEndpoint endpoint{whom.address, whom.peer_port, whom.local_port, transport};
    const Tcb* tcb = table.FindByEndpoint(endpoint);
    if (!tcb) tcb = table.FindByFormerEndpoint(endpoint);
    if (!tcb) continue;
    for (const PeerAddress& address : tcb->addresses.list) {
      if (address.confirmed) all.Widen(Selector{.address = address.ip}.OwnNetworks());
    }
  }
  return all.networks;
}

}  // namespace

PeerSweep::PeerSweep(Context& context, AssociationTable& association_table)
    : context_(context),
      association_table_(association_table),
      next_step_(context.now + (HasNothingToEnforce(context) ? kAfterTheTakeover : 0s)) {}

// The store's directives, with the blocks that this machine knows from elsewhere, and with every address that the
// present configuration gives to a blocked name.
Directives PeerSweep::Completed(Directives directives) const {
  for (Block& block : directives.blocks.in_force) {
    if (block.id == 0) block.id = context_.random.Next() | 1;
  }
  directives.blocks.Merge(context_.config.known_blocks);
  for (Block& block : directives.blocks.in_force) {
    block.Widen(block.whom.OwnNetworks());
    const auto named = std::ranges::find(context_.config.peers, block.whom.name, &NamedPeer::name);
    if (named != context_.config.peers.end()) block.Widen(named->addresses);
  }
  return directives;
}

void PeerSweep::RecallBlocks() {
  const Blocks& before = context_.store.directives().blocks;
  const Directives directives = Completed(context_.store.directives());
  if (directives.blocks == before) return;
  for (const Block& block : directives.blocks.in_force) {
    if (before.Has(block.whom)) continue;
    context_.log.Write(Severity::kWarning, "peer_blocked",
                       fmt::format("The operator's earlier block on {} is in force again.", block.whom.ToString()));
  }
  context_.recorder.Record(DirectivesChanged::To(directives));
}

std::optional<std::string> PeerSweep::Give(Directive directive, const Selector& whom) {
  Directives directives = Completed(context_.store.directives());
  size_t of_its_kind = 0;
  if (directive == Directive::kUnblock) {
    if (!directives.blocks.Lift(whom)) return fmt::format("there is no block on exactly {}", whom.ToString());
  } else if (directive == Directive::kReset) {
    directives.resets.push_back({whom, context_.store.next_id()});
    of_its_kind = directives.resets.size();
  } else {
    // It takes the place of an equal one, which a machine that is away may know to have been lifted.
    Block block{.whom = whom, .networks = AddressesOfAssociation(context_.store.table(), whom)};
    for (const Block& earlier : directives.blocks.in_force) {
      if (earlier.whom == whom) block.Widen(earlier.networks);
    }
    directives.blocks.Lift(whom);
    directives.blocks.in_force.push_back(std::move(block));
    of_its_kind = directives.blocks.size();
  }
  if (of_its_kind > Directives::kLimit) {
    return fmt::format("no more than {} can be in force at once", Directives::kLimit);
  }
  context_.recorder.Record(DirectivesChanged::To(Completed(std::move(directives))));
  constexpr std::string_view kEvents[] = {"peer_blocked", "peer_unblocked", "peer_reset"};
  constexpr std::string_view kVerbs[] = {"blocked", "unblocked", "reset"};
  const auto index = static_cast<size_t>(directive);
  context_.log.Write(Severity::kWarning, kEvents[index],
                     fmt::format("The operator has {} {}.", kVerbs[index], whom.ToString()));
  Begin();
  return std::nullopt;
}

void PeerSweep::Begin() {
  walked_ = {};
  next_step_ = context_.now;
}

Instant PeerSweep::Step() {
  if (next_step_ == kNever && context_.common.has_blocked_address) Begin();
  if (next_step_ > context_.now) return next_step_;
  association_table_.Settle();
  if (walked_ == AssociationId{}) {
    context_.exclusive().has_blocked_address = false;
    RecallBlocks();
  }
  for (size_t visits = 0; visits < kPeerVisitsPerStep;) {
    const Tcb* const tcb = context_.store.table().After(walked_);
    if (!tcb) {
      Finish();
      return next_step_ = kNever;
    }
    walked_ = tcb->id;
    visits += Visit(*tcb);
  }
  return next_step_ = context_.now + kPeerSweepStep;
}

size_t PeerSweep::Visit(const Tcb& tcb) {
  const bool is_backend = tcb.connect_context != 0 && context_.config.pools.contains(tcb.application);
  Affiliation peer = Affiliation::Of(context_.config, tcb.peer.origin, is_backend);
  const bool changed = peer != tcb.peer;
  std::optional timers = GroupFor(context_.config, tcb.peer.origin, tcb.group);
  if (timers == tcb.group) timers.reset();
  if (changed || timers) context_.recorder.Record(Reaffiliated{tcb.id, std::move(peer), std::move(timers)});
  context_.exclusive().memory.Review(tcb, changed);
  absl::InlinedVector<IpAddress, kMaxPeerAddresses + 1> addresses = {tcb.peer.origin};
  for (const PeerAddress& address : tcb.addresses.list) {
    if (address.confirmed) addresses.push_back(address.ip);  // Any peer can list an address.
  }
  const Selector::Candidate candidate{tcb.peer.name, addresses, tcb.identity.peer_port, tcb.identity.local_port};
  const Directives& directives = context_.store.directives();
  const bool blocked = directives.blocks.Match(candidate);
  if (!blocked && !directives.Resets(candidate, tcb.id)) return 1;

  const size_t returned = tcb.outbound.sends().size() + tcb.held.chunks().size();
  const std::string_view why = blocked ? "the operator blocked it" : "the operator reset it";
  association_table_.Close(
      tcb, {CloseReason::kOperatorAborted, why, Objection{wire::CauseCode::kUserInitiatedAbort, AsBytes(why)}});
  return kVisitsForAnEnding + returned / kVisitsForAnEnding;
}

void PeerSweep::Finish() {
  context_.exclusive().memory.OnAllReviewed();
  const Directives& directives = context_.store.directives();
  if (!directives.resets.empty()) context_.recorder.Record(DirectivesChanged::To({.blocks = directives.blocks}));
}

}  // namespace hitless::sctp
