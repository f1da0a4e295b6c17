#pragma once

#include <map>
#include <vector>

#include "channel.h"
#include "sidecar/activity.h"
#include "sidecar/descendants.h"
#include "sidecar/poller.h"

namespace hitless::exec {

// Watches all threads of all of the program's processes, by the kernel's word and the preloaded library's.
class Threads final : public Observer {
 public:
  Threads(Commons& commons, Poller& poller, const Descendants& descendants)
      : commons_(commons), poller_(poller), descendants_(descendants) {}

  Activity Look() override;
  bool HasThreadAtWork() override;
  bool HasJustRun() override;

  // A process *joins* before it first reads or sends, and leaves if it exits in good order. The end of
  // one that has not left is reported to the poller, as Source::kProcess.
  bool Join(pid_t process);  // false if it has ended already
  void Leave(pid_t process);
  void NoteProcess(pid_t process);  // It may be new.
  bool HasLivingMember() const;
  bool has_members() const { return !members_.empty(); }

 private:
  struct Thread {
    pid_t process = 0;
    Descriptor stat;
    Descriptor children;  // only where a rest needs proof
  };

  void ListProcesses();
  void ListThreads();
  bool HasUnlistedChild() const;
  int64_t CpuTime() const;

  Commons& commons_;
  Poller& poller_;
  const Descendants& descendants_;
  std::map<pid_t, Descriptor> members_;  // with a pidfd
  std::map<pid_t, size_t> processes_;    // with the number of threads
  std::map<pid_t, Thread> threads_;
  pid_t last_busy_ = 0;
  int64_t time_seen_ = 0;
  uint32_t forks_seen_ = 0;
  uint32_t waits_seen_ = 0;
  Instant list_due_ = kLongAgo;
};

}  // namespace hitless::exec
