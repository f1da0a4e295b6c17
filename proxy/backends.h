#pragma once

#include <map>

#include "base/event_log.h"
#include "proxy/dial_pace.h"
#include "proxy/health_check.h"
#include "proxy/readers.h"

namespace hitless::proxy {

// A server, which is known by its addresses and port. Its name is only a label.
struct Backend {
  // What the table has of it.
  struct Record {
    BackendSettings settings;
    Mode mode = Mode::kServing;
    Health health = Health::kUnknown;
    bool is_added = false;  // by a command, so that it stays though the configuration lacks it
    Association check = 0;
    std::string id;  // by which other entries name it. It never changes. Version 3.0.0 has used the name.
    bool is_meeting_place = false;  // of the peers that go together
    bool has_left_file = false;     // So it serves again if it is put back.
    HealthCheck::Terms check_terms;
    Association last_leg_in_doubt = 0;  // It and the older legs may be those of a process that has gone.

    static void Fields(auto& self, auto&& visit) {
      visit(self.settings, self.mode, self.health, self.is_added, self.check, Appended(self.id),
            Appended(self.is_meeting_place), Appended(self.has_left_file), Appended(self.check_terms),
            Appended(self.last_leg_in_doubt));
    }
  };

  Record record;
  bool is_configured = false;
  size_t peers = 0;
  size_t legs = 0;           // that are up, and that their peers are not leaving
  size_t legs_together = 0;  // among those, of peers that go together
  size_t owed_bytes = 0;     // of its peers, in the table
  Association newest_leg = 0;
  HealthCheck check;
  DialPace pace;
  Instant died_at = kLongAgo;    // It was silent for too long, so every association that is older is given up.
  bool is_given_up = false;      // since then
  Instant forgot_at = kLongAgo;  // an association. It may have restarted, and so forgotten every older one.
  Instant shook_hands_at = kLongAgo;
  Instant took_peer_at = kLongAgo;        // by such a handshake
  Association last_refused = 0;           // peer
  std::optional<Instant> refusing_since;  // with no handshake between

  const std::string& id() const { return record.id; }
  const std::string& name() const { return record.settings.name; }
  bool takes_peers() const { return record.mode == Mode::kServing && record.health == Health::kHealthy; }
  bool sheds_peers() const { return record.mode >= Mode::kEmptying; }
  bool IsAt(const client::Up& up) const;
};

// The pool's backends: those of the configuration, as the operator's commands have changed them.
class Backends {
 public:
  Backends(const PoolSettings& settings, const Instant& now, Batch& batch, Readers& readers, EventLog& log)
      : settings_(settings), now_(now), batch_(batch), readers_(readers), log_(log) {}

  void Load(Backend::Record record);
  void Reconfigure();                                          // after the last Load too
  std::optional<std::string> Execute(const Command& command);  // Returns the objection, if there is one.

  // It stays at its address for as long as it has peers.
  Backend& WithId(const std::string& id);
  // Each returns null if no backend takes the peer. `former` is the id of the one that the peer has had.
  Backend* ChooseToSpread(const std::string& former, const std::string& shunned);
  // It is the same for all, until it has none of them left or they must all move. So a plain drain or a refusal does
  // not split them.
  Backend* ChooseMeetingPlace(const std::string& former);
  const Backend* meeting_place() const { return meeting_place_; }
  bool takes_peers() const;
  size_t size() const { return backends_.size(); }

  bool Watches(Association association) const;
  bool HasOneAt(const client::Up& up) const;
  // Each returns false unless the event is of a health check.
  bool OnUp(const client::Up& up);
  bool OnAnswered(const client::Answered& answered);
  bool OnDown(const client::Down& down);
  // Of a peer's leg.
  void OnLegUp(Backend& backend);
  void OnFailedDial(Backend& backend, client::Answer answer);
  void OnLegEndedBy(Backend& backend, const client::Down& down, Instant opened_at);

  Instant Step(Random& random);
  // It calls `give` with each backend, and the peer whose turn to dial that has come.
  void GiveTurns(const std::function<void(Backend&, Association)>& give);
  std::vector<Association> TakeSpentChecks() { return std::exchange(spent_checks_, {}); }  // to be closed
  // Whether any has changed in a way that concerns its peers, since the last call.
  bool TakeNews() { return std::exchange(has_news_, false); }
  bool has_news() const { return has_news_; }
  std::vector<BackendStatus> status() const;

 private:
  Backend* FindAt(const BackendSettings& settings);
  Backend& Create(const BackendSettings& settings);
  std::optional<std::string> Add(const BackendSettings& added);
  void SetMeetingPlace(Backend* backend);
  void OnFinding(Backend& backend, HealthCheck::Finding finding);
  Instant RefusalsCountFrom(Backend& backend) const;
  bool HasOnlyOrphans(const Backend& backend) const;
  void GiveUp(Backend& backend);
  void NoteForgotten(Backend& backend, Instant opened_at);
  void SetHealth(Backend& backend, Health health);
  void Save(Backend& backend);

  const PoolSettings& settings_;
  const Instant& now_;
  Batch& batch_;
  Readers& readers_;
  EventLog& log_;
  std::map<std::string, Backend> backends_;  // by id
  Backend* meeting_place_ = nullptr;
  std::vector<Association> spent_checks_;
  bool has_news_ = false;
};

}  // namespace hitless::proxy
