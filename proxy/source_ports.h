#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "proxy/batch.h"
#include "proxy/settings.h"

namespace hitless::proxy {

// A peer's end of an association, and the listener that it came to.
struct Caller {
  std::vector<IpAddress> addresses;  // sorted, since a handshake may come from any
  uint16_t port = 0;
  uint16_t local_port = 0;
  // The address that the handshake has used. The others are only the peer's word. It is no part of the peer's identity.
  std::optional<IpAddress> origin;

  static Caller Of(const client::Up& up);
  std::string address() const;
  auto identity() const { return std::tie(addresses, port, local_port); }
  friend bool operator<(const Caller& one, const Caller& other) { return one.identity() < other.identity(); }
  static void Fields(auto& self, auto&& visit) { visit(self.addresses, self.port, self.local_port); }
};

// The port from which the backends see each peer, and the backend that it has last had. Both outlast its association.
//
// A backend may know a peer by that port alone. So a peer gets its own port whenever that is free, and never one that
// stands for another peer, even one that is away.
class SourcePorts {
 public:
  struct Entry {
    uint16_t port = 0;
    Caller caller;
    std::string backend;

    static void Fields(auto& self, auto&& visit) {
      visit(self.port, self.caller, self.backend, Appended(self.caller.origin));
    }
  };

  SourcePorts(const PoolSettings& settings, Batch& batch) : settings_(settings), batch_(batch) {}

  void Load(const Entry& entry);
  // It is in use until it is released. Returns nothing if every port is.
  std::optional<uint16_t> Assign(const Caller& caller);
  void Hold(uint16_t port);
  void Release(uint16_t port);
  bool ForgetIdle();  // Returns false if the batch is full first.
  // Another application has it.
  void Ban(uint16_t port) { banned_.insert(port); }
  bool IsUsable(uint16_t port) const;
  std::optional<uint16_t> Replace(uint16_t port);  // that is in use, and no longer usable

  const Entry* Find(uint16_t port) const;
  void NoteBackend(uint16_t port, const std::string& backend);

 private:
  struct Slot {
    Entry entry;
    uint64_t idle_since = 0;  // zero while it is in use
  };

  bool MayTakeOwn(const Caller& caller) const;
  std::string FormerBackendOf(const Caller& caller) const;
  std::optional<uint16_t> FindFree(const Caller& caller) const;
  void Enter(const Entry& entry);
  void MarkIdle(Slot& slot);
  void Forget(uint16_t port);

  const PoolSettings& settings_;
  Batch& batch_;
  absl::flat_hash_map<uint16_t, Slot> slots_;
  absl::btree_map<Caller, uint16_t> by_caller_;
  absl::btree_set<Caller> idle_callers_;
  absl::btree_map<uint64_t, uint16_t> idle_ports_;  // the longest idle first
  uint64_t releases_ = 0;
  absl::btree_set<uint16_t> banned_;
};

}  // namespace hitless::proxy
