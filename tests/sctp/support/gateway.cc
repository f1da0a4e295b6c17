#include "support/gateway.h"

#include "base/codec.h"
#include "sctp/state/snapshot.h"

namespace hitless::sctp::testing {
namespace {

// Of the last packet, if there was only one.
Evidence ProcessLeft(Engine& engine, Instant now) {
  if (!engine.dealt_packets().is_taken) return Evidence::kNone;
  DealtPackets dealt = engine.CollectPackets();
  for (const DealtPackets::Batch& batch : dealt.batches) {
    SortedPackets::ForEach(batch.left, [&](size_t index) {
      dealt.evidence = engine.OnPacket(now, batch.packets->datagrams()[index], batch.packets->arrival(index));
    });
  }
  return dealt.evidence;
}

}  // namespace

namespace {

class InboxPart final : public UserPart {
 public:
  explicit InboxPart(Inbox& inbox) : inbox_(inbox) {}

  void OnMessage(const std::string& application, AssociationId id, Message message, Extent tsns) override {
    calls_.push_back([=, this] { inbox_.OnMessage(application, id, message, tsns); });
  }
  void OnConfirmed(const std::string& application, AssociationId id, RequestNumber number) override {
    calls_.push_back([=, this] { inbox_.OnConfirmed(application, id, number); });
  }
  void OnPathChanged(const std::string& application, AssociationId id, const IpAddress& peer, bool up) override {
    calls_.push_back([=, this] { inbox_.OnPathChanged(application, id, peer, up); });
  }
  void Join() override {
    for (const auto& call : std::exchange(calls_, {})) call();
  }

 private:
  Inbox& inbox_;
  std::vector<std::function<void()>> calls_;
};

struct OneSend final : Sends {
  OneSend(const Tcb& tcb, RequestNumber its_number, const Message& message)
      : number(its_number), payload(message.payload.Flat()), outgoing{tcb.id,         0,
                                                                      payload.view(), message.payload_protocol,
                                                                      message.stream, message.unordered} {
    application = tcb.application;
    all = {&outgoing, 1};
    ids = {&outgoing.association, 1};
  }
  RequestNumber NumberOf(size_t) const override { return number; }
  void Return(size_t) const override { HITLESS_ASSERT(false && "the association takes the test's send"); }

