#include "sidecar/descendants.h"

#include <sys/wait.h>

#include <csignal>

#include "sidecar/program.h"

namespace hitless::exec {
namespace {

// A process sends its own word before it ends. Its parent's comes only afterwards.
constexpr Duration kOwnWordWithin = 20ms, kParentsWordWithin = 200ms;
// The news of a birth may come after the end, and must not be taken for that of another process.
constexpr Duration kEndedKeptFor = 2s;

}  // namespace

Descendants::Process& Descendants::FindOrAdd(Instant now, pid_t process) {
  const auto [entry, is_new] = processes_.try_emplace(process);
  if (!is_new) return entry->second;
  entry->second.end = Descriptor(static_cast<int>(syscall(SYS_pidfd_open, process, 0)));
  if (entry->second.end) {
    poller_.Watch(entry->second.end.get(), Poller::Source::kDescendant, process);
  } else {
    OnEnded(now, process);
  }
  return entry->second;
}

void Descendants::OnNews(Instant now, const ProcessNews& news) {
  using enum ProcessNews::Kind;
  const bool is_new = !processes_.contains(news.process), is_own = news.process == news.reporter;
  if (is_new && !is_own && news.kind == kEnds) return;  // It was judged long ago.
  Process& process = FindOrAdd(now, news.process);
  if (news.kind == kForked || news.kind == kSpawned) process.parent = news.reporter;
  if (news.kind == kExecutes && is_new) process.parent = news.reporters_parent;
  if (news.kind == kEnds) process.status = news.status;
  if (is_own || is_new) process.is_fork = news.kind == kForked;
  process.is_from_user |= news.is_from_user;
  Judge(news.process, process);
}

void Descendants::OnJoined(Instant now, pid_t process) {
  FindOrAdd(now, process).is_settled = true;
  unexplained_.erase(process);
}

void Descendants::OnEnded(Instant now, pid_t number) {
  Process& process = processes_.at(number);
  if (process.end) poller_.Forget(std::exchange(process.end, {}).get());
  process.ended_at = now;
  if (process.is_settled) return;
  if (!process.status) process.status = Program::StatusOfZombie(number);
  process.status ? Judge(number, process) : void(unexplained_.insert(number));
}

// Programs end their helpers with a few signals as a matter of course, and a shell's commands fail as often.
bool Descendants::IsDeath(const Process& process) const {
  constexpr int kOrdinary[] = {SIGTERM, SIGINT, SIGHUP, SIGPIPE, SIGALRM};
  if (!process.status) return process.is_fork || (needs_proof_ && process.parent != 0);
  const int status = *process.status;
  if (WIFSIGNALED(status)) return needs_proof_ || std::ranges::count(kOrdinary, WTERMSIG(status)) == 0;
  return needs_proof_ && WEXITSTATUS(status) != 0 && (process.is_from_user || is_caller_(process.parent));
}

// It is judged again at each piece of news, since its parent may be named only after its failure.
void Descendants::Judge(pid_t number, Process& process) {
  if (process.is_settled || !process.status) return;
  unexplained_.erase(number);
  process.is_settled = IsDeath(process);
  has_death_ |= process.is_settled;
}

bool Descendants::TakeDeath(Instant now) {
  std::erase_if(unexplained_, [&](pid_t number) {
    Process& process = processes_.at(number);
    const bool needs_parents_word = !process.is_fork && process.parent != 0;
    if (now < process.ended_at + (needs_parents_word ? kParentsWordWithin : kOwnWordWithin)) return false;
    has_death_ |= IsDeath(process);
    return process.is_settled = true;
  });
  if (now >= prune_at_) {
    prune_at_ = now + kEndedKeptFor / 2;
    std::erase_if(processes_, [&](const auto& entry) { return entry.second.ended_at < now - kEndedKeptFor; });
  }
  return std::exchange(has_death_, false);
}

}  // namespace hitless::exec
