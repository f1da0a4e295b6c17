#pragma once

#include "proxy/bridge.h"
#include "proxy/listeners.h"
#include "proxy/strays.h"

namespace hitless::proxy {

// The proxy for one ownership of its mailbox. It hands each event to the bridge or the check that it concerns, and
// gives the bridges their turns. All that must outlast it is in the table and the checkpoint.
class Pool {
 public:
  struct Host {
    const PoolSettings& settings;
    client::Core& core;
    Random& random;
    EventLog& log;
    Counters& counters;
    const FormatLevel& format;
  };

  Pool(const Host& host, Instant now, int64_t time, size_t table_limit, client::Resumed resumed);

  // Whether a pool has written that checkpoint, and no application. To mistake one that fits loses no message.
  static bool IsOwnCheckpoint(ByteView stored);
  // The same for its table, by the entries that were written least recently. No application's passes for a pool's.
  static bool IsOwnTable(const client::Entries& oldest);

  // These must wait while `is_held_up`.
  void OnEvents(Instant now, int64_t time, std::span<client::Event> events);
  void Reconfigure();
  std::optional<std::string> Execute(const Command& command);

  // Makes one commit, and sets `due` to when it wants the next step.
  client::Result Step(Instant now, int64_t time, Instant& due);
  bool is_held_up() const { return is_held_up_; }  // The library has no room for the last commit.

  size_t table_used() const { return budget_.used; }
  bool is_at_rest() const;
  Status status() const;

 private:
  struct Checkpoint {
    Copies::Position copies;
    std::vector<uint16_t> listening;  // ports
    Second doubted_through = 0;       // see Readers

    static void Fields(auto& self, auto&& visit) { visit(self.copies, self.listening, Appended(self.doubted_through)); }
  };
  struct Slot {
    std::unique_ptr<Bridge> bridge;
    Association backend_leg = 0;  // as it is entered in `legs_`
    Instant wake_at = kNever;
    bool is_due = false;
  };

  static Checkpoint CheckpointIn(const client::Resumed& resumed);
  void Load(const client::Entries& table);
  Slot& Enter(std::unique_ptr<Bridge> bridge);
  void FollowLeg(Slot& slot);
  void Remove(Slot& slot);
  void ReplaceSourcePort(uint16_t port);

  void OnEvent(client::Event& event);
  void OnPeer(const client::Up& up);
  void OnDialled(const client::Up& up);
  void OnAnswered(const client::Answered& answered);
  void OnStray(client::Event& event);
  Slot* HolderOf(uint16_t source_port);

  void Wake(Slot& slot);
  void WakeAll(bool only_held_up);
  void StepBridges();
  void StepBridge(Slot& slot);
  bool IsSpent() const;
  bool ForgetAll();
  Instant Decide();

  Host host_;
  Instant now_;
  int64_t time_;
  Batch batch_{host_.core, host_.random, host_.format};
  TableBudget budget_;
  Checkpoint checkpoint_;
  Clock clock_{now_, checkpoint_.copies.second};
  Readers readers_{host_.settings, batch_, clock_};
  Copies copies_{host_.core, host_.random, host_.format, clock_, readers_, checkpoint_.copies};
  Backends backends_{host_.settings, now_, batch_, readers_, host_.log};
  SourcePorts source_ports_{host_.settings, batch_};
  Listing listing_{host_.core, batch_, budget_, host_.counters, host_.log};
  Listeners listeners_{host_.settings, batch_, host_.log, checkpoint_.listening};
  Strays strays_{now_, time_, batch_, backends_, source_ports_, listing_};
  Placement::Shared placements_{host_.settings, now_, host_.random, batch_, backends_, source_ports_};
  Succession::Shared successions_{host_.settings, now_, batch_};
  Bridge::Shared shared_;

  std::map<Association, Slot> slots_;  // by the peer's association
  absl::flat_hash_map<Association, Slot*> legs_;
  absl::flat_hash_map<uint16_t, std::vector<Slot*>> by_source_port_;  // Only the first may use it.
  std::deque<Slot*> due_;
  absl::btree_set<std::pair<Instant, Association>> timers_;
  std::deque<client::Event> events_;  // that no batch has had room for
  bool is_held_up_ = false;
  bool has_checkpoint_ = true;
};

}  // namespace hitless::proxy
