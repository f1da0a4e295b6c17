#include "judge/verdict/verdict.h"

#include <fmt/core.h>

#include <future>

#include "judge/evidence/destruction.h"
#include "judge/messages/records.h"

namespace hitless::judge {

Verdict::Verdict(const Run& judged) : run(judged), notes(run.notes) {
  std::future<Wire> reading = std::async(std::launch::async, [this] { return ReadWire(run, LastDestruction(run)); });
  ReadPeers(run, peers);
  ReadApplication(run, application);
  wire = reading.get();
  audit = AuditBooks(run, peers, application, wire);
  takeovers = FindTakeovers(run, wire.first_output);
  rejoins = FindRejoins(run);
  exposure = FindExposure(run);

  for (const Findings* some : {&peers.findings(), &application.findings(), &audit.findings, &wire.findings}) {
    findings.Add(*some);
  }
  for (const std::string& failure : run.failures) Fail(failure);
  for (const auto& [defect, finding] : findings.all()) {
    Fail(SentenceFor(defect, finding), SpoilsEvidence(defect) ? Outcome::kInconclusive : Outcome::kFailed);
  }
  for (const Direction direction : kDirections) ExplainMissing(direction);
  for (const Direction direction : kDirections) CheckWaits(direction);
  CheckTakeovers();
  CheckRejoins();
  CheckExposure();
}

void Verdict::ExplainMissing(Direction direction) {
  using enum Audit::Reach;
  std::map<Audit::Reach, uint64_t> counts;
  for (const Audit::Missing& missing : audit.missing) {
    if (missing.direction == direction) counts[missing.reach] += missing.ids.size();
  }
  if (counts.empty()) return;
  notes.push_back(fmt::format(
      "Of the missing {}, {} had been SACKed, {} were transmitted and never SACKed, and {} were never transmitted.",
      direction == kInbound ? "inbound messages" : "accepted sends", counts[kSacked], counts[kTransmitted],
      counts[kNeverTransmitted]));
}

void Verdict::CheckWaits(Direction direction) {
  const char* name = kDirectionNames[direction];
  const Histogram& lateness = sender(direction).lateness();
  const Waits& waits = receiver(direction).waits();
  const auto lateness_during = [&](Time begin, Duration length) {
    return Lateness{lateness.max(), run.wire_lateness.WorstDuring(begin, begin + length)};
  };
  const Waits::Longest& longest = waits.longest();
  CheckWait(longest.wait, run.expect.max_stall_ms, lateness_during(longest.delivered - longest.wait, longest.wait),
            fmt::format("The {} message {} of association {}, due at {:.4f} s, waited {:.1f} ms", name,
                        longest.message.id, longest.message.association,
                        run.SecondsInto(TimeOf(longest.message.due_ns)), Milliseconds(longest.wait)));
  if (const Gaps::Gap& gap = waits.longest_gap(); run.expect.max_gap_ms) {
    CheckWait(gap.length, *run.expect.max_gap_ms, lateness_during(gap.begin, gap.length),
              fmt::format("From {:.4f} s, association {} delivered none of its waiting {} messages for {:.1f} ms",
                          run.SecondsInto(gap.begin), gap.association, name, Milliseconds(gap.length)));
  }
  const Duration p99 = waits.All().Quantile(0.99);
  if (run.expect.p99_ms) {
    CheckWait(p99, *run.expect.p99_ms, {lateness.Quantile(0.99), run.wire_lateness.p99},
              fmt::format("The {} p99 is {:.2f} ms", name, Milliseconds(p99)));
  }
  if (const Duration late = lateness.Quantile(0.99); late > 1ms && 2 * late > p99) {
    generator_was_the_limit = true;
    notes.push_back(
        fmt::format("The load generator limits the {} p99 of {:.2f} ms: its own lateness has one of {:.2f} ms.", name,
                    Milliseconds(p99), Milliseconds(late)));
  }
}

// A limit that the drill's own lateness breaks says nothing about the gateway. It is no pass either.
void Verdict::CheckWait(Duration wait, double limit_ms, Lateness lateness, const std::string& sentence) {
  if (Milliseconds(wait) <= limit_ms) return;
  const std::string complaint = fmt::format("{}; the limit is {} ms", sentence, limit_ms);
  if (Milliseconds(lateness.generator) > limit_ms) {
    generator_was_the_limit = true;
    Fail(fmt::format("{}, but the load generator itself was {:.2f} ms behind its schedule.", complaint,
                     Milliseconds(lateness.generator)),
         Outcome::kInconclusive);
  } else if (Milliseconds(wait - 2 * lateness.wire) <= limit_ms) {
    wire_was_the_limit = true;  // A message may need it there and back.
    Fail(fmt::format("{}, but the drill's own wire was {:.2f} ms late.", complaint, Milliseconds(lateness.wire)),
         Outcome::kInconclusive);
  } else {
    Fail(complaint + ".");
  }
}

void Verdict::CheckTakeovers() {
  if (run.arbiter.empty()) return;  // There is no pair to expect anything of.
  if (run.expect.takeovers && takeovers.size() != *run.expect.takeovers) {
    Fail(fmt::format("The primary changed {} times, not {}.", takeovers.size(), *run.expect.takeovers));
  }
  for (const Takeover& takeover : takeovers) {
    const double at_s = run.SecondsInto(takeover.term.seen);
    if (takeover.cause == nullptr) {
      notes.push_back(fmt::format("No fault explains the change of primary at {:.3f} s.", at_s));
    } else if (run.expect.takeover_ms && !takeover.Took()) {
      Fail(fmt::format("The machine that became primary at {:.3f} s sent no DATA or SACK.", at_s));
    } else if (run.expect.takeover_ms && Milliseconds(*takeover.Took()) > *run.expect.takeover_ms) {
      Fail(fmt::format("The takeover after the {} at {:.3f} s took {:.1f} ms; the limit is {} ms.",
                       takeover.cause->action, run.SecondsInto(takeover.cause->begin), Milliseconds(*takeover.Took()),
                       *run.expect.takeover_ms));
    }
  }
  if (!run.expect.takeover_ms) return;
  for (const Fault* fault : FindUnansweredFaults(run, takeovers)) {
    Fail(fmt::format("No takeover followed the {} at {:.3f} s.", fault->action, run.SecondsInto(fault->begin)));
  }
}

void Verdict::CheckRejoins() {
  for (const Rejoin& rejoin : rejoins) {
    const bool reached = rejoin.redundant != kNever;
    const double took_s = Seconds((reached ? rejoin.redundant : rejoin.watched_until) - rejoin.timed_from);
    const std::string sentence =
        fmt::format("The pair was {} redundant {:.2f} s after the {} {} at {:.3f} s", reached ? "only" : "not yet",
                    took_s, rejoin.fault->action, rejoin.timed_from == rejoin.fault->end ? "ended" : "struck",
                    run.SecondsInto(rejoin.timed_from));
    if (run.expect.redundant_s && took_s > *run.expect.redundant_s) {
      Fail(fmt::format("{}; the limit is {} s.", sentence, *run.expect.redundant_s));
    } else if (!reached) {
      notes.push_back(sentence + ", when the run went on to another fault or ended.");
    }
  }
}

void Verdict::CheckExposure() {
  // A pair that is unprotected is excused for what the next fault ends, so it must not earn that excuse by itself.
  for (const Time drop : FindNeedlessDrops(run)) {
    Fail(fmt::format("The primary dropped its standby at {:.3f} s, though no fault had struck the pair.",
                     run.SecondsInto(drop)));
  }
  if (run.expect.unprotected_s && Seconds(exposure.without_fault) > *run.expect.unprotected_s) {
    Fail(fmt::format("The pair was unprotected for {:.2f} s while no fault was in force; the limit is {} s.",
                     Seconds(exposure.without_fault), *run.expect.unprotected_s));
  }
}

Duration Verdict::StallAfter(size_t fault) const {
  return std::max(peers.waits().after_fault()[fault], application.waits().after_fault()[fault]);
}

void Verdict::Fail(std::string sentence, Outcome as) {
  failures.push_back(std::move(sentence));
  if (outcome != Outcome::kFailed) outcome = as;
}

}  // namespace hitless::judge
