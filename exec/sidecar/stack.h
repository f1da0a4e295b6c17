#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <list>
#include <random>

#include "sidecar/address_claims.h"
#include "sidecar/aftermath.h"
#include "sidecar/caller.h"
#include "sidecar/options.h"
#include "sidecar/poller.h"
#include "sidecar/program.h"
#include "sidecar/settings.h"
#include "sidecar/uplink.h"

namespace hitless::exec {

// Counts what was read in the last moments, on which a program that dies may not have acted.
class LastReads {
 public:
  void Add(Instant now);
  uint32_t Count(Instant now);
  Instant latest() const { return slices_.empty() ? kLongAgo : slices_.back().first; }

 private:
  std::deque<std::pair<Instant, uint32_t>> slices_;
  uint32_t count_ = 0;
};

// The program's SCTP: its sockets, and the gateway's associations behind them.
class Stack {
 public:
  enum class Phase {
    kWaiting,    // another instance owns the mailbox, or no gateway has answered yet
    kReplaying,  // data waits until the program has taken up what it inherits
    kServing,
    kDraining,  // the program gets nothing more but answers, and may finish what it has
    kSettling,  // its last reads and writes are on their way to the gateway
    kLeft,
  };

  Stack(const Settings& settings, const Program& program, Poller& poller, std::unique_ptr<client::Client> client,
        Commons& commons, int commons_file, const Counters& earlier = {});
  ~Stack();

  // Between two turns, at any time.
  void OnVisit(Visit visit);
  void OnPipe(uint32_t index, uint32_t events);
  void OnGateway();
  // Returns when the next is due.
  Instant Turn();

  // Either leads to kLeft, with the associations up for a successor.
  void HandOver();
  void OnProgramEnded();
  void NoteStopAsked() { stop_asked_ = true; }

  // All the sockets have gone with the processes that used them. What lives on may be no more than a wrapper script.
  bool IsOrphaned() const;
  // The program has yet to read messages that the gateway has lost, or may still be acting on one.
  bool IsOnLastCopies() const;

  Phase phase() const { return phase_; }
  bool is_owner() const { return phase_ != Phase::kWaiting && phase_ != Phase::kLeft; }
  const Counters& counters() const { return counters_; }

 private:
  // Of the messages that are kept on associations which have ended: those that nobody has had a socket for, unless they
  // were inherited, and as much again of those whose sockets have gone with their process.
  static constexpr size_t kMostKept = 32 * kMiB;

  // What becomes of the messages that the program has not read when it loses its place.
  enum class Backlog {
    kWithheld,  // They are its successor's.
    kCutShort,  // It may still read those that are in its sockets.
    kKept,      // The gateway has lost them, so ours may be the last copy.
  };

  // A call that is answered when something has happened, or at the deadline.
  struct Waiter {
    enum class For { kListening, kTurn, kConnection, kEnd };
    For what;
    Caller caller;
    Instant deadline = kNever;
    Socket* socket = nullptr;
    std::vector<AssociationRef> associations;
  };

  // Something to be done once we have had all that was in the mailbox.
  struct Mark {
    uint64_t context = 0;  // of the order whose answer shows that; zero until it has been placed
    std::function<void()> then;
  };

  // stack.cc: the turn, and messages in both directions.
  void Pump(Association& association, bool at_once = false);
  void Give(Socket& socket, Record record);
  void Deliver(Association& association, client::Event& event);
  void FeedPipes();
  void Feed(Socket& socket);
  void SettleReads(Socket& socket);
  void OnRead(Record& record);
  void GiveUp(Association& association, size_t message_size);
  void Skip(Association& association, uint64_t sequence);
  void Consume(Association& association, uint64_t sequence);
  bool ReadWrites(Socket& socket);
  void Drain(Socket& socket);
  void Route(Socket& socket, Write write);
  void RouteToAll(Socket& socket, const Write& write);
  void OnWrite(Socket& socket, Association& association, Write write);
  Socket* LastSocketOf(const Association& association) const;  // null unless it can still be told something
  void FailWrite(Association& association, const Write& write, bool sent, uint64_t sequence = 0);
  Protocol ProtocolOf(const Association& association, ByteView payload, const sctp_sndrcvinfo& info) const;
  bool ChangesState(const Association& association, const client::Event& event) const;
  void NoteProtocol(Association& association, const client::Message& message) const;
  void Congest(Association& association);
  void BackUp(Socket& socket);
  bool IsBackedUp(const Socket& socket);
  void CloseDropped();
  void Tick();
  void CheckDeadline(Association& association);

