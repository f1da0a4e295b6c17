#pragma once

#include <gmock/gmock.h>

#include <list>

#include "core/core.h"
#include "gateway.h"

namespace hitless::mailbox::testing {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using Lines = std::vector<std::string>;

inline constexpr Lineage kFirst{.cluster_id = 1, .first_epoch = {1}};
inline constexpr Lineage kSecond{.cluster_id = 1, .first_epoch = {5}};

struct Machine {
  std::optional<Gateway> gateway{std::in_place};
  uint64_t boot = 0;
  bool silent = false;  // paused, or without power
};

std::string Listing(const client::Entries& entries);
// Associations go by the last digits of their ids.
std::string Line(const client::Event& event);

// The client library's core, wired to two machines.
class Application : client::Transport {
 public:
  Application(client::Options options, uint64_t seed) : random_(seed), core(std::move(options), *this, random_) {}

  void Step(Instant now, std::span<Machine> machines);
  void Disconnect(Instant now, std::span<Machine> machines);  // as its kernel does when it is killed

  // The next batch. If that leaves it without an ownership, also the one that begins with the next Resumed.
  std::vector<client::Event> Take(size_t limit = SIZE_MAX);
  // The same, a line each.
  Lines Receive(size_t limit = SIZE_MAX);
  Lines Drain();  // every batch
  client::Status Send(AssociationId id, std::string_view text);
  client::Status Commit(std::vector<std::pair<AssociationId, std::string>> sends, std::string_view checkpoint);

 private:
  struct Wire {
    bool dialling = false;
    std::optional<ConnectionId> connection;
    uint64_t boot = 0;
    Bytes unsent;
    std::vector<ConnectionId> hung_up;
  };

  void Carry(Instant now, size_t endpoint, Machine& machine);
  void Dial(size_t endpoint) override { wires_[endpoint].dialling = true; }
  void Write(size_t endpoint, ByteView bytes) override { Append(wires_[endpoint].unsent, bytes); }
  void HangUp(size_t endpoint) override;

  SeededRandom random_;
  std::array<Wire, 2> wires_;

 public:
  client::Core core;
  bool silent = false;
  size_t read_per_step = SIZE_MAX;     // bytes, by each machine
  bool keeps_vouchers = true;          // A library of another make may not.
  std::array<size_t, 2> routes{0, 1};  // the machine that each endpoint leads to
  // The library gives up the connection on which it has written its next bid. The network keeps that bid.
  bool strands_next_bid = false;
  std::pair<ConnectionId, Bytes> stranded;
};

// Two machines and some applications on virtual time. At the start `a` serves kFirst.
class Site : public ::testing::Test {
 protected:
  Site() { a().Serve(now, kFirst, {1}); }

  Gateway& a() { return *machines[0].gateway; }
  Gateway& b() { return *machines[1].gateway; }

  Application& Start(client::Options options = {});
  Application& StartOwner(client::Options options = {});  // and waits for its Resumed
  void Kill(Application& application);
  void Run(Duration duration = 5ms);
  void Reboot(size_t machine);
  // `a` falls silent, and `b` goes on from what it had replicated.
  void TakeOver();
  // `a` falls silent, and `b` starts kSecond with nothing.
  void ColdStart();

  Instant now{1s};
  std::array<Machine, 2> machines;
  std::list<Application> applications;
  bool machines_are_apart = false;

 private:
  uint64_t started_ = 0;
};

}  // namespace hitless::mailbox::testing
