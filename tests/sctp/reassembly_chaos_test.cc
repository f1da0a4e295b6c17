#include <set>

#include "support/engine_test.h"

namespace hitless::sctp::testing {
namespace {

// Many associations send messages of all sizes under a small limit, through loss, reordering and takeovers.
class ManySenders : public ::testing::Test, protected GatewayAndPeer {
 protected:
  static constexpr Duration kRound = 20ms;
  static constexpr int kRoundsPerTimeout = 20;
  static constexpr size_t kPacketsPerRound = 64;

  struct Chunk {
    wire::Data fields;
    size_t size;
    bool acknowledged = false;
  };
  // It forgets a chunk that a gap block has covered, so a receiver that reneges never gets that message.
  struct Sender {
    std::unique_ptr<ScriptedPeer> peer;
    std::vector<Chunk> chunks;
    size_t cumulative = 0;
    size_t next = 0;
    size_t window = 1500;
    int quiet_rounds = 0;
  };

  size_t Below(size_t limit) { return dice() % limit; }
  size_t OneOf(std::initializer_list<size_t> choices) { return choices.begin()[Below(choices.size())]; }

  void AddSender(size_t peer_number) {
    Sender& sender = senders.emplace_back(Sender{std::make_unique<ScriptedPeer>(gateway)});
    sender.peer->route.remote = Ip("198.51.100." + std::to_string(10 + peer_number));
    sender.peer->port = static_cast<uint16_t>(6000 + senders.size());
    sender.peer->Connect();
    const size_t fragment = OneOf({500, 1400, 1400, 8900});
    std::array<uint16_t, 4> ssns{};
    for (size_t count = 1 + Below(3); count > 0; --count) {
      const size_t size = OneOf({kMaxMessageSize, kMaxMessageSize, 1 + Below(kMaxMessageSize), 1 + Below(3000)});
      wire::Data fields{.stream = static_cast<uint16_t>(Below(ssns.size())), .unordered = Below(4) == 0};
      if (!fields.unordered) fields.ssn = {ssns[fields.stream]++};
      for (size_t at = 0; at < size; at += fragment) {
        fields.beginning = at == 0;
        fields.ending = at + fragment >= size;
        sender.chunks.push_back({fields, std::min(fragment, size - at)});
      }
      sizes.insert(size);
    }
  }

  // What it sends in this round. After a timeout one chunk may go whatever the window.
  std::vector<size_t> Choose(Sender& sender) {
    const bool timed_out = ++sender.quiet_rounds % kRoundsPerTimeout == 0;
    std::vector<size_t> chosen;
    size_t flight = 0;
    for (size_t index = sender.cumulative; index < sender.chunks.size() && chosen.size() < kPacketsPerRound; ++index) {
      const Chunk& chunk = sender.chunks[index];
      if (chunk.acknowledged) continue;
      flight += chunk.size;
      if (flight > sender.window && !(timed_out && chosen.empty())) break;
      if (timed_out || index >= sender.next) chosen.push_back(index);
      sender.next = std::max(sender.next, index + 1);
    }
    return chosen;
  }

  void Round() {
    std::vector<std::pair<Sender*, size_t>> packets = std::exchange(delayed, {});
    for (Sender& sender : senders) {
      for (const size_t index : Choose(sender)) {
        if (Below(1000) >= loss) (Below(1000) < loss ? delayed : packets).emplace_back(&sender, index);
      }
    }
    for (const auto& [sender, index] : packets) {
      const Chunk& chunk = sender->chunks[index];
      sender->peer->Post(sender->peer->Data(index + 1, std::string(chunk.size, 'x'), chunk.fields));
    }
    gateway.Flush();
    gateway.Advance(kRound);
    Listen();
  }

  void Listen() {
    for (const SentPacket& packet : std::exchange(gateway.sent, {})) {
      Sender& sender = senders.at(wire::CommonHeader::Read(packet.bytes).destination_port - 6001);
      gateway.sent = {packet};
      sender.peer->AnswerEveryHeartbeat();
      if (Below(1000) < loss || sender.peer->Take(kSack).empty()) continue;
      const wire::Sack sack = *wire::Sack::Parse(sender.peer->Last(kSack));
      const size_t cumulative = sack.cumulative - sender.peer->initial_tsn + 1;
      EXPECT_GE(cumulative, sender.cumulative);
      if (cumulative > sender.cumulative) sender.quiet_rounds = 0;
      sender.cumulative = cumulative;
      sender.next = std::max(sender.next, cumulative);
      sender.window = sack.window;
      for (const auto& [first, last] : sack.gaps) {
        for (size_t offset = first; offset <= last; ++offset)
          sender.chunks[cumulative + offset - 1].acknowledged = true;
      }
    }
    gateway.sent.clear();
  }

  bool Finished() const { return inbox().messages.size() == sizes.size() || !inbox().downs.empty(); }

  std::mt19937_64 dice;
  size_t loss = 0;  // in a thousand, and as many come late
  std::vector<Sender> senders;
  std::vector<std::pair<Sender*, size_t>> delayed;
  std::multiset<size_t> sizes;
};

class ReassemblyChaos : public ManySenders, public ::testing::WithParamInterface<int> {};

TEST_P(ReassemblyChaos, EveryMessageArrives) {
  dice.seed(GetParam());
  loss = OneOf({0, 2, 20});
  gateway.config.receive_memory = OneOf({kMiB, kMiB, 3 * kMiB, 12 * kMiB});
  if (const size_t limit = OneOf({0, 64 * kKiB, 2 * kMiB})) gateway.config.peer_limits.receive_memory = limit;
  group().receive_window = OneOf({64 * kKiB, 2 * kMiB});
  const size_t peers = OneOf({1, 3, 20});
  for (size_t count = 2 + Below(10); count > 0; --count) AddSender(Below(peers));

  const size_t takeover_every = OneOf({100, 500, SIZE_MAX});
  const bool pauses = Below(3) == 0;
  for (size_t round = 0; !Finished() && round < 30'000; ++round) {
    Round();
    if (pauses && round % 100 == 20) gateway.StopReading();
    if (pauses && round % 100 == 60) gateway.ResumeReading();
    if (Below(takeover_every) != 0) continue;
    gateway.HandOver();
    for (Sender& sender : senders) sender.peer->route.local = own_address();
  }
  EXPECT_EQ(inbox().downs.size(), 0u);
  std::multiset<size_t> delivered;
  for (const Message& message : inbox().messages) delivered.insert(message.payload.size());
  EXPECT_EQ(delivered, sizes);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReassemblyChaos, ::testing::Range(0, 8));

}  // namespace
}  // namespace hitless::sctp::testing
