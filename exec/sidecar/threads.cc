#include "sidecar/threads.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>

#include <csignal>
#include <filesystem>

#include "fence/effects.h"
#include "sidecar/program.h"

namespace hitless::exec {
namespace {

// A process that starts another by a way that the library does not see is found by the next list, which is made at
// least this long after the last, and seldom enough to take a hundredth of our time. A rest that needs proof does not
// wait for that.
constexpr Duration kListEvery = 200ms;
constexpr size_t kManyThreads = 16;  // A look at so many takes longer than the wait for the next.
constexpr unsigned long kExiting = 0x4, kSignaled = 0x400;  // PF_EXITING, PF_SIGNALED

struct Stat {
  char state = 0;  // zero if the thread has gone
  unsigned long flags = 0;
  size_t threads = 0;
};

// proc(5).
Stat ReadStat(const Descriptor& file) {
  constexpr int kStateField = 3, kFlagsField = 9, kThreadsField = 20;
  std::array<char, 512> text;
  const ssize_t size = pread(file.get(), text.data(), text.size() - 1, 0);
  text[std::max<ssize_t>(size, 0)] = 0;
  Stat stat;
  const char* field = strrchr(text.data(), ')');
  for (int number = kStateField; number <= kThreadsField; ++number) {
    if (!field || !(field = strchr(field + 1, ' '))) return {};
    if (number == kStateField) stat.state = field[1];
    if (number == kFlagsField) stat.flags = strtoul(field, nullptr, 10);
    if (number == kThreadsField) stat.threads = strtoul(field, nullptr, 10);
  }
  return stat;
}

Descriptor OpenFileOf(pid_t process, pid_t thread, std::string_view name) {
  return Descriptor(open(fmt::format("/proc/{}/task/{}/{}", process, thread, name).c_str(), O_RDONLY | O_CLOEXEC));
}

std::vector<pid_t> ReadChildren(const Descriptor& file) {
  std::string text;
  std::array<char, 4096> part;
  for (ssize_t size = 0; (size = pread(file.get(), part.data(), part.size(), std::ssize(text))) > 0;) {
    text.append(part.data(), size);
  }
  std::vector<pid_t> children;
  for (const absl::string_view word : absl::StrSplit(text, ' ')) {
    if (pid_t child = 0; absl::SimpleAtoi(word, &child)) children.push_back(child);
  }
  return children;
}

std::vector<pid_t> ThreadsOf(pid_t process) {
  std::vector<pid_t> threads;
  std::error_code error;
  std::filesystem::directory_iterator each(fmt::format("/proc/{}/task", process), error);
  for (; each != std::filesystem::directory_iterator(); each.increment(error)) {
    threads.push_back(std::stoi(each->path().filename()));
  }
  return threads;
}

// A thread may end without coming back to wait.
bool IsAtWork(std::atomic<Work>& entry) {
  Work work = entry;
  return work.thread != 0 && !(kill(work.thread, 0) != 0 && errno == ESRCH && entry.compare_exchange_strong(work, {}));
}

}  // namespace

bool Threads::Join(pid_t process) {
  if (members_.contains(process)) return true;  // It has run another program since.
  Descriptor end(static_cast<int>(syscall(SYS_pidfd_open, process, 0)));
  if (!end) return errno != ESRCH;
  poller_.Watch(end.get(), Poller::Source::kProcess, process);
  members_.emplace(process, std::move(end));
  NoteProcess(process);
  return true;
}

void Threads::NoteProcess(pid_t process) {
  if (!processes_.contains(process)) list_due_ = kLongAgo;
}

void Threads::Leave(pid_t process) {
  if (const auto member = members_.extract(process)) poller_.Forget(member.mapped().get());
}

bool Threads::HasLivingMember() const {
  return std::ranges::any_of(members_, [](const auto& member) { return !Program::HasEnded(member.first); });
}

void Threads::ListProcesses() {
  const Instant began = Now();
  forks_seen_ = commons_.forks;
  processes_.clear();
  for (std::vector<pid_t> parents{getpid()}; !parents.empty();) {
    const pid_t parent = parents.back();
    parents.pop_back();
    for (const pid_t thread : ThreadsOf(parent)) {
      for (const pid_t child : ReadChildren(OpenFileOf(parent, thread, "children"))) {
        const bool is_stranger = InheritedChildren().contains(child);
        if (!is_stranger && processes_.emplace(child, 0).second) parents.push_back(child);
      }
    }
  }
  ListThreads();
  list_due_ = Now() + std::max<Duration>(kListEvery, 100 * (Now() - began));
}

void Threads::ListThreads() {
  std::map<pid_t, Thread> known = std::exchange(threads_, {});
  std::erase_if(processes_, [&](auto& entry) {
    const std::vector<pid_t> threads = ThreadsOf(entry.first);
    for (const pid_t thread : threads) {
      if (threads_.insert(known.extract(thread)).inserted) continue;
      Descriptor children = commons_.needs_proof_of_rest ? OpenFileOf(entry.first, thread, "children") : Descriptor();
      threads_.emplace(thread, Thread{entry.first, OpenFileOf(entry.first, thread, "stat"), std::move(children)});
    }
    processes_[entry.first] = threads.size();
    return threads.empty();
  });
}

// An orphan becomes a child of ours.
bool Threads::HasUnlistedChild() const {
  static const Descriptor own_children = OpenFileOf(getpid(), getpid(), "children");
  const auto has_one = [&](const Descriptor& children) {
    return std::ranges::any_of(ReadChildren(children), [&](pid_t child) {
      return !processes_.contains(child) && !InheritedChildren().contains(child);
    });
  };
  return std::ranges::any_of(threads_, [&](const auto& each) { return has_one(each.second.children); }) ||
         has_one(own_children);
}

int64_t Threads::CpuTime() const {
  int64_t sum = 0;
  for (const auto& [process, count] : processes_) {
    timespec time{};
    clock_gettime(static_cast<clockid_t>(~static_cast<unsigned>(process) << 3 | 2), &time);  // clock_getcpuclockid
    sum += time.tv_sec * 1'000'000'000 + time.tv_nsec;
  }
  return sum;
}

// A thread may wake one that has been looked at already, and then sleep. That shows in its process's CPU time.
Activity Threads::Look() {
  if (descendants_.forbids_rest()) return Activity::kDying;
  if (Now() >= list_due_ || forks_seen_ != commons_.forks) ListProcesses();
  const bool is_alone = threads_.size() <= 1;
  const int64_t time_before = is_alone ? 0 : CpuTime();
  auto each = threads_.lower_bound(last_busy_);
  size_t alive = 0;
  for (size_t left = threads_.size(); left > 0; --left, ++each) {
    if (each == threads_.end()) each = threads_.begin();
    last_busy_ = each->first;
    const pid_t process = each->second.process;
    const Stat stat = ReadStat(each->second.stat);
    if (stat.state == 0 || stat.threads != processes_[process]) {
      if (stat.state == 0 && each->first == process) list_due_ = kLongAgo;  // Its children have another parent now.
      if (stat.state == 0) threads_.erase(each);
      ListThreads();
      return Activity::kRunning;
    }
    const bool is_dying = stat.state == 'Z' ? stat.threads == 1 : (stat.flags & kSignaled) != 0;
    if (is_dying && members_.contains(process)) return Activity::kDying;
    if (stat.state == 'Z') continue;
    if (stat.state != 'S' || (stat.flags & kExiting) != 0) return Activity::kRunning;
    ++alive;
  }
  if (commons_.needs_proof_of_rest && HasUnlistedChild()) {
    list_due_ = kLongAgo;
    return Activity::kRunning;
  }
  if ((!is_alone && CpuTime() != time_before) || forks_seen_ != commons_.forks) return Activity::kRunning;
  // A thread that sleeps may be waiting for us. It says so before it sleeps, so we look at that last.
  if (const uint32_t waits = commons_.waits; std::exchange(waits_seen_, waits) != waits) return Activity::kRunning;
  const size_t at_work = std::ranges::count_if(std::span(commons_.at_work).first(commons_.at_work_used), IsAtWork);
  if (at_work == 0) ++commons_.rests;
  return at_work == 0 ? Activity::kAtRest : at_work < alive ? Activity::kSomeAtWork : Activity::kAllAtWork;
}

bool Threads::HasJustRun() {
  if (threads_.size() < kManyThreads) return false;
  const int64_t time = CpuTime();
  return std::exchange(time_seen_, time) != time;
}

bool Threads::HasThreadAtWork() {
  return std::ranges::any_of(std::span(commons_.at_work).first(commons_.at_work_used), IsAtWork);
}

}  // namespace hitless::exec
