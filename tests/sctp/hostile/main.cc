// hostile_peers FIRST_SEED COUNT
//
// Two hostile peers play against the engine, among sends, takeovers, resumptions and a follower that catches up. No
// assertion may fail, the copies must stay equal, a bystander's association must live, and a silent peer's must end.
// One seed alone is traced.

#include <fmt/core.h>

#include <csignal>

#include "hostile_peer.h"
#include "sctp/multihoming/routes.h"
#include "sctp/prober.h"
#include "sctp/standby.h"
#include "sctp/state/snapshot.h"
#include "sctp/types/addresses.h"
#include "wire/print.h"

namespace hitless::sctp::testing {
namespace {

uint64_t seed = 0;
bool tracing = false;

void NameSeed(int signal) {
  fmt::print("seed {} failed\n", seed);
  std::fflush(stdout);
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

class DrawnRandom : public Random {
 public:
  explicit DrawnRandom(sim::Dice& dice) : dice_(dice) {}
  uint64_t Next() override { return dice_.Next(); }

 private:
  sim::Dice& dice_;
};

Config DrawConfig(sim::Dice& dice) {
  Config config;
  const auto add = [&](std::initializer_list<const char*> of_each_side) {
    size_t side = 0;
    for (const char* text : of_each_side) {
      config.addresses[side++].push_back(config.subnets.emplace_back(*IpNetwork::Parse(text)).address);
    }
  };
  add({"10.1.0.1/16", "10.1.0.2/16"});
  if (dice.Percent(40)) add({"10.2.0.1/16", "10.2.0.2/16"});
  if (dice.Percent(60)) dice.Percent(67) ? add({"fd00:1::1/64", "fd00:1::2/64"}) : add({"fd00:1::1/64"});
  const PeerGroup group{.rto_initial = dice.OneOf<Duration>({100ms, 500ms}),
                        .rto_min = dice.OneOf<Duration>({20ms, 100ms}),
                        .rto_max = dice.OneOf<Duration>({500ms, 10s}),
                        .heartbeat_interval = dice.OneOf<Duration>({200ms, 2s, 30s}),
                        .path_max_retransmissions = dice.OneOf<uint16_t>({0, 1, 5}),
                        .association_max_retransmissions = dice.OneOf<uint16_t>({3, 10, 100}),
                        .streams = dice.OneOf<uint16_t>({1, 4, 256}),
                        .path_mtu = dice.OneOf<uint16_t>({576, 1500, 9000, 65535}),
                        .receive_window = dice.OneOf<uint32_t>({1500, 4000, 65536, 2 << 20})};
  const PeerGroup patient{.heartbeat_interval = 24h, .association_max_retransmissions = 60'000};
  config.listeners = {{.port = kServicePort, .application = "bystander", .allow = {{kBystander, 32}}, .group = patient},
                      {.port = kServicePort, .application = "echo", .group = group}};
  if (dice.Percent(15)) {
    config.listeners[1].local_addresses = {config.addresses[0][0],
                                           config.subnets[dice.Below(config.subnets.size())].address};
  }
  if (dice.Percent(30)) config.peer_limits.receive_memory = dice.OneOf<size_t>({4096, 100'000});
  if (dice.Percent(60)) return config;
  Dial& dial = config.dials.emplace_back(Dial{.addresses = {kHostileAddresses[0]},
                                              .port = 5000,
                                              .local_port = kServicePort,
                                              .application = "dialer",
                                              .redial_after = 300ms,
                                              .group = group});
  if (dice.Percent(50)) dial.addresses.push_back(kHostileAddresses[1 + dice.Below(3)]);
  return config;
}

class Game {
 public:
  Game() {
    gateway_.settles_at_once = false;
    gateway_.is_awaited_by_snapshot = [this](const Tcb& tcb) {
      if (!snapshot_) return false;
      Snapshot::Part part;
      const bool is_ready = snapshot_->Prepare(tcb, part, *follower_);
      snapshot_->Join(part);
      return !is_ready;
    };
    gateway_.Flush();
    const std::vector<SentPacket> dials = std::exchange(gateway_.sent, {});
    bystander_.route = {gateway_.config.addresses[0][0], kBystander, 9899};
    bystanders_ = bystander_.Connect();
    gateway_.sent = dials;
    gateway_.before_fact = [this](const Fact& fact) {
      if (snapshot_) snapshot_->Before(fact);
      if (follower_) follower_->Record(fact);
    };
  }

  void Play() {
    const int percent_by_peers = 30 + dice_.Below(55), percent_flushed = dice_.OneOf({50, 90, 100});
    for (int moves = 0; moves < 600; ++moves) {
      dice_.Percent(percent_by_peers) ? MovePeer() : MoveGateway();
      if (dice_.Percent(percent_flushed)) gateway_.Flush();
      Collect();
      if (dice_.Percent(60)) std::ranges::for_each(peers_, &HostilePeer::AnswerHeartbeats);
    }
    gateway_.engine().Settle();
    StopFollowing();
    HITLESS_ASSERT(gateway_.store() == gateway_.standby_store());
    HITLESS_ASSERT(gateway_.store().table().Find(bystanders_));
    if (dice_.Percent(20)) FallSilent();
  }

 private:
  // That must end each association of theirs which this side can probe.
  void FallSilent() {
    const Config& config = gateway_.config;
    if (config.listeners[1].group.association_max_retransmissions >= 100) return;
    const AssociationId first_later = gateway_.store().next_id();
    for (int minute = 0; minute < 30; ++minute) {
      gateway_.Advance(1min);
      tracing ? Collect() : gateway_.sent.clear();
    }
    const TcbTable& table = gateway_.store().table();
    for (const Tcb* tcb = table.After(bystanders_); tcb && tcb->id < first_later; tcb = table.After(tcb->id)) {
      for (const IpAddress& local : tcb->local_addresses) {
        const auto is_reached = [&](const PeerAddress& remote) { return remote.ip.family() == local.family(); };
        HITLESS_ASSERT(SideOf(config, local) != config.side || std::ranges::none_of(tcb->addresses.list, is_reached));
      }
    }
  }

  void Trace(std::string_view way, const Route& route, ByteView packet) const {
    if (!tracing) return;
    fmt::print("{:.3f} {} {} {}: {}\n", Milliseconds(gateway_.now().time_since_epoch()), route.local.ToString(), way,
               route.remote.ToString(), wire::PrintPacket(packet));
  }

  void MovePeer() {
    if (history_.empty() || dice_.Percent(97)) return peers_[dice_.Percent(25)].Move();
    const auto [route, packet] = history_[dice_.Below(history_.size())];
    Deliver(route, packet);
  }

  // The standby and the prober read each packet too.
  void Deliver(const Route& route, const Bytes& packet) {
    using enum Arrival;
    Trace("<-", route, packet);
    history_.emplace_back(route, packet);
    Arrival arrival = SideOf(gateway_.config, route.local) == gateway_.config.side ? kDirect : kRelayed;
    if (dice_.Percent(8)) arrival = dice_.OneOf({kDirect, kRelayed, kOverheard, kReplayed});
    const Datagram datagram{route, packet};
    const Store& copy = gateway_.standby_store();
    Examine(copy, datagram);
    HasNewData(copy, datagram);
    IsStale(copy, datagram);
    if (Bytes answer; AnswerHeartbeat(copy, datagram, answer) && dice_.Percent(50)) arrival = kAnsweredByStandby;
    Prober(gateway_.config, random_, nullptr).Answered(copy, datagram);
    gateway_.engine().Expect(std::span(&datagram, 1));
    gateway_.Receive(route, packet, arrival);
    if (wire::CommonHeader::Read(packet).tag != VerificationTag{}) return;
    gateway_.Flush();
    Collect();
  }

  void Collect() {
    for (const SentPacket& sent : std::exchange(gateway_.sent, {})) {
      Trace("->", sent.route, sent.bytes);
      const auto packet = wire::Packet::Parse(sent.bytes);
      HITLESS_ASSERT(packet);
      if (sent.after_barrier) ReachesAssociation(gateway_.store(), {sent.route, sent.bytes});
      if (sent.route.remote == kBystander) {
        HITLESS_ASSERT(packet->header.tag == bystander_.tag || !packet->chunks.Find(wire::ChunkType::kData));
      } else {
        for (HostilePeer& peer : peers_) peer.Hear(sent);
      }
    }
  }

  void MoveGateway() {
    enum Move { kSend, kSendToo, kWait, kMate, kReplace, kReader, kMeddle, kFollow };
    const Tcb* tcb = peers_[dice_.Below(2)].tcb();
    if (tcb && !tcb->is_up()) tcb = nullptr;
    const int move = moves_.Draw();
    if (tracing) fmt::print("move {}\n", move);
    if ((move == kSend || move == kSendToo) && tcb && tcb->state == State::kEstablished) SendOn(*tcb);
    if (move == kWait) {
      const Duration unit = dice_.OneOf<Duration>({1ms, 10ms, 40ms, 300ms, 300ms, 2s});
      gateway_.Advance(unit * dice_.OneOf({1, 2, 3}));
    }
    if (move == kMate) gateway_.engine().SetMateServes(gateway_.now(), dice_.Percent(70));
    if (move == kReplace && dice_.Percent(15)) ReplacePrimary();
    if (move == kReader && dice_.Percent(30)) {
      reader_has_paused_ = true;
      dice_.Percent(50) ? gateway_.StopReading() : gateway_.ResumeReading();
    }
    if (move == kMeddle) Meddle(tcb);
    if (move == kFollow) Follow(tcb);
  }

  void SendOn(const Tcb& tcb) {
    for (size_t left = 1 + dice_.Below(6); left > 0; --left) {
      gateway_.Send(tcb.id, {.payload = Payload(Bytes(1 + dice_.Below(dice_.Percent(90) ? 200 : 9000), 'y')),
                             .stream = static_cast<uint16_t>(dice_.Below(tcb.outbound.position().next_ssn.size())),
                             .unordered = dice_.Percent(10)});
    }
  }

  void ReplacePrimary() {
    StopFollowing();
    gateway_.HandOver({.steer_after = dice_.OneOf<Duration>({0ms, 500ms}),
                       .expects_leftovers = dice_.Percent(10),
                       .missed_no_packets = dice_.Percent(50)});
  }

  // As an application, an operator or the policy of overload might.
  void Meddle(const Tcb* tcb) {
    Engine& engine = gateway_.engine();
    if (tcb && dice_.Percent(10)) dice_.Percent(80) ? engine.Shutdown(tcb->id) : engine.Abort(tcb->id);
    if (dice_.Percent(10)) gateway_.linger = dice_.OneOf<Duration>({0ms, 3ms, 25ms});
    if (dice_.Percent(10)) engine.ExtendSackDelay(dice_.OneOf<Duration>({0ms, 15ms}));
    if (dice_.Percent(10)) engine.ExtendSendDelay(dice_.OneOf<Duration>({0ms, 150ms}));
    if (dice_.Percent(10)) engine.SetAllowance({.most_saved = dice_.Percent(70) ? 1000.0 : 0});
    if (dice_.Percent(5)) {
      gateway_.config.peers.assign(dice_.Below(2), {"switch", {*IpNetwork::Parse("10.1.1.0/24")}});
      engine.Reconfigure(gateway_.now());
    }
    if (dice_.Percent(2)) engine.Give(gateway_.now(), Directive::kReset, {.address = kHostileAddresses[0]});
    engine.Describe({}, 10);
    Prober prober(gateway_.config, random_, [](const Datagram&) {});
    for (size_t place = 0; place < gateway_.store().table().size(); ++place) {
      const Tcb& tcb = gateway_.store().table().At(place);
      RoutesThatShouldWork(gateway_.config, gateway_.config.side, tcb);
      for (const Route& route : RoutesToProbe(gateway_.config, gateway_.config.side, tcb)) {
        if (TakesHeartbeats(tcb)) prober.Ask(gateway_.store(), tcb, route, gateway_.now(), /*full_size=*/true);
        prober.Ask(Prober::Target::Of(tcb), route, gateway_.now(), /*full_size=*/true);
      }
    }
  }

  void Follow(const Tcb* tcb) {
    if (!snapshot_) {
      follower_ = std::make_unique<Replica>();
      snapshot_.emplace(gateway_.store(), *follower_);
      return;
    }
    snapshot_->CompleteMessages();
    if (tcb && dice_.Percent(15)) snapshot_->HurryChunk(tcb->id, tcb->inbound.received.cumulative() + dice_.Below(5));
    if (tcb && dice_.Percent(15)) snapshot_->HurryNewestSends(tcb->id, 300);
    if (dice_.Percent(30) && !snapshot_->StepControl() && !snapshot_->StepPayloads()) StopFollowing();
  }

  // What is unread is the mailbox's to restate, and there is none here.
  void StopFollowing() {
    if (!snapshot_) return;
    while (snapshot_->StepControl() || snapshot_->StepPayloads()) {
    }
    HITLESS_ASSERT(reader_has_paused_ || follower_->store == gateway_.store());
    snapshot_.reset();
    follower_.reset();
  }

  sim::Dice dice_{seed};
  DrawnRandom random_{dice_};
  Gateway gateway_{DrawConfig(dice_), seed};
  ScriptedPeer bystander_{gateway_};
  AssociationId bystanders_;
  std::array<HostilePeer, 2> peers_{HostilePeer(gateway_, dice_, 0, std::bind_front(&Game::Deliver, this)),
                                    HostilePeer(gateway_, dice_, 1, std::bind_front(&Game::Deliver, this))};
  Habits moves_{dice_, 8};
  bool reader_has_paused_ = false;
  std::unique_ptr<Replica> follower_;
  std::optional<Snapshot> snapshot_;
  std::vector<std::pair<Route, Bytes>> history_;
};

}  // namespace
}  // namespace hitless::sctp::testing

int main(int argc, char** argv) {
  using namespace hitless::sctp::testing;
  if (argc != 3) return fmt::print(stderr, "usage: hostile_peers FIRST_SEED COUNT\n"), 2;
  const uint64_t first = std::stoull(argv[1]), count = std::stoull(argv[2]);
  tracing = count == 1;
  for (const int signal : {SIGABRT, SIGSEGV}) std::signal(signal, NameSeed);
  for (seed = first; seed < first + count; ++seed) Game().Play();
  fmt::print("{} seeds passed\n", count);
}
