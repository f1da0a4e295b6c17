#pragma once

#include <deque>

#include "health/context.h"
#include "sctp/context/shut_windows.h"

namespace hitless::health {

// Sends this machine's probes of the peers, and gives each outcome to both machines' PeerTable. It only measures.
//
// A *round* probes every address of one peer. Each peer has a full-size round a second, and more where the table asks
// for them. The peers also take turns for the rounds that measure loss, and for small ones. Those ask whether anybody
// answers at all, and come briskly from both machines once one is overdue.
//
// Associations come and go, and a broken port may be the very reason. So a peer is remembered for a while after its
// last one, and gets stateless probes meanwhile. A few are remembered for good, as witnesses.
// A peer whose window we have shut may hold its answers back, so it gets stateless probes as well.
class PeerProbes {
 public:
  // What this machine's probes are worth just now, from least to most.
  enum class State : uint8_t {
    kUnpaired,
    kWaiting,  // It may not send, for a reason that says nothing of the peers.
    kBarred,   // It may not send, and so reaches nobody.
    kExcused,  // An answer may lie unread, or be going to the mate. Those that come still prove what they prove.
    kProbing,
  };

  PeerProbes(Context& context, sctp::Prober& prober) : context_(context), table_(context.peers), prober_(prober) {}

  void Step(const sctp::Store& store, State state);
  void OnAnswer(const sctp::Prober::Answer& answer);
  void OnDirectAnswer(const sctp::Prober::Answer& answer);  // as well, if the mate has not passed it on
  void OnMatesSamples();
  // Until there has been an association, one who begins a handshake will do for a witness.
  void NoteCaller(const sctp::Datagram& datagram);
  void OnShutWindows(sctp::ShutWindows::Peers peers);  // in every turn
  void AskNow() { is_hurried_ = true; }

  void FillIn(pair::NodeStatus& status) const;
  Duration round_trip() const { return round_trip_; }
  Duration unanswered_for() const { return unanswered_ ? context_.watch.AwakeSince(unanswered_->second) : 0s; }

 private:
  using Peer = PeerTable::Peer;
  using Way = PeerTable::Way;

  void Discover(const sctp::Store& store);
  void Meet(const sctp::Store& store, const sctp::Tcb& tcb, bool coin);
  void Reassure(Peer& peer, const sctp::Tcb& tcb);
  void FollowRoutes(Peer& peer, const sctp::Tcb& tcb) const;
  void WalkOn(const sctp::Store& store);
  bool IsDue(const sctp::Store& store, uint32_t key, const Peer& peer) const;
  bool MustWaitForMissedPeers(const Peer& peer) const;
  bool SeeksWall(const Peer& peer) const;
  Peer* NextInTurn(const sctp::Store& store, uint32_t& last);
  void AskAnybody(const sctp::Store& store);
  void AskFromOwnAddress(const Peer& peer, const Way& way);
  void Probe(const sctp::Store& store, Peer& peer);
  bool Send(const sctp::Store& store, const sctp::Tcb* tcb, const Peer& peer, const Way& way, bool full_size);
  void Settle(Peer& peer, Way& way);
  void SettleWall(Peer& peer);
  void Report(const Peer& peer, const Way& way, bool stateless, pair::Outcome outcome);
  void Report(const pair::Sample& sample);
  void Count(const pair::LossCounts& news, const Peer& peer);
  bool can_send() const { return state_ >= State::kExcused; }
  Side self() const { return context_.config.pair.side; }

  Context& context_;
  PeerTable& table_;
  sctp::Prober& prober_;
  State state_ = State::kUnpaired;
  Instant excused_until_ = kLongAgo;
  Instant unpassed_until_ = kLongAgo;  // The machines do not reach each other while one has both addresses.
  AwakeTime stepped_at_ = kLongAgoAwake;
  AwakeTime silenced_at_ = kLongAgoAwake;  // when it could last not send
  AwakeTime lacked_an_address_at_ = kLongAgoAwake;
  AwakeTime mate_had_ours_at_ = kLongAgoAwake;
  AwakeTime windows_noted_at_ = kLongAgoAwake;
  sctp::ShutWindows::Peers shut_since_ = 0;    // that time
  size_t next_place_ = 0;                      // among the associations
  uint64_t pass_ = 2;                          // over them
  uint64_t first_pass_ = 0;                    // since the pair formed
  bool has_met_others_than_backends_ = false;  // in this pass
  bool has_had_association_ = false;
  uint32_t last_walked_ = 0, last_probed_ = 0, last_asked_ = 0;  // keys of peers

  // Of the small rounds.
  bool is_hurried_ = false;
  bool is_inquiring_ = false;
  uint64_t packets_spent_ = 0;  // those that have paid for one
  AwakeTime asked_at_ = kLongAgoAwake;
  std::optional<std::pair<Instant, AwakeTime>> unanswered_;  // since when
  int silent_rounds_ = 0;
  uint32_t answers_ = 0;
  Duration round_trip_{};

  pair::LossCounts counts_;
  uint32_t last_voter_to_lose_ = 0, last_voter_to_answer_ = 0;
  AwakeTime several_answered_at_ = kLongAgoAwake;

  std::deque<pair::Sample> untold_;
  pair::Samples told_;
  AwakeTime told_at_ = kLongAgoAwake;
  uint32_t mates_count_ = 0;
};

}  // namespace hitless::health
