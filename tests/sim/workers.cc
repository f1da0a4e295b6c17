#include "workers.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>

#include "base/assert.h"
#include "base/codec.h"

namespace hitless::sim {
namespace {

constexpr rlim_t kCpuSecondsPerSeed = 30;
constexpr size_t kMailSize = 64 * kKiB;

// Memory in which a worker leaves its outcome.
using Mail = std::span<uint8_t>;

[[noreturn]] void Work(uint64_t seed, const Options& options, Mail mail) {
  const rlimit cpu{kCpuSecondsPerSeed, kCpuSecondsPerSeed}, core{0, 0};
  setrlimit(RLIMIT_CPU, &cpu);
  setrlimit(RLIMIT_CORE, &core);
  const Outcome outcome = Simulate(seed, options);
  Bytes encoded;
  Encoder encoder(encoded);
  encoder(outcome, outcome.coverage.size());
  for (const auto& [event, count] : outcome.coverage) encoder(event, count);
  HITLESS_ASSERT(encoded.size() <= mail.size());
  std::copy(encoded.begin(), encoded.end(), mail.begin());
  _exit(0);
}

Outcome Collect(int status, Mail mail) {
  if (status != 0) {
    return {.violation = fmt::format("crashed: {}", WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "exited")};
  }
  Outcome outcome;
  size_t events = 0;
  Decoder decoder(mail);
  for (decoder(outcome, events); events > 0; --events) {
    std::string event;
    decoder(event);
    decoder(outcome.coverage[event]);
  }
  return outcome;
}

}  // namespace

void SimulateInWorkers(uint64_t first_seed, uint64_t seeds, size_t workers, const Options& options,
                       const std::function<bool(uint64_t, const Outcome&)>& report) {
  void* shared = mmap(nullptr, workers * kMailSize, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  HITLESS_ASSERT(shared != MAP_FAILED);
  std::vector<Mail> idle;
  for (size_t worker = 0; worker < workers; ++worker) {
    idle.emplace_back(static_cast<uint8_t*>(shared) + worker * kMailSize, kMailSize);
  }

  std::map<pid_t, std::pair<uint64_t, Mail>> busy;
  for (uint64_t seed = first_seed, end = first_seed + seeds; seed < end || !busy.empty();) {
    if (seed < end && !idle.empty()) {
      const pid_t worker = fork();
      HITLESS_ASSERT(worker >= 0);
      if (worker == 0) Work(seed, options, idle.back());
      busy[worker] = {seed++, idle.back()};
      idle.pop_back();
      continue;
    }
    int status = 0;
    const auto [finished, mail] = busy.extract(wait(&status)).mapped();
    if (!report(finished, Collect(status, mail))) end = seed;
    idle.push_back(mail);
  }
  munmap(shared, workers * kMailSize);
}

}  // namespace hitless::sim
