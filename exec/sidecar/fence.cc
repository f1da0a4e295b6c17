#include "sidecar/fence.h"

#include <netinet/in.h>
#include <sys/syscall.h>

#include <fstream>

namespace hitless::exec {
namespace {

bool OpensSctp(const seccomp_data& call) {
  constexpr int kTypeMask = 0xf;
  const auto family = static_cast<int>(call.args[0]), protocol = static_cast<int>(call.args[2]);
  const int type = static_cast<int>(call.args[1]) & kTypeMask;
  if (call.nr != SYS_socket || (family != AF_INET && family != AF_INET6) || type == SOCK_RAW) return false;
  return protocol == IPPROTO_SCTP || (protocol == 0 && type == SOCK_SEQPACKET);
}

std::string NameOf(uint32_t thread) {
  std::string name;
  std::getline(std::ifstream(fmt::format("/proc/{}/comm", thread)), name);
  return name;
}

}  // namespace

void Fence::OnStarted() {
  if (const int error = filter_.AwaitInstalled()) {
    return Log("The program runs without a seccomp filter: {}.", strerror(error));
  }
  poller_.Watch(filter_.descriptor(), Poller::Source::kFence, 0, EPOLLIN | EPOLLET);
}

bool Fence::OnCalls() {
  bool may_go_on = true;
  while (const std::optional<seccomp_notif> call = filter_.Next()) {
    if (!OpensSctp(call->data)) {
      filter_.Continue(call->id);
      continue;
    }
    Log("{} has asked the kernel for an SCTP socket, which would be unprotected. It is linked statically, makes its "
        "own system calls as Go's programs do, or has lost LD_PRELOAD. Ending the program.",
        NameOf(call->pid));
    filter_.Return(call->id, -EPROTONOSUPPORT);
    may_go_on = false;
  }
  return may_go_on;
}

}  // namespace hitless::exec
