#include "sctp/handshake/initiator.h"

#include "sctp/types/addresses.h"

namespace hitless::sctp {
namespace {

using wire::CauseCode;
using wire::ChunkType;

constexpr size_t kAttemptsPerTurn = 128;

constexpr size_t kQuestions = 12;  // whether a peer is vacant, after a first start
constexpr Duration kBetweenQuestions = 25ms;

bool ReportsStaleCookie(const wire::Chunk& error) {
  const auto causes = wire::Causes::Parse(error.value());
  return causes && causes->Find(CauseCode::kStaleCookie);
}

PeerEndpoint EndpointOf(const Dial& dial) {
  return {dial.addresses.front(), dial.port, dial.local_port, dial.transport};
}

bool IsUsrsctpsCookie(ByteView cookie) {
  const ByteView mark = AsBytes("KAME-BSD");
  return cookie.size() >= mark.size() && std::ranges::equal(cookie.first(mark.size()), mark);
}

// An attempt may leave from any of our addresses, and which of them its INIT names depends on that one.
LocalAddresses NamedFrom(const Config& config, const Tcb& tcb, const IpAddress& source) {
  absl::InlinedVector<IpAddress, kMaxPeerAddresses> dialled;
  for (const PeerAddress& address : tcb.addresses.list) dialled.push_back(address.ip);
  return InScopeOfPeer(config, tcb.local_addresses, source, dialled);
}

// Each retransmission tries the next path, the mate's too: the peer answers where it was written from, and we may be
// unable to hear it.
Route RouteOfAttempt(Context& context, const Tcb& tcb, size_t transmissions) {
  const Paths paths(context, tcb);
  absl::InlinedVector<const Path*, kMaxPeerAddresses> candidates;
  for (const Path& path : paths.all()) {
    if (paths.IsUsable(path) && paths.IsConfirmed(path)) candidates.push_back(&path);
  }
  std::stable_sort(candidates.begin(), candidates.end(),
                   [&](const Path* a, const Path* b) { return paths.RankOf(*a) < paths.RankOf(*b); });
  // A peer takes its scope from the INIT's own addresses, so only a private path gives it the use of both networks.
  const auto is_private = [&](const Path* path) {
    const Route route = paths.RouteOf(*path);
    return IsPrivate(AsPeersSee(context.config, route.local)) && IsPrivate(route.remote);
  };
  if (tcb.state == State::kCookieWait) std::stable_partition(candidates.begin(), candidates.end(), is_private);
  return paths.RouteOf(candidates.empty() ? paths.Best() : *candidates[transmissions % candidates.size()]);
}

}  // namespace

Initiator::Initiator(Context& context, AssociationTable& association_table)
    : context_(context), association_table_(association_table) {
  std::vector<PeerEndpoint> dialled;
  dialled.reserve(context.config.dials.size());
  for (const Dial& dial : context.config.dials) dialled.push_back(EndpointOf(dial));
  if (context.startup.expects_leftovers) RecordLeftovers(context.store, dialled, context.recorder);
  if (context.startup.is_first) never_reached_.insert(dialled.begin(), dialled.end());
}

AssociationId Initiator::Open(const Dial& dial, uint64_t connect_context) {
  const LocalAddresses ours = Arrange(context_.config, dial.local_addresses, {});
  Image image = Propose(Proposal::Draw(context_, EndpointOf(dial), dial.group, ours), dial.application, dial.group);
  const AssociationId id = image.control.id = context_.store.next_id();
  image.control.connect_context = connect_context;
  image.control.peer =
      Affiliation::Of(context_.config, dial.addresses.front(), context_.config.pools.contains(dial.application));
  image.control.group = GroupFor(context_.config, dial.addresses.front(), image.control.group);
  PeerAddresses& addresses = image.control.addresses;
  for (const IpAddress& ip : dial.addresses) {
    if (addresses.IndexOf(ip) || addresses.list.size() == kMaxPeerAddresses) continue;
    const uint16_t udp_port = dial.transport == Transport::kUdp ? dial.udp_port : 0;
    addresses.list.push_back({.ip = ip, .udp_port = udp_port, .confirmed = true});
  }
  ++context_.counters.dials;
  context_.recorder.Record(Opened{std::move(image)});
  Begin(*context_.store.table().Find(id));
  return id;
}

void Initiator::Resume(const Tcb& tcb) {
  if (!attempts_.contains(tcb.id)) Begin(tcb);
}

void Initiator::Begin(const Tcb& tcb, std::span<const ByteView> unrecognized) {
  if (const auto earlier = attempts_.extract(tcb.id)) schedule_.erase({earlier.mapped().retransmit_at, tcb.id});
  Transmit(tcb, attempts_.emplace(tcb.id, Attempt{RetransmissionTimeout(tcb.group)}).first->second, unrecognized);
}

void Initiator::Transmit(const Tcb& tcb, Attempt& attempt, std::span<const ByteView> unrecognized) {
  if (MayRestartUsrsctp(tcb) && attempt.questions < kQuestions) {
    attempt.retransmit_at = context_.now + kBetweenQuestions;
    schedule_.emplace(attempt.retransmit_at, tcb.id);
    return AskIfVacant(tcb, RouteOfAttempt(context_, tcb, attempt.questions++));
  }
  const Route route = RouteOfAttempt(context_, tcb, attempt.transmissions++);
  attempt.retransmit_at = context_.now + attempt.timeout.value();
  schedule_.emplace(attempt.retransmit_at, tcb.id);

  if (tcb.state == State::kCookieEchoed) {
    attempt.may_echo |= context_.now < context_.common.unrivalled_until;
    if (!attempt.may_echo && attempt.transmissions > 1) RepeatAborts(tcb, route);
    if (!attempt.may_echo) return AskIfVacant(tcb, route);
  }
  Bundler bundler(context_, tcb);
  if (tcb.state == State::kCookieWait) {
    wire::Writer& writer = bundler.Add(route, ChunkType::kInit, 0);
    Proposal proposal = Proposal::Of(tcb);
    proposal.addresses = NamedFrom(context_.config, tcb, route.local);
    writer.NestChunk(ChunkType::kInit, 0, [&] { WriteProposal(writer, context_, proposal, tcb.group, nullptr); });
    return;
  }
  bundler.AddChunk(route, ChunkType::kCookieEcho, tcb.peer_cookie);
  for (const ByteView parameter : unrecognized) {  // RFC 9260, 3.2.2: only in the same packet
    if (!bundler.HasRoomFor(ChunkType::kError, 2 * wire::kTlvHeaderSize + parameter.size())) break;
    bundler.AddCause(route, ChunkType::kError, CauseCode::kUnrecognizedParameters, parameter);
  }
}

// A cookie restarts only the association that the peer had when it made it (RFC 9260, 5.2.4), and that may be a
// successor's. A peer that has one ignores a wrong tag (8.5). One that has none hands the tag back in an ABORT (8.4).
void Initiator::AskIfVacant(const Tcb& tcb, const Route& route) {
  const Identity& identity = tcb.identity;
  wire::Writer writer =
      wire::BeginPacket(context_.packet, {identity.local_port, identity.peer_port, identity.local_tag});
  writer.NestChunk(ChunkType::kHeartbeat, 0,
                   [&] { writer.PutParameter(wire::ParameterType::kHeartbeatInfo, AsBytes("vacant?")); });
  context_.Send(route, wire::SealPacket(context_.packet), /*may_wait=*/false, tcb.group.dscp);
}

// The peer has not said that it is vacant, so it may have missed the ABORT with which we gave up its last association.
// With the T bit our own tag will do (RFC 9260, 8.5.1 B), which no later lineage has. A tombstone does not say which
// of the peers on these ports it is of, so the newest is always tried, and the others by lot.
void Initiator::RepeatAborts(const Tcb& tcb, const Route& route) {
  constexpr size_t kAtOnce = 16;
  const Identity& identity = tcb.identity;
  const std::span<const VerificationTag> tags = context_.store.tombstones().AbandonedTags(identity);
  const size_t lot = tags.size() > kAtOnce ? context_.random.Next() % tags.size() : 0;
  for (size_t sent = 0; sent < std::min(tags.size(), kAtOnce); ++sent) {
    const VerificationTag tag = sent == 0 ? tags.back() : tags[(lot + sent - 1) % tags.size()];
    wire::BeginPacket(context_.packet, {identity.local_port, identity.peer_port, tag})
        .PutChunk(ChunkType::kAbort, {}, wire::kTagReflected);
    context_.Send(route, wire::SealPacket(context_.packet), /*may_wait=*/false, tcb.group.dscp);
  }
}

void Initiator::OnVacant(const Tcb& tcb) {
  const auto found = attempts_.find(tcb.id);
  NoteReached(tcb);
  if (found == attempts_.end() || std::exchange(found->second.may_echo, true)) return;
  Attempt& attempt = found->second;
  schedule_.erase({attempt.retransmit_at, tcb.id});
  if (attempt.transmissions > 0) --attempt.transmissions;  // The way that the question took works.
  Transmit(tcb, attempt);
}

bool Initiator::OnPacket(const Tcb& tcb, const Incoming& incoming) {
  const wire::Chunk chunk = incoming.chunks.front();
  const bool echoed = tcb.state == State::kCookieEchoed;
  // The peer has the association and reaches us, so only its COOKIE ACK is missing. To give up now would abort it.
  if (const auto attempt = attempts_.find(tcb.id);
      echoed && chunk.type() == ChunkType::kData && attempt != attempts_.end()) {
    attempt->second.forgiven = attempt->second.transmissions;
  }
  // Its COOKIE ACK should have been here sooner than this, so only the way through the mate may work.
  if (echoed && chunk.type() == ChunkType::kData && incoming.through_mate()) {
    Bundler(context_, tcb).AddChunk(incoming.route, ChunkType::kCookieEcho, tcb.peer_cookie);
  }
  if (chunk.type() == ChunkType::kInitAck && !echoed) {
    OnInitAck(tcb, incoming);
  } else if (chunk.type() == ChunkType::kCookieAck && echoed) {
    return OnCookieAck(tcb);
  } else if (chunk.type() == ChunkType::kHeartbeat && echoed) {
    // It has overtaken the COOKIE ACK, and usrsctp would not ask again for half a minute.
    Bundler(context_, tcb).AddChunk(incoming.route, ChunkType::kHeartbeatAck, chunk.value());
  } else if (chunk.type() == ChunkType::kAbort && !chunk.tag_reflected()) {
    association_table_.Close(tcb, Ending::Aborted(chunk, "the peer refused"));
  } else if (chunk.type() == ChunkType::kAbort && echoed) {
    OnVacant(tcb);
  } else if (chunk.type() == ChunkType::kError && echoed && ReportsStaleCookie(chunk)) {
    association_table_.Close(tcb, {CloseReason::kPeerAborted, "the peer found its cookie stale"});  // RFC 9260, 5.2.6
  }
  return false;
}

bool Initiator::HasEchoedOnlyElsewhere(const Tcb& tcb, const Route& route) const {
  const auto attempt = attempts_.find(tcb.id);
  return tcb.state == State::kCookieEchoed && attempt != attempts_.end() && attempt->second.transmissions == 1 &&
         RouteOfAttempt(context_, tcb, 0).local != route.local;
}

// Our INIT may have restarted an association that the peer still had, and nothing on the wire says so.
bool Initiator::OnCookieAck(const Tcb& echoed) {
  const size_t leftovers = context_.store.leftovers().size();
  const bool may_have_restarted = MayRestartUsrsctp(echoed);
  NoteReached(echoed);
  const Tcb& tcb = association_table_.Establish(echoed.ToImage(), context_.stamp());
  // A restarted usrsctp rejects every AUTH chunk, and may wait for ever for the rest of an old message. Now we have a
  // tag to abort it with.
  if (context_.store.leftovers().size() < leftovers || may_have_restarted) {
    association_table_.Close(
        tcb, {CloseReason::kGatewayFailed, "it may be a restart of one that was lost, so we dial it anew",
              Objection{CauseCode::kUserInitiatedAbort, AsBytes("state was lost; dialling again")}});
    return false;
  }
  // After any other restart, it at least needs a SACK, or it goes on counting what it had in flight.
  if (MayHaveRestartedPeer(tcb)) association_table_.Attend(tcb).Resume(Association::Wakening::kSweptAsBusy);
  return true;
}

// Most first starts replace nothing, so such a peer is asked before its association is given up.
bool Initiator::MayRestartUsrsctp(const Tcb& tcb) const {
  const auto is_new = [&](const PeerAddress& address) {
    return never_reached_.contains(PeerEndpoint::Of(tcb.identity, address.ip));
  };
  return IsUsrsctpsCookie(tcb.peer_cookie) && absl::c_any_of(tcb.addresses.list, is_new);
}

void Initiator::NoteReached(const Tcb& tcb) {
  for (const PeerAddress& address : tcb.addresses.list)
    never_reached_.erase(PeerEndpoint::Of(tcb.identity, address.ip));
}

// Otherwise RFC 9260, 6.2 allows no SACK unasked.
bool Initiator::MayHaveRestartedPeer(const Tcb& tcb) const {
  return context_.store.tombstones().WasAbandoned(tcb.identity);
}

void Initiator::OnInitAck(const Tcb& tcb, const Incoming& incoming) {
  const auto init = wire::Init::Parse(incoming.chunks.front());
  if (!init || !incoming.chunks.has_just_one()) {
    return context_.NoteMalformed("a malformed INIT ACK", incoming.route);
  }
  const auto read = Offer::Read(*init, incoming.route.remote, context_.config);
  if (const auto* const objection = std::get_if<Objection>(&read)) return Reject(tcb, incoming, *init, *objection);
  const auto* const offer = std::get_if<Offer>(&read);
  if (offer->state_cookie.empty()) {
    constexpr uint8_t kOneStateCookie[] = {0, 0, 0, 1, 0, static_cast<uint8_t>(wire::ParameterType::kStateCookie)};
    return Reject(tcb, incoming, *init, {CauseCode::kMissingParameter, kOneStateCookie});
  }
  if (offer->state_cookie.size() > kMaxKeptValue) return Reject(tcb, incoming, *init, {CauseCode::kOutOfResource});
  Image image = tcb.ToImage();
  const LocalAddresses named = NamedFrom(context_.config, tcb, incoming.route.local);
  image.control.local_addresses = {named.begin(), named.end()};
  Accept(image, context_, *offer, incoming.route.remote_udp_port, incoming.route.local);
  const auto is_anothers = [&](const IpAddress& address) {
    const Tcb* const owner = context_.store.table().FindByEndpoint(PeerEndpoint::Of(tcb.identity, address));
    return owner && owner != &tcb;
  };
  if (absl::c_any_of(offer->addresses, is_anothers)) {
    return association_table_.Close(tcb,
                                    {CloseReason::kProtocolViolation, "the peer names another association's address"});
  }
  image.control.state = State::kCookieEchoed;
  image.control.peer_cookie.assign(offer->state_cookie.begin(), offer->state_cookie.end());
  context_.recorder.Record(Opened{std::move(image)});
  Begin(tcb, offer->unrecognized);
}

// RFC 9260, 3.3.3 and 5.1.2 B. If the fixed fields are invalid we take no tag from them, and hand our own back.
void Initiator::Reject(const Tcb& tcb, const Incoming& incoming, const wire::Init& init_ack,
                       const Objection& objection) {
  const bool reflects = objection.code == CauseCode::kInvalidParameter;
  context_.Reply(incoming, reflects ? incoming.header.tag : init_ack.initiate_tag, [&](wire::Writer& writer) {
    writer.NestChunk(ChunkType::kAbort, reflects ? wire::kTagReflected : 0,
                     [&] { writer.PutCause(objection.code, objection.information); });
  });
  association_table_.Close(tcb, {CloseReason::kProtocolViolation, "the INIT ACK is invalid"});
}

void Initiator::Flush() {
  for (size_t done = 0; done < kAttemptsPerTurn && deadline() <= context_.now; ++done) {
    const AssociationId id = schedule_.extract(schedule_.begin()).value().second;
    const Tcb* const tcb = context_.store.table().Find(id);
    Attempt& attempt = attempts_.at(id);
    const bool unfinished = tcb && !tcb->is_up();
    if (unfinished && attempt.transmissions - attempt.forgiven <= tcb->group.init_max_retransmissions) {
      attempt.timeout.BackOff();
      Transmit(*tcb, attempt);
      continue;
    }
    attempts_.erase(id);
    if (unfinished) association_table_.Close(*tcb, {CloseReason::kPeerUnreachable, "the peer does not answer"});
  }
}

}  // namespace hitless::sctp
