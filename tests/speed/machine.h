#pragma once

#include <fmt/core.h>
#include <pthread.h>

#include <functional>
#include <semaphore>
#include <thread>

#include "host/loop/pool.h"
#include "node/node.h"
#include "peers.h"

namespace hitless::speed {

inline IpAddress AddressOf(Side side) { return *IpAddress::Parse(side == Side::kA ? "10.0.0.1" : "10.0.0.2"); }

// To the `index`th of those that the process was started on, and to those after it up to `count`.
inline void MoveToCore(size_t index, int count = 1) {
  static const cpu_set_t kAllowed = [] {
    cpu_set_t allowed;
    sched_getaffinity(0, sizeof allowed, &allowed);
    return allowed;
  }();
  cpu_set_t one{};
  for (size_t core = 0, seen = 0; core < CPU_SETSIZE && CPU_COUNT(&one) < count; ++core) {
    if (CPU_ISSET(core, &kAllowed) && seen++ >= index) CPU_SET(core, &one);
  }
  HITLESS_ASSERT(sched_setaffinity(0, sizeof one, &one) == 0);
}

// A node on a host that does nothing but copy its input and output. It has a thread of its own, so that a profiler
// can tell it from the others, but only one of them runs at a time.
class Machine final : node::Environment {
 public:
  enum Phase { kLink, kPackets, kApplication, kTurn, kPhases };

  struct Pipe {
    Bytes from;
    Bytes to;
  };

  struct Surroundings {
    bool spread = false;  // each thread has a core
    unsigned shards = 1;
    Instant now;
    pair::Reading arbiter{.arbiter = 1};
    std::array<Machine*, 2> machines;
    Wire to_peers;
  };

  static node::Config ConfigOf(Side side, unsigned shards) {
    node::Config config;
    config.pair = {.side = side, .wal_always = true};
    config.sctp = {.side = side,
                   .addresses = {{{AddressOf(Side::kA)}, {AddressOf(Side::kB)}}},
                   .listeners = {{.port = kServicePort, .application = "bench"}}};
    config.shards = shards;
    config.always_forks = true;
    config.pair_name = "bench";
    return config;
  }

  Machine(Side side, const char* name, Surroundings& surroundings)
      : side_(side),
        surroundings_(surroundings),
        generator_(Index(side)),
        node_(ConfigOf(side, surroundings.shards), *this, surroundings.now) {
    surroundings.machines[Index(side)] = this;
    pthread_setname_np(thread_.native_handle(), name);
  }

  ~Machine() override {
    stopping_ = true;
    go_.release();
  }

  void AddApplication() {
    node_.OnApplicationOpened(kFirstApplication + applications.size(), "bench");
    applications.emplace_back();
  }

  void Step() {
    go_.release();
    Await(done_);
  }

  const node::Node& node() const { return node_; }

  Wire from_peers;
  std::vector<Pipe> applications;
  std::array<Duration, kPhases> spent{};
  Duration longest_step{};
  uint64_t link_bytes = 0;  // that it has received

 private:
  static constexpr ConnectionId kFirstApplication{uint64_t{1} << 32};
  static constexpr ConnectionId kLinkConnection{1};
  static constexpr size_t kPacketsPerRead = 32;
  static constexpr size_t kBytesPerRead = 64 * kKiB;