  RequestNumber number;
  Payload payload;
  Outgoing outgoing;
};

}  // namespace

std::unique_ptr<UserPart> Inbox::MakePart(size_t, size_t) { return std::make_unique<InboxPart>(*this); }

IpAddress Ip(std::string_view text) { return IpAddress::Parse(text).value(); }

void Inbox::OnUp(const std::string& application, const AssociationInfo& info) {
  last_application = application;
  ups.push_back(info);
}

void Inbox::OnMessage(const std::string&, AssociationId id, Message message, Extent) {
  if (reading) {
    store->Refund(id, Charge(message.payload.size()));
  } else {
    unread[id] += Charge(message.payload.size());
  }
  messages.push_back(std::move(message));
}

void Inbox::OnConfirmed(const std::string&, AssociationId, RequestNumber number) { confirmed = number; }

void Inbox::OnSendsFailed(const std::string&, AssociationId, UnconfirmedSends&& failed) {
  for (size_t index = 0; index < failed.sends.size(); ++index)
    failed_sends.emplace_back(failed.sends[index].send, failed.OutcomeAt(index));
}

void Inbox::OnPathChanged(const std::string&, AssociationId, const IpAddress& peer, bool up) {
  path_changes.emplace_back(peer, up);
}

void Inbox::OnDown(const std::string&, AssociationId id, CloseReason reason, MayBeMissing missing,
                   const AbortCause& cause) {
  last_cause = cause;
  downs.push_back({id, reason, missing.inbound, missing.sends});
}

std::vector<std::string> Inbox::texts() const {
  std::vector<std::string> texts;
  for (const Message& message : messages) {
    const Payload flat = message.payload.Flat();
    texts.emplace_back(flat.view().begin(), flat.view().end());
  }
  return texts;
}

void Replica::Record(const Fact& fact) {
  encoded.clear();
  AppendRecord(encoded, fact);
  ByteView rest = encoded;
  const auto raw = TakeRecord(rest);
  HITLESS_ASSERT(raw);
  const auto decoded = DecodeRecord<Fact>(*raw);
  HITLESS_ASSERT(decoded && store.Apply(*decoded));
}

Gateway::Gateway(Config initial_config, uint64_t seed, size_t shards)
    : config(std::move(initial_config)), shards_(shards), generator_(seed) {
  Record(BeginLineage(*this));
  StartEngine({});
}

size_t Gateway::DefaultShards() {
  const char* const shards = std::getenv("HITLESS_TEST_SHARDS");
  return shards ? std::stoul(shards) : 1;
}

void Gateway::StartEngine(const Startup& startup) {
  epoch_ = epoch_.next();
  Recorder& recorder = *this;
  PacketSink& sink = *this;
  Random& random = *this;
  EventLog& log = *this;
  engine_.emplace(config, epoch_, primary_->store, recorder, sink, random, log, counters, now_, startup,
                  static_cast<ShardHost*>(this));
  engine_->SetDealing(true);
  deadline_ = now_;
}

void Gateway::Record(const Fact& fact) { HITLESS_ASSERT(RecordIfItFits(fact)); }

bool Gateway::RecordIfItFits(const Fact& fact) {
  if (before_fact) before_fact(fact);
  if (std::exchange(rejects_next_fact, false) || !primary_->store.Apply(fact)) return false;
  standby_->Record(fact);
  return true;
}

void Gateway::Join(size_t, const SharedBytes& facts) {
  const Bytes flat = facts.Flat();
  for (ByteView rest = flat; const auto raw = TakeRecord(rest);) {
    const Fact fact = DecodeRecord<Fact>(*raw).value();
    if (before_fact) before_fact(fact);
    standby_->Record(fact);
  }
}

void Gateway::Send(const Datagram& datagram) {
  gated_.push_back({.route = datagram.route,
                    .bytes = {datagram.packet.begin(), datagram.packet.end()},
                    .may_wait = datagram.may_wait,
                    .dscp = datagram.dscp,
                    .mtu = datagram.mtu});
}

void Gateway::SendAfterBarrier(const Datagram& datagram) {
  Send(datagram);
  gated_.back().after_barrier = true;
}

void Gateway::SendWith(GateMark with, const Datagram& datagram) {
  Send(datagram);
  gated_.back().with = with;
  gated_.back().perishable = datagram.perishable;
}

Evidence Gateway::Receive(const Route& route, ByteView packet, Arrival arrival) {
  if (!engine_->deals()) return engine_->OnPacket(now_, {route, packet}, arrival);
  ProcessLeft(*engine_, now_);
  engine_->Deal({route, packet}, arrival);
  if (settles_at_once) engine_->Settle();
  return ProcessLeft(*engine_, now_);
}

void Gateway::Send(AssociationId id, Message message) {
  last_request_ = last_request_.next();
  engine_->Send(std::make_unique<OneSend>(*store().table().Find(id), last_request_, message));
}

void Gateway::Flush() {
  engine_->paces().OnCommitted(engine_->paces().released());
  constexpr int kTurnsOfALivelock = 10'000;
  for (int turns = 0; (deadline_ = engine_->Flush(now_, linger)) <= now_ || engine_->dealt_packets().is_taken;
       ++turns) {
    HITLESS_ASSERT(turns < kTurnsOfALivelock);
    ProcessLeft(*engine_, now_);
  }
  std::move(gated_.begin(), gated_.end(), std::back_inserter(sent));
  gated_.clear();
}

void Gateway::Advance(Duration duration) {
  const Instant end = now_ + duration;
  for (Flush(); now_ < end; Flush()) now_ = std::min(deadline_, end);
}

void Gateway::HandOver(const Startup& startup) {
  engine_->Settle();
  HITLESS_ASSERT(primary_->store == standby_->store);
  config.side = Other(config.side);
  now_ += config.side == Side::kB ? -40min : 100min;
  Promote(startup);
}

void Gateway::Promote(const Startup& startup) {
  engine_.reset();
  gated_.clear();
  primary_ = std::exchange(standby_, std::make_unique<Replica>());

  Snapshot snapshot(primary_->store, *standby_);
  while (snapshot.StepControl() || snapshot.StepPayloads()) {
  }
  standby_->inbox = primary_->inbox;
  standby_->inbox.store = &standby_->store;
  for (const auto& [id, bytes] : primary_->inbox.unread) standby_->store.ChargeUnread(id, bytes);
  HITLESS_ASSERT(primary_->store == standby_->store);
  StartEngine(startup);
}

void Gateway::StopReading() { primary_->inbox.reading = standby_->inbox.reading = false; }

void Gateway::Read(AssociationId id, size_t bytes) {
  for (Replica* replica : {primary_.get(), standby_.get()}) {
    replica->store.RefundUnread(id, bytes);
    replica->inbox.unread[id] -= bytes;
  }
  engine_->OnWindowOpened(id);
}

void Gateway::ResumeReading() {
  const std::map<AssociationId, size_t> unread = primary_->inbox.unread;
  for (Replica* replica : {primary_.get(), standby_.get()}) {
    for (const auto& [id, bytes] : unread) replica->store.RefundUnread(id, bytes);
    replica->inbox.unread.clear();
    replica->inbox.reading = true;
  }
  for (const auto& [id, bytes] : unread) engine_->OnWindowOpened(id);
  if (settles_at_once) engine_->Settle();
}

}  // namespace hitless::sctp::testing
