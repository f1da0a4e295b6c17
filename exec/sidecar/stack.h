#pragma once

#include "sidecar/context.h"
#include "sidecar/program.h"

namespace hitless::exec {

// The program's SCTP: its sockets, and the gateway's associations behind them. It hands each event to the part whose
// job that is, and gives the parts their turns.
class Stack {
 public:
  Stack(const Settings& settings, const Program& program, Threads& threads, Poller& poller,
        std::unique_ptr<client::Client> client, Commons& commons, int commons_file, const Counters& earlier = {});

  // Between two turns, at any time.
  void OnVisit(Visit visit);
  void OnPipe(uint32_t index, uint32_t events);
  void OnProcessDied(pid_t process);
  void OnDescendantDied();
  void OnProgramReplaced(pid_t process);  // by an exec
  void OnGateway();
  // Returns when the next is due.
  Instant Turn();

  Commits& commits() { return AtPresent().commits; }
  Receipts& receipts() { return AtPresent().receipts; }
  Ownership& ownership() { return AtPresent().ownership; }

  // All the sockets have gone with the processes that used them. What lives on may be no more than a wrapper script.
  bool IsOrphaned() const;
  OpenWork::Fate FateOf(Commits::Mark mark) const { return context_.commits.FateOf(mark); }
  bool is_owner() const { return context_.succession.is_owner(); }
  bool is_over() const { return context_.succession.is_over(); }
  bool may_stop_program() const { return has_left() || context_.commits.may_expose_requests(); }
  bool has_left() const { return context_.succession.Is<Left>(); }
  const Counters& counters() const { return context_.counters; }

 private:
  Context& AtPresent();
  void OnEvent(client::Event event);
  Instant PaceGateway();
  void Tick();
  bool SetAsideIfLate(const client::SendFailed& failed, bool maybe_seen);
  void CompareClocks();
  void ComplainOfNoRest();
  void CloseDropped();

  const Program& program_;
  Poller& poller_;
  int commons_file_;
  Context context_;
  Instant next_tick_ = context_.now;
  Instant gateway_resumes_at_ = kNever;
  std::vector<client::Event> events_;
};

}  // namespace hitless::exec
