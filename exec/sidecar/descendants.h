#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "channel.h"
#include "sidecar/poller.h"

namespace hitless::exec {

// Notices the death of a process that never touches a socket, but may have been handed a message.
//
// Only its parent can wait for it, and may not care to. So the library reports each birth and each exit, and what a
// wait has returned. A process that ends with no such word has been killed, unless it ran another program.
// Where a rest is the receipt, nothing but a known success lets the program rest.
class Descendants {
 public:
  // `is_caller` says whether a process has to do with the sockets, or is the ancestor of one that has.
  Descendants(Poller& poller, bool needs_proof, std::function<bool(pid_t)> is_caller)
      : poller_(poller), needs_proof_(needs_proof), is_caller_(std::move(is_caller)) {}

  void OnNews(Instant now, const ProcessNews& news);
  void OnJoined(Instant now, pid_t process);  // From now on its death is the Threads' to report.
  void OnEnded(Instant now, pid_t process);   // from the poller, as Source::kDescendant

  // Some process has ended, and a word on that may still come.
  bool awaits_word() const { return !unexplained_.empty(); }
  bool forbids_rest() const { return needs_proof_ && (awaits_word() || has_death_); }
  // Whether one has died since this was last asked. All news that is on its way must have been heard.
  bool TakeDeath(Instant now);

 private:
  struct Process {
    Descriptor end;             // a pidfd, until it has ended
    pid_t parent = 0;           // zero if libc has started it by itself, and so returns its status to the program
    bool is_fork = false;       // It still runs its parent's program, and so is sure to report its exit.
    bool is_from_user = false;  // see ProcessNews
    bool is_settled = false;
    std::optional<int> status;
    Instant ended_at = kNever;
  };

  Process& FindOrAdd(Instant now, pid_t process);
  bool IsDeath(const Process& process) const;
  void Judge(pid_t number, Process& process);

  Poller& poller_;
  const bool needs_proof_;
  std::function<bool(pid_t)> is_caller_;
  std::map<pid_t, Process> processes_;
  std::set<pid_t> unexplained_;
  Instant prune_at_ = kLongAgo;
  bool has_death_ = false;
};

}  // namespace hitless::exec
