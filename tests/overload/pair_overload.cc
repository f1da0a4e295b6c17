// Two real nodes, the real library and the drill's lean peers on virtual time, with a price for the primary's work.

#include <absl/container/flat_hash_map.h>
#include <arpa/inet.h>
#include <fmt/core.h>

#include <functional>
#include <map>
#include <random>

#include "core/core.h"
#include "lean/association.h"
#include "node/node.h"

namespace hitless::overload {
namespace {

std::map<std::string, double> options{
    {"associations", 7000}, {"peers", 24}, {"workers", 4}, {"rate", 200}, {"base", 0}, {"skew", 0.75}, {"seconds", 4},
    {"cores", 1.5}, {"cut", 0}, {"seed", 1}, {"trace", 0}, {"link", 0}, {"flood", 0}, {"out", 1}, {"in", 1},
    {"far", 0}, {"pause", 0}, {"pauselen", 150}, {"warm", 1.5}, {"after", 0}, {"echo", 0}, {"shards", 1}, {"slow", 1}, {"size", 0}};
#define Option(name) ([]() -> double { static const double value = options.at(name); return value; }())
Duration Seconds(double seconds) { return std::chrono::duration_cast<Duration>(seconds * 1.0s); }

constexpr Duration kTick = 250us;
constexpr uint16_t kServicePort = 2905, kFirstPort = 10000;
Instant now = Instant() + 1h;
IpAddress AddressOf(Side side) { return *IpAddress::Parse(side == Side::kA ? "10.0.0.1" : "10.0.0.2"); }
in_addr_t RawOf(Side side) { return inet_addr(side == Side::kA ? "10.0.0.1" : "10.0.0.2"); }

struct Packet {
  Instant at;
  sctp::Route route;
  Bytes bytes;
};
struct Piece {
  Instant at;
  Bytes bytes;
};

// Waits by rank of association: the busiest hundredth, the next tenth, and the others.
struct Waits {
  std::array<std::vector<float>, 3> ms;
  uint64_t delivered = 0, offered = 0;
  float worst_lately = 0;
  std::vector<Instant> progress_at;
  std::vector<int> open;
  float gap = 0;
  uint32_t worst_association = 0;
  float worst = 0;
  void Offer(uint32_t association) {
    ++offered;
    if (open[association]++ == 0) progress_at[association] = now;
  }
  void Note(uint32_t association, int64_t due_ns) {
    const float wait = (now.time_since_epoch().count() - due_ns) / 1e6;
    const size_t all = open.size();
    ms[association < all / 100 ? 0 : association < all / 10 ? 1 : 2].push_back(wait);
    worst_lately = std::max(worst_lately, wait);
    if (wait > worst) worst = wait, worst_association = association;
    gap = std::max<float>(gap, Milliseconds(now - std::exchange(progress_at[association], now)));
    --open[association];
    ++delivered;
  }
  std::string Describe() {
    std::string text;
    for (auto& each : ms) {
      std::ranges::sort(each);
      if (!each.empty()) text += fmt::format("{:.0f}/{:.0f}/{:.0f} ", each[each.size() / 2], each[each.size() * 99 / 100], each.back());
    }
    for (size_t i = 0; i < open.size(); ++i)
      if (open[i]) gap = std::max<float>(gap, Milliseconds(now - progress_at[i]));
    return text + fmt::format("#{} gap {:.0f}", worst_association, gap);
  }
} inbound, outbound;

class Machine;
std::array<Machine*, 2> machines, holders;
std::multimap<Instant, Packet> to_peers;
pair::Reading arbiter{.arbiter = 1};
double speed = 1;

class Machine final : node::Environment {
 public:
  struct Pipe {
    std::deque<Piece> from, to;
    Instant read_at = kLongAgo;
  };
  static constexpr ConnectionId kFirstApplication{uint64_t{1} << 32}, kLink{1};

