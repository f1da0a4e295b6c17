#include "lateness.h"

namespace hitless::drill {

void Lateness::Add(Clock::time_point due, Clock::time_point sent) {
  constexpr std::chrono::milliseconds kWorthNoting(1);
  ++frames_[std::chrono::floor<Step>(sent - due)];
  if (sent - due >= kWorthNoting) Note({sent, sent - due});
}

void Lateness::Add(const Lateness& other) {
  for (const auto& [late, count] : other.frames_) frames_[late] += count;
  for (const auto& [slice, spell] : other.worst_) Note(spell);
}

Clock::duration Lateness::P99() const {
  std::uint64_t all = 0;
  for (const auto& [late, count] : frames_) all += count;
  std::uint64_t so_far = 0;
  for (const auto& [late, count] : frames_) {
    so_far += count;
    if (100 * so_far >= 99 * all) return late;
  }
  return {};
}

void Lateness::Print(std::ostream& out) const {
  out << "p99 " << P99().count() << '\n';
  for (const auto& [slice, spell] : worst_) {
    out << "late " << spell.sent.time_since_epoch().count() << ' ' << spell.late.count() << '\n';
  }
}

void Lateness::Note(Spell spell) {
  Spell& worst = worst_[std::chrono::floor<Slice::duration>(spell.sent)];
  if (spell.late > worst.late) worst = spell;
}

}  // namespace hitless::drill
