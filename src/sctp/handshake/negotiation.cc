#include "sctp/handshake/negotiation.h"

#include "base/codec.h"
#include "sctp/packets/authentication.h"
#include "sctp/packets/hmac.h"
#include "sctp/types/addresses.h"

namespace hitless::sctp {
namespace {

constexpr uint8_t kExtensions[] = {static_cast<uint8_t>(wire::ChunkType::kAuth),
                                   static_cast<uint8_t>(wire::ChunkType::kAsconfAck),
                                   static_cast<uint8_t>(wire::ChunkType::kAsconf)};

// Both sides' addresses, even while one machine is down: this is the only chance to name them to most peers.
void WriteAddresses(wire::Writer& writer, const Config& config, const LocalAddresses& addresses, const Offer* offer) {
  if (addresses.size() == 1) return;  // The source says it, even through a NAT.
  for (const IpAddress& address : addresses) {
    if (!offer || offer->Supports(address.family())) wire::WriteAddress(writer, AsPeersSee(config, address));
  }
}

bool TakeIfUnused(const Store& store, VerificationTag tag, wire::Tsn initial_tsn, Proposal& proposal) {
  Identity identity = proposal.identity;
  identity.local_tag = tag;
  if (tag == VerificationTag{} || store.table().FindByKey(identity.key()) || store.tombstones().Find(identity.key())) {
    return false;
  }
  proposal.identity = identity;
  proposal.initial_tsn = initial_tsn;
  return true;
}

}  // namespace

Proposal Proposal::Draw(Context& context, const PeerEndpoint& endpoint, const PeerGroup& group,
                        LocalAddresses addresses) {
  Proposal proposal{.identity = {endpoint.transport, endpoint.local_port, endpoint.peer_port},
                    .streams = group.streams,
                    .inbound_streams = group.inbound()};
  proposal.addresses = std::move(addresses);
  for (;;) {
    const uint64_t drawn = context.random.Next();
    const VerificationTag tag{static_cast<uint32_t>(drawn >> 32)};
    if (TakeIfUnused(context.store, tag, {static_cast<uint32_t>(drawn)}, proposal)) return proposal;
  }
}

void Proposal::DeriveFrom(const Store& store, const Incoming& init, Bytes& scratch) {
  scratch.clear();
  // A tombstone tells that a tag was used. By the time it is forgotten, this count has changed, so a peer that repeats
  // its INIT after each boot never gets the same tag twice, and its messages never the same names.
  const uint64_t closes = store.next_id().value - store.table().size();
  Encoder{scratch}(init.endpoint(), init.route.remote_udp_port, closes / Tombstones::kLimit);
  const Digest digest =
      Hmac(HmacAlgorithm::kSha256, store.secret(), {AsBytes("tag"), scratch, init.chunks.front().value()});
  TakeIfUnused(store, {wire::Load32(digest, 0)}, {wire::Load32(digest, sizeof(uint32_t))}, *this);
}

Proposal Proposal::Of(const Tcb& tcb) {
  return {tcb.identity,
          Wrap(tcb.outbound.position().next),
          tcb.group.streams,
          tcb.group.inbound(),
          {tcb.local_addresses.begin(), tcb.local_addresses.end()}};
}

void WriteProposal(wire::Writer& writer, const Context& context, const Proposal& proposal, const PeerGroup& group,
                   const Offer* offer) {
  wire::Init{.initiate_tag = proposal.identity.local_tag,
             .window = group.receive_window,
             .outbound_streams = offer ? std::min(proposal.streams, offer->inbound_streams) : proposal.streams,
             .inbound_streams = proposal.inbound_streams,
             .initial_tsn = proposal.initial_tsn}
      .WriteFixedFields(writer);
  WriteAddresses(writer, context.config, proposal.addresses, offer);
  if (offer && offer->random.empty()) return;
  writer.PutParameter(wire::ParameterType::kSupportedExtensions, kExtensions);
  WriteAuthenticationOffer(writer, context.store.secret(), proposal.identity.local_tag);
}

Image Propose(const Proposal& proposal, const std::string& application, const PeerGroup& group) {
  const Tsn first = FirstLap(proposal.initial_tsn);
  return {.control = {.steering = {.serial = {proposal.initial_tsn.value}},  // RFC 5061, 5.1 A2
                      .group = group,
                      .identity = proposal.identity,
                      .local_addresses = {proposal.addresses.begin(), proposal.addresses.end()},
                      .application = application},
          .inbound = {ReceivedTsns(FirstLap({})), SsnByStream(proposal.inbound_streams)},
          .outbound = {Previous(first), first, first, SsnByStream(proposal.streams)}};
}

void Accept(Image& image, const Context& context, const Offer& offer, uint16_t udp_port, const IpAddress& ours) {
  Control& control = image.control;
  control.identity.peer_tag = offer.tag;
  if (control.addresses.list.empty()) control.peer = Affiliation::Of(context.config, offer.addresses.front());
  control.group = GroupFor(context.config, control.peer.origin, control.group);
  control.peer_window = offer.window;
  control.peer_asconf.serial = {offer.initial_tsn.value - 1};
  control.authentication = AgreeOnAuthentication(offer, context.store.secret(), control.identity.local_tag);
  control.steering.offered = offer.speaks_asconf && !control.authentication.key.empty();
  control.steering.peer_primary = SideOf(context.config, ours);

  // RFC 9260, 5.4: the handshake confirms the address that it used, and the operator those that we dial.
  const PeerAddresses dialled = control.addresses;
  control.addresses.list.clear();
  for (const IpAddress& ip : offer.addresses) {
    control.addresses.list.push_back({ip, udp_port, ip == offer.addresses.front() || dialled.IndexOf(ip)});
  }

  auto& local = control.local_addresses;
  if (const auto used = std::find(local.begin(), local.end(), ours); used != local.end()) {
    std::rotate(local.begin(), used, used + 1);
    control.addresses.list.front().reached_from = 1;
  }
  // RFC 9260, 5.1.1.
  image.inbound.received = ReceivedTsns(FirstLap(offer.initial_tsn));
  image.inbound.next_ssn.LimitTo(offer.outbound_streams);
  image.outbound.next_ssn.LimitTo(offer.inbound_streams);
}

}  // namespace hitless::sctp