  explicit Machine(Side side)
      : side_(side), generator_(Index(side) + 2 * Option("seed")),
        node({.pair = {.side = side, .adoption = true, .wal_always = true},
              .sctp = {.side = side,
                       .addresses = {{{AddressOf(Side::kA)}, {AddressOf(Side::kB)}}},
                       .listeners = {{.port = kServicePort, .application = "bench"}}},
              .shards = static_cast<unsigned>(Option("shards")), .pair_name = "bench"},
             *this, now) {
    machines[Index(side)] = this;
  }
  void AddApplication() {
    node.OnApplicationOpened(kFirstApplication + applications.size(), "bench");
    applications.emplace_back();
  }

  void Step() {
    if (dead || now < paused_until) return;
    for (busy_until_ = std::max(busy_until_, now - kTick); busy_until_ < now;) {
      const Instant began = busy_until_;
      Turn();
      busy += busy_until_ - began;
      if (packets.empty() || busy_until_ == began) break;
    }
  }

  void Turn() {
    const Instant began = busy_until_;
    while (!news_.empty() && news_.begin()->first <= now) news_.extract(news_.begin()).mapped()();
    for (; !from_mate_.empty() && from_mate_.front().at <= now; from_mate_.pop_front())
      node.OnLinkBytes(now, kLink, from_mate_.front().bytes);
    Charge();
    // A turn's input is what takes a third of its 3 ms, since the output is paid for later.
    for (Instant from = busy_until_; !packets.empty() && packets.front().at <= now && node.WantsInput() && busy_until_ < from + 1200us;) {
      std::vector<sctp::Datagram> batch;
      for (size_t i = 0; i < std::min<size_t>(32, packets.size()) && packets[i].at <= now; ++i)
        batch.push_back({.route = packets[i].route, .packet = packets[i].bytes, .checksum_verified = true});
      node.OnPackets(now, batch);
      load_.packets_received += batch.size();
      packets.erase(packets.begin(), packets.begin() + batch.size());
      Spend(1.8 * batch.size());
      Charge();
    }
    load_.requests_wait = 0s;
    for (size_t n = 0; n < applications.size(); ++n) {
      const size_t i = (n + turns_) % applications.size();
      Pipe& pipe = applications[i];
      const Instant from = busy_until_;
      while (!pipe.from.empty() && node.WantsInput()) {
        const bool held = !node.WantsRequests();
        if (held && now < pipe.read_at + 20ms) break;
        if (held) pipe.read_at = now;
        Bytes read;
        for (const size_t most = std::min(64 * kKiB, held ? node.pace().request_ration : SIZE_MAX); !pipe.from.empty() && read.size() < most;) {
          Bytes& bytes = pipe.from.front().bytes;
          const size_t size = std::min(bytes.size(), most - read.size());
          Append(read, ByteView(bytes).first(size));
          bytes.erase(bytes.begin(), bytes.begin() + size);
          if (bytes.empty()) pipe.from.pop_front();
        }
        node.OnApplicationBytes(now, kFirstApplication + i, read);
        request_bytes += read.size();
        Spend(read.size() * 0.003);
        Charge();
        if (node.pace().requests != decltype(node.pace().requests)::kAll || busy_until_ > from + 700us / applications.size()) break;
      }
      if (!pipe.from.empty()) load_.requests_wait = std::max(load_.requests_wait, now - pipe.from.front().at);
    }
    load_.packets_wait = packets.empty() ? 0s : std::max<Duration>(now - packets.front().at, 0s);
    load_.processor = pair::Processor::kFree;
    node.OnHostLoad(load_);
    node.Turn(now);
    ++turns_;
    Spend(10);
    Charge();
    longest_wait = std::max(longest_wait, load_.packets_wait);
    (void)began;
  }

  bool dead = false;
  Instant paused_until = kLongAgo;
  std::deque<Packet> packets;
  std::vector<Pipe> applications;
  Duration longest_wait{}, busy{};
  uint64_t request_bytes = 0;

