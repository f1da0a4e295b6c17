#include "judge/messages/gaps.h"

namespace hitless::judge {

Gaps::Gaps(size_t associations, std::vector<const Fault*> blocking)
    : histories_(associations), blocking_(std::move(blocking)) {}

void Gaps::Add(uint32_t association, Time due, Time delivered) {
  auto& [last_delivery, silences] = histories_[association];
  if (delivered - last_delivery > longest_.length) silences.push_back({last_delivery, delivered});
  last_delivery = std::max(last_delivery, delivered);
  while (!silences.empty() && silences.back().end > due) {
    Count(association, {std::max(silences.back().begin, due), silences.back().end});
    if (silences.back().begin < due) break;  // An older message, still to come, may have waited through more of it.
    silences.pop_back();
  }
}

void Gaps::Count(uint32_t association, Silence silence) {
  const auto count_until = [&](Time end) {
    if (end - silence.begin > longest_.length) longest_ = {association, silence.begin, end - silence.begin};
  };
  for (const Fault* fault : blocking_) {
    if (fault->begin >= silence.end) break;
    count_until(fault->begin);
    if (fault->end >= silence.end) return;
    silence.begin = std::max(silence.begin, fault->end);
  }
  count_until(silence.end);
}

}  // namespace hitless::judge