  // stack_associations.cc: they come, find their sockets, and go.
  void OnEvent(client::Event event);
  void OnUp(const client::Up& up, uint64_t sequence, bool inherited);
  void OnDown(Association& association);
  void OnAnswered(const client::Answered& answered);
  void CatchUp(std::function<void()> then);
  void AskForMarks();
  bool IsAskedFor(const Association& unclaimed) const;
  void OnOverdue(Association& unclaimed);
  void GiveEnd(Socket& socket, bool is_end_of_file, int error);
  Association& FindOrInvent(client::Association id);
  bool IsFull() const { return associations_.size() - unclaimed_.size() + connecting_.size() >= Commons::kSlots - 1; }
  void OfferToListener(Association& association);
  void Claim(Association& association, Socket& socket);
  void Chain(Association& earlier, Association& association, Socket& socket);
  uint16_t RankOf(const Association& connecting) const;
  bool AreRanksTelling(const Association& connecting) const;
  bool ClaimFor(Association& connecting);
  void HoldBack(std::vector<AssociationRef> later, const AssociationRef& ended);
  void OrderAll();
  void Order(Association& connecting);
  void Attach(Association& association, Socket& socket);
  void Replace(Association& old, Association& successor, sctp_sac_state announcement);
  void Open(Association& association, sctp_sac_state announcement);
  void Unplug(Socket& socket);
  void End(Association& association, const client::Down& down, uint64_t sequence);
  void FailConnect(Association& connecting, int error);
  void Detach(Association& association);
  void Abandon(Association& association, Ending ending);

  // stack_succession.cc: from one program to the next.
  void OnResumed(const client::Resumed& resumed);
  void OnDeposed();
  void OnLost();
  void OnNotResumed();
  void StepDown(Backlog backlog);
  void Disown(Backlog backlog);
  void SilenceDisowned(Socket& socket);
  void BreakDisowned();  // tells the program that they are lost
  void NoteClaimed(const Socket& socket);
  void Pause();
  uint32_t CountThreadsAtWork();
  uint32_t CountLastReads();
  uint64_t CountStillOwed() const;
  void PassAnswers();
  void CutOff(Association& association, std::string_view why);
  void CutOffCongested();
  std::vector<AssociationRef> FindUnfinished();
  void OnTimeUp();
  void DiscountOwnPause();
  Instant StepDraining();
  Instant StepSettling();
  void BeginReplay(Association& association);
  void GiveReplayed(Association& association);
  void StepReplay(Association& association);
  bool Replayed(Association& association, const Write& write);
  Instant ReleaseHeld();
  void FailReplay(Association& association, std::string_view why);
  bool IsProgramBusy();
  bool HasProgramRested(Duration silence);
  Instant StepPhase();
  void BeginServing();
  void EndQuiet();  // on all associations
  void EndQuiet(Association& association);
  void BeginSettling(bool cut_short);
  void Leave();
  void UpdatePorts();
  void ReleasePort(uint16_t port);

