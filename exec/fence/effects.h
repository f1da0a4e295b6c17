#pragma once

#include <absl/container/flat_hash_map.h>
#include <linux/seccomp.h>

#include <optional>
#include <set>
#include <string>

#include "own_call.h"
#include "sidecar/system.h"

// What a system call that the filter has stopped would do. The sidecar looks at the caller through /proc, and may lack
// the permission. Whatever it cannot make out counts as reaching the outside.
namespace hitless::exec {

enum class Reach {
  kInside,  // only the program's own processes can learn of it
  kLog,     // the sidecar's standard error
  kInput,   // It takes some of the InheritedInputs.
  kOutside,
};

// The children that the sidecar had before it started the program, as after `server & exec hitless exec`.
const std::set<pid_t>& InheritedChildren();
bool IsOfProgram(pid_t thread);
pid_t ProcessOf(const seccomp_notif& call);
bool AsksForConnection(const seccomp_notif& call);
bool SendsKill(const seccomp_notif& call);
bool OpensSctp(const seccomp_notif& call);
bool IsNullDevice(const struct stat& file);
// The bytes of a `write` or `writev`, if they can be read and are at most so many.
std::optional<std::string> ReadWritten(const seccomp_notif& call, size_t most);

class Effects {
 public:
  Effects(FenceCommons& commons, int commons_file);

  // How the call lets the program have effects without any further call, as the end of a sentence. Empty if it does
  // not.
  std::string_view EscapeOf(const seccomp_notif& call);
  Reach ReachOf(const seccomp_notif& call);

 private:
  bool MapsSharedFile(const seccomp_notif& call);
  bool PassesDescriptorsOut(const seccomp_notif& call);
  Reach ReachOfWrite(pid_t thread, int descriptor, bool may_be_held);
  bool LeadsInside(pid_t thread, int descriptor, const struct stat& file);

  FenceCommons& commons_;
  std::set<uint64_t> own_memory_;  // the identities of files that only the program and the sidecar map
  uint64_t log_identity_;
  absl::flat_hash_map<uint64_t, bool> leads_inside_;  // by identity
  Instant forget_at_ = kLongAgo;
};

}  // namespace hitless::exec
