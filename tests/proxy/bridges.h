#pragma once

#include <gmock/gmock.h>

#include "proxy/bridge.h"

namespace hitless::proxy {

inline constexpr uint32_t kM3uaIdentifier = 3;
inline constexpr uint16_t kUp = 0x0301, kDown = 0x0302, kBeat = 0x0303, kActive = 0x0401, kInactive = 0x0402,
                          kRegister = 0x0901, kData = 0x0101;

inline Bytes Words(std::initializer_list<uint32_t> words) {
  Bytes bytes;
  for (const uint32_t word : words) {
    for (const int shift : {24, 16, 8, 0}) bytes.push_back(static_cast<uint8_t>(word >> shift));
  }
  return bytes;
}

inline Bytes Saying(uint16_t type, std::initializer_list<uint32_t> parameters = {}) {
  Bytes message = Words({0x01000000U | type, static_cast<uint32_t>(8 + 4 * parameters.size())});
  Append(message, Words(parameters));
  return message;
}

inline uint16_t TypeOf(ByteView message) { return exec::NumberAt(message, 2, 2); }

inline BackendSettings BackendAt(const std::string& name, const char* address) {
  return {name, {*IpAddress::Parse(address)}, 2905};
}

class TestBatch final : public Batch {
 public:
  using Batch::Batch;
  bool HasRoom(Association association) override { return association != full && !is_all_full; }

  Association full = 0;
  bool is_all_full = false;
};

// Bridges before backends, on virtual time. The test plays both ends, and nothing is ever committed.
class Bridges : public ::testing::Test, client::Transport, Random, protected EventLog {
 protected:
  Bridges() {
    backends.Reconfigure();
    Run(1ms);
  }

  void AddSecondBackend() {
    settings.backends.push_back(BackendAt("two", "192.0.2.12"));
    backends.Reconfigure();
    Run(1ms);
  }
  // A peer that has said nothing yet.
  Bridge& Arrive() {
    const Caller caller = Caller::Of(
        {.peer_addresses = {"192.0.2.7"}, .peer_port = static_cast<uint16_t>(3000 + all.size()), .local_port = 2905});
    const client::Up up{.association = ++last_id_, .inbound_streams = 2, .outbound_streams = 2};
    return all.emplace_back(shared_, up, caller, ports.Assign(caller).value());
  }
  // One that has sent its ASP Up.
  Bridge& Open() {
    Bridge& bridge = Arrive();
    Run(1ms);
    Exchange(bridge, Saying(kUp));
    return bridge;
  }
  Bridge& OpenActive() {
    Bridge& bridge = Open();
    Exchange(bridge, Saying(kActive));
    return bridge;
  }
  void Say(Bridge& bridge, Association leg, Bytes payload, uint32_t protocol = kM3uaIdentifier) {
    client::Message message{leg, std::move(payload), 0, protocol, false, {1, 1, 1, ++last_tsn_}};
    bridge.OnEvent(leg, {.what = std::move(message), .sequence = last_tsn_});
  }
  void Exchange(Bridge& bridge, Bytes request) {
    Say(bridge, bridge.peer(), std::move(request));
    Run(3ms);
  }
  void EndLeg(Bridge& bridge, client::CloseReason reason = client::CloseReason::kShutdown) {
    if (bridge.backend_leg() == 0 || !ended_.insert(bridge.backend_leg()).second) return;
    bridge.OnEvent(bridge.backend_leg(), {.what = client::Down{bridge.backend_leg(), reason}, .sequence = ++last_tsn_});
  }
  // Its process has gone, and another listens at once.
  void RestartBackend() {
    EndCheck();
    for (Bridge& bridge : all) EndLeg(bridge);
  }
  void EndPeer(Bridge& bridge, client::CloseReason reason = client::CloseReason::kShutdown) {
    bridge.OnEvent(bridge.peer(), {.what = client::Down{bridge.peer(), reason}, .sequence = ++last_tsn_});
  }
  // The backends and the copies stay as they are.
  void TakeOver(Bridge& bridge) {
    Bytes stored;
    Encoder{stored}(bridge);
    bridge.placement().Clear();
    std::destroy_at(&bridge);
    std::construct_at(&bridge, shared_)->Load(stored);
    bridge.OnLoaded();
  }
  // No backend reads what has been sent so far.
  void SkipSends() { sends_seen_ = batch.sends().size(); }
  void EndCheck() { backends.OnDown({backends.WithId("one").check.association()}); }
  bool IsClosed(Association leg) const {
    return std::ranges::any_of(batch.requests(), [&](const auto& each) {
      const auto* const closing = std::get_if<Batch::Closing>(&each);
      return closing && closing->association == leg;
    });
  }
  // The legs whose copies the export lists.
  std::vector<Association> Lost() const {
    std::vector<Association> legs;
    for (const mailbox::Hold& hold : readers.holds()) {
      if (hold.is_lost) legs.push_back(hold.reader);
    }
    return legs;
  }
  size_t PeersOn(const std::string& id) { return backends.WithId(id).peers; }

