#pragma once

#include <memory>
#include <optional>

#include "base/random.h"
#include "core/session.h"

namespace hitless::client {

// The library without its sockets, clock and thread. The calls that an application makes are those of Client, and
// never wait. After any call, or round of calls, and at the deadline that it returns, call Flush.
class Core {
 public:
  // Of the options, the endpoints are only counted and quoted, and the files are not used.
  Core(Options options, Transport& transport, Random& random);
  Core(const Core&) = delete;

  void OnConnected(Instant now, size_t endpoint);
  void OnBytes(Instant now, size_t endpoint, ByteView bytes);
  void OnClosed(Instant now, size_t endpoint);
  void OnRefused(Instant now, size_t endpoint, const std::string& reason);  // closed, for a reason worth reporting
  Instant Flush(Instant now);

  void Receive(std::vector<Event>& events, size_t limit);  // appends
  bool readable() const;

  Result Send(const Outgoing& message);
  Result Commit(std::span<const Outgoing> sends, std::optional<ByteView> checkpoint);
  Result Close(Association association, bool abort);
  Status Acceptance(Ticket ticket) const;  // kTimedOut while it is open

 private:
  void OnFrame(Instant now, size_t endpoint, const RawRecord& record);
  void ReportRefusal(size_t endpoint, const std::string& reason);
  void HangUp(Instant now, size_t endpoint, const std::string& reason);
  bool IsNamedAsDeposed() const;
  void FollowLineages(Instant now);
  void BreakDeadlock(Instant now);
  const Link* FindAlive(Instant now, frame::Standing standing) const;
  bool Supersedes(Instant now, const Lineage& lineage) const;
  bool HasAbandoned(const Lineage& lineage) const;
  bool IsPast(const Lineage& lineage) const;
  bool IsOffered(Instant now, const Lineage& lineage, frame::Standing standing) const;
  void MoveOn(Instant now, const Lineage& lineage);
  void StandAgain(Instant now, const Lineage& lineage);
  void CarryOver(const Lineage& lineage);
  void StepDown(Instant now);
  Result Issue() { return {Status::kOk, ++last_ticket_}; }

  Options options_;
  Random& random_;
  mailbox::InstanceId instance_;
  mailbox::InstanceId former_instance_;
  Inbox inbox_;
  std::vector<Link> links_;
  std::unique_ptr<Session> current_;
  std::deque<std::unique_ptr<Session>> abandoned_;
  std::deque<Lineage> past_;
  Instant only_retired_since_ = kNever;
  Instant waiting_since_ = kNever;
  Place last_commit_;  // asked for, whether or not it has been accepted
  Ticket last_ticket_ = 0;
  Ticket last_ticket_before_deposition_ = 0;
};

}  // namespace hitless::client
