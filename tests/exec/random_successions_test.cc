// A radio node and a core that both use the lowest free UE identifier at once, through random successions. The network
// delays and loses packets, and the node reads its associations late and in any order.
#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>
#include <set>

#include "ngap.h"
#include "replay/reset.h"

namespace hitless::exec {
namespace {

constexpr uint8_t kDownlink = 4, kCoresId = 10, kNodesId = 85, kSubscriber = 38;

struct Packet {
  Bytes payload;
  uint16_t stream = 0;
  uint64_t tsn = 0;
  Instant arrives;
};

// One direction of an association. A lost packet holds up only its own stream.
class Channel {
 public:
  void Send(Bytes payload, uint16_t stream, Instant arrives) {
    under_way_.push_back({std::move(payload), stream, ++tsn_, arrives});
  }
  std::vector<Packet> TakeArrived(Instant now) {
    std::vector<Packet> arrived;
    std::set<uint16_t> held_up;
    std::erase_if(under_way_, [&](const Packet& packet) {
      if (packet.arrives > now) held_up.insert(packet.stream);
      if (!held_up.contains(packet.stream)) arrived.push_back(packet);
      return !held_up.contains(packet.stream);
    });
    return arrived;
  }
  bool is_confirmed() const { return under_way_.empty(); }

 private:
  std::vector<Packet> under_way_;
  uint64_t tsn_ = kFirstTsn;
};

struct Path {
  Channel up, down;
  std::deque<Packet> at_node, at_core;  // unread
  Instant node_reads_at;
  Transcript transcript;
  std::optional<Reset> reset;
};

struct Ue {
  size_t path = 0;
  uint8_t others_id = 0;  // zero until the other end has given it one
  uint32_t subscriber = 0;
};

uint8_t LowestFree(const std::map<uint8_t, Ue>& ues) {
  uint8_t id = 1;
  while (ues.contains(id)) ++id;
  return id;
}

Bytes OfSubscriber(uint8_t procedure, uint8_t cores_id, uint8_t nodes_id, uint32_t subscriber) {
  const Bytes name = {0, 0, static_cast<uint8_t>(subscriber >> 8), static_cast<uint8_t>(subscriber)};
  if (procedure == kInitial) return Pdu(0, procedure, {{kNodesId, {0, nodes_id}}, {kSubscriber, name}});
  return Pdu(0, procedure, {{kCoresId, {0, cores_id}}, {kNodesId, {0, nodes_id}}, {kSubscriber, name}});
}

uint32_t SubscriberOf(ByteView message) { return NumberAt(message, message.size() - 4, 4); }

class Network {
 public:
  explicit Network(uint32_t seed)
      : random_(seed), paths_(1 + seed % 3), acknowledges_(seed % 5 != 0), answers_probes_(seed % 30 != 0) {
    Connect();
  }

  void Connect() {
    nodes_ues_.clear();
    cores_ues_.clear();
    for (Path& path : paths_) {
      path = {};
      const uint8_t procedure = &path == paths_.data() ? kSetup : kNodesUpdate;
      path.transcript.Observe(kNgap, Party::kPeer, Pdu(0, procedure, {{27, {1}}}), 60, 0);
      path.transcript.Observe(kNgap, Party::kProgram, Pdu(1, procedure), 60, 0);
    }
  }

  void Run(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end; now_ += 10ms) {
      StepNode();
      StepCore();
      if (std::ranges::any_of(paths_, [](const Path& each) { return each.reset && each.reset->failure(); })) {
        ++shutdowns_;
        Connect();
      }
    }
  }

  void Succeed() {
    cores_ues_.clear();
    for (Path& path : paths_) {
      path.transcript = Transcript::Restore(path.transcript.Save());
      path.reset.emplace(kNgap, path.transcript);
      for (const Packet& packet : path.at_core) Arrive(path, packet);
    }
  }

  // The proxy's successor knows only what was stored.
  void TakeOver() {
    for (Path& path : paths_) {
      if (!path.reset) continue;
      Bytes stored;
      Encoder{stored}(*path.reset, path.reset->progress());
      Reset& loaded = path.reset.emplace();
      Decoder{stored}(loaded, loaded.progress());
      for (const Packet& packet : path.at_core) Arrive(path, packet);
    }
  }

  void PauseNode(Duration duration) { node_runs_at_ = now_ + duration; }
  void StopReading(Duration duration) { paths_.front().node_reads_at = now_ + duration; }
  Duration Draw(Duration most) { return most * (random_() % 1000) / 1000; }
  bool Happens(uint32_t once_in) { return random_() % once_in == 0; }
  size_t TakeServed() { return std::exchange(served_, 0); }
  size_t shutdowns() const { return shutdowns_; }
  size_t misdirected() const { return misdirected_; }

 private:
  void Send(Channel& channel, Bytes payload, uint16_t stream) {
    channel.Send(std::move(payload), stream, now_ + Draw(30ms) + (Happens(8) ? Draw(900ms) : 0ms));
  }
  static uint16_t StreamOf(uint8_t nodes_id) { return 1 + nodes_id % 2; }

  void Attach() {
    constexpr size_t kMostUes = 200;
    if (nodes_ues_.size() == kMostUes) return;
    const uint8_t id = LowestFree(nodes_ues_);
    const Ue ue = nodes_ues_[id] = {random_() % paths_.size(), 0, ++subscribers_};
    Send(paths_[ue.path].up, OfSubscriber(kInitial, 0, id, ue.subscriber), StreamOf(id));
  }

