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
  };

  explicit ProbedPair(int peers = 1, bool adoption = false, std::optional<Side> never_answered = std::nullopt) {
    is_answered = [=](const Probe& probe) { return probe.from != never_answered; };
    pair.tick = kTick;
    pair.adoption = adoption;
    pair.on_packet = [this](Side from, const sim::Packet& packet) { OnPacket(from, packet); };
    pair.Form();
    for (int number = 0; number < peers; ++number) {
      pair.peer = *IpAddress::Parse(fmt::format("10.0.1.{}", number + 1));
      const uint32_t tag = pair.Open(Side::kA).value();
      peers_[pair.peer] = {number, tag};
      pair.FromPeer(Side::kB, tag, {sim::ChunkType::kHeartbeat, 0, sim::Writer{}.U16(1).U16(8).U32(0).bytes});
    }
    Run(2s);
  }

  void Run(Duration duration) {
    for (; duration > 0s; duration -= kTick) {
      for (Question& question : std::exchange(questions_, {})) {
        if (pair.paused == question.from || now < question.answered_at) {
          questions_.push_back(std::move(question));
          continue;
        }
        pair.peer = question.peer;
        pair.FromPeer(question.from, peers_[question.peer].tag,
                      {sim::ChunkType::kHeartbeatAck, 0, question.information}, question.local);
      }
      on_tick();
      pair.RunFor(kTick);
      now += kTick;
    }
  }
  // The first peer sends the same DATA twice, as after a lost SACK.
  void Retransmit() {
    pair.peer = peers_.begin()->first;
    for (int copy = 0; copy < 2; ++copy)
      pair.FromPeer(primary(), peers_.begin()->second.tag, fuzz::DataChunk(1, fuzz::kWholeMessage, 4));
  }
  // Returns how long that took, or `limit`.
  Duration RunUntil(const std::function<bool()>& holds, Duration limit) {
    Duration passed{};
    for (; passed < limit && !holds(); passed += kTick) Run(kTick);
    return passed;
  }
  bool Ever(const std::function<bool()>& holds, Duration length) { return RunUntil(holds, length) < length; }

  Side primary() const { return pair.node(Side::kA).role() == Role::kPrimary ? Side::kA : Side::kB; }
  pair::Verdict verdict() const { return pair.node(primary()).status().verdict; }

  fuzz::SmallPair pair;
  std::function<bool(const Probe&)> is_answered;
  std::function<void()> on_tick = [] {};
  std::array<Duration, 2> round_trip{};  // by Side
  std::array<int, 2> full_size_probes{};
  Duration now{};

 private:
  struct Peer {
    int number = 0;
    uint32_t tag = 0;
  };
  struct Question {
    Side from;
    IpAddress local;
    IpAddress peer;
    Bytes information;
    Duration answered_at;
  };

  void OnPacket(Side from, const sim::Packet& packet) {
    const sim::Chunk& chunk = packet.chunks.front();
    if (chunk.type != sim::ChunkType::kHeartbeat) return;
    const Probe probe{from, peers_[pair.last_destination].number, chunk.value.size() > 600};
    full_size_probes[Index(from)] += probe.is_full_size ? 1 : 0;
    if (!is_answered(probe)) return;
    questions_.push_back({from, pair.last_source, pair.last_destination, chunk.value, now + round_trip[Index(from)]});
  }

  std::map<IpAddress, Peer> peers_;
  std::vector<Question> questions_;
};

}  // namespace hitless::node
