#pragma once

#include <map>
#include <memory>

#include "base/codec.h"
#include "base/event_log.h"
#include "base/time.h"
#include "mailbox/counters.h"
#include "mailbox/protocol.h"
#include "mailbox/service.h"
#include "mailbox/status.h"
#include "sctp/config.h"

namespace hitless::mailbox {

class Attachment;
struct Connection;

// The gateway's end of the applications' connections. It lives as long as the process: a connection outlives changes
// of role, so that after a takeover an application has only to attach.
class Server {
 public:
  Server(const sctp::Config& config, Outbox& outbox, EventLog& log, Counters& counters);
  ~Server();

  // `application` is the name that the host has authenticated. If it is empty, any name will do.
  void OnOpened(Instant now, ConnectionId id, std::string application);
  void OnBytes(Instant now, ConnectionId id, ByteView bytes);
  void OnClosed(Instant now, ConnectionId id);

  // Each ends all attachments and announces the new role. The service's stores must live until the next of these calls
  // has returned.
  void Serve(Instant now, Service service);
  void Withdraw(Instant now);

  // At the end of every turn, in any role, and before Engine::Flush. Returns the next deadline.
  Instant Flush(Instant now);

  // An application has seen more of this lineage than the store holds. It is left waiting: the node must salvage.
  bool saw_later_state() const { return saw_later_state_; }
  std::vector<ApplicationStatus> Describe() const;

 private:
  void Handle(Instant now, Connection& connection, const RawRecord& record);
  void Greet(Connection& connection, const frame::Hello& hello);
  void OnAttach(Connection& connection, const frame::Attach& attach);
  Instant ConsiderCandidate(Instant now, Connection& candidate);
  void Admit(Connection& connection, const frame::Attach& attach);
  void Announce(Connection& connection);
  void ChangeTerm(Instant now);
  void Dismiss(Connection& connection, frame::Fault fault, std::string reason);
  void Forget(const Connection& connection);
  Connection* FindAttached(std::string_view application) const;
  std::vector<std::string> KnownApplications() const;

  const sctp::Config& config_;
  Outbox& outbox_;
  EventLog& log_;
  Counters& counters_;
  std::map<ConnectionId, std::unique_ptr<Connection>> connections_;
  std::optional<Service> service_;
  uint32_t term_ = 1;
  Instant term_began_ = kLongAgo;
  Instant next_announcement_ = kLongAgo;
  std::vector<InstanceId> departed_;  // the last few whose connections have closed
  bool saw_later_state_ = false;
};

}  // namespace hitless::mailbox