 private:
  void Spend(double us) {
    if (node.role() == pair::Role::kPrimary) busy_until_ += Seconds(us / 1e6 / (speed * Option("cores")));
  }
  void Charge() {
    const auto& counters = node.counters();
    const uint64_t messages = counters.sctp.messages_received + counters.mailbox.sends;
    Spend(2.5 * (messages - std::exchange(charged_, messages)));
  }
  Machine& mate() { return *machines[Index(Other(side_))]; }
  void After(Duration delay, std::function<void()> news) { news_.emplace(now + delay, std::move(news)); }
  void Write(Severity severity, std::string_view name, std::string_view text) override {
    if (Option("trace") && (severity >= Severity::kWarning || (Option("trace") > 1 && name != "association_up"))) fmt::print("{} {}: {}\n", Index(side_), name, text);
  }
  uint64_t Next() override { return generator_(); }
  void SendPacket(const sctp::Datagram& datagram) override {
    ++load_.packets_sent;
    Spend(2.4);
    const Instant at = std::max(now, busy_until_);
    Packet packet{at, datagram.route, {datagram.packet.begin(), datagram.packet.end()}};
    for (const Side side : kSides) {
      if (datagram.route.remote != AddressOf(side)) continue;
      std::swap(packet.route.local, packet.route.remote);
      packet.at = now;
      if (holders[Index(side)]) holders[Index(side)]->packets.push_back(std::move(packet));
      return;
    }
    to_peers.emplace(at + Seconds(Option("far") / 1e3), std::move(packet));
  }
  void SendHeartbeat(pair::Network network, ByteView heartbeat) override {
    mate().After(50us, [this, network, bytes = Bytes(heartbeat.begin(), heartbeat.end())] { mate().node.OnHeartbeat(now, network, bytes); });
  }
  ConnectionId OpenLink(pair::Network) override {
    if (mate().dead) return ConnectionId{2};
    for (Machine* end : {&mate(), this}) end->After(0s, [end] { end->node.OnLinkOpened(now, kLink); });
    return kLink;
  }
  void Send(ConnectionId id, ByteView bytes) override {
    if (id >= kFirstApplication) return applications[id - kFirstApplication].to.push_back({now, {bytes.begin(), bytes.end()}});
    if (mate().dead) return;
    link_free_at_ = std::max(link_free_at_, now) + (Option("link") > 0 && now > link_slows_at ? Seconds(bytes.size() * 8 / (Option("link") * 1e6)) : 0s);
    carried_ += bytes.size();
    mate().from_mate_.push_back({link_free_at_ + 100us, {bytes.begin(), bytes.end()}});
  }
  void Close(ConnectionId id) override {
    if (id == kLink) mate().After(0s, [this, id] { mate().node.OnLinkClosed(now, id); });
  }
  void AskArbiter(const pair::ArbiterRequest& request) override {
    if (request.replacement && request.expected.revision == arbiter.revision)
      arbiter = {arbiter.arbiter, arbiter.revision + 1, request.replacement};
    After(2ms, [this, reply = pair::ArbiterReply{request.id, arbiter}] { node.OnArbiterReply(now, reply); });
  }
  void AppendWal(uint64_t, replication::WalAppend, uint64_t ticket) override {
    After(1500us, [this, ticket] { node.OnWalSynced(now, ticket); });
  }
  void TryDisk(size_t) override { After(1ms, [this] { node.OnDiskTried(std::nullopt); }); }
  void RemoveWal(uint64_t, uint64_t) override {}
  void SetFence(Instant) override {}
  void HoldAddresses(Side side, bool hold) override {
    if (Option("trace") > 1) fmt::print("{} holds {} {}\n", Index(side_), Index(side), hold);
    if (hold) holders[Index(side)] = this;
    else if (holders[Index(side)] == this) holders[Index(side)] = &mate();
  }
  void ProbeSegment() override { After(200us, [this] { node.OnSegmentAnswered(now); }); }
  void OrderSpool(spool::Order) override { After(0s, [this] { node.OnSpoolReport(now, {}); }); }
  void Dispose(std::shared_ptr<void>) override {}
  size_t Backlog(ConnectionId id) override {
    return id == kLink && link_free_at_ > now ? Milliseconds(link_free_at_ - now) * Option("link") * 125 : 0;
  }
  transport::Quality Measure(ConnectionId) override { return {.carried_at_limit = link_free_at_ > now ? carried_ - Backlog(kLink) : 0}; }

