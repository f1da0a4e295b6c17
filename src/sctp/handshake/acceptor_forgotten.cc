// A journal may have forgotten a whole association, and the messages that we acknowledged on it. Its peer then sends
// packets that are out of the blue. Anybody can forge those, so they condemn nothing. But the application is told.

#include "sctp/handshake/acceptor.h"

namespace hitless::sctp {
namespace {

constexpr size_t kMaxForgotten = 4096;

bool ComesFromEstablishedPeer(const Incoming& incoming) {
  using enum wire::ChunkType;
  if (incoming.header.tag == VerificationTag{}) return false;
  // One that hands our packet's tag back comes from a peer that has no association (RFC 9260, 8.4).
  if (const auto abort = incoming.chunks.Find(kAbort)) return !abort->tag_reflected();
  const auto has = [&](wire::ChunkType type) { return incoming.chunks.Find(type).has_value(); };
  return absl::c_any_of(std::array{kData, kSack, kHeartbeat, kShutdown, kShutdownAck}, has);
}

}  // namespace

void Acceptor::ReportIfForgotten(const Incoming& incoming) {
  const Identity identity = incoming.identity();
  if (context_.now - context_.started >= context_.startup.report_forgotten_for || forgotten_.size() == kMaxForgotten) {
    return;
  }
  if (!ComesFromEstablishedPeer(incoming) || context_.store.tombstones().Find(identity.key())) return;
  const Offer offer{
      .tag = identity.local_tag, .outbound_streams = 1, .inbound_streams = 1, .addresses = {incoming.route.remote}};
  const auto owner = FindOwner(identity, offer, nullptr, incoming.route.local);
  if (!owner || !forgotten_.insert(identity.key()).second) return;

  // It opens and ends in one turn, and sends nothing. Its tag is a fresh one, whose tombstone can refuse no cookie.
  Image image = Propose(Proposal::Draw(context_, incoming.endpoint(), owner->group, {incoming.route.local}),
                        owner->application, owner->group);
  Accept(image, context_, offer, incoming.route.remote_udp_port, incoming.route.local);
  image.control.id = context_.store.next_id();
  roster_.Close(roster_.Establish(std::move(image), CookieStamp{}),
                {.reason = CloseReason::kGatewayFailed,
                 .why = "the peer knows it, and the journal does not",
                 .state_in_doubt = true});
}

}  // namespace hitless::sctp
