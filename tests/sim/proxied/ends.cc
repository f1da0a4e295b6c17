#include "proxied/ends.h"

#include "proxy/settings.h"

namespace hitless::sim {
namespace {

constexpr uint8_t kBeatAck = 6;  // RFC 4666, 3.1.2

std::vector<IpAddress> ServiceAddresses(const Plan& plan) {
  std::vector<IpAddress> all = plan.config.sctp.permits.front().local_addresses;
  if (!all.empty()) return all;
  all = plan.config.sctp.addresses[0];
  if (!plan.config.pair.single) std::ranges::copy(plan.config.sctp.addresses[1], std::back_inserter(all));
  return all;
}

}  // namespace

Speaker::Speaker(Site& site, ProxyBook& book, const PeerProfile& profile, ProxyBook::Talk talk)
    : site_(site),
      run_(site.run),
      book_(book),
      first_talk_(std::move(talk)),
      stack_(site.run, *this, profile, ServiceAddresses(site.plan), site.plan.config.sctp.permits.front().first_port,
             [this, &profile](const IpAddress& to, const Packet& packet) {
               if (is_powered) site_.segment.FromPeer(profile, to, packet);
             }) {
  first_talk_.streams = profile.streams;
}

Conversation Speaker::OnBegan(uint16_t, uint64_t) {
  conversation_ = book_.Begin(first_talk_);
  book_[conversation_].lineage = site_.circumstances.recorded_lineage;
  if (on_began) on_began(book_[conversation_]);
  return conversation_;
}

// The stack has no association until this returns.
void Speaker::OnEstablished(Conversation conversation) {
  established_at_ = run_.now();
  was_slow_to_open_ = run_.now() >= book_[conversation].began + stack_.profile().rto_min;
  run_.After(0s, [this, conversation] {
    if (conversation != conversation_ || !talk()) return;
    if (!is_reading_) SetReading(false);
    if (is_rejected) stack_.Act([](PeerAssociation& each) { each.Shutdown(); });
    if (!talk()->is_backends && talk()->dialect != Dialect::kPlain) Send({Saying::Kind::kOpens});
  });
}

void Speaker::OnEnded(Conversation conversation, Ending ending) {
  // What is unread stays in the socket, and its program may yet read it or die. A backend that the proxy has left is
  // stopped, with what it has not read.
  const ProxyBook::Talk &ended = book_[conversation], &peers = book_[ended.other];
  const bool is_left = ended.may_move && !ended.is_closed_on_purpose && !peers.is_closed_on_purpose && !peers.ending;
  if (is_left) std::erase_if(unread_, [&](const auto& each) { return each.first == conversation; });
  // The refusal of an earlier INIT can be overtaken by the handshake that followed it.
  const Weather& weather = site_.plan.weather[Index(Wire::kPeers)];
  if (ending == Ending::kAborted && weather.straggling > 0 && run_.now() < established_at_ + weather.straggle &&
      was_slow_to_open_)
    book_[conversation].may_end = true;
  if (!book_[conversation].ending) book_.OnEnded(conversation, is_dead ? Ending::kByChoice : ending);
}

void Speaker::OnReachedPeer(Conversation conversation, const Arrival& arrival) {
  ProxyBook::Talk& talk = book_[conversation];
  if (is_dead) {  // Linux aborts an association whose socket is closed, if data comes.
    run_.After(0s, [this] { stack_.Act([](PeerAssociation& each) { each.Abort(/*says_why=*/true); }); });
    return;
  }
  if (talk.is_backends) talk.dialect = DialectOf(arrival.protocol);
  const Saying saying = Understand(talk.dialect, arrival.payload);
  if (saying.kind == Saying::Kind::kData || saying.kind == Saying::Kind::kAnswer) {
    run_.Require(!talk.is_backends || talk.steps == StepsOfOpening(talk.dialect),
                 "letter {} has come before the opening exchange", saying.number);
    book_.OnArrived(conversation, saying, arrival);
  } else if (saying.kind == Saying::Kind::kOpens || saying.kind == Saying::Kind::kAccepts) {
    run_.Require(talk.steps++ == saying.number, "conversation {} has a step of its opening twice", conversation);
  } else if (saying.kind == Saying::Kind::kBeat) {
    run_.Require(talk.is_backends, "a peer has been shown the proxy's probe");
    run_.Count("proxy: leg probed");
    Bytes answer(arrival.payload.begin(), arrival.payload.end());
    answer[3] = kBeatAck;
    run_.After(0s, [this, conversation, answer] {
      if (conversation != conversation_ || !is_reading_) return;
      stack_.Act([&](PeerAssociation& each) {
        if (each.open()) each.Queue(0, {answer, PayloadProtocolOf(Dialect::kM3ua)});
      });
    });
    return;
  } else {
    run_.Require(!talk.is_backends, "a backend has been shown the acknowledgement of a Reset");
    run_.Require(talk.is_disturbed || !site_.circumstances.single_faults, "a peer gets a Reset without a cause");
  }
  unread_.emplace_back(conversation, saying);
  run_.After(0s, [this] { ReadAll(); });
}

void Speaker::ReadAll() {
  for (; is_reading_ && !unread_.empty(); unread_.pop_front()) {
    const auto [conversation, saying] = unread_.front();
    if (saying.kind == Saying::Kind::kData || saying.kind == Saying::Kind::kAnswer) book_.OnRead(saying.number);
    if (conversation == conversation_ && talk()) Read(saying);
  }
}

void Speaker::Read(const Saying& saying) {
  using enum Saying::Kind;
  ProxyBook::Talk& own = *talk();
  if (saying.kind == kOpens) Send({kAccepts, saying.number});
  if (saying.kind == kAccepts && saying.number + 1 < StepsOfOpening(own.dialect)) Send({kOpens, saying.number + 1});
  if (saying.kind == kData && own.is_backends && own.dialect == Dialect::kDiameter)
    Send({.kind = kAnswer, .request = saying.number});
  if (saying.kind == kUpdate) Send({kUpdateFailure});  // as UERANSIM does, which ignores Resets
  if (saying.kind != kReset || ignores_resets) return;
  run_.Count("proxy: Reset acknowledged");
  ++own.resets;
  Send({kResetAcknowledge});
}

void Speaker::Send(Saying saying) {
  stack_.Act([&](PeerAssociation& association) {
    if (!association.open()) return;
    const Dialect dialect = book_[conversation_].dialect;
    if (saying.kind != Saying::Kind::kData && saying.kind != Saying::Kind::kAnswer)
      return association.Queue(0, {Say(dialect, saying), PayloadProtocolOf(dialect)});
    const Letter form = site_.plan.correspondence.Draw(run_.dice, association.terms().outbound_streams);
    const Bytes payload = book_.Write(conversation_, saying, form);
    association.Queue(saying.number, {payload, PayloadProtocolOf(dialect), form.stream, form.unordered});
  });
}

// A backend knows a check's association from a peer's only by what comes on it.
bool Speaker::is_ready() const {
  if (is_dead || !stack_.association() || !stack_.association()->open()) return false;
  const ProxyBook::Talk& talk = book_[conversation_];
  return talk.steps == StepsOfOpening(talk.dialect) && unread_.empty() && (!talk.is_backends || talk.other != 0);
}

void Speaker::Write(size_t messages) {
  constexpr size_t kMostQueued = 64;
  if (!is_ready() || (talk()->is_backends && talk()->dialect == Dialect::kDiameter)) return;
  for (; messages > 0 && is_ready() && stack_.association()->queued() < kMostQueued; --messages) Send({});
}

void Speaker::SetReading(bool reading) {
  is_reading_ = reading;
  stack_.Act([&](PeerAssociation& association) { association.SetReading(reading); });
  ReadAll();
}

void Speaker::Kill(bool has_kernel) {
  is_dead = true;
  is_powered = has_kernel;
  const bool has_unread = !std::exchange(unread_, {}).empty();
  if (!has_kernel) return stack_.Restart();
  stack_.Act([&](PeerAssociation& each) { has_unread ? each.Abort(/*says_why=*/true) : each.Shutdown(); });
}

void Backend::OnPacket(const IpAddress& from, ByteView bytes) {
  if (state_ == State::kPoweredOff) return;
  const Packet packet = Packet::Parse(bytes).value();
  Speaker*& speaker = by_port_[packet.source_port];
  if (speaker && speaker->is_dead && !speaker->stack().association()) speaker = nullptr;
  const bool opens = packet.Has(ChunkType::kInit) || packet.Has(ChunkType::kCookieEcho);
  while (!accepts_at_.empty() && accepts_at_.front() <= site_.run.now()) accepts_at_.pop_front();
  const bool joins_queue = packet.Has(ChunkType::kCookieEcho) && !(speaker && speaker->talk());
  const bool overflows = joins_queue && accepts_at_.size() >= backlog;
  if (overflows) site_.run.Count("proxy: accept queue full");
  // An INIT and a cookie both begin with the gateway's tag.
  const uint32_t dial = opens ? Reader(packet.chunks.front().value).U32() : 0;
  if (overflows || (opens && state_ == State::kKilled)) {
    refused_dials_.insert(dial);
    const uint32_t tag = packet.Has(ChunkType::kInit) ? dial : packet.tag;
    const uint8_t flags = packet.Has(ChunkType::kInit) ? 0 : kTagReflected;
    return site_.segment.FromPeer(profile_, from,
                                  {profile_.port, packet.source_port, tag, {{ChunkType::kAbort, flags}}});
  }
  if (opens && speaker && speaker->is_dead) std::exchange(speaker, nullptr)->Kill(/*has_kernel=*/false);
  if (!speaker) {
    speaker =
        &all_.emplace_back(site_, book_, profile_,
                           ProxyBook::Talk{.owner = index_, .is_backends = true, .source_port = packet.source_port});
    speaker->is_rejected = rejects_checks && packet.source_port >= proxy::PoolSettings::kFirstCheckPort;
    speaker->on_began = [this](ProxyBook::Talk& talk) { talk.may_move = talk.is_disturbed = is_shedding; };
  }
  // If its ABORT was lost, the next has no cause.
  if (!opens && !speaker->talk()) book_[speaker->stack().conversation()].may_pass_for_death = true;
  // A cookie of an earlier process is not valid.
  if (packet.Has(ChunkType::kCookieEcho) && !speaker->stack().HasOffered(packet)) return;
  speaker->stack().OnPacket(from, bytes);
  if (!joins_queue || !speaker->talk()) return;
  accepts_at_.push_back((accepts_at_.empty() ? site_.run.now() : accepts_at_.back()) + accept_takes);
  // The refusal of a handshake can be overtaken by its repeat, and then aborts the association.
  ProxyBook::Talk& talk = *speaker->talk();
  if (refused_dials_.contains(dial)) talk.may_move = talk.is_disturbed = talk.has_refusal_on_its_way = true;
}

void Backend::Become(State state) {
  state_ = state;
  if (state == State::kListening) return;
  for (Speaker& speaker : all_) {
    if (!speaker.is_dead || state == State::kPoweredOff) speaker.Kill(state == State::kKilled);
  }
}

std::vector<Speaker*> Backend::speakers() const {
  std::vector<Speaker*> alive;
  for (const auto& [port, speaker] : by_port_) {
    if (speaker && !speaker->is_dead && !speaker->is_rejected && speaker->talk()) alive.push_back(speaker);
  }
  return alive;
}

}  // namespace hitless::sim