  // stack_calls.cc: the program's calls.
  Socket* NewSocket(Visit& visit, int family, Socket::Style style, const Options& options, ByteView answer);
  Socket* NewChild(Visit& visit, const Socket& parent, Socket::Style style, ByteView answer);
  void OnSocket(Visit& visit);
  int Bind(Socket& socket, const std::vector<Endpoint>& addresses, int change);
  int BindIfNeeded(Socket& socket);
  uint16_t DrawPort();
  bool IsPortTaken(const Socket& socket, uint16_t port, const IpAddress& ip) const;
  void OnListen(Socket& socket, Visit& visit);
  void OrderListening(Socket& socket);
  void OnListening(Socket& socket, int error);
  void StopListening(Socket& socket);
  void OnAccept(Socket& socket, Visit& visit);
  Reply Connect(Socket& socket, const std::vector<Endpoint>& peer, const sctp_initmsg& init, bool for_work);
  Reply Resolve(Socket& socket, const Visit& visit);
  void OnAwaitTurn(Visit& visit);
  void OnAwait(Socket& socket, Visit& visit);
  void OnPeelOff(Socket& socket, Visit& visit);
  void OnName(const Socket& socket, Visit& visit) const;
  void OnEnding(Socket& socket, uint16_t flags, sctp_assoc_t id);
  int Shutdown(Socket& socket, int how);
  void OnOption(Socket& socket, Visit& visit);
  void OnClosed(Socket& socket, Visit& visit);
  std::vector<AssociationRef> Close(Socket& socket, bool bequeath = false);
  void Wake(const std::function<bool(const Waiter&)>& which, int error);

  const Settings& settings_;
  const Program& program_;
  Poller& poller_;
  Commons& commons_;
  int commons_file_;
  Counters counters_;
  Complaints complaints_;
  std::optional<Uplink> uplink_;  // until kLeft
  std::mt19937_64 random_{std::random_device()()};
  Instant now_ = Now();
  const Instant started_ = now_;
  Instant next_tick_ = now_;

  Phase phase_ = Phase::kWaiting;
  Instant phase_deadline_ = kNever;
  Instant patience_ends_ = kNever;  // with a backlog while kDraining, and with slow peers while kSettling
  Instant idle_ = kNever;           // at the last turn while kDraining, by a clock that stands while we work
  Duration discounted_ = 0s;
  std::optional<std::pair<Instant, Instant>> claims_;  // the first, and the call for the last, while kReplaying
  Instant last_activity_ = now_;                       // the program's last read, write or call
  Instant last_replay_step_ = kLongAgo;
  uint32_t waits_seen_ = 0;
  bool passes_answers_ = false;      // kDraining has seen an open Diameter request
  bool sender_has_waited_ = false;   // for room, since the program was paused
  std::optional<Instant> overtime_;  // when kDraining was prolonged, as the program still had to write
  bool stop_asked_ = false;          // though the handover may have been put off
  Instant resumed_by_ = kNever;      // after Lost
  Instant quiet_ends_ = kNever;
  Will will_;
  bool predecessor_vanished_ = false;
  bool caught_up_ = false;     // so we know which of the inherited associations have ended
  bool has_replayed_ = false;  // anything, in this succession
  Instant stale_ports_end_ = kNever;
  LastReads last_reads_;
  Instant last_copy_read_ = kLongAgo;
  size_t bequeathed_ = 0;  // bytes

  std::vector<std::unique_ptr<Socket>> sockets_;  // by slot
  std::vector<uint32_t> free_slots_;
  std::multimap<uint16_t, Socket*> by_port_;  // those that were bound, and not accepted or peeled off
  absl::flat_hash_set<Socket*> readable_, feedable_, unread_, backed_up_;
  absl::flat_hash_set<Socket*> held_;  // They are not fed, since the program has only just played its part in a replay.
  Instant held_since_;
  Duration held_for_{};  // in all, in this turn as the owner

  absl::flat_hash_map<client::Association, AssociationRef> associations_;
  std::map<client::Association, AssociationRef> unclaimed_;
  absl::flat_hash_set<Association*> awaited_;         // while kReplaying
  std::map<uint64_t, AssociationRef> connecting_;     // by the context of the order
  absl::flat_hash_map<uint64_t, Socket*> listening_;  // likewise, until it is answered
  sctp_assoc_t last_id_ = SCTP_ALL_ASSOC;
  std::vector<AssociationRef> disowned_;
  Aftermath aftermath_;
  AddressClaims address_claims_;
  std::list<Waiter> waiters_;
  std::deque<Mark> marks_;
  std::vector<client::Event> events_;
};

}  // namespace hitless::exec