  void Run(Duration duration) {
    for (const Instant end = now + duration; now < end; now += 1ms) {
      const bool is_new_second = clock_.Tick(now);
      if (is_new_second) readers.OnTick();
      for (Bridge& bridge : all) {
        if (!bridge.is_over()) bridge.Step(/*has_port=*/true);
      }
      backends.GiveTurns([&](const Backend& backend, Association peer) {
        std::ranges::find(all, peer, &Bridge::peer)->placement().OnTurn(backend);
      });
      backends.Step(*this);
      copies.Save(is_new_second, time);
      for (; requests_seen_ < batch.requests().size(); ++requests_seen_) {
        const auto request = batch.requests()[requests_seen_];
        if (const auto* const dial = std::get_if<sctp::Order>(&request)) Accept(*dial);
        if (const auto* const closing = std::get_if<Batch::Closing>(&request); closing && completes_closes) {
          const auto bridge = std::ranges::find(all, closing->association, &Bridge::backend_leg);
          if (bridge != all.end()) EndLeg(*bridge);
        }
      }
      for (; sends_seen_ < batch.sends().size(); ++sends_seen_) Serve(batch.sends()[sends_seen_]);
    }
  }

  Instant now{1s};
  int64_t time = 1;
  PoolSettings settings{.name = "pool", .backends = {BackendAt("one", "192.0.2.11")}, .ports = {2905}};
  Counters counters;
  client::Core core{{.application = "pool", .endpoints = {"a"}, .pair = "site"}, *this, *this};
  FormatLevel format = kLatestFormat;
  TestBatch batch{core, *this, format};
  TableBudget budget;
  SourcePorts ports{settings, batch};
  Listing listing{core, batch, budget, counters, *this};

 private:
  Clock clock_{now, 1};

 protected:
  Readers readers{settings, batch, clock_};
  Backends backends{settings, now, batch, readers, *this};
  Copies copies{core, *this, format, clock_, readers, {}};

 private:
  Placement::Shared placements_{settings, now, *this, batch, backends, ports};
  Succession::Shared successions_{settings, now, batch};
  Bridge::Shared shared_{settings, now,      time,    1,       clock_, *this,       counters,    batch,
                         budget,   backends, listing, readers, copies, placements_, successions_};

 protected:
  std::deque<Bridge> all;
  std::vector<std::pair<Bridge*, uint16_t>> read;  // by a backend
  bool rejects_checks = false;
  bool completes_closes = false;
  bool answers_barriers = true;
  std::function<bool(const sctp::Order&)> refuses = [](const sctp::Order&) { return false; };
  std::function<bool(const sctp::Order&)> ignores = refuses;
  const Bridge* unanswered = nullptr;
  size_t rejections = 0;  // So many of the next ASP Ups get an error.
  size_t checks = 0;      // that were dialled

 private:
  void Accept(const sctp::Order& dial) {
    if (dial.kind != sctp::Order::Kind::kConnect) {
      if (answers_barriers) batch.OnAnswered({dial.context});
      return;
    }
    if (ignores(dial)) return;
    checks += dial.local_port >= PoolSettings::kFirstCheckPort ? 1 : 0;
    const auto bridge = std::ranges::find(all, dial.local_port, &Bridge::source_port);
    if (refuses(dial)) {
      if (!backends.OnAnswered({dial.context, client::Answer::kRefused}))
        bridge->placement().OnFailedDial(client::Answer::kRefused);
      return;
    }
    const client::Up up{++last_id_,  {dial.addresses.front().ToString()}, dial.port, dial.local_port, 2, 2, 0,
                        dial.context};
    if (backends.OnUp(up) && rejects_checks) backends.OnDown({up.association});
    if (bridge != all.end()) bridge->Adopt(up);
  }
  // It grants each routing key the context that is the key's identifier.
  void Serve(const client::Outgoing& send) {
    const auto bridge = std::ranges::find(all, send.association, &Bridge::backend_leg);
    if (bridge == all.end()) return;
    const uint16_t type = TypeOf(send.payload);
    read.emplace_back(&*bridge, type);
    Bytes answer(send.payload.begin(), send.payload.end());
    answer[3] += type <= kBeat ? 3 : 2;
    if (const uint32_t key = exec::NumberAt(send.payload, 16, 4); type == kRegister)
      answer = Saying(0x0902, {0x0208001c, 0x020a0008, key, 0x02120008, 0, 0x00060008, key});
    if (type == kUp && rejections > 0) {
      --rejections;
      answer = Saying(0x0000, {0x000c0008, 13});
    }
    if (type >= kUp && &*bridge != unanswered && send.payload_protocol == kM3uaIdentifier)
      Say(*bridge, send.association, answer);
  }

  void Dial(size_t) override {}
  void Write(size_t, ByteView) override {}
  void HangUp(size_t) override {}
  uint64_t Next() override { return draws_ += 2; }
  void Write(Severity, std::string_view, std::string_view) override {}

  static inline uint64_t draws_ = 0;
  Association last_id_ = 0;
  uint64_t last_tsn_ = 0;
  size_t requests_seen_ = 0;
  size_t sends_seen_ = 0;
  std::set<Association> ended_;
};

}  // namespace hitless::proxy
