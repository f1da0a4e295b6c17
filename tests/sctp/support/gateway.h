#pragma once

#include <map>
#include <memory>
#include <random>

#include "sctp/engine.h"

namespace hitless::sctp::testing {

IpAddress Ip(std::string_view text);

// An application that remembers all that it is told.
struct Inbox : User {
  struct Down {
    AssociationId id;
    CloseReason reason;
    bool inbound_may_be_missing;
    bool sends_may_be_missing = false;
    friend bool operator==(const Down&, const Down&) = default;
  };

  std::unique_ptr<UserPart> MakePart(size_t shard, size_t shards) override;
  void OnUp(const std::string& application, const AssociationInfo& info) override;
  void OnMessage(const std::string& application, AssociationId id, Message message, Extent) override;
  void OnConfirmed(const std::string& application, AssociationId id, RequestNumber number) override;
  void OnSendsFailed(const std::string& application, AssociationId id, UnconfirmedSends&& failed) override;
  void OnDown(const std::string& application, AssociationId id, CloseReason reason, MayBeMissing missing,
              const AbortCause& cause) override;
  void OnPathChanged(const std::string& application, AssociationId id, const IpAddress& peer, bool up) override;
  void OnConnectFailed(const std::string&, AssociationId, uint64_t context, Answer answer) override {
    answers[context] = answer;
  }

  std::vector<std::string> texts() const;

  Store* store = nullptr;
  bool reading = true;
  std::map<AssociationId, size_t> unread;
  std::string last_application;
  std::vector<AssociationInfo> ups;
  std::vector<Message> messages;
  RequestNumber confirmed;
  std::vector<std::pair<Send, SendOutcome>> failed_sends;
  std::vector<Down> downs;
  AbortCause last_cause;
  std::vector<std::pair<IpAddress, bool>> path_changes;
  std::map<uint64_t, Answer> answers;
};

// A store that is fed through the codec, as a follower's is.
struct Replica : Recorder {
  Replica() { inbox.store = &store; }
  void Record(const Fact& fact) override;

  Inbox inbox;
  Store store{inbox};
  Bytes encoded;
};

struct SentPacket {
  Route route;
  Bytes bytes;
  bool after_barrier = false;
  bool may_wait = false;
  uint8_t dscp = 0;
  GateMark with{};  // the turn that it leaves with, if not its own
  bool perishable = false;
  uint16_t mtu = 0;
};

// A pair on virtual time: an engine, its store, and a standby's store that it can hand over to.
// If HITLESS_TEST_SHARDS is set, the engine has so many shards, and forks them in every turn.
class Gateway : Recorder, PacketSink, Random, EventLog, ShardHost {
 public:
  explicit Gateway(Config initial_config, uint64_t seed = 1, size_t shards = DefaultShards());
  static size_t DefaultShards();

  Evidence Receive(const Route& route, ByteView packet, Arrival arrival = Arrival::kDirect);
  void Send(AssociationId id, Message message);
  // Runs turns until the engine has nothing to do at once.
  void Flush();
  void Advance(Duration duration);

  // The standby becomes primary, on the other side and another clock, and a new standby catches up by snapshot.
  // Packets of an unfinished turn are lost with the old primary.
  void HandOver(const Startup& startup = {});

  void StopReading();
  void ResumeReading();
  // Meanwhile the application reads so much, in Charge() units.
  void Read(AssociationId id, size_t bytes);

  Engine& engine() { return *engine_; }
  const Store& store() const { return primary_->store; }
  const Store& standby_store() const { return standby_->store; }
  const Inbox& inbox() const { return primary_->inbox; }
  Epoch epoch() const { return epoch_; }
  Instant now() const { return now_; }
  Instant deadline() const { return deadline_; }

  Config config;
  Counters counters;
  Duration linger{};
  GateMark turn;                // what the engine is told of the present one
  bool settles_at_once = true;  // what has been dealt to shards, so that the store shows it
  std::function<bool(const Tcb&)> is_awaited_by_snapshot = [](const Tcb&) { return false; };
  std::vector<SentPacket> sent;
  std::vector<std::string> events;
  std::function<void(const Fact&)> before_fact;
  bool rejects_next_fact = false;
  FormatLevel format_level = kOldestFormat;
  std::function<void()> before_event = [] {};

 private:
  FormatLevel format() const override { return format_level; }
  bool RecordIfItFits(const Fact& fact) override;
  void Record(const Fact& fact) override;
  void Send(const Datagram& datagram) override;
  void SendAfterBarrier(const Datagram& datagram) override;
  GateMark MarkTurn() override { return turn; }
  void SendWith(GateMark with, const Datagram& datagram) override;
  uint64_t Next() override { return generator_(); }
  void Write(Severity, std::string_view event, std::string_view) override {
    before_event();
    events.emplace_back(event);
  }
  size_t shards() const override { return shards_; }
  void Run(bool, absl::FunctionRef<void(size_t)> step) override {
    for (size_t left = shards_; left > 0; --left) step(left - 1);
  }
  PacketSink& SinkOf(size_t) override { return *this; }
  bool PrepareFollowers(size_t, const Tcb& tcb) override { return !is_awaited_by_snapshot(tcb); }
  void Join(size_t, const SharedBytes& facts) override;
  void Promote(const Startup& startup);
  void StartEngine(const Startup& startup);

  const size_t shards_;
  std::mt19937_64 generator_;
  Instant now_{1h};
  Instant deadline_ = now_;
  Epoch epoch_;
  std::unique_ptr<Replica> primary_ = std::make_unique<Replica>();
  std::unique_ptr<Replica> standby_ = std::make_unique<Replica>();
  std::optional<Engine> engine_;
  std::vector<SentPacket> gated_;
  RequestNumber last_request_;
};

}  // namespace hitless::sctp::testing