  void StepNode() {
    for (Path& path : paths_) std::ranges::move(path.down.TakeArrived(now_), std::back_inserter(path.at_node));
    if (now_ < node_runs_at_) return;
    if (Happens(acknowledges_ ? 20 : 100)) Attach();
    for (size_t index = 0; index < paths_.size(); ++index) {
      Path& path = paths_[index];
      if (Happens(100) && now_ >= path.node_reads_at) path.node_reads_at = now_ + Draw(1s);
      for (; now_ >= path.node_reads_at && !path.at_node.empty(); path.at_node.pop_front())
        ReadAtNode(index, path.at_node.front().payload);
    }
  }

  void ReadAtNode(size_t index, const Bytes& message) {
    Channel& up = paths_[index].up;
    if (message == kLateProbe || (message == kProbe && answers_probes_)) Send(up, kProbesAnswer, 0);
    if (message[1] == kReset && acknowledges_) {
      nodes_ues_.clear();
      Send(up, kAcknowledgement, 0);
      Attach();
    }
    if (message[1] != kDownlink) return;
    const UeConnection ids = UeConnectionOf(kNgap, message);
    const auto ue = nodes_ues_.find(ids.nodes_id[1]);
    if (ue == nodes_ues_.end() || ue->second.path != index) return;
    if (ue->second.others_id != 0 && ue->second.others_id != ids.cores_id[1]) return;
    ue->second.others_id = ids.cores_id[1];
    ++(SubscriberOf(message) == ue->second.subscriber ? served_ : misdirected_);
    if (!Happens(10))
      Send(up, OfSubscriber(kUplink, ue->second.others_id, ue->first, ue->second.subscriber), StreamOf(ue->first));
  }

  void Arrive(Path& path, const Packet& packet) {
    path.transcript.OnArrival(packet.payload, packet.tsn);
    if (path.reset) path.reset->OnArrival(packet.payload, packet.tsn);
  }

  void StepCore() {
    std::vector<Reset*> awaited;
    for (Path& path : paths_) {
      for (const Packet& packet : path.up.TakeArrived(now_)) Arrive(path, path.at_core.emplace_back(packet));
      if (!path.reset) continue;
      const auto inspect = [&] { return std::optional(path.down.is_confirmed()); };
      path.reset->Step(now_, /*is_held_up=*/false, inspect, path.transcript);
      if (path.reset->is_awaited()) awaited.push_back(&*path.reset);
    }
    Reset::Advance(awaited);
    for (size_t index = 0; index < paths_.size(); ++index) {
      Path& path = paths_[index];
      for (Letter& letter : path.reset ? path.reset->TakeDue() : std::vector<Letter>()) {
        path.transcript.Observe(kNgap, Party::kProgram, letter.payload, 60, 0);
        Send(path.down, std::move(letter.payload), letter.stream);
      }
      for (; !path.at_core.empty(); path.at_core.pop_front()) {
        Packet& packet = path.at_core.front();
        if (path.reset && (path.reset->holds_replay() || path.reset->IsUndecided(packet.payload, packet.tsn))) break;
        if (!path.reset || path.reset->Judge(packet.payload, packet.stream, packet.tsn) == Reset::Fate::kDelivered)
          ReadAtCore(index, packet.payload);
      }
    }
  }

  void ReadAtCore(size_t index, const Bytes& message) {
    const UeConnection ids = UeConnectionOf(kNgap, message);
    if (ids.role == UeConnection::Role::kNone) return;
    const uint8_t id = message[1] == kInitial ? LowestFree(cores_ues_) : ids.cores_id[1];
    if (message[1] == kInitial) cores_ues_[id] = {index, ids.nodes_id[1], SubscriberOf(message)};
    const auto ue = cores_ues_.find(id);
    if (ue == cores_ues_.end()) return;
    misdirected_ += SubscriberOf(message) != ue->second.subscriber ? 1 : 0;
    const uint8_t nodes_id = ue->second.others_id;
    Send(paths_[index].down, OfSubscriber(kDownlink, id, nodes_id, ue->second.subscriber), StreamOf(nodes_id));
  }

  std::mt19937 random_;
  std::vector<Path> paths_;
  bool acknowledges_;
  bool answers_probes_;  // the empty ones
  Instant now_{1s};
  Instant node_runs_at_;
  std::map<uint8_t, Ue> nodes_ues_, cores_ues_;
  uint32_t subscribers_ = 0;
  size_t shutdowns_ = 0;
  size_t served_ = 0;
  size_t misdirected_ = 0;
};

TEST(RandomSuccessions, GiveNoSubscriberTheMessageOfAnotherAndServeNewOnes) {
  for (uint32_t seed = 1; seed <= 330; ++seed) {
    const bool reads_in_time = seed <= 210;
    Network network(seed);
    for (int succession = 0; succession < 5; ++succession) {
      network.Run(network.Draw(network.Happens(2) ? 1s : 6s));
      if (!reads_in_time && network.Happens(3)) network.StopReading(network.Draw(12s));
      network.Succeed();
      network.Run(network.Draw(500ms));
      if (network.Happens(3)) network.PauseNode(network.Draw(12s));
      if (network.Happens(3)) network.TakeOver();
    }
    network.Run(12s);
    network.TakeServed();
    network.Run(25s);
    ASSERT_EQ(network.misdirected(), 0) << "seed " << seed;
    ASSERT_FALSE(reads_in_time && network.shutdowns() != 0) << "seed " << seed;
    ASSERT_NE(network.TakeServed(), 0) << "seed " << seed;
  }
}

}  // namespace
}  // namespace hitless::exec
