#include "sctp/sweeps/peer_sweep.h"

#include <absl/algorithm/container.h>
#include <fmt/core.h>

namespace hitless::sctp {
namespace {

constexpr size_t kPeerVisitsPerStep = 256;
constexpr size_t kVisitsForAnEnding = 8;
constexpr Duration kPeerSweepStep = 1ms;
constexpr Duration kAfterTheTakeover = 1s;  // Names can wait until the backlog has gone.

}  // namespace

PeerSweep::PeerSweep(Context& context, AssociationTable& association_table)
    : context_(context),
      association_table_(association_table),
      next_step_(context.now + (context.store.directives().empty() ? kAfterTheTakeover : 0s)) {}

std::optional<std::string> PeerSweep::Give(Directive directive, const Selector& whom) {
  Directives directives = context_.store.directives();
  if (directive == Directive::kUnblock) {
    if (std::erase(directives.blocks, whom) == 0)
      return fmt::format("there is no block on exactly {}", whom.ToString());
  } else if (directive == Directive::kReset) {
    directives.resets.push_back({whom, context_.store.next_id()});
  } else if (!absl::c_linear_search(directives.blocks, whom)) {
    directives.blocks.push_back(whom);
  }
  if (std::max(directives.blocks.size(), directives.resets.size()) > Directives::kLimit) {
    return fmt::format("no more than {} can be in force at once", Directives::kLimit);
  }
  context_.recorder.Record(DirectivesChanged{std::move(directives)});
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
  if (next_step_ > context_.now) return next_step_;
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
  Affiliation peer = Affiliation::Of(context_.config, tcb.peer.origin);
  const bool changed = peer != tcb.peer;
  if (changed) context_.recorder.Record(Reaffiliated{tcb.id, std::move(peer)});
  context_.memory.Review(tcb, changed);
  absl::InlinedVector<IpAddress, kMaxPeerAddresses + 1> addresses = {tcb.peer.origin};
  for (const PeerAddress& address : tcb.addresses.list) addresses.push_back(address.ip);
  const Selector::Candidate candidate{tcb.peer.name, addresses, tcb.identity.peer_port, tcb.identity.local_port};
  const Directives& directives = context_.store.directives();
  const bool blocked = directives.Blocks(candidate);
  if (!blocked && !directives.Resets(candidate, tcb.id)) return 1;

  const size_t returned = tcb.outbound.sends().size() + tcb.held.chunks().size();
  const std::string_view why = blocked ? "the operator blocked it" : "the operator reset it";
  association_table_.Close(
      tcb, {CloseReason::kOperatorAborted, why, Objection{wire::CauseCode::kUserInitiatedAbort, AsBytes(why)}});
  return kVisitsForAnEnding + returned / kVisitsForAnEnding;
}

void PeerSweep::Finish() {
  context_.memory.OnAllReviewed();
  const Directives& directives = context_.store.directives();
  if (!directives.resets.empty()) context_.recorder.Record(DirectivesChanged{{.blocks = directives.blocks}});
}

}  // namespace hitless::sctp