  const Side side_;
  std::mt19937_64 generator_;
  std::multimap<Instant, std::function<void()>> news_;
  std::deque<Piece> from_mate_;
  node::HostLoad load_;
  Instant busy_until_ = kLongAgo, link_free_at_ = kLongAgo;
  uint64_t charged_ = 0, turns_ = 0, carried_ = 0;

 public:
  static inline Instant link_slows_at = kNever;
  node::Node node;
};

// It sends the oldest first, but for the associations that the library has refused.
class Application final : client::Transport, Random {
 public:
  explicit Application(uint64_t seed) : generator_(seed), ids_(Option("associations")) {}
  size_t associations() const { return indices_.size(); }
  bool Has(uint32_t association) const { return ids_[association] != 0; }
  void Offer(const peer::Entry& message) { waiting_.push_back(message); }

  void Work(size_t number) {
    for (const size_t endpoint : std::exchange(dialled_, {})) {
      if (!machines[endpoint]->dead) core_.OnConnected(now, endpoint);
    }
    number_ = number;
    for (size_t endpoint = 0; endpoint < 2; ++endpoint) {
      for (const Piece& piece : std::exchange(machines[endpoint]->applications[number].to, {})) core_.OnBytes(now, endpoint, piece.bytes);
    }
    core_.Recycle(events_);
    events_.clear();
    core_.Receive(events_, SIZE_MAX);
    for (const client::Event& event : events_) OnEvent(event);
    while (!unconfirmed_.empty() && core_.Acceptance(unconfirmed_.front().first) != client::Status::kTimedOut) {
      unconfirmed_bytes_ -= unconfirmed_.front().second;
      unconfirmed_.pop_front();
    }
    if (now >= rests_until_) {
      rests_until_ = now + 500us;
      for (int tries = 0; tries < 8 && unconfirmed_bytes_ < 4 * kMiB && unconfirmed_.size() < 256 && (!progress_.empty() || !waiting_.empty()); ++tries) Commit();
    }
    core_.Flush(now);
  }

 private:
  void OnEvent(const client::Event& event) {
    if (event.sequence != 0 && event.association() != 0) progress_.push_back(Touch(event.association()));
    if (const auto* up = event.As<client::Up>()) {
      ids_.at(indices_[up->association] = up->peer_port - kFirstPort) = up->association;
    } else if (const auto* message = event.As<client::Message>()) {
      const auto header = peer::CheckPayload(message->payload).value();
      inbound.Note(header.association, header.due_ns);
      if (Option("echo")) {
        outbound.Offer(header.association);
        Offer({header.due_ns, 0, header.association, header.size});
      }
    } else if (event.As<client::Writable>()) {
      const auto found = indices_.find(event.association());
      if (auto held = found == indices_.end() ? decltype(blocked_)::node_type() : blocked_.extract(found->second))
        waiting_.insert(waiting_.begin(), held.mapped().begin(), held.mapped().end());
    }
  }
  client::Progress Touch(client::Association id) { return {id, UINT64_MAX, ByteView(checkpoint_).first(40)}; }

  void Commit() {
    std::vector<peer::Entry> batch;
    for (; !waiting_.empty() && batch.size() < (now < full_until_ ? 0 : 256); waiting_.pop_front()) {
      const auto held = blocked_.find(waiting_.front().association);
      held == blocked_.end() ? batch.push_back(waiting_.front()) : held->second.push_back(waiting_.front());
    }
    if (batch.empty() && progress_.empty()) return;
    std::vector<client::Outgoing> sends;
    std::vector<client::Progress> progress = progress_;
    uint8_t* payload = payloads_.data();
    for (const peer::Entry& message : batch) {
      peer::WritePayload(message, payload);
      sends.push_back({ids_[message.association], {payload, message.size}, message.stream});
      payload += message.size;
      progress.push_back(Touch(ids_[message.association]));
    }
    const client::Result result = Option("workers") ? core_.CommitProgress(progress, sends, checkpoint_) : core_.Commit(sends, checkpoint_);
    if (result) {
      progress_.clear();
      unconfirmed_bytes_ += unconfirmed_.emplace_back(result.ticket, payload - payloads_.data()).second;
      return;
    }
    waiting_.insert(waiting_.begin(), batch.begin(), batch.end());
    if (result.status != client::Status::kQueueFull || result.full == 0) full_until_ = now + 5ms;
    else blocked_[indices_.at(result.full)];
  }

