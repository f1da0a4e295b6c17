#include "judge/evidence/terms.h"

#include <algorithm>

namespace hitless::judge {
namespace {

// The winner of a swap may be heard on the wire before the drill hears of the swap.
constexpr Duration kLongestObservationLag = 400ms;

}  // namespace

std::vector<Term> TermsOf(const Run& run) {
  std::vector<Term> terms;
  for (const ArbiterRecord& record : run.arbiter) {
    const Origin machine = MachineCalled(record.primary.node).value();
    if (terms.empty() || terms.back().machine != machine) {
      const Time earliest = terms.empty()
                                ? Time::min()
                                : record.seen - std::min(kLongestObservationLag, (record.seen - terms.back().seen) / 2);
      terms.push_back({machine, record.seen, earliest});
    }
    terms.back().epochs.push_back(record.epoch);
  }
  return terms;
}

std::optional<size_t> FindTermOfForwarded(const std::vector<Term>& terms, Origin machine, unsigned residue, Time time) {
  const auto fits = [&](uint64_t epoch) { return epoch % kEpochResidues == residue; };
  for (size_t index = terms.size(); index-- > 0;) {
    const Term& term = terms[index];
    if (term.earliest <= time && term.machine != machine && std::ranges::any_of(term.epochs, fits)) return index;
  }
  return std::nullopt;
}

std::optional<size_t> FindTerm(const std::vector<Term>& terms, Origin machine, Time time) {
  auto term = std::partition_point(terms.begin(), terms.end(), [&](const Term& t) { return t.earliest <= time; });
  while (term != terms.begin()) {
    if ((--term)->machine == machine) return term - terms.begin();
  }
  return std::nullopt;
}

}  // namespace hitless::judge
