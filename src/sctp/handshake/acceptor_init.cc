#include <fmt/format.h>

#include <absl/algorithm/container.h>

#include "sctp/handshake/acceptor.h"
#include "sctp/handshake/admission.h"
#include "sctp/types/addresses.h"

namespace hitless::sctp {

using wire::CauseCode;
using wire::ChunkType;

const Tcb* Acceptor::FindExisting(const Identity& identity, const Offer& offer) const {
  for (const IpAddress& address : offer.addresses) {
    if (const Tcb* const tcb = context_.store.table().FindByEndpoint(PeerEndpoint::Of(identity, address))) return tcb;
  }
  return nullptr;
}

// A link that an application has dialled stays its own if the peer opens it anew, whoever listens on that port.
std::optional<Acceptor::Owner> Acceptor::FindDialler(const Identity& identity, const Offer& offer,
                                                     const Tcb* existing) const {
  if (existing && existing->connect_context != 0)
    return Owner{existing->application, existing->group, existing->local_addresses};
  for (const Dial& dial : context_.config.dials) {
    if (dial.local_port == identity.local_port && dial.port == identity.peer_port &&
        dial.transport == identity.transport && absl::c_linear_search(dial.addresses, offer.addresses.front())) {
      return Owner{dial.application, dial.group, dial.local_addresses};
    }
  }
  return std::nullopt;
}

std::optional<Acceptor::Owner> Acceptor::FindOwner(const Identity& identity, const Offer& offer, const Tcb* existing,
                                                   const IpAddress& written_to) const {
  if (existing && !existing->is_up()) return Owner{existing->application, existing->group};
  const auto has_peer = [&](const IpNetwork& network) { return network.Contains(offer.addresses.front()); };
  const auto& orders = context_.store.orders().listening;
  const auto ordered = orders.find(identity.local_port);
  const auto is_ordered_by = [&](const std::string& application) {
    return ordered != orders.end() && ordered->second.application == application;
  };
  const auto owner_of = [&](const auto& entry) {
    const std::optional<Owner> dialler = FindDialler(identity, offer, existing);
    if (dialler && dialler->application != entry.application) return *dialler;
    return Owner{entry.application,
                 is_ordered_by(entry.application) ? ordered->second.tuning.AppliedTo(entry.group) : entry.group,
                 entry.local_addresses};
  };
  const auto names_ours = [&](const auto& entry) {
    return entry.local_addresses.empty() || absl::c_linear_search(entry.local_addresses, written_to);
  };
  bool port_is_served = false;
  for (const Listener& listener : context_.config.listeners) {
    if (listener.port != identity.local_port || listener.transport != identity.transport) continue;
    if (!names_ours(listener)) continue;
    if (listener.allow.empty() || absl::c_any_of(listener.allow, has_peer)) return owner_of(listener);
    port_is_served = true;
  }
  for (const Permit& permit : context_.config.permits) {
    if (!port_is_served && is_ordered_by(permit.application) && permit.transport == identity.transport &&
        permit.Covers(identity.local_port) && names_ours(permit) && permit.Allows(offer.addresses.front())) {
      return owner_of(permit);
    }
  }
  // A peer that we dialled may restart, although nobody listens on that port.
  if (existing && !port_is_served) return Owner{existing->application, existing->group, existing->local_addresses};
  return std::nullopt;
}

bool Acceptor::HasRoom() const {
  return context_.store.table().size() < context_.config.max_associations &&
         context_.store.inbound_bytes() <= context_.config.receive_memory;
}

const Tcb* Acceptor::OnInit(const Incoming& incoming) {
  const auto init = wire::Init::Parse(incoming.chunks.front());
  // RFC 9260, 3.3.2, 6.10 and 8.5.1 A.
  if (!init || init->initiate_tag == VerificationTag{} || incoming.header.tag != VerificationTag{} ||
      !incoming.chunks.has_just_one()) {
    context_.NoteMalformed("a malformed INIT", incoming.route);
    return nullptr;
  }
  const auto read = Offer::Read(*init, incoming.route.remote, context_.config);
  if (const auto* const objection = std::get_if<Objection>(&read)) {
    return Refuse(incoming, init->initiate_tag, "an INIT with invalid parameters", *objection);
  }
  const Offer& offer = std::get<Offer>(read);
  const Tcb* const existing = FindExisting(incoming.identity(), offer);
  const auto owner = FindOwner(incoming.identity(), offer, existing, incoming.route.local);
  if (!owner || !SideOf(context_.config, incoming.route.local)) {
    return Refuse(incoming, offer.tag, "an INIT that no listener allows");
  }
  // We know an association by the peer's addresses and the ports alone, so a second one would end the first.
  if (existing && !existing->HasLocalAddress(incoming.route.local)) {
    return Refuse(incoming, offer.tag, "an INIT to an address that its association does not have");
  }
  if (!existing && !HasRoom()) {
    return Refuse(incoming, offer.tag, "an INIT when the gateway was full", Objection{CauseCode::kOutOfResource});
  }
  switch (Admit(context_, {&offer.addresses.front(), 1}, incoming.header.source_port, incoming.header.destination_port,
                existing)) {
    case Admission::kBlocked:
      return Refuse(incoming, offer.tag, "an INIT while it is blocked",
                    Objection{CauseCode::kUserInitiatedAbort, AsBytes("blocked by the operator")});
    case Admission::kPeerIsFull:
      return Refuse(incoming, offer.tag, "an INIT beyond its limit of associations",
                    Objection{CauseCode::kOutOfResource});
    case Admission::kGranted:
      break;
  }
  if (existing && existing->state != State::kCookieWait) {
    // The INIT that opened it has been answered, and an answer now would have another tag (RFC 9260, 5.2.2).
    if (existing->is_up() && incoming.may_be_a_copy() && offer.tag == existing->identity.peer_tag) return nullptr;
    if (existing->state == State::kShutdownAckSent) {  // RFC 9260, 9.2
      association_table_.Attend(*existing).RepeatShutdownAck();
      return existing;
    }
    if (RefuseIfAddressesAreNew(incoming, offer, *existing)) return nullptr;
  }
  if (context_.common.absent.Refuses(owner->application, incoming.header.destination_port)) {
    return Refuse(incoming, offer.tag, "an INIT while its application is absent",
                  Objection{CauseCode::kUserInitiatedAbort, AsBytes("the application is gone")});
  }
  Answer(incoming, offer, existing, *owner);
  return nullptr;
}

// RFC 9260, 5.2.1 and 5.2.2: otherwise anyone could take over an association by naming one of its addresses.
bool Acceptor::RefuseIfAddressesAreNew(const Incoming& incoming, const Offer& offer, const Tcb& existing) {
  scratch_.clear();
  wire::Writer new_addresses(scratch_);
  for (const IpAddress& address : offer.addresses) {
    if (!existing.addresses.IndexOf(address)) wire::WriteAddress(new_addresses, address);
  }
  if (scratch_.empty()) return false;
  Refuse(incoming, offer.tag, "an INIT that adds addresses to an association",
         Objection{CauseCode::kRestartWithNewAddresses, scratch_});
  return true;
}

void Acceptor::Answer(const Incoming& incoming, const Offer& offer, const Tcb* existing, const Owner& owner) {
  const PeerGroup& group = owner.group;
  // RFC 9260, 5.2.1: in a collision we repeat what our own INIT said.
  const bool collision = existing && !existing->is_up();
  if (collision && !existing->addresses.IndexOf(incoming.route.remote)) return;  // Our tag goes only where we dialled.
  const IpAddress& written_to = incoming.route.local;
  Proposal proposal = collision ? Proposal::Of(*existing)
                                : Proposal::Draw(context_, incoming.endpoint(), group,
                                                 Arrange(context_.config, owner.local_addresses, written_to));
  if (!collision) proposal.DeriveFrom(context_.store, incoming, scratch_);
  // A peer takes its scope from what it dials. Only the addresses that it lists beside its source show more of that.
  const auto listed = std::span(offer.addresses).subspan(1);
  proposal.addresses = InScopeOfPeer(context_.config, proposal.addresses, written_to, listed);
  const Cookie cookie{.stamp = context_.stamp(),
                      .tie = existing ? existing->id : AssociationId{},
                      .written_to = written_to,
                      .proposal = std::move(proposal),
                      .offer = offer};
  cookie.Seal(context_.store.secret(), scratch_);
  offered_.Add(cookie.proposal.identity.local_tag, context_.now);
  ++context_.counters.inits_answered;
  context_.Reply(
      incoming, offer.tag,
      [&](wire::Writer& writer) {
        writer.NestChunk(ChunkType::kInitAck, 0, [&] {
          WriteProposal(writer, context_, cookie.proposal, group, &offer);
          for (const ByteView parameter : offer.unrecognized) {
            writer.PutParameter(wire::ParameterType::kUnrecognized, parameter);
          }
          writer.PutParameter(wire::ParameterType::kStateCookie, scratch_);
        });
      },
      group.dscp);
}

std::nullptr_t Acceptor::Refuse(const Incoming& incoming, VerificationTag peer_tag, std::string_view what,
                                std::optional<Objection> objection) {
  if (incoming.replayed()) return nullptr;  // The old primary may have accepted it.
  ++context_.counters.inits_refused;
  const char* const transport = incoming.route.transport == Transport::kUdp ? "UDP" : "IP";
  fmt::memory_buffer text;  // A flood must not make us allocate.
  fmt::format_to(std::back_inserter(text), "{} (from port {} to port {}, over {})", what, incoming.header.source_port,
                 incoming.header.destination_port, transport);
  context_.Complain("init_refused", {text.data(), text.size()}, incoming.route);
  context_.ReplyAfterBarrier(incoming, peer_tag, [&](wire::Writer& writer) {
    writer.NestChunk(ChunkType::kAbort, 0, [&] {
      if (objection) writer.PutCause(objection->code, objection->information);
    });
  });
  return nullptr;
}

}  // namespace hitless::sctp
