#include "world/program.h"

namespace hitless::sim {

constexpr Duration kTurnCost = 20us;
constexpr size_t kMostIdleTurns = 20'000;

void Program::Post(Source source, Action input) {
  auto& queue = inputs_[static_cast<size_t>(source)];
  const bool datagram = source == Source::kPeers || source == Source::kHeartbeats;
  if (!alive_ || (datagram && queue.size() >= socket_buffer_)) return;
  queue.push_back({std::move(input), run_.now()});
  WakeSoon();
}

Duration Program::WaitOf(Source source) const {
  const auto& queue = inputs_[static_cast<size_t>(source)];
  return queue.empty() ? 0s : run_.now() - queue.front().posted_at;
}

void Program::Resume() {
  if (--pauses_ > 0 || !alive_) return;
  OnResumed();
  WakeSoon();
}

void Program::WakeSoon() {
  if (pauses_ == 0) alarm_.NoLaterThan(run_.now() + run_.dice.Between(kTurnCost, 8 * kTurnCost));
}

void Program::Die() {
  alive_ = false;
  for (auto& queue : inputs_) queue.clear();
}

void Program::Step() {
  if (!alive_ || pauses_ > 0) return;
  BeginStep();
  const size_t read = ReadInput();
  const Instant deadline = Turn();
  if (!alive_) return;

  idle_turns_ = read == 0 && deadline <= run_.now() ? idle_turns_ + 1 : 0;
  run_.Require(idle_turns_ < kMostIdleTurns, "a program spins without sleeping");
  if (deadline != kNever) alarm_.NoLaterThan(std::max(deadline, run_.now() + kTurnCost));
  for (size_t source = 0; source < kSources; ++source) {
    if (!inputs_[source].empty() && Wants(Source(source))) return WakeSoon();
  }
}

size_t Program::ReadInput() {
  const size_t first = run_.dice.Below(kSources);
  const size_t limit = run_.dice.Percent(10) ? run_.dice.Below(4) : 64;
  size_t read = 0;
  for (size_t offset = 0; offset < kSources; ++offset) {
    const size_t source = (first + offset) % kSources;
    for (auto& queue = inputs_[source]; !queue.empty() && read < limit && Wants(Source(source)); ++read) {
      const Action input = std::move(queue.front().action);
      queue.pop_front();
      input();
    }
  }
  return read;
}

}  // namespace hitless::sim