  // On one core it counts only its own time, so two builds can share that core, and all that disturbs it.
  Duration Time() const {
    timespec time;
    clock_gettime(surroundings_.spread ? CLOCK_MONOTONIC : CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1s + time.tv_nsec * 1ns;
  }

  // A core that sleeps may lose its cache.
  [[gnu::noinline]] void Await(std::binary_semaphore& semaphore) const {
    if (!surroundings_.spread) return semaphore.acquire();
    while (!semaphore.try_acquire()) {
    }
  }

  void Run() {
    if (surroundings_.spread && surroundings_.shards > 1) MoveToCore(3, surroundings_.shards);
    if (surroundings_.spread) pool_.emplace(surroundings_.shards);
    if (surroundings_.spread) MoveToCore(1 + Index(side_));
    for (Await(go_); !stopping_; Await(go_)) {
      Work(surroundings_.now);
      done_.release();
    }
  }

  void Work(Instant now) {
    for (const auto& news : std::exchange(news_, {})) news(now);
    auto packets = SortPackets();
    const Instant start(Time());
    Instant began = start;
    const auto end = [&](Phase phase) {
      const Instant ended(Time());
      spent[phase] += ended - std::exchange(began, ended);
    };
    link_bytes += from_mate_.size();
    Read(from_mate_, [&](ByteView bytes) { node_.OnLinkBytes(now, kLinkConnection, bytes); });
    end(kLink);
    for (auto& batch : packets) node_.OnPackets(now, std::move(batch));
    end(kPackets);
    for (size_t i = 0; i < applications.size(); ++i)
      Read(applications[i].from, [&](ByteView bytes) { node_.OnApplicationBytes(now, kFirstApplication + i, bytes); });
    end(kApplication);
    node_.OnHostLoad(load_);
    node_.Turn(now);
    end(kTurn);
    longest_step = std::max(longest_step, began - start);
  }

  static void Read(Bytes& stream, auto&& take) {
    for (size_t at = 0; at < stream.size(); at += kBytesPerRead) {
      take(ByteView(stream).subspan(at, std::min(kBytesPerRead, stream.size() - at)));
    }
    stream.clear();
  }

  // The host's other threads do this, so it is not timed.
  std::vector<std::unique_ptr<sctp::SortedPackets>> SortPackets() {
    std::vector<std::unique_ptr<sctp::SortedPackets>> sorted;
    std::array<sctp::Datagram, kPacketsPerRead> batch;
    for (size_t at = 0; at < from_peers.size(); at += batch.size()) {
      const size_t count = std::min(batch.size(), from_peers.size() - at);
      for (size_t i = 0; i < count; ++i) (batch[i] = from_peers[at + i]).checksum_verified = true;
      sorted.push_back(sctp::SortedPackets::Read(std::span(batch).first(count)));
    }
    load_.packets_received += from_peers.size();
    from_peers.clear();
    return sorted;
  }

  Machine& mate() { return *surroundings_.machines[Index(Other(side_))]; }

  void Write(Severity severity, std::string_view name, std::string_view text) override {
    if (severity >= Severity::kWarning && node_.counters().sctp.messages_received > 0)
      fmt::print("{}: {}\n", name, text);
  }
  uint64_t Next() override { return generator_(); }
  void SendPacket(const sctp::Datagram& datagram) override {
    ++load_.packets_sent;
    surroundings_.to_peers.Put(datagram.route, datagram.packet);
  }
  void SendHeartbeat(pair::Network network, ByteView heartbeat) override {
    mate().news_.push_back([this, network, bytes = Bytes(heartbeat.begin(), heartbeat.end())](Instant now) {
      mate().node_.OnHeartbeat(now, network, bytes);
    });
  }
  ConnectionId OpenLink(pair::Network) override {
    for (Machine* end : {&mate(), this}) {
      end->news_.push_back([end](Instant now) { end->node_.OnLinkOpened(now, kLinkConnection); });
    }
    return kLinkConnection;
  }
  void Send(ConnectionId id, ByteView bytes) override {
    Append(id >= kFirstApplication ? applications[id - kFirstApplication].to : mate().from_mate_, bytes);
  }
  void SendShared(ConnectionId id, const SharedBytes& bytes) override {
    for (const SharedBytes::Piece& piece : bytes.pieces()) Send(id, piece.bytes);
  }
  void Close(ConnectionId id) override {
    mate().news_.push_back([this, id](Instant now) { mate().node_.OnLinkClosed(now, id); });
  }
  void AskArbiter(const pair::ArbiterRequest& request) override {
    pair::Reading& record = surroundings_.arbiter;
    if (request.replacement && request.expected.revision == record.revision) {
      record = {record.arbiter, record.revision + 1, request.replacement};
    }
    news_.push_back(
        [this, reply = pair::ArbiterReply{request.id, record}](Instant now) { node_.OnArbiterReply(now, reply); });
  }
  void AppendWal(uint64_t, replication::WalAppend, uint64_t ticket) override {
    news_.push_back([this, ticket](Instant now) { node_.OnWalSynced(now, ticket); });
  }
  void TryDisk(size_t) override {
    news_.push_back([this](Instant) { node_.OnDiskTried(std::nullopt); });
  }
  void RemoveWal(uint64_t, uint64_t) override {}
  void SetFence(Instant) override {}
  void HoldAddresses(Side, bool) override {}
  void ProbeSegment() override {}
  void OrderSpool(spool::Order) override {
    news_.push_back([this](Instant now) { node_.OnSpoolReport(now, {}); });
  }
  void RunTogether(size_t tasks, absl::FunctionRef<void(size_t)> task) override {
    if (pool_) return pool_->RunTogether(tasks, task);
    for (size_t number = 0; number < tasks; ++number) task(number);
  }
  void Dispose(std::shared_ptr<void>) override {}
  size_t Backlog(ConnectionId) override { return 0; }
  transport::Quality Measure(ConnectionId) override { return {}; }

  const Side side_;
  Surroundings& surroundings_;
  std::mt19937_64 generator_;
  std::vector<std::function<void(Instant)>> news_;
  Bytes from_mate_;
  flow::HostLoad load_;
  std::optional<host::Pool> pool_;
  node::Node node_;
  bool stopping_ = false;
  std::binary_semaphore go_{0};
  std::binary_semaphore done_{0};
  std::jthread thread_{[this] { Run(); }};
};

}  // namespace hitless::speed
