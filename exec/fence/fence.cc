#include "fence/fence.h"

#include <sys/socket.h>

#include <fstream>

namespace hitless::exec {

using Fate = OpenWork::Fate;

Fence::Fence(Poller& poller, OpenWork& work, FenceCommons& commons, int commons_file, OnConnection on_connection)
    : poller_(poller),
      work_(work),
      commons_(commons),
      on_connection_(std::move(on_connection)),
      effects_(commons, commons_file),
      output_(commons) {}

void Fence::OnStarted() {
  if (const int error = filter_.AwaitInstalled()) {
    may_have_sent_kill_ = true;
    return work_.FenceEverySend(fmt::format("it cannot be given a seccomp filter ({})", strerror(error)));
  }
  poller_.Watch(filter_.descriptor(), Poller::Source::kFence, 0, EPOLLIN | EPOLLET);
  poller_.Watch(output_.bell(), Poller::Source::kFence, 0, EPOLLIN | EPOLLET);
}

// A program that makes call after call must not keep the sidecar from its other work.
void Fence::OnCalls() {
  constexpr int kMostCalls = 64;
  work_.NoteStir();
  for (int count = 0; count < kMostCalls; ++count) {
    const std::optional<seccomp_notif> call = filter_.Next();
    if (!call) return;
    OnCall(*call);
  }
  poller_.Watch(filter_.descriptor(), Poller::Source::kFence, 0, EPOLLIN | EPOLLET);  // It reports the rest again.
}

void Fence::OnCall(const seccomp_notif& call) {
  output_.HoldPosted(work_);
  if (AsksForConnection(call)) return Connect(call);
  if (OpensSctp(call)) return Refuse(call);
  may_have_sent_kill_ |= SendsKill(call);
  const std::string_view escape = effects_.EscapeOf(call);
  if (!escape.empty()) work_.FenceEverySend(escape);
  const bool is_guarded =
      commons_.guards_log(static_cast<int>(call.data.args[0])) && effects_.ReachOf(call) == Reach::kLog;
  const bool is_free = work_.IsAllSafe() && !commons_.holds_output() && !is_guarded;
  const Reach reach = is_free ? Reach::kInside : escape.empty() ? effects_.ReachOf(call) : Reach::kOutside;
  if (reach == Reach::kInside || (reach == Reach::kInput && !work_.HasOpenSends())) {
    filter_.Continue(call.id);
    return;
  }
  if (reach == Reach::kLog && HoldOutput(call)) return;
  // A caller that has just been killed cannot be looked into, so its call seems to be an effect. It will never be made.
  if (is_shut_ || !filter_.IsWaiting(call.id)) return;
  waiters_.push_back({call.id, work_.Await(OpenWork::Urgency::kEffect), commons_.output_taken});
}

// Returns false if the bytes cannot be read, or are too many. The write is then an effect like any other.
bool Fence::HoldOutput(const seccomp_notif& call) {
  std::optional<std::string> text = ReadWritten(call, output_.room());
  if (!text) return false;
  const auto size = static_cast<int64_t>(text->size());
  output_.Hold(*std::move(text), work_.Await(OpenWork::Urgency::kOutput));  // before the program can write again
  filter_.Return(call.id, size);
  return true;
}

void Fence::Connect(const seccomp_notif& call) {
  const pid_t process = ProcessOf(call);
  int ends[2];
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends) != 0) {
    filter_.Return(call.id, -ENFILE);
    return;
  }
  Descriptor ours(ends[0]);
  if (filter_.ReturnCopy(call.id, Descriptor(ends[1]))) on_connection_(std::move(ours), process);
}

void Fence::Refuse(const seccomp_notif& call) {
  std::string name;
  std::getline(std::ifstream(fmt::format("/proc/{}/comm", call.pid)), name);
  Log("{} has asked the kernel for an SCTP socket, which would be unprotected. It is linked statically, makes its own "
      "system calls as Go's programs do, or has lost LD_PRELOAD. Ending the program.",
      name);
  filter_.Return(call.id, -EPROTONOSUPPORT);
  must_end_program_ = true;
}

void Fence::Turn() {
  output_.HoldPosted(work_);
  output_.SetAwaited(!waiters_.empty());
  output_.Release(work_);
  if (!waiters_.empty()) work_.NoteStir();
  for (; !waiters_.empty(); waiters_.pop_front()) {
    const Waiter& waiter = waiters_.front();
    const Fate fate = work_.FateOf(waiter.mark);
    if (fate == Fate::kOpen) break;
    if (fate == Fate::kVoid) {
      if (!std::exchange(must_end_program_, true)) {
        Log("The program is about to act on reads or sends that have been undone. Ending it.");
      }
      continue;
    }
    if (commons_.output_passed < waiter.output && !commons_.output_is_journal) return;
    filter_.Continue(waiter.call);
  }
}

void Fence::Shut() {
  is_shut_ = true;
  waiters_.clear();
}

void Fence::Finish() {
  commons_.postable = 0;
  output_.HoldPosted(work_);
  output_.Release(work_);
  output_.Finish();
}

}  // namespace hitless::exec
