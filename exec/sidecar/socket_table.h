#pragma once

#include <absl/container/flat_hash_set.h>

#include <random>

#include "sidecar/caller.h"
#include "sidecar/options.h"
#include "sidecar/poller.h"

namespace hitless::exec {

// The program's sockets, by their slots and their ports, and the lists of those that need attention.
class SocketTable {
 public:
  SocketTable(Commons& commons, Poller& poller, Complaints& complaints)
      : commons_(commons), poller_(poller), complaints_(complaints) {}
  SocketTable(const SocketTable&) = delete;
  ~SocketTable();

  // The caller is answered in any case. On success it still waits until the slot is ready.
  Socket* Add(Visit& visit, int family, Socket::Style style, const Options& options, ByteView answer);
  Socket* AddChild(Visit& visit, const Socket& parent, Socket::Style style, ByteView answer);
  void Remove(Socket& socket);

  Socket* Find(uint32_t index) const { return index < sockets_.size() ? sockets_[index].get() : nullptr; }
  Socket* LastOf(const Association& association) const;  // null unless it can still be told something
  std::vector<std::reference_wrapper<Socket>> all() const;
  bool AnyOf(auto&& test) const {
    return std::ranges::any_of(sockets_, [&](const std::unique_ptr<Socket>& each) { return each && test(*each); });
  }
  size_t slots() const { return sockets_.size(); }

  // These return an errno, or zero.
  int Bind(Socket& socket, const std::vector<Endpoint>& addresses, int change);
  int BindIfNeeded(Socket& socket);
  bool IsPortTaken(const Socket& socket, uint16_t port, const IpAddress& ip) const;
  std::vector<Socket*> ListeningOn(uint16_t port) const;

  void Give(Socket& socket, Record record);
  void QueueForFeeding(Socket& socket, bool first = false);
  Socket* TakeNextToFeed();
  size_t waiting_for_feeding() const { return to_feed_.size(); }
  size_t Feed(Socket& socket, size_t most_messages, bool takes_suspects = false);  // returns how many

  void OnEvents(Instant now, Socket& socket, uint32_t events);
  void Unplug(Socket& socket);

  // For threads that sleep in a poll which leaves out the empty sockets. See preload/polls.cc.
  void AwaitInput(Visit& visit);
  void WakePollers();

  absl::flat_hash_set<Socket*> readable;   // may have writes
  absl::flat_hash_set<Socket*> unread;     // have records that the program has not read
  absl::flat_hash_set<Socket*> backed_up;  // are full
  absl::flat_hash_set<Socket*> held;       // are not fed, since the program has only just played its part in a replay

 private:
  uint16_t DrawPort();

  Commons& commons_;
  Poller& poller_;
  Complaints& complaints_;
  std::mt19937 random_{std::random_device()()};
  std::vector<std::unique_ptr<Socket>> sockets_;  // by slot
  std::vector<uint32_t> free_slots_;
  std::multimap<uint16_t, Socket*> by_port_;  // those that were bound, and not accepted or peeled off
  std::vector<Caller> pollers_;
  uint32_t feeds_polled_ = 0;     // what they have seen of Commons::feeds
  std::deque<uint32_t> to_feed_;  // slots, in turn
};

}  // namespace hitless::exec
