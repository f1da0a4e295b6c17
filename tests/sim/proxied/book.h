#pragma once

#include <deque>
#include <set>

#include "check/circumstances.h"
#include "proxied/dialects.h"
#include "world/run.h"

namespace hitless::sim {

// Follows every letter from one end of a proxy to the other. It hears only what the peers and the backends experience,
// and in the end what the operator is shown.
class ProxyBook {
 public:
  // One association, of a peer or of a backend.
  struct Talk {
    size_t owner = 0;  // which peer or backend
    bool is_backends = false;
    Dialect dialect = Dialect::kPlain;
    uint16_t streams = 0;
    uint16_t source_port = 0;  // that a backend sees
    uint64_t lineage = 0;
    Instant began;
    std::optional<Ending> ending;
    Conversation other = 0;                // the peer's, or its latest leg, once a letter has shown that
    uint32_t steps = 0;                    // of the opening, that it has had
    uint32_t resets = 0;                   // that a peer has acknowledged
    std::optional<uint32_t> resets_heard;  // by a backend: those of the first letter that it got
    // The latest letter that has arrived at a backend, and from it, by the stream on which it was written.
    std::map<uint16_t, uint32_t> latest;
    std::map<uint16_t, uint32_t> latest_at_peer;

    bool may_end = false;       // Something has been done that allows a peer's to.
    bool may_move = false;      // a backend's
    bool is_disturbed = false;  // so its letters are not timed
    bool is_closed_on_purpose = false;
    bool may_pass_for_death = false;  // that close
    bool has_refusal_on_its_way = false;
    uint32_t losses = 0;  // of a peer's backends
  };
  // What the operator is shown.
  struct Listed {
    std::set<uint32_t> set_aside;
    std::set<uint32_t> in_doubt;  // among the copies
  };

  ProxyBook(Run& run, const Circumstances& circumstances) : run_(run), circumstances_(circumstances) {}

  Conversation Begin(Talk talk);
  Talk& operator[](Conversation conversation) { return talks_[conversation]; }
  std::deque<Talk>& talks() { return talks_; }
  void OnEnded(Conversation conversation, Ending ending);

  // It gives the saying its number.
  Bytes Write(Conversation from, Saying& saying, const Letter& form);
  void OnAcknowledged(uint32_t letter) { entries_[letter].is_acknowledged = true; }
  void OnArrived(Conversation at, const Saying& saying, const Arrival& arrival);
  void OnRead(uint32_t letter) { entries_[letter].is_read = true; }

  std::optional<std::string> Outstanding(const Listed& listed);
  Duration worst_stall() const { return worst_stall_; }

  bool has_outages = false;  // of backends

 private:
  struct Entry {
    Conversation from = 0;
    Saying saying;
    Letter form;
    Instant written;
    uint32_t resets = 0;
    bool is_acknowledged = false;
    std::vector<Conversation> arrived_at;
    bool is_read = false;
    bool is_answered = false;
  };

  void Bind(Conversation peers, Conversation leg);
  void CheckArrival(Entry& entry, Conversation at, const Saying& saying, const Arrival& arrival);
  bool IsOfLostLineage(const Talk& talk) const;

  Run& run_;
  const Circumstances& circumstances_;
  std::deque<Talk> talks_{1};
  std::deque<Entry> entries_{1};
  Duration worst_stall_{};
  std::map<std::pair<uint64_t, size_t>, uint16_t> source_ports_;  // by lineage and peer
  std::map<std::pair<uint64_t, uint16_t>, size_t> peers_;         // by lineage and source port
};

}  // namespace hitless::sim
