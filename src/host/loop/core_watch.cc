#include "host/loop/core_watch.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <sched.h>

#include <array>
#include <filesystem>
#include <fstream>
#include <utility>

namespace hitless::host {
namespace {

using ProcText = std::array<char, 65536>;  // room for the lines of 512 cores

absl::string_view ReadFromStart(const FileDescriptor& file, ProcText& text) {
  return {text.data(), static_cast<size_t>(std::max<ssize_t>(pread(file.get(), text.data(), text.size(), 0), 0))};
}

// The first numbers of a line, and zero for any that is missing.
template <size_t kCount>
std::array<double, kCount> NumbersIn(absl::string_view line) {
  std::array<double, kCount> numbers{};
  size_t index = 0;
  for (const absl::string_view word : absl::StrSplit(line, ' ', absl::SkipEmpty())) {
    if (uint64_t number = 0; index < kCount && absl::SimpleAtoi(word, &number)) numbers[index] = number;
    ++index;
  }
  return numbers;
}

}  // namespace

pair::Processor CoreWatch::Look(Instant now) {
  if (now < read_at_ + Starvation::kInterval) return starvation_.processor();
  const bool is_first = read_at_ == kLongAgo;
  if (is_first) FindThreads();
  const double passed = Milliseconds(now - std::exchange(read_at_, now)) / 1000;
  const Totals before = std::exchange(totals_, Read());
  if (is_first || totals_.cores != before.cores) return starvation_.processor();
  FindQuieterCore(before, passed);
  const double programs = totals_.programs - before.programs, interrupts = totals_.interrupts - before.interrupts;
  const double own = programs > 0 ? (totals_.own - before.own) * programs / (programs + interrupts) : 0;
  Starvation::Usage usage{
      .cores = totals_.cores, .idle = (totals_.idle - before.idle) / passed, .others = (programs - own) / passed};
  // A loop that runs in real time never waits, and a sum would let it hide the threads that do.
  for (size_t thread = 0; thread < totals_.threads.size(); ++thread) {
    const double waited = (totals_.threads[thread].waited - before.threads[thread].waited) / passed;
    if (waited <= usage.thread_waited) continue;
    usage.thread_waited = waited;
    usage.thread_ran = (totals_.threads[thread].ran - before.threads[thread].ran) / passed;
  }
  starvation_.Note(usage);
  return starvation_.processor();
}

void CoreWatch::FindQuieterCore(const Totals& before, double passed) {
  for (const auto& [core, interrupts] : totals_.interrupts_by_core) {
    const auto earlier = before.interrupts_by_core.find(core);
    if (earlier != before.interrupts_by_core.end())
      interrupt_loads_.Note(core, (interrupts - earlier->second) / passed);
  }
  if ((sched_getscheduler(0) & ~SCHED_RESET_ON_FORK) == SCHED_FIFO)
    quieter_core_ = interrupt_loads_.QuieterThan(sched_getcpu());
}

void CoreWatch::FindThreads() {
  stat_ = FileDescriptor(open("/proc/stat", O_RDONLY | O_CLOEXEC));
  std::error_code error;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task", error)) {
    std::string name;
    std::ifstream(task.path() / "comm") >> name;
    if (name != "pool") continue;
    schedstats_.emplace_back(open((task.path() / "schedstat").c_str(), O_RDONLY | O_CLOEXEC));
  }
  schedstats_.emplace_back(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
}

CoreWatch::Totals CoreWatch::Read() const {
  Totals totals;
  AddCores(totals);
  timespec own{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &own);
  totals.own = static_cast<double>(own.tv_sec) + static_cast<double>(own.tv_nsec) / 1e9;
  ProcText text;
  for (const FileDescriptor& schedstat : schedstats_) {
    const auto [ran_ns, waited_ns] = NumbersIn<2>(ReadFromStart(schedstat, text));
    totals.threads.push_back({ran_ns / 1e9, waited_ns / 1e9});
  }
  return totals;
}

// Interrupts belong to nobody: most of their work is for our own packets.
void CoreWatch::AddCores(Totals& totals) const {
  cpu_set_t ours;
  if (sched_getaffinity(0, sizeof ours, &ours) != 0) return;
  const auto per_second = static_cast<double>(sysconf(_SC_CLK_TCK));
  ProcText text;
  for (absl::string_view line : absl::StrSplit(ReadFromStart(stat_, text), '\n')) {
    if (!absl::ConsumePrefix(&line, "cpu")) break;
    if (absl::StartsWith(line, " ")) continue;  // the sum of them all
    const auto [core, user, nice, system, idle, awaiting_disk, hard, soft] = NumbersIn<8>(line);
    if (!CPU_ISSET(static_cast<size_t>(core), &ours)) continue;
    ++totals.cores;
    totals.idle += (idle + awaiting_disk) / per_second;
    totals.programs += (user + nice + system) / per_second;
    totals.interrupts += totals.interrupts_by_core[static_cast<int>(core)] = (hard + soft) / per_second;
  }
}

}  // namespace hitless::host
