#pragma once

#include <map>
#include <memory>
#include <set>

#include "base/codec.h"
#include "base/event_log.h"
#include "base/time.h"
#include "mailbox/absence_clocks.h"
#include "mailbox/aside_queue.h"
#include "mailbox/counters.h"
#include "mailbox/frame_reader.h"
#include "mailbox/retained_reads.h"
#include "mailbox/service.h"
#include "mailbox/status.h"
#include "mailbox/succession.h"
#include "mailbox/worker_timeout.h"
#include "sctp/state/facts.h"
#include "sctp/types/config.h"

namespace hitless::mailbox {

struct Connection;

// The gateway's end of the applications' connections. It lives as long as the process: a connection outlives changes
// of role, so that after a takeover an application has only to attach.
//
// It reads their frames and tells them the role. SeatPlanner, Ownerships, Crashes and AsideDesk do the rest, for one
// term.
class Server {
 public:
  Server(const sctp::Config& config, Outbox& outbox, Spools& spools, EventLog& log, Counters& counters,
         Duration ping_interval = frame::kPingInterval, std::string pair = "");
  ~Server();

  // Both machines have them, in every lineage. The first seals vouchers, and a seal of any is accepted.
  void SetKeys(std::vector<sctp::Secret> keys) { keys_ = std::move(keys); }
  // As in frame::Role.
  void SetEndpoints(std::vector<std::string> endpoints) { endpoints_ = std::move(endpoints); }

  // Gives the mailbox to a twin that is waiting, or returns why not.
  std::optional<std::string> HandOver(Instant now, const std::string& application);
  // Null unless this node serves. The next two need one.
  AsideQueue* AsideOf(const std::string& application) const;
  Bookmarks& bookmarks() const;  // only while this node serves
  size_t most_aside_bytes() const;
  bool SetAside(const std::string& application, std::span<const AsideItem> items, InstanceId parked_by = {});
  RetainedReads* RetainedOf(const std::string& application);  // null unless this node serves
  // Sets a waiting message aside, or returns why not.
  std::optional<std::string> Skip(const std::string& application, DeliveryNumber number, const std::string& name,
                                  int64_t time);

  // `application` is the name that the host has authenticated. If it is empty, any name will do.
  void OnOpened(ConnectionId id, std::string application);
  void OnBytes(Instant now, ConnectionId id, ByteView bytes);
  // The two halves of that. A host may do the first itself.
  std::vector<ReadFrame> Read(ConnectionId id, ByteView bytes);
  void OnFrames(Instant now, ConnectionId id, size_t bytes, std::span<ReadFrame> frames);
  // They are only pings, which are like the last.
  bool SayNothingNew(ConnectionId id, std::span<const ReadFrame> frames) const;
  void OnClosed(ConnectionId id);               // by the other end
  void OnHungUp(Instant now, ConnectionId id);  // by this one

  // Each ends all attachments and announces the new role. The service's stores must live until the next of these calls
  // has returned.
  void Serve(Instant now, Service service);
  void Withdraw(Instant now);
  // After Withdraw, if the node has not handed that lineage over.
  void OnSteppedAside(const Lineage& lineage);

  void OnSpoolsChanged() { AnnounceToAll(); }
  void OnSpoolAnswer(ConnectionId id, ByteView frame);

  // At the end of every turn, in any role, and before Engine::Flush. Returns the next deadline.
  Instant Flush(Instant now);
  // After the gate has released what it can. Returns whether another turn would deliver more.
  bool Deliver();

  // An application has seen more of this lineage than the store holds, or its end, and is believed. The lineage
  // must end here too.
  bool saw_later_state() const;
  // The first epoch of the latest lineage of this cluster that a voucher has shown in this term; zero if none has.
  Epoch later_lineage_began() const;
  // How long messages wait to be offered because we have yet to read their owner's commits, roughly.
  Duration DeliveriesWait() const;
  // Among the applications whose requests queue, the longest that those wait, or that a message stays unconsumed.
  Duration unfinished_for() const { return unfinished_for_; }
  std::vector<ApplicationStatus> Describe() const;
  std::set<std::string> NamesHeardSince(Instant since) const;
  // As in AbsenceClocks::Count.
  void CountAbsences(std::set<std::string> unheard, Duration step);
  // Tests the way to every application and back.
  void AskAll(Instant now);
  // When the latest Role was sent that any of them has answered.
  Instant proven_at() const { return proven_at_; }

 private:
  struct Term;

  std::optional<frame::Refusal> HandleOrFail(Connection& connection, ReadFrame& read);
  std::optional<frame::Refusal> Handle(Connection& connection, ReadFrame& read);
  std::optional<frame::Refusal> Greet(Connection& connection, const frame::Hello& hello);
  std::optional<frame::Refusal> OnAttach(Connection& connection, const frame::Attach& attach);
  std::optional<frame::Refusal> AskSpools(Connection& connection, const frame::SpoolRequest& request);
  std::optional<frame::Refusal> Answer(const Connection& connection, const frame::Inspect& inspect);
  std::optional<frame::Refusal> OnSetAside(const Connection& connection, const frame::SetAside& request);
  std::optional<frame::Refusal> OnRelayCommit(Connection& connection, const frame::RelayCommit& commit,
                                              const std::shared_ptr<const SendList>& sends);
  std::optional<uint64_t> TableRoomOf(const std::string& application) const;
  void Rename(Connection& connection, InstanceId instance);
  void OnConfirmed(const std::string& application, std::span<const Confirmation> confirmations);
  void OnPing(Connection& connection, const frame::Ping& ping);
  bool ReviewDisputes();
  void Look(Instant now);
  void Announce(const Connection& connection);
  void AnnounceToAll();
  void RecordWhoHasFinished();
  void FreeReplicatedCommits();
  Instant KeepOrdersFair(Instant now);
  void ChangeTerm(Instant now, const Service* service);

  const sctp::Config& config_;
  std::string pair_;
  std::vector<std::string> endpoints_;
  std::vector<sctp::Secret> keys_;
  Outbox& outbox_;
  Spools& spools_;
  EventLog& log_;
  Counters& counters_;
  std::map<ConnectionId, std::unique_ptr<Connection>> connections_;
  uint32_t term_ = 1;
  Instant asked_at_ = kLongAgo;
  Instant looked_at_ = kLongAgo;  // at how requests queue and messages age
  Instant proven_at_ = kLongAgo;
  Succession succession_;
  AbsenceClocks absences_{config_, log_};
  WorkerTimeout worker_timeout_;
  std::unique_ptr<Term> serving_;
  std::optional<Lineage> stepped_aside_from_;     // as in frame::Role
  bool lacks_lease_ = false;                      // likewise
  std::map<std::string, Instant> old_libraries_;  // when one of each application was last refused
  Duration unfinished_for_{};
};

}  // namespace hitless::mailbox
