#pragma once

#include <fmt/core.h>

#include <map>

#include "small_pair.h"

namespace hitless::node {

// A protected pair whose peers have one idle association each, and answer the heartbeats that a test lets through. A is
// the primary at first.
class ProbedPair {
 public:
  static constexpr Duration kTick = 4ms;

  struct Probe {
    Side from;
    int peer = 0;
    bool is_full_size = false;
    Side address = from;  // whose it is sent from
    size_t size = 0;
    uint16_t port = 0;  // the pair's
    uint16_t peer_port = 0;
  };

  explicit ProbedPair(int peers = 1, bool adoption = false, std::optional<Side> never_answered = std::nullopt,
                      const std::function<void(sctp::Config&)>& configure = nullptr) {
    is_answered = [=](const Probe& probe) { return probe.from != never_answered; };
    pair.tick = kTick;
    pair.adoption = adoption;
    pair.on_packet = [this](Side from, const sim::Packet& packet) { OnPacket(from, packet); };
    pair.configure_sctp = [configure](sctp::Config& config) {  // There is no NAT.
      for (const auto& ours : config.addresses) config.public_addresses.emplace_back(ours.front(), ours.front());
      if (configure) configure(config);
    };
    pair.Form();
    for (int number = 0; number < peers; ++number) AddPeerThatProbesBoth();
    Run(2s);
  }

  void AddPeer(Side dialled) {
    const int number = static_cast<int>(peers_.size());
    pair.peer = *IpAddress::Parse(fmt::format("10.0.{}.{}", 1 + number / 250, 1 + number % 250));
    peers_[pair.peer].number = number;
    peers_[pair.peer].tag = pair.Open(dialled).value();
  }
  void AddPeerThatProbesBoth() {
    AddPeer(Side::kA);
    pair.FromPeer(Side::kB, peers_[pair.peer].tag, kHeartbeat);
  }
  void RestartPeer(Side dialled) {
    pair.peer = peers_.begin()->first;
    peers_[pair.peer].tag = pair.Open(dialled).value();
  }
  void AbortFirstPeer() {
    pair.peer = peers_.begin()->first;
    pair.FromPeer(primary(), peers_[pair.peer].tag, {sim::ChunkType::kAbort, 0, {}});
  }
  // With the peer that was added last.
  // Returns its port and its tag.
  std::pair<uint16_t, uint32_t> AddAssociation(Side dialled) {
    pair.peer = peers_.rbegin()->first;
    const uint16_t first_port = std::exchange(pair.peer_port, pair.peer_port + 1 + more_tags_.size());
    const uint32_t tag = more_tags_[pair.peer_port] = pair.Open(dialled).value();
    return {std::exchange(pair.peer_port, first_port), tag};
  }
  void Run(Duration duration) {
    for (; duration > 0s; duration -= pair.tick) {
      for (Question& question : std::exchange(questions_, {})) {
        if (pair.paused == question.to || now < question.answered_at) {
          questions_.push_back(std::move(question));
          continue;
        }
        last_answers_[Index(question.to)] = question;
        RepeatLastAnswer(question.to);
      }
      on_tick();
      pair.RunFor(pair.tick);
      now += pair.tick;
    }
  }
  void RepeatLastAnswer(Side to) {
    const Question& question = last_answers_[Index(to)];
    pair.peer = question.peer;
    const uint32_t tag = more_tags_.contains(question.port) ? more_tags_[question.port] : peers_[question.peer].tag;
    const uint16_t first_port = std::exchange(pair.peer_port, question.port);
    const uint16_t service_port = std::exchange(pair.service_port, question.service_port);
    pair.FromPeer(to, tag, {sim::ChunkType::kHeartbeatAck, 0, question.information}, question.local);
    pair.service_port = service_port;
    pair.peer_port = first_port;
  }
  // The first peer gives the primary something to answer.
  void SendHeartbeat() {
    pair.peer = peers_.begin()->first;
    pair.FromPeer(primary(), peers_.begin()->second.tag, kHeartbeat);
  }
  // The first peer sends the same DATA twice, as after a lost SACK.
  void Retransmit() {
    pair.peer = peers_.begin()->first;
    for (int copy = 0; copy < 2; ++copy)
      pair.FromPeer(primary(), peers_.begin()->second.tag, fuzz::DataChunk(1, fuzz::kWholeMessage, 4));
  }
  // The first peer sends a message, and acknowledges the application's answer. It must be the only peer so far.
  void ExchangeMessages() {
    Retransmit();
    pair.Attach(primary());
    Run(100ms);
    const Bytes sack = sim::Writer{}.U32(pair.initial_tsn()).U32(65536).U32(0).bytes;
    pair.FromPeer(primary(), peers_.begin()->second.tag, {sim::ChunkType::kSack, 0, sack});
  }
  // Returns how long that took, or `limit`.
  Duration RunUntil(const std::function<bool()>& holds, Duration limit) {
    Duration passed{};
    for (; passed < limit && !holds(); passed += kTick) Run(kTick);
    return passed;
  }
  bool Ever(const std::function<bool()>& holds, Duration length) { return RunUntil(holds, length) < length; }

  Side primary() const { return pair.node(Side::kA).role() == Role::kPrimary ? Side::kA : Side::kB; }
  health::Verdict verdict() const { return pair.node(primary()).status().verdict; }

  fuzz::SmallPair pair;
  std::function<bool(const Probe&)> is_answered;
  bool follows_announcements = false;  // even with the answers to a machine's own address
  std::function<void()> on_tick = [] {};
  std::array<Duration, 2> round_trip{};  // by Side
  std::optional<Side> all_routes_lead_to;
  std::array<int, 2> full_size_probes{};
  Duration now{};

 private:
  const sim::Chunk kHeartbeat{sim::ChunkType::kHeartbeat, 0, sim::Writer{}.U16(1).U16(8).U32(0).bytes};

  struct Peer {
    int number = 0;
    uint32_t tag = 0;
  };
  struct Question {
    Side to = Side::kA;  // The answer goes there.
    IpAddress local;
    IpAddress peer;
    Bytes information;
    Duration answered_at{};
    uint16_t port = 0;  // the peer's
    uint16_t service_port = 0;
  };

  void OnPacket(Side from, const sim::Packet& packet) {
    const sim::Chunk& chunk = packet.chunks.front();
    if (chunk.type != sim::ChunkType::kHeartbeat) return;
    const Side address = pair.last_source.octets.back() == 1 ? Side::kA : Side::kB;
    const Probe probe{from,
                      peers_[pair.last_destination].number,
                      chunk.value.size() > 600,
                      address,
                      packet.Build().size(),
                      packet.source_port,
                      packet.destination_port};
    full_size_probes[Index(from)] += probe.is_full_size ? 1 : 0;
    if (!is_answered(probe)) return;
    const Side holder = address == from && !follows_announcements ? from : pair.announced_by[Index(address)];
    questions_.push_back({all_routes_lead_to.value_or(holder), pair.last_source, pair.last_destination, chunk.value,
                          now + round_trip[Index(from)], packet.destination_port, packet.source_port});
  }

  std::map<IpAddress, Peer> peers_;
  std::map<uint16_t, uint32_t> more_tags_;  // of further associations, by the peer's port
  std::vector<Question> questions_;
  std::array<Question, 2> last_answers_;
};

}  // namespace hitless::node
