#include "sidecar/filter.h"

#include <poll.h>
#include <seccomp.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include <memory>

#include "channel.h"
#include "own_call.h"

namespace hitless::exec {
namespace {

// libseccomp 2.5 cannot load a filter with the flags that we need, so it only compiles it.
std::vector<sock_filter> Compile() {
  const std::unique_ptr<void, decltype(&seccomp_release)> rules(seccomp_init(SCMP_ACT_ALLOW), seccomp_release);
  seccomp_attr_set(rules.get(), SCMP_FLTATR_ACT_BADARCH, SCMP_ACT_ALLOW);
  const scmp_arg_cmp not_local{0, SCMP_CMP_NE, AF_UNIX};
  seccomp_rule_add_array(rules.get(), SCMP_ACT_NOTIFY, SCMP_SYS(socket), 1, &not_local);
  const Descriptor file(memfd_create("filter", MFD_CLOEXEC));
  if (seccomp_export_bpf(rules.get(), file.get()) != 0) return {};
  std::vector<sock_filter> instructions(BPF_MAXINSNS);
  const ssize_t size = pread(file.get(), instructions.data(), instructions.size() * sizeof(sock_filter), 0);
  instructions.resize(std::max<ssize_t>(size, 0) / sizeof(sock_filter));
  return instructions;
}

}  // namespace

Filter::Filter() : instructions_(Compile()) {
  int ends[2] = {-1, -1};
  socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends);
  parents_end_ = Descriptor(ends[0]);
  childs_end_ = Descriptor(ends[1]);
}

// Once the sidecar has taken a call, only a fatal signal ends its wait. A write to a file must not fail with EINTR.
void Filter::Install() const {
  const sock_fprog program{static_cast<uint16_t>(instructions_.size()), const_cast<sock_filter*>(instructions_.data())};
  const auto install = [&] {
    constexpr unsigned kFlags =
        SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV | SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    return static_cast<int>(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, kFlags, &program));
  };
  int listener = install();
  // Without CAP_SYS_ADMIN, a process must first give up what set-user-ID programs could gain it.
  if (listener < 0 && errno == EACCES && prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0) listener = install();
  int error = listener < 0 ? errno : 0;
  iovec piece{&error, sizeof error};
  msghdr message{.msg_iov = &piece, .msg_iovlen = 1};
  Enclosure enclosure;
  enclosure.Enclose(message, listener);
  syscall(SYS_sendmsg, OwnCall(childs_end_.get()), &message, MSG_NOSIGNAL);
}

int Filter::AwaitInstalled() {
  childs_end_ = Descriptor();
  int error = ECHILD;
  iovec piece{&error, sizeof error};
  msghdr message{.msg_iov = &piece, .msg_iovlen = 1};
  Enclosure enclosure;
  enclosure.Expect(message);
  if (recvmsg(std::exchange(parents_end_, {}).get(), &message, MSG_CMSG_CLOEXEC) < 0) return errno;
  listener_ = Descriptor(Enclosure::Of(message));
  return error;
}

bool Filter::HasCall() const {
  pollfd watch{listener_.get(), POLLIN};
  return poll(&watch, 1, 0) > 0 && (watch.revents & POLLIN) != 0;
}

// The request blocks unless a call has come. It fails if a signal has withdrawn that call meanwhile.
std::optional<seccomp_notif> Filter::Next() const {
  while (HasCall()) {
    if (seccomp_notif call{}; ioctl(listener_.get(), SECCOMP_IOCTL_NOTIF_RECV, &call) == 0) return call;
  }
  return std::nullopt;
}

bool Filter::Continue(uint64_t call) const {
  seccomp_notif_resp response{.id = call, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
  return ioctl(listener_.get(), SECCOMP_IOCTL_NOTIF_SEND, &response) == 0;
}

bool Filter::Return(uint64_t call, int64_t result) const {
  seccomp_notif_resp response{
      .id = call, .val = std::max<int64_t>(result, 0), .error = static_cast<int32_t>(std::min<int64_t>(result, 0))};
  return ioctl(listener_.get(), SECCOMP_IOCTL_NOTIF_SEND, &response) == 0;
}

}  // namespace hitless::exec
