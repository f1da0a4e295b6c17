#pragma once

#include "proxy/pool.h"

namespace hitless::proxy {

// One machine's proxy for one pool: an application whose twin is on the other machine.
//
// It is at work only beside the primary, so that no message crosses the management network. The twin beside the
// standby therefore talks to its own gateway alone, and bids the moment that this serves. The one at work also keeps a
// connection to the standby, which so learns at once that it has gone.
//
// It is inside its gateway's gate, and so learns of facts before they are committed. Whenever an ownership or that
// gateway's term ends, the instance forgets all and connects anew, as a process that has crashed would. So there is
// only one way to recover, and every takeover tries it.
class Instance final : private client::Transport {
 public:
  // `endpoints` are this machine's gateway and, in a pair, its mate's. The host tells `core()` of their connections.
  Instance(PoolSettings settings, client::Options options, client::Transport& endpoints, Random& random, EventLog& log);

  client::Core& core() { return *core_; }
  // `time` is in seconds since 1970. Returns when it wants the next, though nothing arrives.
  Instant Turn(Instant now, int64_t time, bool is_beside_primary, FormatLevel format);

  void Reconfigure(PoolSettings settings);
  // `done` is told the objection or, once the command would survive a takeover, nothing.
  using Done = std::function<void(std::optional<std::string>)>;
  void Execute(Command command, Done done);

  std::optional<Status> status() const;  // only while it is at work
  const Counters& counters() const { return counters_; }
  bool is_at_rest() const { return pool_ && pool_->is_at_rest(); }

 private:
  static constexpr size_t kMate = 1;

  struct OpenCommand {
    Command command;
    Done done;
    uint64_t verify = 0;  // which follows its commit
  };

  void Dial(size_t endpoint) override;
  void Write(size_t endpoint, ByteView bytes) override { endpoints_.Write(endpoint, bytes); }
  void HangUp(size_t endpoint) override;

  void BeginAnew();
  // Each returns false if the ownership is over.
  bool Receive(int64_t time);
  bool Work(int64_t time, Instant& due);

  PoolSettings settings_;
  std::optional<PoolSettings> next_settings_;
  client::Options options_;
  client::Transport& endpoints_;
  Random& random_;
  EventLog& log_;
  Counters counters_;
  std::optional<client::Core> core_;
  std::unique_ptr<Pool> pool_;
  std::vector<client::Event> events_;
  std::deque<OpenCommand> commands_;
  size_t table_limit_ = TableBudget{}.limit;
  FormatLevel format_ = kOldestFormat;
  bool is_beside_primary_ = false;
  bool owes_dial_ = false;  // to the mate
  std::optional<Instant> last_turn_;
  Instant awake_;  // The pool's clock. It stands still while this thread does, so that a pause blames no backend.
};

}  // namespace hitless::proxy