  void Dial(size_t endpoint) override { dialled_.push_back(endpoint); }
  void Write(size_t endpoint, ByteView bytes) override {
    if (machines[endpoint]->dead) return;
    for (size_t at = 0; at < bytes.size(); at += 64 * kKiB) {
      const ByteView some = bytes.subspan(at, std::min(64 * kKiB, bytes.size() - at));
      machines[endpoint]->applications[number_].from.push_back({now, {some.begin(), some.end()}});
    }
  }
  void HangUp(size_t endpoint) override {
    if (!machines[endpoint]->dead) fmt::print("the library hangs up on {}\n", endpoint);
  }
  uint64_t Next() override { return generator_(); }

  std::mt19937_64 generator_;
  std::vector<size_t> dialled_;
  size_t number_ = 0;
  client::Core core_{{.application = "bench", .endpoints = {"a", "b"}, .auto_commit = false, .worker = Option("workers") > 0, .pair = "bench"}, *this, *this};
  std::vector<client::Association> ids_;
  absl::flat_hash_map<client::Association, uint32_t> indices_;
  std::vector<client::Event> events_;
  std::deque<peer::Entry> waiting_;
  absl::flat_hash_map<uint32_t, std::deque<peer::Entry>> blocked_;
  std::deque<std::pair<client::Ticket, size_t>> unconfirmed_;
  size_t unconfirmed_bytes_ = 0;
  std::vector<client::Progress> progress_;
  Instant rests_until_ = kLongAgo, full_until_ = kLongAgo;
  Bytes payloads_ = Bytes(kMiB);
  const Bytes checkpoint_ = Bytes(64);
};

uint64_t ended = 0;
ssize_t OnRecords(void*, const char* bytes, size_t size) {
  peer::Record record;
  HITLESS_ASSERT(size == sizeof record);
  std::memcpy(&record, bytes, size);
  if (record.entry.kind == peer::Kind::kReceived) outbound.Note(record.entry.association, record.entry.due_ns);
  ended += record.entry.kind == peer::Kind::kLost;
  return size;
}

struct Peer {
  Peer(size_t number, FILE* records)
      : address(*IpAddress::Parse(fmt::format("10.0.1.{}", 1 + number))),
        settings(number % 2 ? lean::Settings{.rto_initial_ms = 120, .rto_min_ms = 120, .rto_max_ms = 120, .heartbeat_ms = 1000, .path_max_retrans = 3}
                            : lean::Settings{.rto_initial_ms = 200, .rto_min_ms = 100, .rto_max_ms = 400, .heartbeat_ms = 1000, .path_max_retrans = 2}),
        host{.settings = settings, .port = port, .records = records, .random = std::mt19937(number)} {}
  IpAddress address;
  lean::Settings settings;
  lean::Port port{0, 9899, 9899};
  lean::Host host;
};
absl::flat_hash_map<int, Peer*> by_descriptor;

void Run() {
  const size_t count = Option("associations");
  FILE* const records = fopencookie(nullptr, "w", {.write = OnRecords});
  setvbuf(records, nullptr, _IONBF, 0);
  std::deque<Peer> peers;
  while (peers.size() < Option("peers")) {
    Peer& peer = peers.emplace_back(peers.size(), records);
    by_descriptor[peer.port.descriptor()] = &peer;
  }
  std::deque<lean::Association> associations;
  for (uint32_t i = 0; i < count; ++i)
    associations.emplace_back(peers[i % peers.size()].host, i, kFirstPort + i, kServicePort, std::vector{RawOf(Side::kA), RawOf(Side::kB)});
  for (Waits* waits : {&inbound, &outbound}) waits->progress_at.resize(count), waits->open.resize(count);
  Machine a(Side::kA), b(Side::kB);
  std::deque<Application> applications;
  while (applications.size() < std::max(Option("workers"), 1.0)) {
    applications.emplace_back(applications.size());
    a.AddApplication(), b.AddApplication();
  }
  std::mt19937_64 dice(Option("seed"));
  std::vector<double> weights(count);
  for (size_t rank = 0; rank < count; ++rank) weights[rank] = std::pow(rank + 1, -Option("skew"));
  std::discrete_distribution<uint32_t> whose(weights.begin(), weights.end());
  std::vector<uint32_t> touched;
  uint64_t ticks = 0;
  const auto step = [&](double thousands, double flood = 0) {
    now += kTick;
    const int64_t ns = now.time_since_epoch().count();
    for (Peer& peer : peers) peer.host.now = ns;
    const auto draw = [&](double rate, auto&& offer) {
      constexpr uint32_t kSizes[] = {64, 64, 64, 250, 250, 250, 250, 250, 250, 800};
      for (size_t n = rate > 0 ? std::poisson_distribution<size_t>(rate * Milliseconds(kTick))(dice) : 0; n > 0; --n)
        offer(peer::Entry{ns, 0, whose(dice), Option("size") ? uint32_t(Option("size")) : kSizes[dice() % 10], 0, static_cast<uint16_t>(dice() % 8)});
    };
    const auto offer_in = [&](const peer::Entry& message) {
      inbound.Offer(message.association);
      associations[message.association].Offer(message);
      touched.push_back(message.association);
    };
    draw(thousands / 2 * Option("in"), offer_in);
    draw(flood, [&](peer::Entry message) {  // from ten associations of one peer, which count among the busiest
      message.association = dice() % std::min<size_t>(10, std::max<size_t>(count / 100 / peers.size(), 1)) * peers.size();
      offer_in(message);
    });
    draw(Option("echo") ? 0 : thousands / 2 * Option("out"), [&](const peer::Entry& message) {
      outbound.Offer(message.association);
      for (Application& each : applications) {
        if (each.Has(message.association)) each.Offer(message);
      }
    });
    for (; !to_peers.empty() && to_peers.begin()->first <= now; to_peers.erase(to_peers.begin())) {
      const Packet& packet = to_peers.begin()->second;
      const uint32_t index = wire::CommonHeader::Read(packet.bytes).destination_port - kFirstPort;
      if (index >= count) continue;
      associations[index].OnPacket(RawOf(packet.route.local == AddressOf(Side::kA) ? Side::kA : Side::kB), packet.bytes);
      touched.push_back(index);
    }
    for (size_t i = ++ticks % 20; i < count; i += 20) {
      if (!associations[i].is_up()) continue;
      associations[i].ExpireTimers();
      touched.push_back(i);
    }
    for (const uint32_t index : std::exchange(touched, {})) associations[index].Flush();
    for (Peer& peer : peers) peer.port.Flush();
    for (size_t i = 0; i < applications.size(); ++i) applications[i].Work(i);
    a.Step(), b.Step();
  };
  for (const Instant end = now + 2500ms; now < end;) step(0);
  speed = 100;
  for (size_t i = 0; i < count; ++i) {
    associations[i].Dial();
    if (i % std::max<size_t>(count / 4000, 1) == 0) step(0);
  }
  for (const Instant end = now + 1500ms; now < end;) step(0);
  const double base = Option("base") ? Option("base") : Option("rate");
  for (const Instant end = now + 500ms; now < end;) step(base * (1 - 0.8 * Milliseconds(end - now) / 500));
  speed = 1;
  for (const Instant end = now + Seconds(Option("warm")); now < end;) step(base);
  if (!a.node.status().is_protected) fmt::print("not protected\n");
  for (Waits* waits : {&inbound, &outbound}) waits->ms = {}, waits->gap = waits->worst = waits->worst_lately = 0;
  Machine::link_slows_at = now;
  speed = Option("slow");

  struct Mark {
    double in, out, packets_in, packets_out, duplicates, resent, busy, requests;
  };
  const auto mark = [&] {
    Mark m{double(inbound.delivered), double(outbound.delivered)};
    for (Machine* each : machines) {
      const auto& sctp = each->node.counters().sctp;
      m.packets_in += sctp.packets_received, m.packets_out += sctp.packets_sent, m.duplicates += sctp.duplicate_chunks;
      m.resent += sctp.retransmitted_chunks, m.busy += Milliseconds(each->busy), m.requests += each->request_bytes;
    }
    return m;
  };
  const auto since = [&](const Mark& from, double ms) {
    const Mark to = mark();
    return fmt::format("{:3.0f}+{:3.0f}={:3.0f} pk {:3.0f}/{:3.0f} dup {:2.0f}/{:2.0f} busy {:3.0f}%", (to.in - from.in) / ms, (to.out - from.out) / ms,
                       (to.in + to.out - from.in - from.out) / ms, (to.packets_in - from.packets_in) / ms, (to.packets_out - from.packets_out) / ms,
                       (to.duplicates - from.duplicates) / ms, (to.resent - from.resent) / ms, 100 * (to.busy - from.busy) / ms);
  };
  const Instant began = now, calm = now + Seconds(Option("seconds")), end = calm + Seconds(Option("after"));
  const Mark first = mark();
  Mark last = first;
  std::string carried;
  Duration longest{};
  while (now < end) {
    if (Option("cut") && now >= began + Seconds(Option("cut"))) a.dead = true;
    if (Option("pause") && now == began + Seconds(Option("pause"))) a.paused_until = b.paused_until = now + Seconds(Option("pauselen") / 1e3);
    now < calm ? step(Option("rate"), Option("flood")) : step(base);
    if (now == calm) carried = since(first, Milliseconds(now - began));
    const Duration every = Option("trace") > 1 ? 20ms : 100ms;
    if ((now - began) % every != 0s) continue;
    const Duration wait = std::max(std::exchange(a.longest_wait, 0s), std::exchange(b.longest_wait, 0s));
    longest = std::max(longest, wait);
    if (Option("trace"))
      fmt::print("{:5.0f} {} queue {:3.0f} worst {:4.0f}/{:4.0f} open {}/{} req {:.0f}\n", Milliseconds(now - began), since(last, Milliseconds(every)), Milliseconds(wait),
                 std::exchange(inbound.worst_lately, 0), std::exchange(outbound.worst_lately, 0), inbound.offered - inbound.delivered, outbound.offered - outbound.delivered, (mark().requests - last.requests) / Milliseconds(every) / 1000);
    last = mark();
  }
  fmt::print("{} q {:3.0f} | in {} | out {} | open {}k/{}k ended {}{}\n", carried, Milliseconds(longest), inbound.Describe(), outbound.Describe(),
             (inbound.offered - inbound.delivered) / 1000, (outbound.offered - outbound.delivered) / 1000, ended,
             a.dead || (a.node.role() == pair::Role::kPrimary && a.node.waits_for_standby()) ? "" : " LOST THE STANDBY");
  fflush(stdout);
  _exit(0);
}

}  // namespace
}  // namespace hitless::overload

