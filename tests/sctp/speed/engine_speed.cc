// Times the engine and its store alone, against another engine: no log, no mailbox and no socket.
//
//   engine_speed [ASSOCIATIONS]

#include <fmt/core.h>

#include <random>

#include "sctp/engine.h"

namespace hitless::sctp {
namespace {

Duration Time(auto&& work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  return std::chrono::steady_clock::now() - start;
}

class End : Recorder, PacketSink, Random, EventLog, User {
 public:
  explicit End(Config config) : config_(std::move(config)), generator_(config_.dials.size()) {
    Record(BeginLineage(*this));
    TakeOver();
  }

  void TakeOver() {
    epoch_ = epoch_.next();
    predecessor_ = std::move(engine_);  // A real successor has none to free.
    longest_turn =
        Time([&] { engine_.reset(new Engine(config_, epoch_, store_, *this, *this, *this, *this, counters, now_)); });
  }

  // Takes what the other end sent in its last turn, and sends on associations drawn at random.
  void Turn(const End& other, size_t sends) {
    now_ += 1ms;
    sent_.clear();
    bytes_.clear();
    const Duration took = Time([&] {
      for (const Sent& sent : other.sent_) {
        engine_->OnPacket(now_, {sent.route, ByteView(other.bytes_).subspan(sent.offset, sent.size)}, Arrival::kDirect);
      }
      for (size_t i = 0; i < sends; ++i) {
        engine_->Send(ups[Next() % ups.size()], {{counters.messages_sent + 1}, 0, {Payload(text_)}});
      }
      engine_->Flush(now_);
    });
    busy += took;
    longest_turn = std::max(longest_turn, took);
  }

  Counters counters;
  std::vector<AssociationId> ups;
  Duration busy{};
  Duration longest_turn{};

 private:
  struct Sent {
    Route route;
    size_t offset;
    size_t size;
  };

  void Record(const Fact& fact) override { HITLESS_ASSERT(store_.Apply(fact)); }
  void Send(const Datagram& datagram) override {
    sent_.push_back({{datagram.route.remote, datagram.route.local, 9899}, bytes_.size(), datagram.packet.size()});
    Append(bytes_, datagram.packet);
  }
  void SendAfterBarrier(const Datagram& datagram) override { Send(datagram); }
  uint64_t Next() override { return generator_(); }
  void Write(Severity, std::string_view, std::string_view) override {}
  void OnUp(const std::string&, const AssociationInfo& info) override { ups.push_back(info.id); }
  void OnMessage(const std::string&, AssociationId id, Message message, Extent) override {
    store_.Refund(id, Charge(message.payload.size()));
  }
  void OnConfirmed(const std::string&, AssociationId, RequestNumber) override {}
  void OnSendsFailed(const std::string&, AssociationId, UnconfirmedSends&&) override {}
  void OnDown(const std::string&, AssociationId, CloseReason, MayBeMissing, const AbortCause&) override {}

  Config config_;
  std::mt19937_64 generator_;
  Instant now_;
  Epoch epoch_;
  Store store_{*this};
  std::unique_ptr<Engine> engine_;
  std::unique_ptr<Engine> predecessor_;
  std::vector<Sent> sent_;
  Bytes bytes_;
  const Bytes text_ = Bytes(250);
};

void Run(size_t associations) {
  const IpAddress ours = *IpAddress::Parse("192.0.2.1");
  Config dialling{.addresses = {{{*IpAddress::Parse("198.51.100.1")}}}};
  for (size_t i = 0; i < associations; ++i) {
    dialling.dials.push_back({{ours}, static_cast<uint16_t>(1 + i % 4), static_cast<uint16_t>(1 + i / 4)});
  }
  End gateway({.addresses = {{{ours}}}, .listeners = {{1}, {2}, {3}, {4}}});
  End peers(dialling);
  const auto turn = [&](size_t sends) {
    gateway.Turn(peers, sends);
    peers.Turn(gateway, sends);
  };

  while (peers.ups.size() < associations) turn(0);
  fmt::print("set-up:   {} ns an association; longest turn {:.1f} ms\n", gateway.busy.count() / associations,
             Milliseconds(gateway.longest_turn));

  gateway.busy = {};
  for (int i = 0; i < 20'000; ++i) turn(30);
  fmt::print("traffic:  {} ns a message, in or out, with its SACK\n",
             gateway.busy.count() / (gateway.counters.messages_sent + gateway.counters.messages_received));

  gateway.TakeOver();
  const Duration construction = gateway.longest_turn;
  size_t turns = 0;
  for (; gateway.counters.associations_resumed < associations; ++turns) turn(0);
  fmt::print("takeover: {:.2f} ms to start, {} ms to reach every peer; longest turn {:.1f} ms\n",
             Milliseconds(construction), turns, Milliseconds(gateway.longest_turn));
}

}  // namespace
}  // namespace hitless::sctp

int main(int argc, char** argv) { hitless::sctp::Run(argc > 1 ? std::stoul(argv[1]) : 2000); }
