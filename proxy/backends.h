#pragma once

#include <map>

#include "base/event_log.h"
#include "proxy/health_check.h"

namespace hitless::proxy {

struct Backend {
  // What the table has of it.
  struct Record {
    BackendSettings settings;
    Mode mode = Mode::kServing;
    Health health = Health::kUnknown;
    bool is_added = false;  // by a command, so that it stays though the configuration lacks it

    Association check = 0;

    static void Fields(auto& self, auto&& visit) {
      visit(self.settings, self.mode, self.health, self.is_added, self.check);
    }
  };

  Record record;
  bool is_configured = false;
  size_t peers = 0;
  HealthCheck check;
  Instant died_at = kLongAgo;  // It was silent for too long, so every association that is older is given up.

  const std::string& name() const { return record.settings.name; }
  bool takes_peers() const { return record.mode == Mode::kServing && record.health == Health::kHealthy; }
  bool sheds_peers() const { return record.mode >= Mode::kEmptying; }
};

// The pool's backends: those of the configuration, as the operator's commands have changed them.
class Backends {
 public:
  Backends(const PoolSettings& settings, const Instant& now, Batch& batch, EventLog& log)
      : settings_(settings), now_(now), batch_(batch), log_(log) {}

  void Load(ByteView stored);
  void Reconfigure();                                          // after the last Load too
  std::optional<std::string> Execute(const Command& command);  // Returns the objection, if there is one.

  // It stays at its address for as long as it has peers.
  Backend& Named(const std::string& name);
  // The one that the peer has had, if that takes peers. Returns null if none does.
  Backend* Choose(const std::string& former);
  bool takes_peers() const;

  bool Watches(Association association) const;
  // Each returns false unless the event is of a health check.
  bool OnUp(const client::Up& up);
  bool OnAnswered(const client::Answered& answered);
  bool OnDown(const client::Down& down);
  void OnFailedDial(Backend& backend);  // for a peer

  Instant Step(Random& random);
  // Whether any has changed in a way that concerns its peers, since the last call.
  bool TakeNews() { return std::exchange(has_news_, false); }
  std::vector<BackendStatus> status() const;

 private:
  void Note(Backend& backend, std::optional<Health> health);
  void Save(Backend& backend);
  std::optional<std::string> Add(const BackendSettings& added);

  const PoolSettings& settings_;
  const Instant& now_;
  Batch& batch_;
  EventLog& log_;
  std::map<std::string, Backend> backends_;
  bool has_news_ = false;
};

}  // namespace hitless::proxy