// The lean peers' sockets are never bound, and what they send comes here.
extern "C" int __wrap_bind(int, const sockaddr*, socklen_t) { return 0; }
extern "C" int __wrap_sendmmsg(int descriptor, mmsghdr* headers, unsigned count, int) {
  using namespace hitless;
  using namespace hitless::overload;
  static const std::array kAddresses{AddressOf(Side::kA), AddressOf(Side::kB)};
  static const in_addr_t kRawA = RawOf(Side::kA);
  for (const mmsghdr& each : std::span(headers, count)) {
    const size_t side = static_cast<const sockaddr_in*>(each.msg_hdr.msg_name)->sin_addr.s_addr == kRawA ? 0 : 1;
    const auto* bytes = static_cast<const uint8_t*>(each.msg_hdr.msg_iov->iov_base);
    Machine* const holder = holders[side];
    if (!holder || holder->dead || holder->packets.size() > 60'000) continue;
    holder->packets.push_back({now, {kAddresses[side], by_descriptor[descriptor]->address, 9899}, {bytes, bytes + each.msg_hdr.msg_iov->iov_len}});
  }
  return count;
}

int main(int count, char** words) {
  for (const std::string word : std::span(words + 1, count - 1))
    hitless::overload::options.at(word.substr(0, word.find('='))) = std::stod(word.substr(word.find('=') + 1));
  hitless::overload::Run();
}
